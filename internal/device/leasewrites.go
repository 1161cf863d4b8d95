package device

import (
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// This file keeps what is cached under leases in step with the device's own updates.

// bytesPerChange is about what a change of the device's own adds to the cache.
const bytesPerChange = 1024

// A reach is how far below its path an answer depends on the tree, in names.
type reach int

const (
	ownEntry  reach = 0 // but for a directory's times and counts
	ownNames  reach = 1
	wholeTree reach = math.MaxInt
)

// maxFollowed bounds leaseCache.followed. It is more than the updates that mostly wait for one sync.
const maxFollowed = 64

// A followedUpdate is one of the device's own that has been made on a lease's cache.
type followedUpdate struct {
	changes       []format.Change
	before, after uint64 // what leaseCache.changed was
}

// isChangedBy reports whether some changes can alter the answer for a path, leaving hard links aside.
func (h *Hold) isChangedBy(changes []format.Change, path format.Path, depth reach) bool {
	overlaps := func(p format.Path) bool { return path.Within(p) || reach(len(p)-len(path)) <= depth && p.Within(path) }
	for i := range changes {
		c := &changes[i]
		if c.Action == format.Check || c.Action == format.EnsureDir && h.Path.Within(c.Path) {
			continue
		}
		if overlaps(c.Path) || c.Action.HasTo() && overlaps(c.To) {
			return true
		}
	}
	return false
}

// mayBeChanging reports whether an update of the device's own, whose outcome it does not
// know, may have changed the answer for a path. Others may have seen that already.
//
// A walker that defers changes lays them over what it reads until they are saved. Were it
// sent to the servers meanwhile, it would wait behind each of those updates after all.
func (ls *leaser) mayBeChanging(h *Hold, path format.Path, depth reach) bool {
	return slices.ContainsFunc(ls.pipeline.inFlight, func(f *signedOp) bool {
		isOverlaid := depth != wholeTree && ls.wasDeferred(f)
		return !isOverlaid && h.isChangedBy(f.op.Update.Changes, path, depth)
	})
}

// wasDeferred reports whether an update is fenced by an exclusive lease.
func (ls *leaser) wasDeferred(f *signedOp) bool {
	fences := f.op.Update.Fences
	return len(fences) > 0 && slices.ContainsFunc(ls.holder.holds, func(h *Hold) bool {
		return h.Kind == format.ExclusiveLease && slices.Contains(fences, h.Fence())
	})
}

// changedFor returns a size since which h's cache has had the same answer for a path that no hard link
// affects. Only that state must have passed the gate, so no thread waits for the sync after another's update.
func (h *Hold) changedFor(path format.Path, depth reach) uint64 {
	size := h.changed
	for _, u := range slices.Backward(h.followed) {
		isLatest := u.after == size && u.after > h.size
		if !isLatest || h.isChangedBy(u.changes, path, depth) {
			break
		}
		size = u.before
	}
	return size
}

// changedForWalker is changedFor for the answer to a walker's query.
func (h *Hold) changedForWalker(q *format.Query, found *format.Entry) uint64 {
	if showsLinks(q, found) {
		return h.changed
	}
	return h.changedFor(q.Path, ownNames)
}

// showsLinks reports whether a walker's answer may describe a file with several names.
func showsLinks(q *format.Query, found *format.Entry) bool {
	return found.Names > 0 || found.Linked > 0 && q.Kind != format.Stat
}

// mayBeChangingByLink is mayBeChanging for what such an update may have done to an entry, or to
// anything below it, through a hard link at any other path.
func (ls *leaser) mayBeChangingByLink(e *format.Entry) bool {
	if e.Names == 0 && e.Linked == 0 {
		return false
	}
	for _, f := range ls.pipeline.inFlight {
		for i := range f.op.Update.Changes {
			if state.MayReachOtherNames(&f.op.Update.Changes[i]) {
				return true
			}
		}
	}
	return false
}

// applyToLeases keeps the leases in step with an update of the device's own that has applied.
func (ls *leaser) applyToLeases(f *signedOp) {
	changes := f.op.Update.Changes
	ls.demand.ObserveOwnChanges(changes)
	ls.lastOwn = f.saved.Size
	for _, h := range ls.holder.holds {
		if h.ownChanges != nil && !h.ending {
			ls.noteOwnChanges(h, changes)
		}
		switch {
		case h.Kind.IsLock() || h.ending:
		case slices.ContainsFunc(changes, func(c format.Change) bool { return state.Displaces(&c, h.Path) }):
			ls.holder.end(h)
		case h.isPartial() && f.saved.Size > h.size: // Its cache may be too old to make the update on.
			h.current = false
		case h.current && f.saved.Size > h.size: // or else a witness has shown it already
			s := state.State{Files: h.files, Policy: ls.verifier.Policy}
			files, known := s.ApplyWithin(&f.op.Structure, h.Path)
			if known && files != h.files {
				h.files = files
				ls.noteFollowed(h, f)
				ls.cacheBytes += bytesPerChange * len(changes)
			}
			h.current = known
		}
	}
	ls.trimCache()
}

// noteFollowed records that an update has changed h's cache.
func (ls *leaser) noteFollowed(h *Hold, f *signedOp) {
	h.followed = slices.DeleteFunc(h.followed, func(u followedUpdate) bool { return ls.gate.isSecured(u.after) })
	u := followedUpdate{changes: f.op.Update.Changes, before: h.changed, after: max(h.changed, f.saved.Size)}
	if len(h.followed) < maxFollowed {
		h.followed = append(h.followed, u)
	}
	h.changed = u.after
}
