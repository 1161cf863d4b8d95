package frontend

import (
	"math"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A lease is granted only where nobody else has written for quietFor. Elsewhere it
// would soon be recalled, which costs more than it saves.
const (
	quietFor = 2 * time.Second
	// maxRecentWrites bounds each generation. While a write has been forgotten early, no lease is granted.
	maxRecentWrites = 1 << 16
	// noDevice stands for the writer in a recall, so that every device backs off.
	noDevice = format.DeviceID(math.MaxUint32)
)

// recentWrites remembers who has written where, in two generations. A key is that
// of a path, with its lowest bit set if the entry there was itself changed, and
// clear if something inside it was.
type recentWrites struct {
	current, previous map[uint64]writers
	began             time.Time // the young generation
	forgotten         time.Time // no write that has been dropped is later
}

// writers are the last device that wrote, and when it and any other did.
type writers struct {
	last            format.DeviceID
	lastAt, otherAt time.Duration // since the program's start; zero for never
}

var started = time.Now().Add(-quietFor)

// noteUpdate takes one that has applied, or that is waiting to. EnsureDir seldom
// changes anything, but no new lease may get in the way of one that waits.
func (r *recentWrites) noteUpdate(s *format.Structure, waiting bool, now time.Time) {
	for i := range s.Update.Changes {
		c := &s.Update.Changes[i]
		if c.Action == format.Check || c.Action == format.EnsureDir && !waiting {
			continue
		}
		r.note(c.Path, !c.Action.Creates(), s.Device, now)
		if c.Action.HasTo() {
			r.note(c.To, waiting, s.Device, now)
		}
	}
}

// note records a write at a path. With itself, it also counts against leases at and
// below that path.
func (r *recentWrites) note(path format.Path, itself bool, device format.DeviceID, now time.Time) {
	if now.Sub(r.began) > quietFor || len(r.current) >= maxRecentWrites {
		r.forgotten = r.began
		r.previous = r.current
		r.current = make(map[uint64]writers, len(r.previous))
		r.began = now
	}
	at := now.Sub(started)
	key := uint64(0)
	for _, tag := range path[:min(len(path), format.MaxLeaseDepth+1)] {
		r.mark(key, device, at)
		key = tag.Below(key)
	}
	if itself {
		r.mark(key|1, device, at)
	}
}

func (r *recentWrites) mark(key uint64, device format.DeviceID, at time.Duration) {
	w := r.current[key]
	if w.last != device {
		w.otherAt = w.lastAt
	}
	w.last = device
	w.lastAt = at
	r.current[key] = w
}

// byOthers reports whether a lease on dir would have stood in the way of a recent
// write by another device, or of one that has been forgotten.
func (r *recentWrites) byOthers(dir format.Path, device format.DeviceID, now time.Time) bool {
	if now.Sub(r.forgotten) < quietFor {
		return true
	}
	since := now.Sub(started) - quietFor
	written := func(key uint64) bool {
		for _, w := range [...]writers{r.current[key], r.previous[key]} {
			if w.otherAt > since || w.last != device && w.lastAt > since {
				return true
			}
		}
		return false
	}
	key := uint64(0)
	for _, tag := range dir {
		key = tag.Below(key)
		if written(key | 1) {
			return true
		}
	}
	return written(key)
}
