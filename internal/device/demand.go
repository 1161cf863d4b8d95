package device

import (
	"encoding/binary"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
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

// demand is what the device knows of where a lease would pay. Its maps are by Path.Key.
type demand struct {
	watched   map[uint64]watchedDir
	backoffs  map[uint64]leaseBackoff
	taking    bool
	caution   int
	cautioned time.Time
	displaced time.Time // when another copy of the home last took the counter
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

// noteRead counts an answer that no lease covered, and may ask for one.
func (d *Device) noteRead(q *format.Query, f *state.Found, now time.Time) {
	isDir := f.Status == format.OK && f.Entry.Kind == format.Dir
	if isDir && q.Ask == format.Stat {
		return // a walk down to any file makes these for all of its ancestors
	}
	if d.watched == nil || len(d.watched) >= maxWatched {
		d.watched = map[uint64]watchedDir{}
	}
	deepest := len(f.Above) - 1
	if isDir && len(f.Above) == len(q.Path) {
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
		if depth < len(f.Above) {
			hash = &f.Above[depth]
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

// noteOwnChanges keeps the device's own updates from looking like those of others.
func (d *Device) noteOwnChanges(changes []format.Change) {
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
	if d.taking || d.closing || now.Sub(d.displaced) < afterCopy || !d.enrolled || d.leases.Load() >= maxLeases {
		return false
	}
	covers := func(h *Hold) bool { return !h.Kind.IsLock() && dir.Within(h.Path) } // though it may be late or ending
	return d.v.Policy.Leasable(dir) && !slices.ContainsFunc(d.holds, covers)
}

func (d *Device) askForLease(dir format.Path) {
	h := d.newLease(format.SharedLease, dir)
	d.taking = true
	d.running.Go(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		status, err := d.take(h, nil)
		d.taking = false
		switch {
		case err == nil && status == format.OK:
			d.noteLease(h.Path)
		case !h.ending: // or else its recall has been counted
			d.backOff(h)
		}
	})
}

// noteLease takes the reads that led to a lease away from the directories above it.
func (d *Device) noteLease(dir format.Path) {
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

func (d *Device) noteIdle(h *Hold) {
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
