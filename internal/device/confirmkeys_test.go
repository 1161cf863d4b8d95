package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// readBegunAgo has Bob make a read whose answer the servers hold back for a while.
func (s *stage) readBegunAgo(ago time.Duration) {
	go s.bob.pipeline.confirmKeys()
	id, op := s.awaitRead()
	s.bob.mu.Lock()
	s.bob.reader.reads[id].sent = time.Now().Add(-ago)
	s.bob.mu.Unlock()
	s.OrderOps(op)
	s.answer()
}

// sendable returns what a new session would be sent.
func (s *stage) sendable() []*wire.Request {
	s.bob.mu.Lock()
	defer s.bob.mu.Unlock()
	s.bob.pipeline.sent = 0
	return s.bob.pipeline.takeSendable()
}

// This is all that hostile servers get without a fork: an update that was signed
// within keysLife of the start of an operation that missed the rotation.
func TestUpdatesUnderOutdatedKeysAreSentForOneTermAtMost(t *testing.T) {
	for ago, want := range map[time.Duration]int{time.Second: 1, format.LeaseTerm: 0} {
		s := newStage(t)
		s.readBegunAgo(ago)
		s.amend(rotate)
		s.submit(fx.Write("release", 1))
		s.bob.mu.Lock()
		s.bob.pipeline.inFlight[0].signed = s.bob.session.keysConfirmedAt.Add(ago) // however long this machine took
		s.bob.mu.Unlock()
		sent := s.sendable()
		if len(sent) != want || want > 0 && len(sent[0].Structure.Update.Changes) == 0 {
			t.Errorf("with keys confirmed %v ago, %d updates were sent", ago, len(sent))
		}
	}
}

func TestAnUpdateWaitsForItsKeysToBeConfirmed(t *testing.T) {
	s := newStage(t)
	s.submit(fx.Write("release", 1))
	if len(s.sendable()) > 0 {
		t.Fatal("it was sent at once")
	}
	s.bob.mu.Lock()
	s.bob.pipeline.inFlight[0].signed = time.Now().Add(-time.Hour)
	s.bob.mu.Unlock()
	s.readBegunAgo(time.Minute) // however slow the servers are
	if sent := s.sendable(); len(sent) != 1 || sent[0].Structure.Redacted {
		t.Errorf("after a read, %v is sent", sent)
	}
}

func TestAnUpdateWhoseKeysTurnOutOutdatedIsSentRedacted(t *testing.T) {
	s := newStage(t)
	s.submit(fx.Write("release", 1))
	s.amend(rotate)
	s.readBegunAgo(0)
	sent := s.sendable()
	if len(sent) != 1 || len(sent[0].Structure.Update.Changes) > 0 || sent[0].Structure.Hash() != s.pending()[0].Hash {
		t.Fatalf("%v is sent", sent)
	}
	if sent[0].Structure.Op != format.OpUpdate {
		t.Error("it no longer uses up its counter as an update")
	}
}
