//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// firstNames is how many entries of a directory are listed before a program has shown that it wants the rest.
const firstNames = 1024

// A listing is what an open directory held when its reading began. The kernel
// sends one request at a time for it.
type listing struct {
	entries []DirEntry
	hidden  error // takes the place of the end, if a protection hides some entries
	// partOf is the version of the directory, if entries are only its first, and path is where that was.
	partOf *client.Info
	path   string
}

func (f *FS) OpenDir(in *Request, out *Opened) syscall.Errno {
	return f.serve(byPath, in, func(ctx context.Context, dir *node) error {
		if f.Stale > 0 && f.reader.queue.IsEmpty() && !f.client.IsLeased(f.table.pathOf(dir)) {
			f.reader.snapshot.ExpectReads() // Whoever lists a directory mostly looks at its entries next.
		}
		if err := f.reader.confirmViewed(ctx, dir); err != nil {
			return err
		}
		if err := cmp.Or(f.versions.recheck(ctx, dir), f.versions.allow(ctx, in.Caller, dir, unix.R_OK)); err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		out.Handle = f.table.next()
		f.names.listings[out.Handle] = &listing{}
		dir.opens++
		return nil
	})
}

func (f *FS) ReadDir(in *ReadRequest, add func(DirEntry) bool) syscall.Errno {
	return f.serve(byDescriptor, &in.Request, func(ctx context.Context, dir *node) error {
		f.mu.Lock()
		l := f.names.listings[in.Handle]
		f.mu.Unlock()
		if in.Offset == 0 || l.entries == nil {
			if err := f.reader.gatherTwins(ctx, dir); err != nil {
				return err
			}
			err := f.reader.enter(ctx, 1, func() (err error) {
				*l, err = f.names.list(ctx, dir)
				return err
			})
			if err != nil {
				return err
			}
		}
		if in.Offset >= uint64(len(l.entries)) && l.partOf != nil {
			if err := f.reader.enter(ctx, 1, func() error { return f.names.complete(ctx, l) }); err != nil {
				return err
			}
		}
		if in.Offset >= uint64(len(l.entries)) {
			return l.hidden
		}
		for i := in.Offset; i < uint64(len(l.entries)) && add(l.entries[i]); i++ {
		}
		return nil
	})
}

// list returns what a directory holds, with the files being created in it here. It fails
// with ErrNotExist only for one that is proved to be removed, as the C library takes that for "empty".
func (ns *namespace) list(ctx context.Context, dir *node) (listing, error) {
	entry := func(name string, n *node) DirEntry {
		return DirEntry{Name: name, Inode: n.inode(), Mode: meta.UnixMode(&n.info)}
	}
	for isLarge := false; ; {
		ns.mu.Lock()
		l := listing{path: dir.path(), entries: []DirEntry{entry(".", dir), entry("..", cmp.Or(dir.parent, dir))}}
		for _, n := range ns.table.newFilesIn(dir) {
			l.entries = append(l.entries, entry(n.name, n))
		}
		ns.mu.Unlock()
		// Only a saved version can be listed again, so a large directory waits for the queue. That fails
		// while the home is full. It comes after the look at new files, one of which may be closed meanwhile.
		isSaved := ns.reader.queue.IsEmpty() || isLarge && ns.reader.queue.Drain(ctx) == nil
		tree, left := ns.reader.savedTree(), firstNames
		if !isSaved {
			tree = ns.reader.source()
		}
		if !isSaved && isLarge {
			left = math.MaxInt
		}
		listed, err := ns.reader.listVisible(ctx, tree, l.path, func(info client.Info) bool {
			if left--; left >= 0 {
				l.entries = append(l.entries, ns.dirEntryOf(&info))
			}
			return left >= 0
		})
		if left < 0 && !isSaved {
			isLarge = true
			continue
		}
		if errors.Is(err, client.ErrUnprotected) {
			l.hidden = err
			return l, nil
		}
		if err != nil && !meta.IsMissing(err) {
			return listing{}, err
		}
		if err == nil && ns.reader.recognize(dir, l.path, &listed) {
			slices.SortFunc(l.entries[2:], compareNames)
			l.entries = slices.CompactFunc(l.entries, func(a, b DirEntry) bool { return a.Name == b.Name })
			if left < 0 {
				l.partOf = &listed
			}
			return l, nil
		}
		if err := ns.reader.relocateByPath(ctx, dir, l.path); err != nil {
			return listing{}, err
		}
	}
}

