package front

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// A reply that starts from a state which has left memory can take many seconds on
// a large tree. Its client would give up, and it and others would ask again. If all
// of those replies were begun, none would end. So they take turns, and those
// whose clients have gone drop out.
type oldTurns struct {
	// Everyone waits for the first kind, so nobody may crowd it out with the second.
	vouching, alone, archive *semaphore.Weighted
	// Each user has one place in the archive's queue. The front's mutex guards the map.
	places map[format.UserID]*semaphore.Weighted
}

func newOldTurns() oldTurns {
	return oldTurns{semaphore.NewWeighted(2), semaphore.NewWeighted(2), semaphore.NewWeighted(2), map[format.UserID]*semaphore.Weighted{}}
}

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

// An archiveTurn belongs to one call, which takes it only if a state must be rebuilt.
type archiveTurn struct {
	front  *Front
	conn   *wire.Conn
	device format.DeviceID

	ctx  context.Context // nil until the turn is needed
	stop context.CancelFunc
	held []*semaphore.Weighted
}

// pace waits for the turn when it is first called. It fails once the client has gone.
func (t *archiveTurn) pace() error {
	if t.ctx != nil {
		return t.ctx.Err()
	}
	t.ctx, t.stop = context.WithCancel(t.front.ctx)
	go t.beat()
	for _, queue := range []*semaphore.Weighted{t.place(), t.front.oldTurns.archive} {
		if err := queue.Acquire(t.ctx, 1); err != nil {
			return err
		}
		t.held = append(t.held, queue)
	}
	return nil
}

func (t *archiveTurn) place() *semaphore.Weighted {
	f := t.front
	f.mu.Lock()
	defer f.mu.Unlock()
	user := f.tip.State.Policy.Devices[t.device].User
	if f.oldTurns.places[user] == nil {
		f.oldTurns.places[user] = semaphore.NewWeighted(1)
	}
	return f.oldTurns.places[user]
}

// beat keeps the client from asking another node, and finds out when it has gone.
// Reading would not: a connection that is full of calls is not read.
func (t *archiveTurn) beat() {
	defer t.stop()
	for tick := time.Tick(beatEvery); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-tick:
		}
		if wire.Beat(t.conn) != nil {
			return
		}
	}
}

// pass lets other users have the archive. The user keeps its place until end.
func (t *archiveTurn) pass() {
	if len(t.held) == 2 {
		t.held[1].Release(1)
		t.held = t.held[:1]
	}
}

func (t *archiveTurn) end() {
	if t.ctx != nil {
		t.stop()
	}
	for _, queue := range t.held {
		queue.Release(1)
	}
}
