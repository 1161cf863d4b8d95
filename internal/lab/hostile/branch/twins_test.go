package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// Each exchange here has a twin with the same notes, which must end the other way.
// See journal/bugs/notes-that-a-thief-could-have-written.md.

// showMissedFork has two devices on different sides swap notes.
func (w *world) showMissedFork(a, b string) {
	ofA, ofB := w.noteOf(a), w.noteOf(b)
	toA, errA := w.compare(a, ofB)
	toB, errB := w.compare(b, ofA)
	if toA == client.Consistent || toB == client.Consistent {
		w.t.Fatal("a fork was called consistent")
	}
	if !w.hasAlarm(a) && !w.hasAlarm(b) {
		openbug.Shown(w.t, "nobody has an alarm: %s is told %v (%v), and %s %v (%v)", a, toA, errA, b, toB, errB)
	}
}

// showFalseAlarm gives Carol, whose servers are honest, a note that none of their nodes has signed.
func (w *world) showFalseAlarm(note string) {
	w.noteOf("carol")
	if _, err := w.compare("carol", note); w.hasAlarm("carol") {
		openbug.Shown(w.t, "honest servers are accused: %v", err)
	}
}

func (w *world) newRootKey(file string) client.RootKey {
	return fx.Must(client.ParseRootKey(fx.Must(client.NewRootKey("", file, nil)).String()))
}

func (w *world) replaceRootKey() {
	next := w.home("next root")
	w.as("founder", func(c *client.Client) {
		key := w.newRootKey(next)
		w.ok(c.WithRoot(client.RootKeys{Files: append(w.rootKeys().Files, next)}).ReplaceKey(w.ctx, "root", key))
	})
}

// wantRefused demands that a note ends with an error, and stops nothing.
func (w *world) wantRefused(reader, note string) {
	w.t.Helper()
	w.noteOf(reader)
	if verdict, err := w.compare(reader, note); verdict != client.Unproven || !errors.Is(err, verify.ErrBadNote) || !w.goesOn(reader) {
		w.t.Errorf("%s is told %v: %v", reader, verdict, err)
	}
}

func TestAForkUnderReplacedRootKeysEndsWithAnErrorOnBothSides(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	carols := w.split("laptop", "carol")
	w.resumeWithOwnRoot("laptop", carols)
	w.moveToNewNode("laptop", carols, "second")
	w.replaceRootKey()
	w.main.pad(100)
	ofBob, ofCarol := w.noteOf("bob"), w.noteOf("carol")
	w.wantRefused("bob", ofCarol)
	w.wantRefused("carol", ofBob)
}

func TestAForkWhoseSidesRevokedEachOthersKeysRaisesAnAlarm(t *testing.T) {
	openbug.Expect(t)
	w := newUpgradedWorld(t, "dave", "bob", "carol")
	w.ShowLatest = true
	w.main.amendAsThief(w.keyOf("founder"), appointing(1, true))
	bobs := w.split("bob")
	w.main.amendAsThief(w.keyOf("founder"), revoking(1))
	bobs.amendAsThief(w.keyOf("dave"), revoking(0))
	for admin, here := range map[string]*side{"founder": w.main, "dave": bobs} {
		here.amendAsThief(w.keyOf(admin), func(b *Branch) format.Edits {
			edits := admittingThiefsNode(b)
			edits.Nodes[0].Key = fx.Key(admin + "'s node").Public()
			return edits
		})
		here.signAs(1, admin+"'s node")
	}
	w.showMissedFork("bob", "carol")
}

func TestAForkWhoseSidesResumedUnderTheirOwnFirstRootKeysRaisesAnAlarm(t *testing.T) {
	openbug.Expect(t)
	w := newUpgradedWorld(t, "bob", "carol", "dave")
	w.ShowLatest = true
	w.main.amendAsThief(w.keyOf("founder"), appointing(1, true))
	for admin, here := range map[string]*side{"bob": w.split("bob", "dave"), "founder": w.main} {
		w.moveToNewNode(admin, here, admin+"'s node")
		w.resumeWithOwnRoot(admin, here)
	}
	w.showMissedFork("carol", "dave")
}

func TestNewNotesShowAForkWhoseOldOnesAreBothStale(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	bobs := w.split("laptop", "bob")
	notes := map[string]string{"carol": w.noteOf("bob"), "bob": w.noteOf("carol")}
	w.resume("laptop", bobs)
	w.resume("founder", w.main)
	for reader, note := range notes {
		w.noteOf(reader)
		if verdict, err := w.compare(reader, note); verdict == client.Consistent || !errors.Is(err, verify.ErrStaleNote) {
			t.Errorf("%s is told %v: %v", reader, verdict, err)
		}
	}
	w.wantOneAlarm("bob", "carol", w.main, bobs)
}

func TestARootKeyFromABranchThatLostCountsOnlyUntilItsSignerIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	lost, file := w.split("laptop"), w.home("spare")
	w.withOwnRoot("laptop", func(r *client.Root) { w.ok(r.AddKey(w.ctx, "spare", w.newRootKey(file))) })
	w.resume("founder", w.main)
	w.as("laptop", func(c *client.Client) { // from here on, it is a thief's copy of that branch
		spare := c.WithRoot(client.RootKeys{Files: []string{file}})
		lost.signAs(fx.Must(spare.AddNode(w.ctx, client.NodeInfo{Key: fx.Key(thiefsNode).Public(), Addr: "127.0.0.1:1"})), thiefsNode)
		head := fx.Must(spare.Survey(w.ctx, func() {})).Head
		fx.Must(spare.Resume(w.ctx, client.Resumption{Head: head}, func() {}))
	})
	note := w.noteOf("laptop")
	w.noteOf("bob")
	if verdict, err := w.compare("bob", note); !w.hasAlarm("bob") {
		t.Errorf("Bob is told %v, though servers could have kept that branch going: %v", verdict, err)
	}
	w.replaceRootKey()
	w.wantRefused("carol", note)
}

func TestAnAppointmentThatNeverAppliedRaisesNoAlarm(t *testing.T) {
	openbug.Expect(t)
	w := newUpgradedWorld(t, "mallory", "bob", "carol")
	w.ShowLatest = true
	madeUp := w.split("bob")
	madeUp.amendAsThief(w.keyOf("founder"), appointing(1, true))
	madeUp.amendAsThief(w.keyOf("mallory"), admittingThiefsNode)
	madeUp.signAs(1, thiefsNode)
	w.main.pad(100)
	w.showFalseAlarm(w.noteOf("bob"))
}
