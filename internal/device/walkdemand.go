package device

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// One call of a program costs a walker a read for each name on its path, so a lease pays at the next call. A walker
// asks for one with its first read inside a directory. The lease is as narrow as can be, since every save below
// it must recall it, and widens only when the walker reads higher up, or in several directories side by side.

// briefLease is how long a walker's lease is kept unused if it has not paid yet.
const briefLease = 3 * time.Second

// observeWalk counts a walker's answer that no lease covered, and may ask for one.
func (ls *leaser) observeWalk(q *format.Query, f *state.Answer, now time.Time) {
	dir := q.Path[:max(len(f.AncestorHashes)-1, 0)]
	if f.Status == format.OK && f.Entry.Kind == format.Dir {
		if q.Kind == format.Stat && f.Entry.Subdirs > 0 {
			return // It may be only on the way.
		}
		dir = q.Path
	}
	if len(dir) == 0 {
		return
	}
	if ls.watched == nil || len(ls.watched) >= maxWatched {
		ls.watched = map[uint64]watchedDir{}
	}
	if ls.countRead(dir.Key(), 0, now) < ls.readsNeeded(now)/readsForLease {
		return
	}
	for _, wanted := range []format.Path{ls.commonAncestor(dir), dir} {
		if len(wanted) > 0 && now.After(ls.backoffs[wanted.Key()].until) && ls.mayLease(wanted, now) {
			h := ls.newLease(format.SharedLease, wanted)
			h.forWalker = true
			ls.askFor(h)
			return
		}
	}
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
