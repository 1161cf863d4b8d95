package device

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A take costs about as much as an update, so a device asks for a lease only on a
// directory that it keeps reading in and sees nobody else change. It asks for the
// deepest one that has had enough reads, so that no save elsewhere has to recall it.
const (
	readsForLease = 12
	readsWithin   = 2 * time.Second
	// A lease counts as a third of those reads for the directories above it.
	leasesForParent = 3
	// A lease that is recalled before it has served this many reads was a loss.
	hitsToPay = 4 * readsForLease

	// Each loss doubles the reads that any lease needs, up to maxCaution times. One
	// doubling is taken back for each cautionLasts.
	maxCaution   = 6
	cautionLasts = 5 * time.Second
	// The directory itself is left alone for a time that grows by half with each loss.
	minBackoff     = time.Second
	longestBackoff = 2 * time.Minute

	// Copies of a home that both renewed would keep taking the counter from each other.
	afterCopy = 10 * time.Second

	maxLeases  = 64
	maxWatched = 1024
)

// leaseDemand is what the device knows of where a lease would pay. Its maps are by Path.Key.
type leaseDemand struct {
	watched        map[uint64]watchedDir
	backoffs       map[uint64]leaseBackoff
	acquiringLease bool
	caution        int
	cautioned      time.Time
	counterLostAt  time.Time // when another copy of the home last took the counter
}

type watchedDir struct {
	reads int
	since time.Time // when the counting began; in the future after a change by others
	tree  uint64    // the start of its hash when it was last seen, or 0 if that says nothing
}

type leaseBackoff struct {
	until time.Time
	last  time.Duration
	idle  bool // its last lease ended only for lack of use, so one read will do
}

// observe counts an answer that no lease covered, and may ask for one.
func (ls *leaser) observe(call *readCall, f *state.Answer, now time.Time) {
	if call.walks && !ls.holdsUpTooMany(call.queries[0].Path, now) {
		ls.observeWalk(&call.queries[0], f, now)
		return
	}
	ls.observeRead(&call.queries[0], f, now)
	ls.ahead.earn(call.sent)
}

func (ls *leaser) observeRead(q *format.Query, f *state.Answer, now time.Time) {
	isDir := f.Status == format.OK && f.Entry.Kind == format.Dir
	if isDir && q.Kind == format.Stat {
		return // a walk down to any file makes these for all of its ancestors
	}
	if ls.watched == nil || len(ls.watched) >= maxWatched {
		ls.watched = map[uint64]watchedDir{}
	}
	deepest := len(f.AncestorHashes) - 1
	if isDir && len(f.AncestorHashes) == len(q.Path) {
		deepest++
	}
	deepest = min(deepest, format.MaxLeaseDepth)
	keys := make([]uint64, 1, 32) // by depth
	for depth := range deepest {
		keys = append(keys, q.Path[depth].Below(keys[depth]))
	}
	var wanted format.Path
	needed := ls.readsNeeded(now)
	for depth := deepest; depth > 0; depth-- {
		hash := &f.Tree
		if depth < len(f.AncestorHashes) {
			hash = &f.AncestorHashes[depth]
		}
		reads := ls.countRead(keys[depth], format.HashStart(*hash)|1, now)
		if reads == 0 {
			break // others have changed it lately, and so every directory above it
		}
		backoff := ls.backoffs[keys[depth]]
		if wanted == nil && (reads >= needed && now.After(backoff.until) || backoff.idle) {
			wanted = q.Path[:depth]
		}
	}
	if wanted != nil && ls.mayLease(wanted, now) {
		ls.askFor(ls.newLease(format.SharedLease, wanted))
	}
}

func (ls *leaser) countRead(key, tree uint64, now time.Time) int {
	w := ls.watched[key]
	switch {
	case w.tree != 0 && w.tree != tree:
		w = watchedDir{since: now.Add(readsWithin)}
	case now.Sub(w.since) > readsWithin:
		w = watchedDir{reads: 1, since: now}
	case !now.Before(w.since):
		w.reads++
	}
	w.tree = tree
	ls.watched[key] = w
	return w.reads
}

