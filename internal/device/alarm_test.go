package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func (s *stage) raise(reason string) {
	s.locked(func(d *Device) { d.raiseIfAlarm(&verify.Alarm{Reason: reason}) })
}

func TestADeviceWithAnAlarmChangesNothingMore(t *testing.T) {
	s := newStage(t)
	s.bob.config.NewLease = func(*Hold) (any, func(bool)) { return nil, func(bool) {} }
	s.raise("the first")
	s.raise("the second")
	s.Order(nil)
	c, _ := s.view()
	_, lockErr := s.bob.NewLock(format.FileLock, nil, 0, func() {}).Acquire(wholeFile)
	_, _, leaseErr := s.bob.AcquireExclusiveLease(s.ctx, nil, team.Policy.KeyVersion)
	_, compareErr := s.bob.Compare(s.ctx, noteOf(s.alice))
	var countErr error
	s.locked(func(d *Device) { _, countErr = d.pipeline.signCounted(seal, new(Draft)) })
	for what, err := range map[string]error{
		"a reply": s.send(s.Answer(c, nil, s.Size(), nil)),
		"a lock":  lockErr, "a lease": leaseErr, "a comparison": compareErr, "a seal": countErr,
	} {
		if !errors.Is(err, ErrTampering) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	s.bob.Close(s.ctx)
	if status := s.bob.Status(); status.Head.Size != 1 || status.Pending > 0 || status.Alarm == nil {
		t.Errorf("the status is %+v", status)
	}
	if alarm := fx.Must(readAlarm(s.bob.config.Dir)); alarm.Reason != "the first" {
		t.Errorf("the evidence is of %q", alarm.Reason)
	}
}

func TestADamagedAlarmStillStopsTheDevice(t *testing.T) {
	s := newStage(t)
	fx.Must(0, os.WriteFile(filepath.Join(s.bob.config.Dir, alarmFile), nil, 0o600))
	s.restart()
	if alarm := s.bob.Status().Alarm; alarm == nil || alarm.Reason == "" {
		t.Errorf("the alarm is %v", alarm)
	}
}

func TestADeviceDoesNoWorkUntilItHasMetItsInvitation(t *testing.T) {
	s := emptyStage(t)
	first := verify.Invitation{Number: 1, Policy: format.Hash{1}}
	s.locked(func(d *Device) {
		d.verifier.DurableState = team.Client(bob).DurableState
		d.verifier.Invited = &first
		d.policyChanged()
		d.unrecorded = true
	})
	if err := s.trySubmitAlone(); err == nil {
		t.Error("it signed an update")
	}
	s.restart()
	if got := s.bob.Invitation(); got != first {
		t.Errorf("it would pass on %v", got)
	}
	second := verify.Invitation{Number: 1, Policy: format.Hash{2}}
	s.bob.config.Invited = &second
	s.restart()
	if got := s.bob.Invitation(); got != second {
		t.Errorf("with a new invitation, it would pass on %v", got)
	}
}

// trySubmitAlone submits an update that must not need a server.
func (s *stage) trySubmitAlone() error {
	_, err := s.bob.Submit(s.ended(), func(*state.Policy) (Draft, error) { return Draft{}, nil })
	return err
}

func TestANotesFloorOutlastsARestart(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	s.wantSaved(s.submit(fx.Write("g", 1)))
	fork, colleague := s.Fork(s.Size()), team.Client(carol)
	defer fork.Close()
	do(fork, colleague, fx.Update(team.Policy, fx.Write("f", 2)))
	colleague.Finish()
	if verdict, err := s.bob.Compare(s.ended(), noteOf(colleague)); verdict == verify.Forked || err != nil {
		t.Fatal(verdict, err)
	}
	s.restart()
	s.Order(nil)
	if _, err := s.read(s.ctx, leasedStat("f")); !errors.Is(err, ErrTampering) {
		t.Errorf("a read on the other branch gave %v", err)
	}
}

func TestStructuresThatWereGivenUpStayGoneAfterARestart(t *testing.T) {
	s := newStage(t)
	s.wantSaved(s.submit(fx.Write("f", 1)))
	s.settle(func() {})
	twin := s.twin()
	for range 3 {
		s.submit(fx.Write("f", 2))
	}
	s.locked(func(d *Device) { d.failAll(ErrTampering) })
	do(s.Server, twin, seal)
	s.answer()
	s.restart()
	if n := s.bob.Unsettled(); n > 0 {
		t.Errorf("%d updates would be sent under counters that are another's", n)
	}
}

func TestAForkThatOnlyTheServersProofShowsIsCalledOne(t *testing.T) {
	s := newStage(t)
	fx.Must(s.read(s.ctx, leasedStat("")))
	s.Release(s.bob.releaser.signer()()) // so that no pin shows the two histories to be one so far
	fork, colleague := s.Fork(s.Size()), team.Client(carol)
	defer fork.Close()
	do(fork, colleague, fx.Update(team.Policy, fx.Write("f", 1)))
	colleague.Finish()
	s.serve(func() {
		if verdict, err := s.bob.Compare(s.ctx, noteOf(colleague)); verdict != verify.Forked {
			t.Errorf("got %v, %v", verdict, err)
		}
	})
}

// Starting afresh would have the device use its counters again.
func TestAJournalThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	for name, data := range map[string][]byte{
		"no bytes":        nil,
		"a torn record":   appendRecord(nil, &journalEntry{Version: journalVersion})[:20],
		"another version": appendRecord(nil, &journalEntry{Version: journalVersion + 1}),
	} {
		dir := t.TempDir()
		fx.Must(0, os.WriteFile(filepath.Join(dir, journalFile), data, 0o600))
		if _, _, _, err := openJournal(dir); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
