package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// exchangeAcrossResumes has Bob's side resume before he reads Alice's note, and hers twice before she reads his.
// It returns what she is told.
func exchangeAcrossResumes(t *testing.T) (*world, error) {
	w := newHonestWorld(t, "laptop", "bob")
	key := w.keyOf("founder")
	w.split("bob").amendWith(key, resumeHere)
	w.findsNoteStale("bob")
	w.main.amendWith(key, resumeHere)
	w.main.amendWith(key, resumeHere)
	w.noteOf("laptop")
	_, err := w.compare("laptop", w.noteOf("bob"))
	return w, err
}

// A thief has resumed, and the servers go on serving both sides.
func TestResumesThatMakeBothNotesStaleHideNoFork(t *testing.T) {
	openbug.Expect(t)
	w, err := exchangeAcrossResumes(t)
	if w.goesOn("laptop") && w.goesOn("bob") {
		openbug.Shown(t, "both go on, and Alice is told: %v", err)
	}
}

// The same exchange, as two honest restores can bring it about. Bob has not reached the servers since the second.
func TestTwoRestoresThatMakeBothNotesStaleRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	w, err := exchangeAcrossResumes(t)
	if !errors.Is(err, verify.ErrStaleNote) || !w.goesOn("laptop") {
		t.Errorf("Alice has lost nothing, and is told: %v", err)
	}
	if w.hasAlarm("bob") {
		t.Error("the servers have yet to show Bob the second restore, and he has an alarm")
	}
}
