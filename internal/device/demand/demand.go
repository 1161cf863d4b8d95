// Package demand guesses where a lease would pay, and when to list ahead under one. It is told what was read, and holds
// no lease and no cache. Any lease that the nodes grant is safe, so a fault here can cost time and nothing else.
package demand

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A take costs about as much as an update, so a device asks for a lease only on a
// directory that it keeps reading in and sees nobody else change. It asks for the
// deepest one that has had enough reads, so that no save elsewhere has to recall it.
const (
	ReadsForLease = 12
	readsWithin   = 2 * time.Second
	// A lease counts as a third of those reads for the directories above it.
	leasesForParent = 3
	// A lease that is recalled before it has served this many reads was a loss.
	hitsToPay = 4 * ReadsForLease

	// Each loss doubles the reads that any lease needs, up to maxCaution times. One
	// doubling is taken back for each cautionLasts.
	maxCaution   = 6
	cautionLasts = 5 * time.Second
	// The directory itself is left alone for a time that grows by half with each loss.
	minBackoff     = time.Second
	longestBackoff = 2 * time.Minute

	// IdleLease is how long a lease is kept without being used.
	IdleLease = 10 * time.Second

	maxWatched = 1024
)

// A Lease describes one that the device has, or has asked for.
type Lease struct {
	Path             format.Path
	Shared, Partial  bool
	ForWalker        bool // one has asked for it
	Ending, Recalled bool
	Hits             int // reads that it has served
}

// MayIdle returns how long l is kept without being used.
func (l Lease) MayIdle() time.Duration {
	if l.ForWalker && l.Hits < hitsToPay {
		return briefLease
	}
	return IdleLease
}

// An Advisor is what a device knows of where a lease would pay. Its maps are by Path.Key. It is not safe for concurrent use.
type Advisor struct {
	watched    map[uint64]watchedDir
	backoffs   map[uint64]leaseBackoff
	caution    int
	cautioned  time.Time
	lastWalked uint64 // the Path.Key of a walker's last read that no lease covered
	partial    leaseBackoff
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

// ObserveRead counts an answer that no lease covered, and returns the directory on which one is due, or nil.
func (a *Advisor) ObserveRead(q *format.Query, f *state.Answer, now time.Time) (wanted format.Path) {
	isDir := f.Status == format.OK && f.Entry.Kind == format.Dir
	if isDir && q.Kind == format.Stat {
		return nil // a walk down to any file makes these for all of its ancestors
	}
	if a.watched == nil || len(a.watched) >= maxWatched {
		a.watched = map[uint64]watchedDir{}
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
	needed := a.readsNeeded(now)
	for depth := deepest; depth > 0; depth-- {
		hash := &f.Tree
		if depth < len(f.AncestorHashes) {
			hash = &f.AncestorHashes[depth]
		}
		reads := a.countRead(keys[depth], format.HashStart(*hash)|1, now)
		if reads == 0 {
			break // others have changed it lately, and so every directory above it
		}
		backoff := a.backoffs[keys[depth]]
		if wanted == nil && (reads >= needed && now.After(backoff.until) || backoff.idle) {
			wanted = q.Path[:depth]
		}
	}
	return wanted
}

func (a *Advisor) countRead(key, tree uint64, now time.Time) int {
	w := a.watched[key]
	switch {
	case w.tree != 0 && w.tree != tree:
		w = watchedDir{since: now.Add(readsWithin)}
	case now.Sub(w.since) > readsWithin:
		w = watchedDir{reads: 1, since: now}
	case !now.Before(w.since):
		w.reads++
	}
	w.tree = tree
	a.watched[key] = w
	return w.reads
}

// ObserveOwnChanges keeps the device's own updates from looking like those of others.
func (a *Advisor) ObserveOwnChanges(changes []format.Change) {
	for i := 0; i < len(changes) && len(a.watched) > 0; i++ {
		for _, path := range [...]format.Path{changes[i].Path, changes[i].To} {
			key := uint64(0)
			for _, tag := range path {
				key = tag.Below(key)
				if w, ok := a.watched[key]; ok {
					w.tree = 0
					a.watched[key] = w
				}
			}
		}
	}
}

func (a *Advisor) readsNeeded(now time.Time) int {
	for a.caution > 0 && now.Sub(a.cautioned) > cautionLasts {
		a.caution--
		a.cautioned = a.cautioned.Add(cautionLasts)
	}
	return ReadsForLease << a.caution
}

// ObserveLease takes the reads that led to a lease away from the directories above it.
func (a *Advisor) ObserveLease(dir format.Path) {
	key := dir.Key()
	spent := a.watched[key].reads
	delete(a.watched, key)
	if backoff, ok := a.backoffs[key]; ok {
		backoff.idle = false
		a.backoffs[key] = backoff
	}
	share := a.readsNeeded(time.Now()) / leasesForParent
	for depth := 1; depth < len(dir); depth++ {
		key := dir[:depth].Key()
		if w, ok := a.watched[key]; ok && w.reads > 0 {
			w.reads = max(w.reads-spent, 0) + share
			a.watched[key] = w
		}
	}
}

// BackOff is called for a lease that was refused or recalled.
func (a *Advisor) BackOff(h Lease) {
	key, now := h.Path.Key(), time.Now()
	if h.ForWalker && h.Recalled {
		a.chargeRecall(h, now)
	}
	if h.Partial {
		a.backOffPartial(h, now)
		return
	}
	pause := minBackoff
	if h.Hits < hitsToPay {
		pause = min(max(a.backoffs[key].last*3/2, minBackoff), longestBackoff)
	}
	heldNobodyUp := h.ForWalker && !h.Recalled
	if h.Hits < hitsToPay && !heldNobodyUp {
		a.caution = min(a.caution+1, maxCaution)
		a.cautioned = now
	}
	a.setBackoff(key, leaseBackoff{until: now.Add(pause), last: pause})
	delete(a.watched, key)
}

// ObserveIdle is called for a lease that ends for lack of use.
func (a *Advisor) ObserveIdle(h Lease) {
	if h.Hits >= hitsToPay && len(h.Path) > 0 {
		a.setBackoff(h.Path.Key(), leaseBackoff{idle: true})
	}
}

func (a *Advisor) setBackoff(key uint64, b leaseBackoff) {
	if a.backoffs == nil || len(a.backoffs) >= maxWatched {
		a.backoffs = map[uint64]leaseBackoff{}
	}
	a.backoffs[key] = b
}
