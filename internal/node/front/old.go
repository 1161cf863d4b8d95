package front

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/wire"
)

// A reply that starts from a state which has left memory can take many seconds on
// a large tree. Its client would give up, and it and others would ask again. If all
// of those replies were begun, none would end. So they take turns, and those
// whose clients have gone drop out.
type oldTurns struct {
	// Everyone waits for the first kind, so nobody may crowd it out with the second.
	vouching, alone *semaphore.Weighted
}

func newOldTurns() oldTurns { return oldTurns{semaphore.NewWeighted(2), semaphore.NewWeighted(2)} }

// oldQueue returns where the session's next reply must wait its turn, or nil. The
// front's mutex is held.
func (s *session) oldQueue() *semaphore.Weighted {
	f, base := s.front, s.cursor.Size
	if s.refusal != nil || !s.ready() {
		return nil
	}
	if s.jumps() {
		base = f.vouched.Size
	}
	switch {
	case base >= f.tip.Size() || f.Ledger.Recent(base):
		return nil
	case base == f.vouched.Size || s.following():
		return f.oldTurns.vouching
	}
	return f.oldTurns.alone
}

// awaitOldTurn returns when the session has a turn, or nil if it has ended or needs
// none any more. Until over is called, the client is told that the node lives.
func (s *session) awaitOldTurn(queue *semaphore.Weighted) (over func()) {
	ctx, stop := context.WithCancel(s.ctx)
	s.workers.Go(func() {
		defer stop()
		for tick, needed := time.Tick(beatEvery), true; needed; {
			select {
			case <-tick:
			case <-ctx.Done():
				return
			}
			s.conn.Send(wire.KindBeat, wire.Nothing)
			s.front.mu.Lock()
			needed = s.oldQueue() != nil
			s.front.mu.Unlock()
		}
	})
	if queue.Acquire(ctx, 1) != nil {
		return nil
	}
	return func() { stop(); queue.Release(1) }
}
