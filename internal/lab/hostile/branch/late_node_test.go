package branch

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// findsNoteStale has a device read Alice's note, and be told to send her one.
func (w *world) findsNoteStale(name string) {
	w.t.Helper()
	w.noteOf(name)
	if verdict, err := w.compare(name, w.noteOf("laptop")); !errors.Is(err, verify.ErrStaleNote) {
		w.t.Fatal("the attack was not set up:", verdict, err)
	}
}

// hasAlarm reports whether a device has one in its home.
func (w *world) hasAlarm(name string) (alarmed bool) {
	w.command(name, func(_ context.Context, c *client.Client) { alarmed = c.Status().Alarm != nil })
	return alarmed
}

// wantAlarmFromAnswerOf has a device send Alice a note. That ends their exchange, so one of them must have the alarm.
func (w *world) wantAlarmFromAnswerOf(name string) {
	w.t.Helper()
	verdict, err := w.compare("laptop", w.noteOf(name))
	if verdict != client.Forked && !w.hasAlarm(name) {
		w.t.Errorf("%s has no alarm, and Alice is told %v: %v", name, verdict, err)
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
	w.goesOn("bob")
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
	skipSizes(t)
	t.Parallel()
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
	w.wantAlarmFromAnswerOf("carol")
}

// The thief's key is in office on both sides. Once Bob has read Alice's note, the thief resumes past the standing that Bob would keep.
func TestResumesDuringAnExchangeHideNoFork(t *testing.T) {
	t.Parallel()
	newWorldWithResumesDuringAnExchange(t).wantAlarmFromAnswerOf("bob")
}

// newWorldWithResumesDuringAnExchange returns one in which Bob has kept Alice's note, and she would refuse his.
func newWorldWithResumesDuringAnExchange(t *testing.T) *world {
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
	return w
}

// The command runs as a process of its own, with this program in the place of forkguard: see TestMain.
func TestANoteThatRaisesTheAlarmExitsWith4AndStartsOnAlarm(t *testing.T) {
	t.Parallel()
	w := newWorldWithResumesDuringAnExchange(t)
	told := filepath.Join(t.TempDir(), "told")
	w.ok(home.Dir(w.home("bob")).ChangeSettings(func(s *home.Settings) error {
		s.OnAlarm = "touch " + told
		return nil
	}))
	// The command waits only briefly for servers, so Bob meets the new node beforehand.
	if !w.goesOn("bob") || w.hasAlarm("bob") {
		t.Fatal("the attack was not set up")
	}
	note := exec.CommandContext(w.ctx, fx.Must(os.Executable()), "--home", w.home("bob"), "note")
	note.Env = append(os.Environ(), "RUN_AS_FORKGUARD=1")
	var said strings.Builder
	note.Stderr = &said
	printed, err := note.Output()
	if note.ProcessState.ExitCode() != 4 || !strings.Contains(said.String(), "ALARM") {
		t.Fatalf("note ends with %v, and says: %s", err, &said)
	}
	if _, err := device.ParseNote(string(printed)); err != nil {
		t.Error("it prints no note:", err)
	}
	for _, err := os.Stat(told); err != nil; _, err = os.Stat(told) {
		select {
		case <-w.ctx.Done():
			t.Fatal("on-alarm was not started")
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// Bob refuses Dave's note, since a key that is revoked on his side has admitted its signer, and so leaves the fork to Dave.
// Before he writes his own, the thief admits a node to sign it, by amendments that are too long to send.
func TestANodeThatIsAdmittedAfterARefusalHidesNoFork(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob")
	founder := w.keyOf("founder")
	laptop := w.keyOf("laptop")
	bobs := w.split("bob")
	bobs.amendWith(founder, revoking(w.deviceOf(laptop.Public())))
	w.revokeFounder()
	w.addSecondNode("laptop")
	w.noteOf("laptop")
	w.main.signAs(1, "second")
	w.invite("dave", "laptop", "laptop")
	w.forgetEndorsements("dave")
	w.noteOf("bob")
	if verdict, err := w.compare("bob", w.noteOf("dave")); !errors.Is(err, verify.ErrUnknownNode) {
		t.Fatal("the attack was not set up:", verdict, err)
	}
	w.main.amendWith(laptop, resumeHere)
	w.noteOf("dave")
	bobs.amendWith(founder, resumeHere)
	key := founder
	for _, name := range "abcdefghijklmno" {
		next := fx.Key(string(name))
		bobs.amendWith(key, padded(enrolling(next.Public(), 0)))
		key = next
	}
	bobs.amendWith(key, admittingThiefsNode)
	bobs.signAs(1, thiefsNode)
	if verdict, err := w.compare("dave", w.noteOf("bob")); verdict != client.Forked && !w.hasAlarm("bob") {
		t.Errorf("Bob has no alarm, and Dave is told %v: %v", verdict, err)
	}
}

// Only the stolen key's word proves the node that signs Carol's note. Alice revokes that key after she has written hers.
func TestARevocationDuringAnExchangeHidesNoFork(t *testing.T) {
	openbug.Expect(t)
	w := newWorld(t, "laptop", "bob")
	thiefs := w.split("founder", "bob")
	w.admitThiefsNode("founder")
	w.invite("carol", "bob", "founder")
	w.seat("carol", thiefs)
	w.forgetEndorsements("carol")
	thiefs.amendWith(w.keyOf("founder"), resumeHere)
	thiefs.signAs(1, thiefsNode)
	w.findsNoteStale("carol")
	w.revokeFounder()
	if verdict, err := w.compare("laptop", w.noteOf("carol")); verdict != client.Forked && !w.hasAlarm("carol") {
		openbug.Shown(t, "Carol has no alarm, and Alice is told %v: %v", verdict, err)
	}
}

// The servers are honest, and Bob has kept a note from a history that a restore cut off. Then a new node signs his own.
func TestAKeptStaleNoteRaisesNoAlarmAfterANodeIsAdded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ isLong, certifies bool }{
		"with a certificate and a long lineage":  {true, true},
		"with no certificate":                    {false, false},
		"with no certificate and a long lineage": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			if c.isLong {
				skipSizes(t)
			}
			t.Parallel()
			w := newWorld(t, "laptop", "bob", "carol")
			w.main.certifies.Store(c.certifies)
			if c.isLong {
				w.main.bloat(w.keyOf("founder"))
			}
			w.split("carol").amendWith(w.keyOf("founder"), appointing(1, true))
			w.main.amendWith(w.keyOf("laptop"), resumeHere)
			w.noteOf("bob")
			if verdict, err := w.compare("bob", w.noteOf("carol")); !errors.Is(err, verify.ErrStaleNote) {
				t.Fatalf("Bob is told %v: %v", verdict, err)
			}
			w.main.amendWith(w.keyOf("laptop"), admittingThiefsNode)
			w.noteOf("bob")
			w.main.signAs(1, thiefsNode)
			w.noteOf("bob")
			if w.hasAlarm("bob") {
				t.Error("everybody is honest, and Bob has an alarm")
			}
		})
	}
}
