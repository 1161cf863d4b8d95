package branch

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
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

func TestLongLineagesOnBothSidesHideNoForkFromANewcomer(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w, thiefs := newWorldWithABloatedBranch(t, true)
	w.wantOneAlarm("laptop", "carol", w.main, thiefs)
}

// newWorldWithAnOldHomeAndALongLineage is newWorldWithAnOldHome, but Alice's amendments are too long for a note.
func newWorldWithAnOldHomeAndALongLineage(t *testing.T) (w *world, bobs *side) {
	w = newWorld(t, "laptop", "bob")
	stolen := w.keyOf("founder")
	bobs = w.split("founder", "bob")
	w.main.bloat(stolen)
	w.revokeFounder()
	w.admitThiefsNode("founder")
	w.as("founder", func(c *client.Client) { w.ok(client.Accept(w.home("bob"), c.Invitation())) })
	w.forgetEndorsements("bob")
	bobs.amendWith(stolen, resumeHere)
	bobs.signAs(1, thiefsNode)
	return w, bobs
}

// Bob's own amendments are short, so Alice's note must tell him that it should have had a lineage.
func TestAColleaguesLongLineageHidesNoForkFromAnOldHome(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w, bobs := newWorldWithAnOldHomeAndALongLineage(t)
	w.wantOneAlarm("laptop", "bob", w.main, bobs)
}

// Everybody is honest, and a key has been revoked. Carol's note has no lineage, but says that she knows the node which Dave cannot prove.
func TestAStaleNoteWithNoLineageRaisesNoAlarmIfItsAuthorKnowsTheNodes(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	w.addSecondNode("laptop")
	w.invite("dave", "bob", "laptop")
	w.main.bloat(w.keyOf("founder"))
	w.revokeFounder()
	w.split("carol").amendWith(w.keyOf("laptop"), appointing(1, true))
	w.main.amendWith(w.keyOf("laptop"), resumeHere)
	w.noteOf("dave")
	if verdict, err := w.compare("dave", w.noteOf("carol")); !errors.Is(err, verify.ErrStaleNote) {
		t.Errorf("Dave is told %v: %v", verdict, err)
	}
}

// inflate has the thief, on a side with long amendments, vouch alone for a longer history whose vector covers some devices'.
func (w *world) inflate(here *side, names ...string) {
	here.amendWith(w.keyOf("founder"), func(b *Branch) format.Edits {
		settings := policyOf(b).Settings
		settings.Vouchers = 1
		return format.Edits{Settings: &settings}
	})
	here.bloat(w.keyOf("founder"))
	here.pad(100)
	var slots []format.Slot
	for _, name := range names {
		slots = append(slots, w.deviceOf(w.keyOf(name).Public()).Slot())
	}
	here.Use(func(h *History) {
		lie := h.Tip().State
		lie.Vector = slices.Clone(lie.Vector)
		lie.Vector[format.DeclarationsSlot] += 1000
		for _, slot := range slots {
			lie.Vector[slot] += 1000
		}
		h.Forge(lie)
		here.Vouch = func(head format.Head, policy format.Hash) []format.Vouch {
			return []format.Vouch{w.vouch("founder", head, policy)}
		}
	})
}

// Bob refuses Carol's note, since the thief has revoked Alice, who admitted its node, and the servers have kept back its endorsement. His own is stale, and has no lineage.
func TestAMadeUpVectorHidesNoForkInAStaleNote(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	bobs := w.split("bob")
	w.revokeFounder()
	w.resume("laptop", w.main)
	w.main.amendWith(w.keyOf("laptop"), admittingThiefsNode)
	w.main.signAs(1, thiefsNode)
	bobs.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("laptop").Public())))
	w.inflate(bobs, "laptop", "carol")
	w.wantOneAlarm("carol", "bob", w.main, bobs)
}

// The thief has resumed, so Alice's note is stale to Bob. Only the lineage of his would give the fork away.
func TestAMadeUpVectorAndALongLineageHideNoFork(t *testing.T) {
	openbug.Expect(t)
	w := newWorld(t, "laptop", "bob")
	bobs := w.split("bob")
	w.revokeFounder()
	bobs.amendWith(w.keyOf("founder"), resumeHere)
	w.inflate(bobs, "laptop")
	ofAlice := w.noteOf("laptop")
	ofBob := w.noteOf("bob")
	w.main.intercept(ignoreAll)
	toAlice, errAlice := w.compare("laptop", ofBob)
	toBob, errBob := w.compare("bob", ofAlice)
	if toAlice != client.Forked && toBob != client.Forked {
		openbug.Shown(t, "Alice is told %v (%v), and Bob %v (%v)", toAlice, errAlice, toBob, errBob)
	}
}

// Only Bob can find the fork, and only in what Alice's whole note has in place of its lineage.
func TestGossipSendsWhatStandsInForALongLineage(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w, _ := newWorldWithAnOldHomeAndALongLineage(t)
	w.wantAlarmByGossip("laptop", "bob")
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
