package front

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/wire"
)

// A reply that starts from a state which has left memory can take many seconds on
// a large tree. Its client would give up, and it and others would ask again. If all
// of those replies were begun, none would end. So they take turns, and those
// whose clients have gone drop out.
const oldReplies = 2

// startsOld reports whether the session's next reply needs such a state.
func (s *session) startsOld() bool {
	size := s.cursor.Size
	if !s.noVouches {
		size = max(size, s.front.vouched.Size)
	}
	return size < s.front.tip.Size() && !s.front.Ledger.Recent(size)
}

// takeOldTurn waits for a turn at old states. Until that is over, the client is
// told that the node lives.
func (s *session) takeOldTurn() (over func(), err error) {
	ctx, hush := context.WithCancel(s.ctx)
	s.workers.Go(func() {
		for tick := time.Tick(beatEvery); ; {
			select {
			case <-tick:
				s.conn.Send(wire.KindBeat, wire.Nothing)
			case <-ctx.Done():
				return
			}
		}
	})
	if err := s.front.oldTurns.Acquire(s.ctx, 1); err != nil {
		hush()
		return nil, err
	}
	return func() { hush(); s.front.oldTurns.Release(1) }, nil
}
