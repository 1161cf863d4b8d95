//go:build linux

package vfs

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
	// These are guarded by mu.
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
	// opening counts some opens that are under way, and isDeferringAppend is set while a save asks the queue: see fixOffsets.
	opening           int
	isDeferringAppend bool
	// saving is held to save any of them, after that one's own lock.
	saving mutex
}

// enrol lets lookups find n by its ID, once it has one. A deferred creation has none, so under
// Writeback they also find it by the inode number that was chosen for it. The caller holds mu.
func (nt *nodeTable) enrol(n *node) {
	if nt.nodes[n.id] == n && !slices.Contains(nt.byID[n.info.ID], n) {
		if siblings := nt.siblings(n); len(siblings) > 0 {
			n.info.ID = cmp.Or(n.info.ID, siblings[0].info.ID)
			n.family = siblings[0].family
			n.number = siblings[0].number
		}
		if n.chosen == 0 && nt.Writeback {
			n.chosen = meta.NumberIn(&n.info, meta.InodeXattr)
			nt.byChosen.add(n.chosen, n)
		}
		nt.byID.add(n.info.ID, n)
	}
	if n.family == nil && !n.info.IsDir() {
		n.family = &family{saving: newMutex()}
	}
}

// dismiss undoes enrol. The caller holds mu.
func (nt *nodeTable) dismiss(n *node) {
	nt.byID.remove(n.info.ID, n)
	nt.byChosen.remove(n.chosen, n)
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
func (nt *nodeTable) nodesOf(info *client.Info) (nodes []*node) {
	candidates := slices.Clip(nt.byID[info.ID])
	for _, n := range nt.byChosen[meta.NumberIn(info, meta.InodeXattr)] {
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

// isAlone reports whether no other node can be of n's entry, without a look at any. The caller holds mu.
func (nt *nodeTable) isAlone(n *node) bool {
	isOther := func(other *node) bool { return other != n }
	return !slices.ContainsFunc(nt.byID[n.info.ID], isOther) && !slices.ContainsFunc(nt.byChosen[meta.NumberIn(&n.info, meta.InodeXattr)], isOther)
}

// buryAll marks the nodes of an entry that has lost its last name. The caller holds mu.
func (nt *nodeTable) buryAll(n *node) {
	for _, buried := range append(nt.siblings(n), n) {
		buried.detach()
		buried.gone = true
		buried.info.ChangeTime = time.Now()
	}
}

// siblings returns the other nodes of n's file. The caller holds mu.
func (nt *nodeTable) siblings(n *node) []*node {
	if n.info.IsDir() {
		return nil
	}
	return slices.DeleteFunc(nt.nodesOf(&n.info), func(other *node) bool { return other == n })
}

// saveSiblings comes before a change to n, so that changes are saved in the order in which
// they were made. If an earlier one cannot be saved now, the change fails, or that one
// would undo it later. The caller holds no lock.
func (sv *saver) saveSiblings(ctx context.Context, n *node) error {
	held := sv.lockFileIf(n, func() bool { return sv.table.isAlone(n) })
	written := slices.DeleteFunc(sv.table.siblings(n), func(s *node) bool { return s.draft == nil })
	held.unlock()
	for _, sibling := range written {
		settle := sv.saveToTheEnd
		if sv.table.isRefused(sibling) {
			settle = sv.dropRefused
		}
		err := settle(ctx, sibling)
		go sv.pages.dropStalePages(sibling) // The kernel may have locked a page for this request.
		sv.mu.Lock()
		undoesNothing := sibling.state == stuck && ctx.Err() == nil
		sv.mu.Unlock()
		if err != nil && !wasDropped(err) && !undoesNothing {
			return err
		}
	}
	return nil
}

func (nt *nodeTable) isRefused(n *node) bool {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	return n.refused
}

// saveAfterSiblings makes one attempt at saving n's draft, on top of all that its siblings
// have saved. The caller holds n's lock.
func (sv *saver) saveAfterSiblings(ctx context.Context, n *node) error {
	if n.draft == nil {
		return nil
	}
	sv.mu.Lock()
	saving := n.family.saving
	sv.mu.Unlock()
	if err := saving.lock(ctx); err != nil {
		return err
	}
	defer saving.unlock()
	if sv.table.isBehind(n) {
		if err := sv.versions.catchUp(ctx, n); err != nil {
			return err
		}
	}
	return sv.saveOnce(ctx, n)
}

// noteMissed records that a sibling has saved a draft. The caller holds mu.
func (n *node) noteMissed(serial uint64, saved *draft) {
	n.missed = serial
	if saved.locked && saved.positioned {
		for _, e := range saved.written {
			n.missedWrites = addExtent(n.missedWrites, e)
		}
	}
}

func (nt *nodeTable) isBehind(n *node) bool {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	return n.missed != 0 && !n.gone
}

// openSiblings returns the siblings of n that are open, but for programs that are
// running from an older version: a local disk would let nobody write to those.
func (nt *nodeTable) openSiblings(n *node) []*node {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	return slices.DeleteFunc(nt.siblings(n), func(s *node) bool { return s.opens == 0 || s.executed })
}

// showSaved lets the file's other descriptors see what was saved through n. The caller
// holds no lock, and is not serving a read or a write that goes through pages.
func (vs *versions) showSaved(ctx context.Context, n *node) {
	vs.pages.lowerSizeForReaders(ctx, n)
	vs.showSavedPages(ctx, n)
}

// showSavedPages is showSaved for a request that has locked n's inode, so that the kernel cannot lower its size yet.
func (vs *versions) showSavedPages(ctx context.Context, n *node) {
	_ = cmp.Or(vs.pages.freshPages(ctx, n), vs.pages.showSize(ctx, n)) // If the caller is told to stop, they go on alone.
	for _, sibling := range vs.table.openSiblings(n) {
		if !vs.table.isBehind(sibling) {
			continue
		}
		vs.pages.collectPages(ctx, sibling)
		// If this fails, the sibling catches up before it is saved.
		_ = sibling.with(ctx, func() error { return vs.catchUp(ctx, sibling) })
		vs.pages.lowerSizeForReaders(ctx, sibling)
		_ = cmp.Or(vs.pages.freshPages(ctx, sibling), vs.pages.showSize(ctx, sibling))
	}
}

// collectPages has the kernel hand over what was written through a mapping of n, while n
// still shows the version that those pages were read from.
func (pc *pageCache) collectPages(ctx context.Context, n *node) {
	pc.mu.Lock()
	if n.writers > 0 && n.hasPages {
		n.markPagesStale()
	}
	pc.mu.Unlock()
	_ = pc.freshPages(ctx, n) // It fails only if the caller is told to stop.
}
