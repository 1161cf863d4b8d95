package device

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func beat(conn *wire.Conn, d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end) && wire.Heartbeat(conn) == nil; {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestACallIsRepeatedOnlyIfItsNodeFallsSilent(t *testing.T) {
	for want, delay := range map[int32]func(*stage, *wire.Conn){
		1: func(_ *stage, c *wire.Conn) { beat(c, callTimeout*3/2) },
		2: func(s *stage, c *wire.Conn) { beat(c, callTimeout/10); <-s.ctx.Done() },
	} {
		s, calls := newStage(t), new(atomic.Int32)
		s.delay = func(c *wire.Conn) {
			if calls.Add(1) == 1 {
				delay(s, c)
			}
		}
		ctx, cancel := context.WithTimeout(s.ctx, heartbeatTimeouts/2*callTimeout)
		_, err := s.bob.history.consistencyProof(ctx, 1, s.Head(1))
		if cancel(); err != nil || calls.Load() != want || s.bob.session.badAnswers > 0 {
			t.Errorf("%d calls and not %d: %v", calls.Load(), want, err)
		}
	}
}

func TestANodeCannotHoldACallForEverWithBeats(t *testing.T) {
	s := newStage(t)
	s.delay = func(c *wire.Conn) { beat(c, time.Hour) }
	caller := fx.Must(s.bob.history.dialArchive(s.ctx, 0, callTimeout))
	ctx, cancel := s.bob.history.archive.callContext(s.ctx, caller, 100*time.Millisecond)
	defer cancel()
	if caller.Call(ctx, wire.CallGrants, nil, nil); s.ctx.Err() != nil {
		t.Error("it did")
	}
}
