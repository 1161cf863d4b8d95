package device

import (
	"errors"
	"io"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// abandon submits an update as a command does, and gives up on it.
func (s *stage) abandon(tag Tag, changes ...format.Change) *PendingUpdate {
	s.t.Helper()
	p := fx.Must(s.bob.Submit(s.ctx, func(*state.Policy) (Draft, error) { return Draft{Changes: changes, Unordered: true, Tag: tag}, nil }))
	if _, err := p.Wait(s.ended()); !errors.Is(err, ErrMayApply) {
		s.t.Fatal(err)
	}
	return p
}

// age has an update asked for longer ago.
func (s *stage) age(p *PendingUpdate, by time.Duration) {
	s.locked(func(*Device) { p.submitted = p.submitted.Add(-by) })
}

func TestAStaleRemovalThatLostItsCounterIsNotSignedAgain(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	twin := s.twin()
	removal := s.abandon(0, fx.Do(format.Remove, "f"))
	behind := s.submit(fx.Write("g", 1))
	s.age(removal, removalLife)
	s.workOn(twin)
	s.wantSaved(behind)
	if _, err := s.wait(removal); !errors.Is(err, errWithdrawn) || !s.exists("f") {
		t.Error("the removal gave", err)
	}
}

func TestARemovalThatWasSignedAgainKeepsItsAge(t *testing.T) {
	s := newStage(t)
	s.locked(func(d *Device) { d.config.Clock = func() time.Time { return time.Unix(1e9, 0) } })
	twin := s.twin()
	removal := s.abandon(0, fx.Do(format.Remove, "f"))
	s.age(removal, removalLife/2)
	s.workOn(twin)
	s.answer()
	if signed := s.pending()[0].Update.Time; signed != removal.submitted.UnixNano() {
		t.Error("a later run would count its age from", time.Unix(0, signed))
	}
	s.age(removal, removalLife/2)
	if sent := s.sendable(); len(sent) != 1 || !sent[0].Structure.Redacted {
		t.Errorf("%v is sent", sent)
	}
}

func TestAnUpdateThatWasSignedAgainKeepsItsTag(t *testing.T) {
	s := newStage(t)
	twin := s.twin()
	s.abandon(7, fx.Write("f", 1))
	s.workOn(twin)
	s.answer()
	s.restart()
	s.serve(func() {
		if tag, applied, err := s.bob.LastTagOutcome(s.ctx); tag != 7 || !applied || err != nil {
			t.Errorf("tag %d, applied: %v, error: %v", tag, applied, err)
		}
	})
}

func TestASocketThatMayHoldAStaleRemovalIsReset(t *testing.T) {
	s := newStage(t)
	s.readBegunAgo(-time.Hour)
	sessions := s.listenForSessions()
	removal := s.abandon(0, fx.Do(format.Remove, "f"))
	node := <-sessions
	s.until("the removal was sent", func(d *Device) bool { return d.pipeline.sent == 1 && !d.pipeline.pushing })
	s.age(removal, removalLife)
	s.locked(func(d *Device) {
		d.session.checkTimeouts(time.Now())
		if d.session.conn != nil {
			t.Fatal("the session goes on")
		}
	})
	var err error
	for err == nil {
		_, _, err = node.Recv()
	}
	if errors.Is(err, io.EOF) {
		t.Error("the socket was closed in order, so the kernel would deliver all that it holds")
	}
}
