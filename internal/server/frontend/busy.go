package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node that has no room for a request drops it, says so, and keeps the session. Were it to end the
// session, the client would send all its other requests again too. Were it to stop reading, the
// vouches, releases and seals behind the request would wait, and those are what makes room.
//
// The pause that a client is asked for doubles for as long as the last one has not helped.
const (
	firstBusyPause = 10 * time.Millisecond
	maxBusyPause   = 500 * time.Millisecond
)

const (
	tooManyReads   = "too many reads are waiting"
	tooManyUpdates = "too many updates are waiting"
	tooManyPins    = "the device has too many pins, and must release some"
	overAllowance  = "the servers' disks are full, so each user's work is rationed"
)

// busyState is what a session has been told of that. The front's mutex guards it.
type busyState struct {
	declinedCounter uint32 // later structures are ignored until this one comes again
	busyPause       time.Duration
	busyUntil       time.Time
}

// decline returns the frame that drops a request, as an error.
func (s *session) decline(d wire.Declined, now time.Time) error {
	switch rested := now.Sub(s.busyUntil); {
	case rested > maxBusyPause:
		s.busyPause = firstBusyPause
		s.busyUntil = now.Add(s.busyPause)
	case rested >= 0:
		s.busyPause = min(2*s.busyPause, maxBusyPause)
		s.busyUntil = now.Add(s.busyPause)
	}
	d.Milliseconds = uint32(s.busyPause.Milliseconds())
	s.frontend.stats.Declined += uint64(max(len(d.Reads), 1))
	return &d
}

func (s *session) declineReads(asks []wire.ReadOptions, why string, now time.Time) error {
	ids := make([]uint64, len(asks))
	for i := range asks {
		ids[i] = asks[i].ID
	}
	return s.decline(wire.Declined{Reads: ids, Detail: why}, now)
}

func (s *session) declineSave(counter uint32, why string, now time.Time) error {
	s.declinedCounter = counter
	return s.decline(wire.Declined{Counter: counter, Detail: why}, now)
}
