package demand

import (
	"iter"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// One call of a program costs a walker a read for each name on its path, so a lease pays at the next call. A walker
// asks for one with its first read inside a directory. The lease is as narrow as can be, since every save below
// it must recall it, and widens only when the walker reads higher up, or in several directories side by side.
//
// Where others are writing, the nodes decline that. The walker then asks for a partial lease, which leaves out what
// has changed lately, so that they can go on without waiting.
const (
	// briefLease is how long a walker's lease is kept unused if it has not paid yet.
	briefLease = 3 * time.Second
	// ActiveFor is how far back a partial lease's cutoff lies. It is more than the nodes' wait after a write.
	ActiveFor = 3 * time.Second
	// The recall of a partial lease holds up a save where there are many. So each has the
	// device go without any for four times as long as before, until it has had none for partialPardon.
	partialRetry  = 500 * time.Millisecond
	partialPardon = 2 * longestBackoff
	// Below each directory of the root, a walker's leases may hold up one save in each recallEvery, after a
	// few at once. Beyond that it must earn its leases there as any other reader does.
	recallEvery = 10 * time.Second
	recallBurst = 4 * recallEvery
)

// recallsKey is where backoffs has the time at which the recalls around a path are paid for.
func recallsKey(path format.Path) uint64 { return ^path[:min(len(path), 1)].Key() }

func (a *Advisor) chargeRecall(h Lease, now time.Time) {
	key := recallsKey(h.Path)
	owed := max(a.backoffs[key].until.Sub(now), 0) + recallEvery
	a.setBackoff(key, leaseBackoff{until: now.Add(min(owed, longestBackoff))})
}

// HoldsUpTooMany reports whether a walker must earn its leases around a path as any other reader does.
func (a *Advisor) HoldsUpTooMany(path format.Path, now time.Time) bool {
	return a.backoffs[recallsKey(path)].until.Sub(now) > recallBurst
}

// ObserveWalk is ObserveRead for a walker.
func (a *Advisor) ObserveWalk(q *format.Query, f *state.Answer, held iter.Seq[Lease], now time.Time) format.Path {
	dir := a.walkedDir(q, f, held)
	dir = dir[:min(len(dir), format.MaxLeaseDepth)]
	if len(dir) == 0 {
		return nil
	}
	if a.watched == nil || len(a.watched) >= maxWatched {
		a.watched = map[uint64]watchedDir{}
	}
	key := ^dir.Key() // Other readers' counts stop where others write.
	if a.countRead(key, 0, now) < a.readsNeeded(now)/ReadsForLease {
		return nil
	}
	return dir
}

// IsLeftAlone reports whether a whole lease on a directory has lately been refused or recalled.
func (a *Advisor) IsLeftAlone(dir format.Path, now time.Time) bool {
	return now.Before(a.backoffs[dir.Key()].until)
}

// WantsPartial reports whether a partial lease is worth asking for on such a directory.
func (a *Advisor) WantsPartial(dir format.Path, held iter.Seq[Lease], now time.Time) bool {
	for h := range held {
		if h.Partial && dir.Within(h.Path) {
			return false
		}
	}
	return a.AllowsPartial(now)
}

// AllowsPartial is false for a while after a partial lease was refused or recalled.
func (a *Advisor) AllowsPartial(now time.Time) bool { return !now.Before(a.partial.until) }

// walkedDir returns the directory in which a read shows its caller to be at work, or nil.
func (a *Advisor) walkedDir(q *format.Query, f *state.Answer, held iter.Seq[Lease]) format.Path {
	isRepeated := a.lastWalked == q.Path.Key()
	a.lastWalked = q.Path.Key()
	if f.Status != format.OK || f.Entry.Kind != format.Dir {
		return q.Path[:max(len(f.AncestorHashes)-1, 0)]
	}
	// A path that ends at a directory reads it twice. So do any two paths at once, if it is at the top.
	endsAPath := isRepeated && len(q.Path) > 1
	if q.Kind == format.List || f.Entry.Subdirs == 0 || endsAPath && !hasLeaseBelow(q.Path, held) {
		return q.Path
	}
	return nil
}

// backOffPartial is called for a partial lease that was refused or recalled.
func (a *Advisor) backOffPartial(h Lease, now time.Time) {
	last := a.partial.last
	if now.Sub(a.partial.until) > partialPardon {
		last = 0
	}
	pause := partialRetry
	if h.Recalled {
		last = min(4*max(last, partialRetry), longestBackoff)
		pause = last
	}
	a.partial = leaseBackoff{until: now.Add(pause), last: last}
}

// CommonAncestor returns the deepest directory that holds dir and enough leases to take their place, or nil.
func CommonAncestor(dir format.Path, held iter.Seq[Lease]) format.Path {
	var depths []int
	for h := range held {
		if !h.Shared || h.Ending {
			continue
		}
		depth := min(len(dir), len(h.Path))
		for !h.Path.Within(dir[:depth]) {
			depth--
		}
		depths = append(depths, depth)
	}
	const others = leasesForParent - 1
	if len(depths) < others {
		return nil
	}
	slices.Sort(depths)
	return dir[:depths[len(depths)-others]]
}

func hasLeaseBelow(dir format.Path, held iter.Seq[Lease]) bool {
	for h := range held {
		if h.Path.Within(dir) {
			return true
		}
	}
	return false
}
