//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// A listing is what an open directory held when its reading began. The kernel
// sends one request at a time for it.
type listing struct {
	entries []fuse.DirEntry
}

func (f *fileSystem) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		if f.queue.isEmpty() {
			f.snapshot.expectReads() // Whoever lists a directory mostly looks at its entries next.
		}
		if err := cmp.Or(f.recheck(ctx, dir), f.recheckAbove(ctx, dir), f.permit(ctx, caller(in.Caller), dir, fuse.R_OK)); err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		out.Fh = f.next()
		f.listings[out.Fh] = &listing{}
		dir.opens++
		return nil
	})
}

func (f *fileSystem) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		f.mu.Lock()
		l := f.listings[in.Fh]
		f.mu.Unlock()
		if in.Offset == 0 || l.entries == nil {
			err := f.enter(ctx, 1, func() (err error) {
				l.entries, err = f.list(ctx, dir)
				return err
			})
			if errors.Is(err, client.ErrNotExist) || errors.Is(err, errDirGone) {
				return syscall.ESTALE // It may have been moved, and the C library takes ENOENT for "empty".
			}
			if err != nil {
				return err
			}
		}
		for i := in.Offset; i < uint64(len(l.entries)) && out.AddDirEntry(l.entries[i]); i++ {
		}
		return nil
	})
}

// list returns what a directory holds, with the files being created in it here.
func (f *fileSystem) list(ctx context.Context, dir *node) ([]fuse.DirEntry, error) {
	entry := func(name string, info *client.Info) fuse.DirEntry {
		return fuse.DirEntry{Name: name, Ino: inode(info), Mode: unixMode(info)}
	}
	f.mu.Lock()
	at := dir.path()
	entries := []fuse.DirEntry{entry(".", &dir.info), entry("..", &cmp.Or(dir.parent, dir).info)}
	for name, n := range dir.children {
		if n.isNew {
			entries = append(entries, entry(name, &n.info))
		}
	}
	f.mu.Unlock()
	for info, err := range f.source().list(ctx, at) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry(info.Name, &info))
	}
	slices.SortFunc(entries[2:], func(a, b fuse.DirEntry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b fuse.DirEntry) bool { return a.Name == b.Name }), nil
}

// checkEmpty finds what the servers cannot: entries that are not saved yet.
func (f *fileSystem) checkEmpty(dir *node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range dir.children {
		if n.isNew {
			return syscall.ENOTEMPTY
		}
	}
	return nil
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.listings, in.Fh)
	if dir := f.nodes[in.NodeId]; dir != nil {
		dir.opens--
		f.collect(dir)
	}
}

func (f *fileSystem) FsyncDir(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.Fsync(interrupt, in)
}
