package device

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/archive"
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
		ctx, cancel := context.WithTimeout(s.ctx, archive.HeartbeatTimeouts/2*callTimeout)
		_, err := s.bob.history.consistencyProof(ctx, 1, s.History.Head(1))
		if cancel(); err != nil || calls.Load() != want || s.bob.session.badAnswers > 0 {
			t.Errorf("%d calls and not %d: %v", calls.Load(), want, err)
		}
	}
}

func TestANodeCannotHoldACallForEverWithBeats(t *testing.T) {
	s := newStage(t)
	s.delay = func(c *wire.Conn) { beat(c, time.Hour) }
	caller := fx.Must(s.bob.history.dialArchive(s.ctx, 0, callTimeout))
	if s.bob.history.archive.Ask(s.ctx, caller, 100*time.Millisecond, wire.CallGrants, nil, nil); s.ctx.Err() != nil {
		t.Error("it did")
	}
}

func TestADeviceHangsUpOnceItHasItsKeys(t *testing.T) {
	s := newStage(t)
	conns := make(chan *wire.Conn, 1)
	s.delay = func(c *wire.Conn) { conns <- c }
	fx.Must(s.bob.Grants(s.ctx, func([]format.Grant) bool { return true }))
	select {
	case <-(<-conns).Context().Done():
	case <-time.After(archive.IdleFor):
		t.Error("the connection stays")
	}
}

func TestFetchingKeysCutsNoOtherCallShort(t *testing.T) {
	s, calls := newStage(t), new(atomic.Int32)
	s.delay = func(c *wire.Conn) {
		if calls.Add(1) == 1 {
			s.bob.Grants(s.ctx, func([]format.Grant) bool { return true })
			beat(c, 3*archive.IdleAfterGrants)
		}
	}
	if _, err := s.bob.history.consistencyProof(s.ctx, 1, s.History.Head(1)); err != nil || calls.Load() != 2 {
		t.Errorf("%d calls: %v", calls.Load(), err)
	}
}
