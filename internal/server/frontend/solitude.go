package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// The rations keep one user from slowing the others. So a device that has the cluster to
// itself, as in a first import, is charged less. That ends with anybody else's first ticket.
const (
	// solitudeAfter is longer than a slow device takes over one operation.
	solitudeAfter = 10 * time.Second
	// solitaryRations lets it go about as fast as a node applies.
	solitaryRations = 8
)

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

// hasSolitaryDevice reports whether one device has the cluster to itself. The front's mutex is held.
func (f *Frontend) hasSolitaryDevice(now time.Time) bool {
	return f.solitude.lastAt.Sub(f.solitude.since) > solitudeAfter && now.After(f.replayingUntil)
}
