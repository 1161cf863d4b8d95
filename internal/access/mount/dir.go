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
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A listing is what an open directory held when its reading began. The kernel
// sends one request at a time for it.
type listing struct {
	entries []fuse.DirEntry
	hidden  error // takes the place of the end, if a protection hides some entries
}

func (f *fileSystem) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		if f.queue.IsEmpty() {
			f.snapshot.ExpectReads() // Whoever lists a directory mostly looks at its entries next.
		}
		if err := f.confirmViewed(ctx, dir); err != nil {
			return err
		}
		if err := cmp.Or(f.recheck(ctx, dir), f.allow(ctx, caller(in.Caller), dir, fuse.R_OK)); err != nil {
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
			if err := f.gatherTwins(ctx, dir); err != nil {
				return err
			}
			err := f.enter(ctx, 1, func() (err error) {
				l.entries, err = f.list(ctx, dir)
				return err
			})
			if err != nil && !errors.Is(err, client.ErrUnprotected) {
				return err
			}
			l.hidden = err
		}
		if in.Offset >= uint64(len(l.entries)) {
			return l.hidden
		}
		for i := in.Offset; i < uint64(len(l.entries)) && out.AddDirEntry(l.entries[i]); i++ {
		}
		return nil
	})
}

// list returns what a directory holds, with the files being created in it here. It fails
// with ErrNotExist only for one that is proved to be removed, as the C library takes that for "empty".
func (f *fileSystem) list(ctx context.Context, dir *node) ([]fuse.DirEntry, error) {
	entry := func(name string, n *node) fuse.DirEntry {
		return fuse.DirEntry{Name: name, Ino: n.inode(), Mode: meta.UnixMode(&n.info)}
	}
	for {
		f.mu.Lock()
		at := dir.path()
		entries := []fuse.DirEntry{entry(".", dir), entry("..", cmp.Or(dir.parent, dir))}
		for _, n := range f.newFilesIn(dir) {
			entries = append(entries, entry(n.name, n))
		}
		f.mu.Unlock()
		listed, err := f.listVisible(ctx, at, func(info client.Info) bool {
			entries = append(entries, fuse.DirEntry{Name: info.Name, Ino: f.numberOf(&info), Mode: meta.UnixMode(&info)})
			return true
		})
		if errors.Is(err, client.ErrUnprotected) {
			return entries, err
		}
		if err != nil && !meta.IsMissing(err) {
			return nil, err
		}
		if err == nil && f.recognize(dir, at, &listed) {
			slices.SortFunc(entries[2:], func(a, b fuse.DirEntry) int { return strings.Compare(a.Name, b.Name) })
			return slices.CompactFunc(entries, func(a, b fuse.DirEntry) bool { return a.Name == b.Name }), nil
		}
		if err := f.relocateByPath(ctx, dir, at); err != nil {
			return nil, err
		}
	}
}

// numberOf returns the inode number that stat gives for an entry.
func (f *fileSystem) numberOf(info *client.Info) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if nodes := f.nodesOf(info); len(nodes) > 0 {
		return nodes[0].inode()
	}
	return meta.Inode(info)
}

// nodesOfDir returns dir, and any other node that it has: see findRenamedDir. The caller holds mu.
func (f *fileSystem) nodesOfDir(dir *node) []*node {
	isElsewhere := func(n *node) bool { return n == dir || n.path() != dir.path() }
	return append(slices.DeleteFunc(f.nodesOf(&dir.info), isElsewhere), dir)
}

// gatherTwins comes before dir's names are looked at. If another machine has moved it, new files may be open under another
// of its nodes, which has an older path. An ID alone proves nothing, so both are followed. The caller is outside the gate.
func (f *fileSystem) gatherTwins(ctx context.Context, dir *node) error {
	follow := func(n *node, relocate func(context.Context, *node, string) error) error {
		return f.enter(ctx, 1, func() error { return relocate(ctx, n, f.pathOf(n)) })
	}
	for _, twin := range f.strayTwins(dir) {
		err := follow(twin, f.relocate)
		if err == nil && f.pathOf(twin) != f.pathOf(dir) {
			err = follow(dir, f.relocateByPath)
		}
		if err != nil && !meta.IsMissing(err) && !errors.Is(err, client.ErrUntraced) { // Those files' own saves fail likewise.
			return err
		}
	}
	return nil
}

// strayTwins returns the other nodes of dir that have new files, and another path.
func (f *fileSystem) strayTwins(dir *node) []*node {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.byID[dir.info.ID]) < 2 {
		return nil
	}
	return slices.DeleteFunc(f.nodesOf(&dir.info), func(twin *node) bool {
		return twin.path() == dir.path() || len(twin.newFiles()) == 0
	})
}

// newFiles returns those of n's children that have no entry yet. The caller holds mu.
func (n *node) newFiles() (files []*node) {
	for _, child := range n.children {
		if child.isNew {
			files = append(files, child)
		}
	}
	return files
}

// newFilesIn returns the files in dir that have no entry yet. The caller holds mu.
func (f *fileSystem) newFilesIn(dir *node) (files []*node) {
	for _, twin := range f.nodesOfDir(dir) {
		files = append(files, twin.newFiles()...)
	}
	return files
}

// checkEmpty finds what the servers cannot: entries that are not saved yet.
func (f *fileSystem) checkEmpty(dir *node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.newFilesIn(dir)) > 0 {
		return syscall.ENOTEMPTY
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
