package verify

import (
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/codec"
)

// A Sighting is a device's own knowledge that an epoch, and so each later one,
// was made after a time: it holds something that the device signed then.
type Sighting struct {
	Time  int64
	Epoch uint64
}

func (s *Sighting) Code(c *codec.Coder) {
	codec.Int(c, &s.Time)
	codec.Uint(c, &s.Epoch)
}

// Sightings are a few from the last half of the retention period, oldest first.
// The other half is left for clocks that differ. They keep users who backdate
// their marks from putting a false epoch behind the horizon before an audit.
type Sightings []Sighting

const sightingsKept = 8

func (s *Sightings) Code(c *codec.Coder) { codec.List(c, (*[]Sighting)(s), sightingsKept) }

func (s Sighting) recent(within time.Duration, now time.Time) bool {
	age := now.Sub(time.Unix(0, s.Time))
	return age >= 0 && age < within
}

// Add keeps a sighting, and reports that it did, unless the last is nearly as new.
func (s *Sightings) Add(next Sighting, retention time.Duration) bool {
	now := time.Unix(0, next.Time)
	if n := len(*s); n > 0 && (*s)[n-1].recent(retention/2/sightingsKept, now) {
		return false
	}
	*s = append(slices.Clone((*s)[max(len(*s)+1-sightingsKept, 0):]), next)
	return true
}

// Allow checks a horizon that its marks prove against what the device has seen.
func (s Sightings) Allow(horizon uint64, retention time.Duration, now time.Time) error {
	for _, seen := range s {
		if seen.Epoch < horizon && seen.recent(retention/2, now) {
			return badProof(fmt.Sprintf("epoch %d is said to have expired, but this device saw it made %v ago",
				seen.Epoch, now.Sub(time.Unix(0, seen.Time)).Round(time.Second)))
		}
	}
	return nil
}