// observeOwnChanges keeps the device's own updates from looking like those of others.
func (ls *leaser) observeOwnChanges(changes []format.Change) {
	for i := 0; i < len(changes) && len(ls.watched) > 0; i++ {
		for _, path := range [...]format.Path{changes[i].Path, changes[i].To} {
			key := uint64(0)
			for _, tag := range path {
				key = tag.Below(key)
				if w, ok := ls.watched[key]; ok {
					w.tree = 0
					ls.watched[key] = w
				}
			}
		}
	}
}

func (ls *leaser) readsNeeded(now time.Time) int {
	for ls.caution > 0 && now.Sub(ls.cautioned) > cautionLasts {
		ls.caution--
		ls.cautioned = ls.cautioned.Add(cautionLasts)
	}
	return readsForLease << ls.caution
}

func (ls *leaser) mayLease(dir format.Path, now time.Time) bool {
	if ls.acquiringLease || ls.holder.closing || now.Sub(ls.counterLostAt) < afterCopy || !ls.enrolled || ls.leases.Load() >= maxLeases {
		return false
	}
	covers := func(h *Hold) bool { return !h.Kind.IsLock() && !h.isPartial() && dir.Within(h.Path) } // though it may be late or ending
	return ls.verifier.Policy.Leasable(dir) && !slices.ContainsFunc(ls.holder.holds, covers)
}

func (ls *leaser) askFor(h *Hold) {
	ls.acquiringLease = true
	ls.running.Go(func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		status, err := ls.holder.acquire(h, nil)
		ls.acquiringLease = false
		switch {
		case err == nil && status == format.OK:
			ls.observeLease(h.Path)
			if h.forWalker {
				ls.fillNewLease(h)
			}
		case !h.ending: // or else its recall has been counted
			ls.backOff(h)
			if h.forWalker && err == nil && status == format.Void {
				ls.askForWalker(h.Path, time.Now())
			}
		}
	})
}

// observeLease takes the reads that led to a lease away from the directories above it.
func (ls *leaser) observeLease(dir format.Path) {
	key := dir.Key()
	spent := ls.watched[key].reads
	delete(ls.watched, key)
	if backoff, ok := ls.backoffs[key]; ok {
		backoff.idle = false
		ls.backoffs[key] = backoff
	}
	share := ls.readsNeeded(time.Now()) / leasesForParent
	for depth := 1; depth < len(dir); depth++ {
		key := dir[:depth].Key()
		if w, ok := ls.watched[key]; ok && w.reads > 0 {
			w.reads = max(w.reads-spent, 0) + share
			ls.watched[key] = w
		}
	}
}

// backOff is called for a lease that was refused or recalled.
func (ls *leaser) backOff(h *Hold) {
	key, now := h.Path.Key(), time.Now()
	if h.forWalker && h.recalled {
		ls.chargeRecall(h, now)
	}
	if h.isPartial() {
		ls.backOffPartial(h, now)
		return
	}
	pause := minBackoff
	if h.hits < hitsToPay {
		pause = min(max(ls.backoffs[key].last*3/2, minBackoff), longestBackoff)
	}
	heldNobodyUp := h.forWalker && !h.recalled
	if h.hits < hitsToPay && !heldNobodyUp {
		ls.caution = min(ls.caution+1, maxCaution)
		ls.cautioned = now
	}
	ls.setBackoff(key, leaseBackoff{until: now.Add(pause), last: pause})
	delete(ls.watched, key)
}

func (ls *leaser) observeIdleLease(h *Hold) {
	if h.hits >= hitsToPay && len(h.Path) > 0 {
		ls.setBackoff(h.Path.Key(), leaseBackoff{idle: true})
	}
}

func (ls *leaser) setBackoff(key uint64, b leaseBackoff) {
	if ls.backoffs == nil || len(ls.backoffs) >= maxWatched {
		ls.backoffs = map[uint64]leaseBackoff{}
	}
	ls.backoffs[key] = b
}
