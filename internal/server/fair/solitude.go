package fair

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A device that has the cluster to itself, as in a first import, slows nobody, and so is charged less. That
// ends with anybody else's first ticket. solitudeAfter is longer than a slow device takes over one operation.
const solitudeAfter = 10 * time.Second

// A solitude knows since when all tickets, at all nodes, have been one device's.
type solitude struct {
	device        format.DeviceID
	since, lastAt time.Time
}

func (s *solitude) note(tickets []format.DeviceID, now time.Time) {
	for _, device := range tickets {
		if s.lastAt.IsZero() { // a node that has just started does not know who was at work
			s.since = now
		} else if device != s.device {
			s.since = s.lastAt
		}
		s.device = device
		s.lastAt = now
	}
}

func (s *solitude) hasLasted() bool { return s.lastAt.Sub(s.since) > solitudeAfter }
