package frontend

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A reply that starts from a state which has left memory can take many seconds on
// a large tree. Its client would give up, and it and others would ask again. If all
// of those replies were begun, none would end. So they take turns, and those
// whose clients have gone drop out.
type rebuildQueues struct {
	// Everyone waits for the first kind, so nobody may crowd it out with the second.
	vouching, solo, archive *semaphore.Weighted
	// Each user has one place in the archive's queue. The front's mutex guards the map.
	perUser map[format.UserID]*semaphore.Weighted
}

func newRebuildQueues() rebuildQueues {
	return rebuildQueues{semaphore.NewWeighted(2), semaphore.NewWeighted(2), semaphore.NewWeighted(2), map[format.UserID]*semaphore.Weighted{}}
}

// rebuildQueue returns where the session must wait its turn to build a reply, or nil.
func (s *session) rebuildQueue(next *pendingReply) *semaphore.Weighted {
	switch f := s.frontend; {
	case next.startsFrom == 0 || f.Ledger.History.Recent(next.startsFrom):
		return nil
	case next.isVouching:
		return f.rebuilds.vouching
	default:
		return f.rebuilds.solo
	}
}

// awaitRebuildPermit returns when the session has a turn, or nil if it has ended or needs
// none any more. Until over is called, the client is told that the node lives.
func (s *session) awaitRebuildPermit(queue *semaphore.Weighted) (over func()) {
	ctx, stop := context.WithCancel(s.ctx)
	s.workers.Go(func() {
		defer stop()
		for tick, needed := time.Tick(wire.HeartbeatEvery), true; needed; {
			select {
			case <-tick:
			case <-ctx.Done():
				return
			}
			s.conn.Send(wire.KindHeartbeat, wire.Nothing)
			var next pendingReply
			needed = s.refusal.Load() == nil && s.owed.plan(&next, time.Now()) && s.rebuildQueue(&next) != nil
		}
	})
	if queue.Acquire(ctx, 1) != nil {
		return nil
	}
	return func() { stop(); queue.Release(1) }
}

// archivePermit belongs to one call, which takes it only if a state must be rebuilt.
type archivePermit struct {
	frontend *Frontend
	conn     *wire.Conn
	account  format.DeviceID

	ctx  context.Context // nil until the turn is needed
	stop context.CancelFunc
	held []*semaphore.Weighted
}

// pace waits for the turn when it is first called. It fails once the client has gone.
func (t *archivePermit) pace() error {
	if t.ctx != nil {
		return t.ctx.Err()
	}
	t.ctx, t.stop = context.WithCancel(t.frontend.ctx)
	go t.sendHeartbeats()
	for _, queue := range []*semaphore.Weighted{t.userQueue(), t.frontend.rebuilds.archive} {
		if err := queue.Acquire(t.ctx, 1); err != nil {
			return err
		}
		t.held = append(t.held, queue)
	}
	return nil
}

func (t *archivePermit) userQueue() *semaphore.Weighted {
	f := t.frontend
	f.mu.Lock()
	defer f.mu.Unlock()
	user := f.tip.State.Policy.Devices[t.account].User
	if f.rebuilds.perUser[user] == nil {
		f.rebuilds.perUser[user] = semaphore.NewWeighted(1)
	}
	return f.rebuilds.perUser[user]
}

// sendHeartbeats keeps the client from asking another node, and finds out when it has gone.
// Reading would not: a connection that is full of calls is not read.
func (t *archivePermit) sendHeartbeats() {
	defer t.stop()
	for tick := time.Tick(wire.HeartbeatEvery); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-tick:
		}
		if wire.Heartbeat(t.conn) != nil {
			return
		}
	}
}

// releaseShared lets other users have the archive. The user keeps its place until end.
func (t *archivePermit) releaseShared() {
	if len(t.held) == 2 {
		t.held[1].Release(1)
		t.held = t.held[:1]
	}
}

func (t *archivePermit) end() {
	if t.ctx != nil {
		t.stop()
	}
	for _, queue := range t.held {
		queue.Release(1)
	}
}
