package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// Each exchange here has a twin with the same notes, which must end the other way.
// See journal/bugs/notes-that-a-thief-could-have-written.md.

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
	faketime.Test(t, testAForkUnderReplacedRootKeysEndsWithAnErrorOnBothSides)
}

func testAForkUnderReplacedRootKeysEndsWithAnErrorOnBothSides(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "carol")
	carols := w.split("laptop", "carol")
	w.resumeWithOwnRoot("laptop", carols)
	w.moveToNewNode("laptop", carols, "second")
	w.replaceRootKey()
	w.main.pad(100)
	ofBob, ofCarol := w.noteOf("bob"), w.noteOf("carol")
	w.wantRefused("bob", ofCarol)
	w.wantRefused("carol", ofBob)
	if verdict, err := w.confirmRootKeys("bob", w.noteOf("laptop")); verdict != client.Forked || !w.hasAlarm("bob") {
		t.Errorf("Bob trusts the other side's administrator, and is told %v: %v", verdict, err)
	}
}

func TestNewNotesShowAForkWhoseOldOnesAreBothStale(t *testing.T) {
	faketime.Test(t, testNewNotesShowAForkWhoseOldOnesAreBothStale)
}

func testNewNotesShowAForkWhoseOldOnesAreBothStale(t *testing.T) {
	faketime.Parallel(t)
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
	faketime.Test(t, testARootKeyFromABranchThatLostCountsOnlyUntilItsSignerIsReplaced)
}

func testARootKeyFromABranchThatLostCountsOnlyUntilItsSignerIsReplaced(t *testing.T) {
	faketime.Parallel(t)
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
