//go:build linux

package mount

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
)

// This file keeps one file one file. A lookup finds a file's node by its ID, whatever has
// become of the name under which it was opened, so all of its descriptors share one draft.
//
// A file gets a further node only when a lookup cannot use the one that is open: mostly
// because another machine has saved a version which the older descriptors must not see.
// Such nodes are siblings. What this mount saves through one, the others catch up with,
// so that none of them can undo it.

// A family is all the nodes that have one inode number.
type family struct {
	// These are guarded by fileSystem.mu.
	number uint64
	nodes  []*node
	// hasRaced says that a save has been tried which other machines' saves can refuse.
	hasRaced bool
	// turnWasFree is when no other save was last known to have the file's turn.
	turnWasFree time.Time
	// turnWasOverdue is when a save last gave up its wait for that.
	turnWasOverdue time.Time
	// saving is held to save any of them, after that one's own lock.
	saving mutex
}

// enrol puts n in the family of its inode number, which changes when a new file
// gives way to a rival. The caller holds mu, and n's lock if anybody else knows n.
func (f *fileSystem) enrol(n *node) {
	number := inode(&n.info)
	if n.family != nil && n.family.number == number {
		return
	}
	f.dismiss(n)
	if f.families[number] == nil {
		f.families[number] = &family{number: number, saving: newMutex()}
	}
	n.family = f.families[number]
	n.family.nodes = append(n.family.nodes, n)
}

// dismiss takes n out of its family, if it is in one. The caller holds mu.
func (f *fileSystem) dismiss(n *node) {
	if n.family == nil {
		return
	}
	n.family.nodes = slices.DeleteFunc(n.family.nodes, func(other *node) bool { return other == n })
	if len(n.family.nodes) == 0 && f.families[n.family.number] == n.family {
		delete(f.families, n.family.number)
	}
}

// renumber keeps n, which may be nil, with its siblings if its name was found to hold the same
// file under another inode number. That happens when a program replaces its extended
// attributes without a mount. The caller holds mu.
func (f *fileSystem) renumber(n *node, info *client.Info) {
	number := inode(info)
	if n == nil || n.family == nil || f.families[number] != nil {
		return
	}
	if !isSameFile(n.info, *info) || n.info.Epoch > info.Epoch {
		return
	}
	nodes := f.nodesOf(&n.info)
	if len(nodes) != len(n.family.nodes) {
		return // Another file has the old number too.
	}
	delete(f.families, n.family.number)
	f.families[number] = n.family
	n.family.number = number
	for _, member := range nodes {
		member.info.Xattrs = maps.Clone(member.info.Xattrs)
		setNumber(&member.info, inodeXattr, cmp.Or(numberIn(info, inodeXattr), info.ID))
	}
}

