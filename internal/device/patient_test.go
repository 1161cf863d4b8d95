package device

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// submitPatient signs a patient update, which no server has answered yet.
func (s *stage) submitPatient(changes ...format.Change) *PendingUpdate {
	p := s.submit(changes...)
	s.locked(func(*Device) { p.patient = true })
	return p
}

func TestAPatientUpdateOutlastsARefusalToServe(t *testing.T) {
	s := newStage(t)
	patient := s.submitPatient(fx.Write("patient", 1))
	other := s.submit(fx.Write("other", 1))
	s.locked(func(d *Device) { d.failAll(ErrNotEnrolled) })

	if _, err := other.Wait(s.ctx); !errors.Is(err, ErrMayApply) {
		t.Errorf("an ordinary update gave %v", err)
	}
	if saved, err := s.wait(patient); err != nil || saved.Result.Status != format.OK {
		t.Errorf("the patient one gave %v, %v", saved.Result.Status, err)
	}
}

func TestAPatientUpdateOutlastsAFailureOfTheJournal(t *testing.T) {
	s := newStage(t)
	p := s.submitPatient(fx.Write("patient", 1))
	unblock := s.block(journalFile)
	s.swapJournal(os.DevNull, os.O_RDONLY)
	s.locked(func(d *Device) { d.writeJournal(journalEntry{}) })
	unblock()
	if saved, err := s.wait(p); err != nil || saved.Result.Status != format.OK {
		t.Errorf("it gave %v, %v", saved.Result.Status, err)
	}
}

func TestAPatientRemovalThatWasInterruptedIsNotSentMuchLater(t *testing.T) {
	s := newStage(t)
	s.readBegunAgo(-time.Hour) // The keys stay confirmed, however slow the machine is.
	p := s.submitPatient(fx.Do(format.RemoveFile, "f"))
	s.locked(func(*Device) {
		p.draft.Unordered = true
		p.submitted = p.submitted.Add(-removalLife)
	})
	var whole *wire.Request
	s.locked(func(d *Device) { whole = d.pipeline.inFlight[0].request })
	isSentWhole := func() bool { return slices.Contains(s.sendable(), whole) }
	if !isSentWhole() {
		t.Fatal("it was withdrawn while its caller waited")
	}
	if _, err := p.Wait(s.ended()); !errors.Is(err, ErrMayApply) {
		t.Fatalf("the wait ended with %v", err)
	}
	if isSentWhole() {
		t.Error("it is still sent after its caller has gone")
	}
}

func TestAnUpdateForWhichTheHomeHasNoRoomNeverApplies(t *testing.T) {
	const full = "/dev/full"
	if _, err := os.Stat(full); err != nil {
		t.Skip(err)
	}
	s := newStage(t)
	fx.Must(s.wait(s.submit(fx.Write("first", 1))))
	_, err := s.bob.Submit(s.ctx, func(*state.Policy) (Draft, error) {
		s.locked(func(d *Device) { d.timer.Stop() }) // or a seal might meet the failure first
		s.swapJournal(full, os.O_WRONLY)
		return Draft{Changes: []format.Change{fx.Write("refused", 1)}}, nil
	})
	if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrMayApply) {
		t.Fatalf("it gave %v", err)
	}
	fx.Must(s.wait(s.submit(fx.Write("last", 1))))
	if s.exists("refused") || !s.exists("last") {
		t.Error("the wrong updates were applied")
	}
}
