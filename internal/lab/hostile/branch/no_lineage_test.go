package branch

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/verify"
)

// newWorldWithABloatedBranch returns one in which Carol has joined on the thief's branch, whose amendments are too long for a note.
// She has inherited the endorsement of his node, but that has no vector. He may have lengthened Alice's amendments too.
func newWorldWithABloatedBranch(t *testing.T, alicesToo bool) (w *world, thiefs *side) {
	w = newWorld(t, "laptop", "bob")
	stolen := w.keyOf("founder")
	thiefs = w.split("founder", "bob")
	if alicesToo {
		w.main.bloat(stolen)
	}
	w.revokeFounder()
	w.admitThiefsNode("founder")
	w.invite("carol", "bob", "founder")
	w.seat("carol", thiefs)
	thiefs.bloat(stolen)
	thiefs.amendWith(stolen, resumeHere)
	thiefs.signAs(1, thiefsNode)
	return w, thiefs
}

func TestALongLineageHidesNoForkFromANewcomer(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w, thiefs := newWorldWithABloatedBranch(t, false)
	w.wantOneAlarm("laptop", "carol", w.main, thiefs)
}

// Bob has heard of the thief's node on a branch that a true resume has cut off. The thief admits it again after that.
func TestALongLineageHidesNoForkFromARecoveredDevice(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob")
	stolen := w.keyOf("founder")
	w.split("bob").amendWith(stolen, admittingThiefsNode)
	w.noteOf("bob")
	w.resume("laptop", w.main)
	bobs := w.split()
	bobs.amendWith(stolen, admittingThiefsNode)
	w.ok(w.recoverOn("bob", bobs))
	w.revokeFounder()
	bobs.bloat(stolen)
	bobs.amendWith(stolen, resumeHere)
	bobs.signAs(1, thiefsNode)
	w.wantOneAlarm("laptop", "bob", w.main, bobs)
}

// showIfHidden reports an open bug if two devices swap notes and neither has an alarm.
func (w *world) showIfHidden(t *testing.T, a, b string) {
	ofA := w.noteOf(a)
	ofB := w.noteOf(b)
	toA, errA := w.compare(a, ofB)
	toB, errB := w.compare(b, ofA)
	if toA != client.Forked && toB != client.Forked {
		openbug.Shown(t, "%s is told %v (%v), and %s %v (%v). Both go on: %v", a, toA, errA, b, toB, errB, w.goesOn(a) && w.goesOn(b))
	}
}

func TestLongLineagesOnBothSidesHideNoForkFromANewcomer(t *testing.T) {
	openbug.Expect(t)
	w, _ := newWorldWithABloatedBranch(t, true)
	w.showIfHidden(t, "laptop", "carol")
}

// Only Alice's amendments are too long, so nothing tells Bob that her note should have had a lineage.
func TestAColleaguesLongLineageHidesNoForkFromAnOldHome(t *testing.T) {
	openbug.Expect(t)
	w := newWorld(t, "laptop", "bob")
	stolen := w.keyOf("founder")
	bobs := w.split("founder", "bob")
	w.main.bloat(stolen)
	w.revokeFounder()
	w.admitThiefsNode("founder")
	w.as("founder", func(c *client.Client) { w.ok(client.Accept(w.home("bob"), c.Invitation())) })
	w.forgetEndorsements("bob")
	bobs.amendWith(stolen, resumeHere)
	bobs.signAs(1, thiefsNode)
	w.showIfHidden(t, "laptop", "bob")
}

func (w *world) addSecondNode(admin string) {
	w.as(admin, func(c *client.Client) {
		fx.Must(c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key("second").Public(), Addr: "127.0.0.1:1"}))
	})
}

// Everybody is honest. Dave joins after a node was added, and Carol is on a history that a restore has cut off.
func TestAStaleNoteRaisesNoAlarmInANewcomerWithALongLineage(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	w.addSecondNode("laptop")
	w.invite("dave", "bob", "laptop")
	w.main.bloat(w.keyOf("founder"))
	w.split("carol").amendWith(w.keyOf("founder"), appointing(1, true))
	w.main.amendWith(w.keyOf("laptop"), resumeHere)
	w.noteOf("dave")
	if verdict, err := w.compare("dave", w.noteOf("carol")); !errors.Is(err, verify.ErrStaleNote) {
		t.Errorf("Dave is told %v: %v", verdict, err)
	}
}

// Everybody is honest. A second restore cuts off the resume that followed the first, and Carol is still on that history.
func TestANoteOfALostGenerationRaisesNoAlarmInATeamWithALongLineage(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newHonestWorld(t, "laptop", "bob", "carol")
	w.addSecondNode("laptop")
	w.main.bloat(w.keyOf("founder"))
	lost := w.split("carol")
	lost.pad(3)
	lost.amendWith(w.keyOf("laptop"), resumeHere)
	w.main.amendWith(w.keyOf("laptop"), func(b *Branch) format.Edits {
		edits := resumeHere(b)
		edits.Settings.Generation++ // an administrator goes past every generation that she has seen
		return edits
	})
	w.noteOf("bob")
	if verdict, err := w.compare("bob", w.noteOf("carol")); verdict == client.Forked {
		t.Errorf("everybody is honest, and Bob is told: %v", err)
	}
}

// Both resumes survive. Mallory has no administrator's key, but has kept a change of settings that the second restore lost.
func TestALostSettingLetsNoColleagueRaiseAnAlarmInATeamWithALongLineage(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newHonestWorld(t, "laptop", "bob", "mallory")
	w.addSecondNode("laptop")
	w.main.bloat(w.keyOf("founder"))
	w.main.amendWith(w.keyOf("laptop"), resumeHere)
	lost := w.split("mallory")
	lost.amendWith(w.keyOf("laptop"), func(b *Branch) format.Edits {
		settings := policyOf(b).Settings
		settings.Vouchers++
		return format.Edits{Settings: &settings}
	})
	w.main.amendWith(w.keyOf("laptop"), resumeHere)
	w.noteOf("bob")
	stale := w.noteOf("mallory")
	if verdict, err := w.compare("bob", stale); !errors.Is(err, verify.ErrStaleNote) {
		t.Fatalf("her true note gives %v: %v", verdict, err)
	}
	note := fx.Must(device.ParseNote(stale))
	lost.Use(func(h *History) { note.Resumption = h.amendments[len(h.amendments)-1:] })
	if verdict, err := w.compare("bob", device.FormatNote(note)); verdict == client.Forked {
		t.Errorf("the servers are honest, and Bob is told: %v", err)
	}
}

// Everybody is honest. A restore loses Bob's appointment and his dismissal. He is appointed again, and adds a node.
func TestAStaleNoteRaisesNoAlarmInAnOldHomeAfterALostDismissal(t *testing.T) {
	t.Parallel()
	w := newHonestWorld(t, "laptop", "bob", "carol")
	w.split("founder", "carol")
	w.as("founder", func(c *client.Client) {
		w.ok(c.SetAdmin(w.ctx, "bob", true))
		w.ok(c.SetAdmin(w.ctx, "bob", false))
	})
	w.resume("laptop", w.main)
	w.as("laptop", func(c *client.Client) { w.ok(c.SetAdmin(w.ctx, "bob", true)) })
	w.addSecondNode("bob")
	w.invite("dave", "laptop", "laptop")
	w.forgetEndorsements("dave")
	w.noteOf("dave")
	if verdict, err := w.compare("dave", w.noteOf("carol")); verdict == client.Forked {
		t.Errorf("everybody is honest, and Dave is told: %v", err)
	}
}
