package verify

import (
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A DateError is a bad proof of a horizon that a wrong clock could explain as well
// as a lie could. It wraps ErrProof.
type DateError struct {
	Retention time.Duration
	// OwnDate is that of the device's own work, if the horizon contradicts it.
	OwnDate time.Time
	why     string
}

func (e *DateError) Error() string { return badProof(e.why).Error() }
func (e *DateError) Unwrap() error { return ErrProof }

// DatedEpoch is a device's own knowledge that an epoch, and so each later one,
// was made after a time: it holds something that the device signed then.
type DatedEpoch struct {
	Time  int64
	Epoch uint64
	// Ahead is by how much the node which acknowledged it gave an earlier date, or 0 if that was little.
	Ahead time.Duration
}

// farAhead is what an earlier layout, which had a flag in the place of Ahead, is read as if that was set.
const farAhead = 1

// disputed reports whether the device's clock was ahead by enough to explain an early horizon.
func (s DatedEpoch) disputed(retention time.Duration) bool {
	return s.Ahead > retention/4 || s.Ahead == farAhead
}

func (s *DatedEpoch) Code(c *codec.Coder) {
	codec.Int(c, &s.Time)
	codec.Uint(c, &s.Epoch)
	ahead := uint64(s.Ahead)
	codec.Uint(c, &ahead)
	if c.Reading() {
		s.Ahead = time.Duration(ahead)
	}
}

// DatedEpochs are a few from the last half of the retention period, oldest first.
// The other half is left for clocks that differ. They keep users who backdate
// their marks from putting a false epoch behind the horizon before an audit.
type DatedEpochs []DatedEpoch

const (
	// datedEpochsKept are due in half of the retention period.
	datedEpochsKept = 8
	// maxSightings leaves room beside each for one that was further ahead.
	maxSightings = 2 * datedEpochsKept
)

func (s *DatedEpochs) Code(c *codec.Coder) { codec.List(c, (*[]DatedEpoch)(s), maxSightings) }

func (s DatedEpoch) recent(within time.Duration, now time.Time) bool {
	age := now.Sub(time.Unix(0, s.Time))
	return age >= 0 && age < within
}

// Add keeps a sighting, and reports that it did, unless the last is nearly as new and as far ahead.
// Those that now lie in the future were dated by a clock that ran ahead, and go.
//
// A node chooses how far ahead a sighting seems. So no more than two are kept in the time
// in which one is due, or that node could crowd out all the earlier ones.
func (s *DatedEpochs) Add(next DatedEpoch, retention time.Duration) bool {
	now := time.Unix(0, next.Time)
	interval := retention / 2 / datedEpochsKept
	if n := len(*s); n > 0 {
		last := (*s)[n-1]
		furtherAhead := next.Ahead/2 > last.Ahead || next.disputed(retention) && !last.disputed(retention)
		if last.recent(interval, now) && !furtherAhead {
			return false
		}
	}
	past := slices.DeleteFunc(slices.Clone(*s), func(seen DatedEpoch) bool { return seen.Time > next.Time })
	if n := len(past); n > 1 && past[n-2].recent(interval, now) && next.Ahead >= past[n-1].Ahead {
		past = past[:n-1]
	}
	for len(past) >= maxSightings || len(past) >= datedEpochsKept && !past[0].recent(retention/2, now) {
		past = past[1:]
	}
	*s = append(past, next)
	return true
}

// Disputed reports whether the device's clock was ahead of its node's at a date
// that is still recent enough to be held against a horizon.
func (s DatedEpochs) Disputed(retention time.Duration, now time.Time) bool {
	// A sighting stands for the work that followed it, until the next was due.
	within := retention/2 + retention/2/datedEpochsKept
	return slices.ContainsFunc(s, func(seen DatedEpoch) bool {
		return seen.disputed(retention) && now.Sub(time.Unix(0, seen.Time)) < within
	})
}

// Allow checks a horizon that its marks prove against what the device has seen.
func (s DatedEpochs) Allow(horizon uint64, retention time.Duration, now time.Time) error {
	for _, seen := range s {
		if seen.Epoch < horizon && seen.recent(retention/2, now) {
			date := time.Unix(0, seen.Time)
			why := fmt.Sprintf("epoch %d is said to have expired, but this device saw it made %v ago", seen.Epoch, now.Sub(date).Round(time.Second))
			return &DateError{retention, date, why}
		}
	}
	return nil
}
