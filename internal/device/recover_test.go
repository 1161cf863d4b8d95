package device

import (
	"os"
	"path/filepath"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// successorAhead returns a successor of Bob's that has accepted more than he has.
func (s *stage) successorAhead() *Device {
	config := s.bob.config
	config.Dir = filepath.Join(config.Dir, successorDir)
	next := fx.Must(Open(config))
	s.amend(rotate)
	next.verifier.DurableState = s.alice.DurableState
	next.policyChanged()
	next.unrecorded = true
	return next
}

// A folder in a file's way stops the recovery at that step, as a crash would.
func TestAnInterruptedRecoveryNeverLeavesTheOldHistoryWithoutItsAlarm(t *testing.T) {
	for _, stop := range []string{"evidence/" + picksFile, "evidence/" + alarmFile, amendmentsFile, journalFile} {
		t.Run(stop, func(t *testing.T) {
			s := newStage(t)
			fx.Must(s.read(s.ctx, leasedStat("")))
			s.raise("a false state")
			dir := s.bob.config.Dir
			next := s.successorAhead()
			chosen := next.Head()
			for _, name := range []string{picksFile, amendmentsFile, successorDir + "/" + amendmentsFile} {
				fx.Must(0, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
			}

			obstacle := filepath.Join(dir, stop)
			os.Rename(obstacle, obstacle+".aside")
			fx.Must(0, os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
			if _, err := s.bob.Succeed(s.ctx, next, filepath.Join(dir, "evidence")); err == nil {
				t.Fatal("the recovery was not interrupted")
			}
			fx.Must(0, os.RemoveAll(obstacle))
			os.Rename(obstacle+".aside", obstacle)
			os.Remove(filepath.Join(dir, picksFile))

			s.restart()
			if status := s.bob.Status(); (status.Alarm == nil) != (status.Head == chosen) {
				t.Errorf("the head is of size %d, the chosen one of %d, and the alarm is %v", status.Head.Size, chosen.Size, status.Alarm)
			}
		})
	}
}
