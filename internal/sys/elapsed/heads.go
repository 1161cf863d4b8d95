// Package elapsed measures how much time has passed, for leases and locks. None
// of it depends on the calendar.
package elapsed

import "time"

// grain is how much younger than it is a head may be taken to be.
const grain = 20 * time.Millisecond

// Heads remembers when a history was seen to have each size. The zero value is
// ready to use. It relies on the monotonic clock, which may stop while the
// machine sleeps: that only makes a head seem younger, which is safe.
type Heads struct {
	aged   uint64
	young  []observation // oldest first
	opened time.Time     // when the last sighting was added; it moves on for one grain
}

type observation struct {
	size uint64
	at   time.Time
}

// Observe records that the history had a size by the given time.
func (h *Heads) Observe(size uint64, now time.Time) {
	last := len(h.young) - 1
	switch {
	case size <= h.aged, last >= 0 && size <= h.young[last].size:
	case last >= 0 && now.Sub(h.opened) < grain:
		h.young[last] = observation{size, now}
	default:
		h.young = append(h.young, observation{size, now})
		h.opened = now
	}
}

// Aged returns the largest size that was noted at least age ago. Call it with
// one age only, and often enough to let go of old sightings.
func (h *Heads) Aged(age time.Duration, now time.Time) uint64 {
	for len(h.young) > 0 && now.Sub(h.young[0].at) >= age {
		h.aged = h.young[0].size
		h.young = h.young[1:]
	}
	return h.aged
}
