package state

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// The holder of an exclusive lease may have told its programs of changes that the tree does not have yet. So whoever
// only looks there waits for it too: a read, a check, a directory that is found to exist, and any update that the tree refuses.
// None of those breaks the lease, which would cost its deferred work. They go ahead once it has run out.

// LeasesHiding returns the exclusive leases of other devices under which changes may be deferred that a query would show.
// Only nodes use it, and no result depends on it.
func (s *State) LeasesHiding(w *merkle.Walk, asker format.DeviceID, q *format.Query) []BlockingHold {
	if q.Kind != format.Stat && q.Kind != format.List && q.Kind != format.Subtree {
		return nil
	}
	x := s.searchExclusive(w, &format.Structure{Device: asker})
	if dir := x.leasesAbove(format.ExclusiveLease, q.Path); dir != nil {
		x.leasesIn(dir, q.Kind == format.Subtree)
	}
	return slices.DeleteFunc(x.found, func(h BlockingHold) bool { return h.Device == asker })
}

func (s *State) searchExclusive(w *merkle.Walk, by *format.Structure) search {
	x := search{State: s, walk: w, by: by, budget: newBudget(w), limit: w.Cost() + MaxCost}
	x.indexes[format.ExclusiveLease] = w.Get(s.Registry, indexTags[format.ExclusiveLease])
	return x
}

// mayMissDeferredChanges reports whether an update that would end with some status has looked under a lease that has not run out.
func (e *EpochBuilder) mayMissDeferredChanges(s *format.Structure, status format.Status) bool {
	isRefused := dependsOnEntries(status)
	if e.header.Holders == 0 || e.Policy.Settings.Apply < format.ApplyRecalls || status != format.OK && !isRefused {
		return false
	}
	x := e.searchExclusive(e.walk, s)
	x.lookedAt(isRefused)
	aged := max(e.header.QuorumAged, s.AgedSize())
	return slices.ContainsFunc(x.found, func(h BlockingHold) bool { return h.Renewed > aged })
}

func dependsOnEntries(refusal format.Status) bool {
	switch refusal {
	case format.NotFound, format.Exists, format.NotDir, format.IsDir, format.NotEmpty, format.Conflict:
		return true
	}
	return false
}

// lookedAt finds the exclusive leases on what an update may look at and leave as it is. If it is refused, that is all its paths.
func (x *search) lookedAt(isRefused bool) {
	if x.indexes[format.ExclusiveLease] == nil || x.Policy.Settings.Apply < format.ApplyRecalls {
		return
	}
	for i := 0; i < len(x.by.Update.Changes) && !x.done() && !x.tooLarge(); i++ {
		switch c := &x.by.Update.Changes[i]; {
		case !x.Policy.tokenAllows(tokenOf(x.by), c):
		case c.Action == format.MakeDir || c.Action == format.EnsureDir:
			x.leasesAbove(format.ExclusiveLease, c.Path)
		case c.Action == format.Check:
			if dir := x.leasesAbove(format.ExclusiveLease, c.Path); dir != nil {
				x.leasesIn(dir, c.If == format.IfTree)
			}
		case isRefused:
			x.change(c)
		}
	}
}