// nodesOf returns the nodes of the file that info describes. An inode number can be
// copied to another file, so it decides only while an ID is not known. The caller holds mu.
func (f *fileSystem) nodesOf(info *client.Info) (nodes []*node) {
	family := f.families[inode(info)]
	if family == nil {
		return nil
	}
	for _, n := range family.nodes {
		sameID := n.info.ID == info.ID || n.info.ID == 0 || info.ID == 0
		if sameID && n.info.Zone == info.Zone && !n.gone {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// siblings returns the other nodes of n's file. The caller holds mu.
func (f *fileSystem) siblings(n *node) []*node {
	if n.info.IsDir() {
		return nil
	}
	return slices.DeleteFunc(f.nodesOf(&n.info), func(other *node) bool { return other == n })
}

// share gives a name that was found to hold info to the node that the file has already, if
// one can stand for it. The read began at a serial. The caller holds mu.
func (f *fileSystem) share(dir *node, name string, info *client.Info, began uint64) error {
	named := dir.children[name]
	f.renumber(named, info)
	if named != nil && (named.draft != nil || named.info.Epoch > info.Epoch || named.changed > began) {
		return nil // It knows more than the read does.
	}
	var best *node
	var bestRank int
	for _, n := range f.nodesOf(info) {
		if n.changed > began {
			return errOvertaken
		}
		rank := n.rankFor(info)
		if rank > bestRank || rank == bestRank && rank > 0 && n == named {
			best = n
			bestRank = rank
		}
	}
	if best == nil || best == named {
		return nil
	}
	if !info.IsLinked() {
		best.detach()
	}
	best.addName(dir, name)
	if best.draft != nil && best.info.Links != info.Links {
		best.noteAttributes(info)
		best.info.Links = info.Links
	}
	if best.appended {
		return errOvertaken // Its appends must be saved before it can show those of others.
	}
	return nil
}

// rankFor says how well n can stand for a version of its file, and is 0 if it cannot.
// The caller holds mu.
func (n *node) rankFor(info *client.Info) int {
	switch {
	case n.refused || n.isFollowedLog():
		return 0
	case n.draft != nil:
		return 4
	case n.shows(info) && n.opens > 0:
		return 3
	case n.shows(info):
		return 2
	case n.info.Epoch > info.Epoch:
		return 1
	}
	return 0
}

// saveSiblings comes before a change to n, so that changes are saved in the order in which
// they were made. If an earlier one cannot be saved now, the change fails, or that one
// would undo it later. The caller holds no lock.
func (f *fileSystem) saveSiblings(ctx context.Context, n *node) error {
	f.mu.Lock()
	written := slices.DeleteFunc(f.siblings(n), func(s *node) bool { return s.draft == nil })
	f.mu.Unlock()
	for _, sibling := range written {
		settle := f.saveToTheEnd
		if f.isRefused(sibling) {
			settle = f.dropRefused
		}
		err := settle(ctx, sibling)
		go f.dropStalePages(sibling) // The kernel may have locked a page for this request.
		if err != nil && !wasDropped(err) {
			return err
		}
	}
	return nil
}

func (f *fileSystem) isRefused(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.refused
}

// saveAfterSiblings makes one attempt at saving n's draft, on top of all that its siblings
// have saved. The caller holds n's lock.
func (f *fileSystem) saveAfterSiblings(ctx context.Context, n *node) error {
	if n.draft == nil {
		return nil
	}
	saving := n.family.saving
	if err := saving.lock(ctx); err != nil {
		return err
	}
	defer saving.unlock()
	if f.isBehind(n) {
		if err := f.catchUp(ctx, n); err != nil {
			return err
		}
	}
	return f.saveOnce(ctx, n)
}

func (f *fileSystem) isBehind(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.missed != 0 && !n.gone
}

// openSiblings returns the siblings of n that are open, but for programs that are
// running from an older version: a local disk would let nobody write to those.
func (f *fileSystem) openSiblings(n *node) []*node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(f.siblings(n), func(s *node) bool { return s.opens == 0 || s.executed })
}

// showSaved lets the file's other descriptors see what was saved through n. The caller
// holds no lock, and is not serving a read or a write that goes through pages.
func (f *fileSystem) showSaved(ctx context.Context, n *node) {
	_ = cmp.Or(f.freshPages(ctx, n), f.showSize(ctx, n)) // If the caller is told to stop, they go on alone.
	for _, sibling := range f.openSiblings(n) {
		if !f.isBehind(sibling) {
			continue
		}
		f.collectPages(ctx, sibling)
		// If this fails, the sibling catches up before it is saved.
		_ = sibling.with(ctx, func() error { return f.catchUp(ctx, sibling) })
		_ = cmp.Or(f.freshPages(ctx, sibling), f.showSize(ctx, sibling))
	}
}

// collectPages has the kernel hand over what was written through a mapping of n, while n
// still shows the version that those pages were read from.
func (f *fileSystem) collectPages(ctx context.Context, n *node) {
	f.mu.Lock()
	if n.writers > 0 && n.hasPages {
		n.markPagesStale()
	}
	f.mu.Unlock()
	_ = f.freshPages(ctx, n) // It fails only if the caller is told to stop.
}
