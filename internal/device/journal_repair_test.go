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

// block makes it impossible to replace one of Bob's files, and returns what undoes that.
func (s *stage) block(name string) (unblock func()) {
	obstacle := filepath.Join(s.bob.config.Dir, name+".new")
	if err := os.Mkdir(obstacle, 0o700); err != nil {
		s.t.Fatal(err)
	}
	return func() { os.Remove(obstacle) }
}

// swapJournal has Bob's appends go to another file.
func (s *stage) swapJournal(path string, flag int) {
	s.bob.mu.Lock()
	defer s.bob.mu.Unlock()
	j := s.bob.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	j.file.Close()
	j.file = fx.Must(os.OpenFile(path, flag, 0))
}

func (s *stage) trySubmit(changes ...format.Change) error {
	_, err := s.bob.Submit(s.ctx, func(*state.Policy) (Draft, error) { return Draft{Changes: changes}, nil })
	return err
}

func TestACounterIsUsedOnceThoughTheJournalFails(t *testing.T) {
	s := newStage(t)
	fx.Must(s.wait(s.submit(fx.Write("first", 1))))
	unblock := s.block(journalFile)
	s.swapJournal(os.DevNull, os.O_RDONLY)

	if err := s.trySubmit(fx.Write("signed", 1)); !errors.Is(err, ErrMayApply) {
		t.Fatalf("an update that was signed and could not be written gave %v", err)
	}
	if err := s.trySubmit(fx.Write("refused", 1)); err == nil || errors.Is(err, ErrMayApply) {
		t.Fatalf("an update after the failure gave %v", err)
	}
	unblock()
	last := s.submit(fx.Write("last", 1))

	_, onDisk, _, err := openJournal(s.bob.config.Dir)
	if err != nil || len(onDisk.Pending) < 2 {
		t.Fatalf("the new journal has %d pending structures: %v", len(onDisk.Pending), err)
	}
	fx.Must(s.wait(last))
	if !s.exists("signed") || s.exists("refused") || !s.exists("last") {
		t.Error("the wrong updates were applied")
	}
}

// The null device takes every write and fails every fsync.
func TestAFileWhoseSyncFailedIsNeverTrustedAgain(t *testing.T) {
	s := newStage(t)
	fx.Must(s.wait(s.submit(fx.Write("first", 1))))
	unblock := s.block(journalFile)
	s.swapJournal(os.DevNull, os.O_WRONLY)
	if _, err := s.wait(s.submit(fx.Write("second", 1))); !errors.Is(err, ErrMayApply) {
		t.Fatalf("a save that was never synced gave %v", err)
	}
	s.swapJournal(filepath.Join(s.bob.config.Dir, journalFile), os.O_WRONLY|os.O_APPEND)
	if s.bob.journal.sync() == nil {
		t.Error("a second fsync was believed")
	}
	unblock()
	saved := fx.Must(s.wait(s.submit(fx.Write("third", 1))))
	if _, onDisk, _, err := openJournal(s.bob.config.Dir); err != nil || onDisk.Settled < saved.First.Counter() {
		t.Errorf("the journal has settled counter %d: %v", onDisk.Settled, err)
	}
}

func TestAnAlarmThatCannotBeWrittenTakesTheReserve(t *testing.T) {
	s := newStage(t)
	s.block(alarmFile)
	s.bob.mu.Lock()
	s.bob.raiseIfAlarm(&verify.Alarm{Reason: "two histories"})
	s.bob.mu.Unlock()
	if alarm := fx.Must(readAlarm(s.bob.config.Dir)); alarm == nil || alarm.Reason != "two histories" {
		t.Errorf("after a restart the alarm is %v", alarm)
	}
}

func TestAnUpdateOfTheSlowLaneMayApplyOnceItIsSigned(t *testing.T) {
	s := newStage(t)
	fx.Must(s.wait(s.submit(fx.Write("first", 1))))
	s.bob.mu.Lock()
	s.bob.timer.Stop() // or a seal might meet the failure first
	s.bob.mu.Unlock()
	s.swapJournal(os.DevNull, os.O_RDONLY)

	p := &PendingUpdate{device: s.bob, policy: s.bob.KnownPolicy(), draft: Draft{Changes: []format.Change{fx.Write("signed", 1)}}, done: make(chan struct{})}
	s.bob.mu.Lock()
	s.bob.lane.enqueueSerial(p)
	s.bob.mu.Unlock()
	if _, err := p.Wait(s.ctx); !errors.Is(err, ErrMayApply) || s.bob.Unsettled() != 1 {
		t.Errorf("it gave %v, and %d updates are pending", err, s.bob.Unsettled())
	}
}
