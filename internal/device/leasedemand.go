package device

import (
	"encoding/binary"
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

// observeRead counts an answer that no lease covered, and may ask for one.
func (d *Device) observeRead(q *format.Query, f *state.Answer, now time.Time) {
	isDir := f.Status == format.OK && f.Entry.Kind == format.Dir
	if isDir && q.Kind == format.Stat {
		return // a walk down to any file makes these for all of its ancestors
	}
	if d.watched == nil || len(d.watched) >= maxWatched {
		d.watched = map[uint64]watchedDir{}
	}
	deepest := len(f.AncestorHashes) - 1
	if isDir && len(f.AncestorHashes) == len(q.Path) {
		deepest++
	}
	keys := make([]uint64, 1, 32) // by depth
	for depth := range deepest {
		keys = append(keys, q.Path[depth].Below(keys[depth]))
	}
	var wanted format.Path
	needed := d.readsNeeded(now)
	for depth := deepest; depth > 0; depth-- {
		hash := &f.Tree
		if depth < len(f.AncestorHashes) {
			hash = &f.AncestorHashes[depth]
		}
		reads := d.countRead(keys[depth], binary.LittleEndian.Uint64(hash[:])|1, now)
		if reads == 0 {
			break // others have changed it lately, and so every directory above it
		}
		backoff := d.backoffs[keys[depth]]
		if wanted == nil && (reads >= needed && now.After(backoff.until) || backoff.idle) {
			wanted = q.Path[:depth]
		}
	}
	if wanted != nil && d.mayLease(wanted, now) {
		d.askForLease(wanted)
	}
}

func (d *Device) countRead(key, tree uint64, now time.Time) int {
	w := d.watched[key]
	switch {
	case w.tree != 0 && w.tree != tree:
		w = watchedDir{since: now.Add(readsWithin)}
	case now.Sub(w.since) > readsWithin:
		w = watchedDir{reads: 1, since: now}
	case !now.Before(w.since):
		w.reads++
	}
	w.tree = tree
	d.watched[key] = w
	return w.reads
}

// observeOwnChanges keeps the device's own updates from looking like those of others.
func (d *Device) observeOwnChanges(changes []format.Change) {
	for i := 0; i < len(changes) && len(d.watched) > 0; i++ {
		for _, path := range [...]format.Path{changes[i].Path, changes[i].To} {
			key := uint64(0)
			for _, tag := range path {
				key = tag.Below(key)
				if w, ok := d.watched[key]; ok {
					w.tree = 0
					d.watched[key] = w
				}
			}
		}
	}
}

func (d *Device) readsNeeded(now time.Time) int {
	for d.caution > 0 && now.Sub(d.cautioned) > cautionLasts {
		d.caution--
		d.cautioned = d.cautioned.Add(cautionLasts)
	}
	return readsForLease << d.caution
}

func (d *Device) mayLease(dir format.Path, now time.Time) bool {
	if d.acquiringLease || d.closing || now.Sub(d.counterLostAt) < afterCopy || !d.enrolled || d.leases.Load() >= maxLeases {
		return false
	}
	covers := func(h *Hold) bool { return !h.Kind.IsLock() && dir.Within(h.Path) } // though it may be late or ending
	return d.verifier.Policy.Leasable(dir) && !slices.ContainsFunc(d.holds, covers)
}

func (d *Device) askForLease(dir format.Path) {
	h := d.newLease(format.SharedLease, dir)
	d.acquiringLease = true
	d.running.Go(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		status, err := d.acquire(h, nil)
		d.acquiringLease = false
		switch {
		case err == nil && status == format.OK:
			d.observeLease(h.Path)
		case !h.ending: // or else its recall has been counted
			d.backOff(h)
		}
	})
}

// observeLease takes the reads that led to a lease away from the directories above it.
func (d *Device) observeLease(dir format.Path) {
	key := dir.Key()
	spent := d.watched[key].reads
	delete(d.watched, key)
	if backoff, ok := d.backoffs[key]; ok {
		backoff.idle = false
		d.backoffs[key] = backoff
	}
	share := d.readsNeeded(time.Now()) / leasesForParent
	for depth := 1; depth < len(dir); depth++ {
		key := dir[:depth].Key()
		if w, ok := d.watched[key]; ok && w.reads > 0 {
			w.reads = max(w.reads-spent, 0) + share
			d.watched[key] = w
		}
	}
}

// backOff is called for a lease that was refused or recalled.
func (d *Device) backOff(h *Hold) {
	key, now := h.Path.Key(), time.Now()
	pause := minBackoff
	if h.hits < hitsToPay {
		pause = min(max(d.backoffs[key].last*3/2, minBackoff), longestBackoff)
		d.caution = min(d.caution+1, maxCaution)
		d.cautioned = now
	}
	d.setBackoff(key, leaseBackoff{until: now.Add(pause), last: pause})
	delete(d.watched, key)
}

func (d *Device) observeIdleLease(h *Hold) {
	if h.hits >= hitsToPay && len(h.Path) > 0 {
		d.setBackoff(h.Path.Key(), leaseBackoff{idle: true})
	}
}

func (d *Device) setBackoff(key uint64, b leaseBackoff) {
	if d.backoffs == nil || len(d.backoffs) >= maxWatched {
		d.backoffs = map[uint64]leaseBackoff{}
	}
	d.backoffs[key] = b
}
