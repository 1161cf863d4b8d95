package state

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// MaxBlockingHolds is how many holds one structure can break. One that meets more is
// refused, and finds fewer when it is made again.
const MaxBlockingHolds = 1024

// BlockingHold is another's hold that must be released, or have run out, before an
// update or a take can apply.
type BlockingHold struct {
	format.HoldID
	Renewed uint64 // the size of the history that ends with its last renewal
	// Via is set if the update meets it only at this further name of a linked file.
	Via format.Path
}

// A search gathers the obstacles to one structure.
type search struct {
	*State
	walk    *merkle.Walk
	by      *format.Structure
	budget  budget
	limit   int // the walk's cost at which an update is too large
	indexes [len(indexTags)]*merkle.Node
	found   []BlockingHold
	partial bool // there may be more
	seen    map[format.HoldID]bool
	visited visits
	changed changedPath
	spared  int
	via     format.Path // the further name that is being looked at
}

// BlockingHolds returns the holds that stand in a structure's way. An update that will
// be refused for another reason may have some too.
func (s *State) BlockingHolds(w *merkle.Walk, by *format.Structure) []BlockingHold {
	if by.Renewal != nil && by.Renewal.Acquire != nil {
		if _, status := s.admitAcquire(w, by); status != format.OK {
			return nil
		}
	}
	linked := s.LinkedNames(w, by)
	x := s.search(w, by, linked, newBudget(w), w.Cost()+MaxCost)
	x.lookedAt(false)
	return x.found
}

// search is also given the names of linked files that an update rewrites.
func (s *State) search(w *merkle.Walk, by *format.Structure, linked []format.Path, b budget, limit int) search {
	x := search{State: s, walk: w, by: by, budget: b, limit: limit}
	for kind, tag := range indexTags {
		x.indexes[kind] = w.Get(s.Registry, tag)
	}
	for i := 0; i < len(by.Update.Changes) && x.indexes != [len(indexTags)]*merkle.Node{} && !x.tooLarge(); i++ {
		x.change(&by.Update.Changes[i])
	}
	if by.Renewal != nil && by.Renewal.Acquire != nil {
		x.acquire(by.Renewal.Acquire)
	}
	for i := 0; i < len(linked) && !x.done() && !x.tooLarge(); i++ {
		x.via = linked[i]
		x.leases(format.SharedLease, x.via)
		x.leases(format.ExclusiveLease, x.via)
	}
	return x
}

// unbudgeted runs a lookup along an update's own paths. That counts towards the
// update's cost, or one with many changes would always seem to meet too many holds.
func (x *search) unbudgeted(lookUp func()) {
	before := x.walk.Cost()
	lookUp()
	x.budget.start += x.walk.Cost() - before
}

func (x *search) tooLarge() bool { return x.budget.start > x.limit }

// done reports whether the search must stop short.
func (x *search) done() bool {
	x.partial = x.partial || len(x.found) == MaxBlockingHolds || x.budget.halfSpent()
	return x.partial
}

func (x *search) add(id format.HoldID) {
	if x.seen[id] || x.done() {
		return
	}
	if x.seen == nil {
		x.seen = map[format.HoldID]bool{}
	}
	x.seen[id] = true
	// A structure that meets a lock of its own incarnation is about to renew it.
	renewed := uint64(format.MaxHistory)
	if !x.isOwn(id) {
		renewed = x.holders(x.walk, id.Device).of(id.Incarnation).renewedAt(id.Serial)
	}
	x.found = append(x.found, BlockingHold{id, renewed, x.via})
}

func (x *search) isOwn(id format.HoldID) bool {
	return id.Device == x.by.Device && id.Incarnation == x.by.Incarnation
}

func (x *search) acquire(t *format.Acquire) {
	switch t.Kind {
	case format.SharedLease:
		x.leases(format.ExclusiveLease, t.Path)
	case format.ExclusiveLease:
		x.leases(format.SharedLease, t.Path)
		x.leases(format.ExclusiveLease, t.Path)
	default:
		x.conflictingLocks(t)
	}
	if !slices.Contains(x.by.Renewal.Keep, t.Serial) {
		for _, id := range x.holdsToEvict(x.walk, x.by) {
			x.add(id)
		}
	}
}

// breakExpiredHolds breaks the holds in a structure's way that have run out, and gives Leased
// if any is left. A hold that has run out only on the structure's own word raises
// Forced, and every device then waits until it knows that word to be true.
func (e *EpochBuilder) breakExpiredHolds(s *format.Structure, linked []format.Path, b budget, limit int) format.Status {
	if e.header.Holders == 0 {
		return format.OK
	}
	x := e.search(e.walk, s, linked, b, limit)
	if x.tooLarge() {
		return format.TooLarge
	}
	status := format.OK
	if x.partial {
		status = format.Leased
	}
	for _, o := range x.found {
		if o.Renewed > max(e.header.QuorumAged, s.AgedSize()) || x.budget.spent() {
			status = format.Leased
			continue
		}
		if e.UnagedFrom > 0 && o.Renewed >= e.UnagedFrom {
			e.tooEarly = true
			return format.Leased
		}
		if o.Renewed > e.header.QuorumAged {
			e.header.UnconfirmedAged = max(e.header.UnconfirmedAged, o.Renewed)
		}
		e.removeHold(o.HoldID)
	}
	return status
}

// A budget meters the work of finding, breaking and releasing holds.
type budget struct {
	walk  *merkle.Walk
	start int
}

func newBudget(w *merkle.Walk) budget { return budget{w, w.Cost()} }

func (b budget) spent() bool { return b.walk.Cost()-b.start > holdsCost }

// halfSpent ends a search while there is room to break what it has found.
func (b budget) halfSpent() bool { return b.walk.Cost()-b.start > holdsCost/2 }
