package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/admit"
)

// A node that has no room for a request drops it, says so, and keeps the session. Were it to end the
// session, the client would send all its other requests again too. Were it to stop reading, the
// vouches, releases and seals behind the request would wait, and those are what makes room.
const (
	tooManyReads   = "too many reads are waiting"
	tooManyUpdates = "too many updates are waiting"
	tooManyPins    = "the device has too many pins, and must release some"
	overAllowance  = "the servers' disks are full, so each user's work is rationed"
)

// busyState is what a session has been told of that. It belongs to the task that takes requests.
type busyState struct {
	declinedCounter uint32 // later structures are ignored until this one comes again
	backoff         admit.Backoff
}

// decline returns the frame that drops a request, as an error.
func (s *session) decline(d wire.Declined, now time.Time) error {
	d.Milliseconds = uint32(s.backoff.Next(now).Milliseconds())
	s.frontend.counts.declined.Add(uint64(max(len(d.Reads), 1)))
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

// hasRoomFor reports whether the user may hold a save too. There is always room for a seal, without which a device cannot even read.
func (s *session) hasRoomFor(v *save) bool {
	switch op := v.entry.Structure.Op; {
	case v.entry.Structure.IsLight():
		return true
	case op == format.OpAmend && s.frontend.tip.State.Policy.Users[s.user].Admin:
		return s.limits.HasRoomToAmend()
	}
	return s.limits.HasRoom(v.size)
}

// spendReserve reports whether a save fits the user's allowance, if there is one.
func (s *session) spendReserve(v *save, now time.Time) bool {
	policy := s.frontend.tip.State.Policy
	return !s.limits.IsRationed(policy) || s.limits.SpendReserve(policy, len(codec.Encode(&v.entry)), now)
}

// awaitUnsent waits until a large frame would fit, and tells the client meanwhile that the node lives.
func (s *session) awaitUnsent(size int) error {
	for !s.limits.FitsUnsent(size) {
		if err := s.conn.Send(wire.KindHeartbeat, wire.Nothing); err != nil {
			return err
		}
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-time.After(wire.HeartbeatEvery):
		}
	}
	return nil
}
