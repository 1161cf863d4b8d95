//go:build linux

package mount

import (
	"cmp"
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A file gets a further node when another machine has saved a version which the descriptors
// that are open must not see. Such nodes are siblings. What this mount saves through one, the
// others catch up with, so that none of them can undo it.

// A family is what the nodes of one file share.
type family struct {
	// These are guarded by fileSystem.mu.
	// hasRaced says that a save has been tried which other machines' saves can refuse.
	hasRaced bool
	// isLog says that a program here has opened the file to append.
	isLog bool
	// turnWasFree is when no other save was last known to have the file's turn.
	turnWasFree time.Time
	// turnWasOverdue is when a save last gave up its wait for that.
	turnWasOverdue time.Time
	// lookedForWaiters is from when the next look for other machines' waiters is counted.
	lookedForWaiters time.Time
	// saving is held to save any of them, after that one's own lock.
	saving mutex
}

// enrol lets lookups find n by its ID, once it has one. A deferred creation has none, so under
// Writeback they also find it by the inode number that was chosen for it. The caller holds mu.
func (f *fileSystem) enrol(n *node) {
	if f.nodes[n.id] == n && !slices.Contains(f.byID[n.info.ID], n) {
		if siblings := f.siblings(n); len(siblings) > 0 {
			n.info.ID = cmp.Or(n.info.ID, siblings[0].info.ID)
			n.family = siblings[0].family
			n.number = siblings[0].number
		}
		if n.chosen == 0 && f.Writeback {
			n.chosen = meta.NumberIn(&n.info, meta.InodeXattr)
			f.byChosen.add(n.chosen, n)
		}
		f.byID.add(n.info.ID, n)
	}
	if n.family == nil && !n.info.IsDir() {
		n.family = &family{saving: newMutex()}
	}
}

// dismiss undoes enrol. The caller holds mu.
func (f *fileSystem) dismiss(n *node) {
	f.byID.remove(n.info.ID, n)
	f.byChosen.remove(n.chosen, n)
}

// A nodeIndex has nodes by a number, of which 0 is none.
type nodeIndex map[uint64][]*node

func (x nodeIndex) add(number uint64, n *node) {
	if number != 0 {
		x[number] = append(x[number], n)
	}
}

func (x nodeIndex) remove(number uint64, n *node) {
	x[number] = deleteItem(x[number], n)
	if len(x[number]) == 0 {
		delete(x, number)
	}
}

// nodesOf returns the nodes of the entry that info describes. Colluding users can give any ID to an
// entry of their own, so one counts only within a zone and a protected directory. The caller holds mu.
func (f *fileSystem) nodesOf(info *client.Info) (nodes []*node) {
	candidates := slices.Clip(f.byID[info.ID])
	for _, n := range f.byChosen[meta.NumberIn(info, meta.InodeXattr)] {
		if !n.isNew && (info.ID == 0 || n.info.ID == 0) {
			candidates = append(candidates, n)
		}
	}
	for _, n := range candidates {
		sameEnclosure := n.info.InSameZone(info) && n.info.Chain == info.Chain
		if sameEnclosure && n.info.IsDir() == info.IsDir() && !n.gone {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// buryAll marks the nodes of an entry that has lost its last name. The caller holds mu.
func (f *fileSystem) buryAll(n *node) {
	for _, buried := range append(f.siblings(n), n) {
		buried.detach()
		buried.gone = true
		buried.info.ChangeTime = time.Now()
	}
}

// siblings returns the other nodes of n's file. The caller holds mu.
func (f *fileSystem) siblings(n *node) []*node {
	if n.info.IsDir() {
		return nil
	}
	return slices.DeleteFunc(f.nodesOf(&n.info), func(other *node) bool { return other == n })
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
		f.mu.Lock()
		undoesNothing := sibling.appendsStuck && ctx.Err() == nil
		f.mu.Unlock()
		if err != nil && !wasDropped(err) && !undoesNothing {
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
	f.mu.Lock()
	saving := n.family.saving
	f.mu.Unlock()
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
	f.lowerSizeForReaders(ctx, n)
	f.showSavedPages(ctx, n)
}

// showSavedPages is showSaved for a request that has locked n's inode, so that the kernel cannot lower its size yet.
func (f *fileSystem) showSavedPages(ctx context.Context, n *node) {
	_ = cmp.Or(f.freshPages(ctx, n), f.showSize(ctx, n)) // If the caller is told to stop, they go on alone.
	for _, sibling := range f.openSiblings(n) {
		if !f.isBehind(sibling) {
			continue
		}
		f.collectPages(ctx, sibling)
		// If this fails, the sibling catches up before it is saved.
		_ = sibling.with(ctx, func() error { return f.catchUp(ctx, sibling) })
		f.lowerSizeForReaders(ctx, sibling)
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
