package device

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// This file keeps what is cached under leases in step with the device's own updates.

// bytesPerChange is about what a change of the device's own adds to the cache.
const bytesPerChange = 1024

// mayBeChanging reports whether an update of the device's own, whose outcome it does not
// know, may have changed what is at a path. Others may have seen that already. With
// below, a change anywhere inside counts too.
func (ls *leaser) mayBeChanging(h *Hold, path format.Path, below bool) bool {
	overlaps := func(p format.Path) bool { return path.Within(p) || below && p.Within(path) }
	for _, f := range ls.pipeline.inFlight {
		for i := range f.op.Update.Changes {
			c := &f.op.Update.Changes[i]
			if c.Action == format.Check || c.Action == format.EnsureDir && h.Path.Within(c.Path) {
				continue
			}
			if overlaps(c.Path) || c.Action.HasTo() && overlaps(c.To) {
				return true
			}
		}
	}
	return false
}

// mayBeChangingByLink is changing for what such an update may have done to an entry, or to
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
	ls.observeOwnChanges(changes)
	for _, h := range ls.holder.holds {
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
				h.changed = max(h.changed, f.saved.Size)
				ls.cacheBytes += bytesPerChange * len(changes)
			}
			h.current = known
		}
	}
	ls.trimCache()
}
