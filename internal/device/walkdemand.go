package device

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/sys/elapsed"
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
	// activeFor is how far back a partial lease's cutoff lies. It is more than the nodes' wait after a write.
	activeFor = 3 * time.Second
	// The recall of a partial lease holds up a save where there are many. So each has the
	// device go without any for four times as long as before, until it has had none for partialPardon.
	partialRetry  = 500 * time.Millisecond
	partialPardon = 2 * longestBackoff
	// Below each directory of the root, a walker's leases may hold up one save in each recallEvery, after a
	// few at once. Beyond that it must earn its leases there as any other reader does.
	recallEvery = 10 * time.Second
	recallBurst = 4 * recallEvery
)

// walkDemand is what the device knows of where a walker's lease would pay.
type walkDemand struct {
	lastWalked uint64 // the Path.Key of the last read that no lease covered
	partial    leaseBackoff
}

// recallsKey is where backoffs has the time at which the recalls around a path are paid for.
func recallsKey(path format.Path) uint64 { return ^path[:min(len(path), 1)].Key() }

func (ls *leaser) chargeRecall(h *Hold, now time.Time) {
	key := recallsKey(h.Path)
	owed := max(ls.backoffs[key].until.Sub(now), 0) + recallEvery
	ls.setBackoff(key, leaseBackoff{until: now.Add(min(owed, longestBackoff))})
}

func (ls *leaser) holdsUpTooMany(path format.Path, now time.Time) bool {
	return ls.backoffs[recallsKey(path)].until.Sub(now) > recallBurst
}

// observeWalk counts a walker's answer that no lease covered, and may ask for one.
func (ls *leaser) observeWalk(q *format.Query, f *state.Answer, now time.Time) {
	dir := ls.walkedDir(q, f)
	dir = dir[:min(len(dir), format.MaxLeaseDepth)]
	if len(dir) == 0 {
		return
	}
	if ls.watched == nil || len(ls.watched) >= maxWatched {
		ls.watched = map[uint64]watchedDir{}
	}
	key := ^dir.Key() // Other readers' counts stop where others write.
	if ls.countRead(key, 0, now) < ls.readsNeeded(now)/readsForLease {
		return
	}
	if h := ls.anyLeaseOver(q.Path, elapsed.Now()); h != nil && f.Status == format.OK {
		ls.observeLeftOut(h, &f.Entry)
	}
	if wider := ls.commonAncestor(dir); len(wider) > 0 {
		ls.askForWalker(wider, now)
	}
	ls.askForWalker(dir, now)
}

func (ls *leaser) newCutoff() int64 { return max(ls.config.Clock().Add(-activeFor).UnixNano(), 1) }

// observeLeftOut ends a partial lease once a later cutoff would have spared enough reads.
func (ls *leaser) observeLeftOut(h *Hold, e *format.Entry) {
	hasSettled := h.isPartial() && h.cutoff <= e.Ctime && e.Ctime < ls.newCutoff()
	if !hasSettled {
		return
	}
	h.leftOut++
	if h.leftOut == readsForLease {
		ls.holder.end(h)
	}
}

// walkedDir returns the directory in which a read shows its caller to be at work, or nil.
func (ls *leaser) walkedDir(q *format.Query, f *state.Answer) format.Path {
	isRepeated := ls.lastWalked == q.Path.Key()
	ls.lastWalked = q.Path.Key()
	if f.Status != format.OK || f.Entry.Kind != format.Dir {
		return q.Path[:max(len(f.AncestorHashes)-1, 0)]
	}
	// A path that ends at a directory reads it twice. So do any two paths at once, if it is at the top.
	endsAPath := isRepeated && len(q.Path) > 1
	if q.Kind == format.List || f.Entry.Subdirs == 0 || endsAPath && !ls.hasLeaseBelow(q.Path) {
		return q.Path
	}
	return nil
}

func (ls *leaser) hasLeaseBelow(dir format.Path) bool {
	return slices.ContainsFunc(ls.holder.holds, func(h *Hold) bool { return !h.Kind.IsLock() && h.Path.Within(dir) })
}

// askForWalker asks for the best lease on a directory that may be had, if any.
func (ls *leaser) askForWalker(dir format.Path, now time.Time) {
	if !ls.mayLease(dir, now) {
		return
	}
	var cutoff int64
	if now.Before(ls.backoffs[dir.Key()].until) {
		covers := func(h *Hold) bool { return h.isPartial() && dir.Within(h.Path) }
		if !ls.verifier.Policy.HasPartialLeases() || now.Before(ls.partial.until) || slices.ContainsFunc(ls.holder.holds, covers) {
			return
		}
		cutoff = ls.newCutoff()
	}
	h := ls.newLease(format.SharedLease, dir)
	h.forWalker = true
	h.cutoff = cutoff
	ls.askFor(h)
}

// backOffPartial is called for a partial lease that was refused or recalled.
func (ls *leaser) backOffPartial(h *Hold, now time.Time) {
	last := ls.partial.last
	if now.Sub(ls.partial.until) > partialPardon {
		last = 0
	}
	pause := partialRetry
	if h.recalled {
		last = min(4*max(last, partialRetry), longestBackoff)
		pause = last
	}
	ls.partial = leaseBackoff{until: now.Add(pause), last: last}
}

// commonAncestor returns the deepest directory that holds dir and enough leases to take their place, or nil.
func (ls *leaser) commonAncestor(dir format.Path) format.Path {
	var depths []int
	for _, h := range ls.holder.holds {
		if h.Kind != format.SharedLease || h.ending {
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
