package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/verify"
)

// findsNoteStale has a device read Alice's note, and be told to send her one.
func (w *world) findsNoteStale(name string) {
	w.t.Helper()
	w.noteOf(name)
	if verdict, err := w.compare(name, w.noteOf("laptop")); !errors.Is(err, verify.ErrStaleNote) {
		w.t.Fatal("the attack was not set up:", verdict, err)
	}
}

// Bob leaves it to Alice to find the fork, since she would believe his note. Before he writes that, the thief admits a node to sign it.
func TestANodeThatIsAdmittedDuringAnExchangeHidesNoFork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob")
	bobs := w.split("bob")
	w.revokeFounder()
	bobs.amendWith(w.keyOf("founder"), resumeHere)
	w.findsNoteStale("bob")
	bobs.amendWith(w.keyOf("founder"), admittingThiefsNode)
	bobs.signAs(1, thiefsNode)
	w.noteOf("bob")
	if verdict, err := w.compare("laptop", w.noteOf("bob")); verdict != client.Forked {
		t.Errorf("Alice is told %v: %v", verdict, err)
	}
}

// The same, but only a certificate proves the node that has signed Bob's heads until then.
func TestANodeThatIsAdmittedDuringAnExchangeHidesNoForkFromAnOldHome(t *testing.T) {
	t.Parallel()
	for name, isEndorsed := range map[string]bool{"with an endorsement": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, bobs := newWorldWithAnOldHome(t)
			bobs.certifies.Store(true)
			w.findsNoteStale("bob")
			bobs.certifies.Store(false)
			bobs.amendWith(w.keyOf("founder"), func(*Branch) format.Edits {
				return format.Edits{Nodes: []format.Node{{ID: 2, Key: fx.Key("late").Public(), Addr: "127.0.0.1:2"}}}
			})
			if isEndorsed {
				w.noteOf("bob")
			}
			bobs.signAs(2, "late")
			if verdict, err := w.compare("laptop", w.noteOf("bob")); verdict != client.Forked {
				t.Errorf("Alice is told %v: %v", verdict, err)
			}
		})
	}
}

// Carol has no certificate of the thief's node, and her endorsement of it needs a lineage. The thief makes that too long once she has read Alice's note.
func TestALineageThatGrowsDuringAnExchangeHidesNoFork(t *testing.T) {
	openbug.Expect(t)
	w := newWorld(t, "laptop", "bob")
	thiefs := w.split("founder", "bob")
	w.revokeFounder()
	w.admitThiefsNode("founder")
	w.invite("carol", "bob", "founder")
	w.seat("carol", thiefs)
	thiefs.amendWith(w.keyOf("founder"), resumeHere)
	thiefs.signAs(1, thiefsNode)
	w.findsNoteStale("carol")
	thiefs.bloat(w.keyOf("founder"))
	if verdict, err := w.compare("laptop", w.noteOf("carol")); verdict != client.Forked {
		openbug.Shown(t, "Alice is told %v: %v", verdict, err)
	}
}

// The thief's key is in office on both sides. Once Bob has read Alice's note, the thief resumes past the standing that Bob would keep.
func TestResumesDuringAnExchangeHideNoFork(t *testing.T) {
	openbug.Expect(t)
	w := newHonestWorld(t, "laptop", "bob")
	stolen := w.keyOf("founder")
	bobs := w.split("bob")
	bobs.amendWith(stolen, resumeHere)
	w.findsNoteStale("bob")
	for range 2 {
		w.main.amendWith(stolen, resumeHere)
		bobs.amendWith(stolen, resumeHere)
	}
	w.main.amendWith(stolen, revoking(0))
	w.noteOf("laptop")
	bobs.amendWith(stolen, admittingThiefsNode)
	bobs.signAs(1, thiefsNode)
	if verdict, err := w.compare("laptop", w.noteOf("bob")); verdict != client.Forked {
		openbug.Shown(t, "Alice is told %v: %v", verdict, err)
	}
}