// complete adds the rest of the version whose first entries a listing has. That is mostly still the newest.
func (ns *namespace) complete(ctx context.Context, l *listing) error {
	given := map[string]bool{}
	for _, e := range l.entries {
		given[e.Name] = true
	}
	var rest []DirEntry
	add := func(info client.Info) bool {
		if !given[info.Name] {
			rest = append(rest, ns.dirEntryOf(&info))
		}
		return true
	}
	now, err := ns.reader.listVisible(ctx, ns.reader.savedTree(), l.path, add)
	if err != nil || now.Tree != l.partOf.Tree {
		rest = nil
		err = ns.reader.listPast(ctx, l.partOf.Epoch, l.path, add)
	}
	if errors.Is(err, client.ErrExpired) || meta.IsMissing(err) {
		return syscall.ESTALE
	}
	if err != nil && !errors.Is(err, client.ErrUnprotected) {
		return err
	}
	slices.SortFunc(rest, compareNames)
	*l = listing{entries: append(l.entries, rest...), hidden: err}
	return nil
}

func (rd *reader) listPast(ctx context.Context, epoch uint64, at string, each func(client.Info) bool) (err error) {
	view := rd.At
	if view == nil {
		if view, err = rd.client.ViewAt(ctx, epoch); err != nil {
			return err
		}
	}
	for info, err := range view.List(ctx, at) {
		if err != nil || !each(info) {
			return err
		}
	}
	return nil
}

func (ns *namespace) dirEntryOf(info *client.Info) DirEntry {
	return DirEntry{Name: info.Name, Inode: ns.table.numberOf(info), Mode: meta.UnixMode(info)}
}

func compareNames(a, b DirEntry) int { return strings.Compare(a.Name, b.Name) }

// numberOf returns the inode number that stat gives for an entry.
func (nt *nodeTable) numberOf(info *client.Info) uint64 {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	if nodes := nt.nodesOf(info); len(nodes) > 0 {
		return nodes[0].inode()
	}
	return meta.Inode(info)
}

// nodesOfDir returns dir, and any other node that it has: see findRenamedDir. The caller holds mu.
func (nt *nodeTable) nodesOfDir(dir *node) []*node {
	isElsewhere := func(n *node) bool { return n == dir || n.path() != dir.path() }
	return append(slices.DeleteFunc(nt.nodesOf(&dir.info), isElsewhere), dir)
}

// gatherTwins comes before dir's names are looked at. If another machine has moved it, new files may be open under another
// of its nodes, which has an older path. An ID alone proves nothing, so both are followed. The caller is outside the gate.
func (rd *reader) gatherTwins(ctx context.Context, dir *node) error {
	follow := func(n *node, relocate func(context.Context, *node, string) error) error {
		return rd.enter(ctx, 1, func() error { return relocate(ctx, n, rd.table.pathOf(n)) })
	}
	for _, twin := range rd.table.strayTwins(dir) {
		err := follow(twin, rd.relocate)
		if err == nil && rd.table.pathOf(twin) != rd.table.pathOf(dir) {
			err = follow(dir, rd.relocateByPath)
		}
		if err != nil && !meta.IsMissing(err) && !errors.Is(err, client.ErrUntraced) { // Those files' own saves fail likewise.
			return err
		}
	}
	return nil
}

// strayTwins returns the other nodes of dir that have new files, and another path.
func (nt *nodeTable) strayTwins(dir *node) []*node {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	if len(nt.byID[dir.info.ID]) < 2 {
		return nil
	}
	return slices.DeleteFunc(nt.nodesOf(&dir.info), func(twin *node) bool {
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
func (nt *nodeTable) newFilesIn(dir *node) (files []*node) {
	for _, twin := range nt.nodesOfDir(dir) {
		files = append(files, twin.newFiles()...)
	}
	return files
}

// checkEmpty finds what the servers cannot: entries that are not saved yet.
func (nt *nodeTable) checkEmpty(dir *node) error {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	if len(nt.newFilesIn(dir)) > 0 {
		return syscall.ENOTEMPTY
	}
	return nil
}

func (f *FS) ReleaseDir(in *HandleRequest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.names.listings, in.Handle)
	if dir := f.table.nodes[in.Node]; dir != nil {
		dir.opens--
		f.table.collect(dir)
	}
}
