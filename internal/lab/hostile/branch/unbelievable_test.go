package branch

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/gossip"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The thief's node signs the head in Bob's note, which Alice therefore refuses. Before Bob
// reads hers, the founding node signs one for him, so that his next note would be believed.
func TestAChangeOfSignerDuringAnExchangeHidesNoFork(t *testing.T) {
	t.Parallel()
	w, bobs := newWorldWithAnOldHome(t)
	ofBob := w.noteOf("bob")
	ofAlice := w.noteOf("laptop")
	bobs.signAs(0, "node")
	w.noteOf("bob")
	toAlice, errAlice := w.compare("laptop", ofBob)
	toBob, errBob := w.compare("bob", ofAlice)
	if toAlice != client.Forked && toBob != client.Forked {
		t.Errorf("Alice is told %v (%v), and Bob %v (%v)", toAlice, errAlice, toBob, errBob)
	}
}

// The thief resumes twice after Bob has written his note, so each note is stale to its reader. Both are
// told to ask for a new one, and that shows the fork, however often the thief resumes.
func TestTheNoteThatAStaleOneAsksForShowsTheFork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob")
	bobs := w.split("founder", "bob")
	w.revokeFounder()
	w.resume("laptop", w.main)
	if _, err := w.compare("laptop", w.noteOf("bob")); !errors.Is(err, verify.ErrStaleNote) {
		t.Fatal("the attack was not set up:", err)
	}
	w.resume("founder", bobs)
	w.resume("founder", bobs)
	w.wantOneAlarm("laptop", "bob", w.main, bobs)
}

// The servers are honest. Mallory has the revoked key, and makes up a branch on which it has revoked Alice and admitted a node.
// With the roles of the two keys swapped, that note would be an honest one from the other side of a fork.
func newWorldWithAMadeUpBranch(t *testing.T, oldInvitation, certificates bool) *world {
	w, madeUp := newWorldWithMalloryApart(t, oldInvitation, certificates)
	madeUp.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("laptop").Public())))
	madeUp.amendWith(w.keyOf("founder"), admittingThiefsNode)
	madeUp.signAs(1, thiefsNode)
	return w
}

// newWorldWithMalloryApart returns one in which Mallory has a copy of the history from before the revocation, a second node and Carol.
func newWorldWithMalloryApart(t *testing.T, oldInvitation, certificates bool) (*world, *side) {
	w := newWorld(t, "laptop", "mallory")
	w.main.certifies.Store(certificates)
	madeUp := w.split("mallory")
	w.revokeFounder()
	w.as("laptop", func(c *client.Client) {
		fx.Must(c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key("second").Public(), Addr: "127.0.0.1:1"}))
	})
	w.invite("carol", "laptop", "laptop")
	if oldInvitation {
		w.forgetEndorsements("carol")
	}
	w.noteOf("carol")
	return w, madeUp
}

func madeUpBranchAlarms(t *testing.T, oldInvitation, certificates bool) bool {
	w := newWorldWithAMadeUpBranch(t, oldInvitation, certificates)
	verdict, _ := w.compare("carol", w.noteOf("mallory"))
	return verdict == client.Forked
}

func TestAMadeUpBranchRaisesNoAlarmInAHomeThatHasItsEndorsements(t *testing.T) {
	t.Parallel()
	if madeUpBranchAlarms(t, false, false) {
		t.Error("the servers are honest, and Carol has an alarm")
	}
}

func TestAMadeUpBranchRaisesNoAlarmInAHomeFromAnOldInvitation(t *testing.T) {
	t.Parallel()
	if madeUpBranchAlarms(t, true, true) {
		t.Error("the servers are honest, and Carol has an alarm")
	}
}

// Carol can get no certificate, as when every founding node had gone before nodes gave any.
func TestAMadeUpBranchRaisesNoAlarmInAnOldHomeThatCanGetNoCertificate(t *testing.T) {
	openbug.Expect(t)
	if madeUpBranchAlarms(t, true, false) {
		openbug.Shown(t, "the servers are honest, and Carol has an alarm")
	}
}

// newWorldWithAliceRevoked returns one in which the thief has revoked Alice on Bob's branch.
func newWorldWithAliceRevoked(t *testing.T) (w *world, bobs *side) {
	w = newWorld(t, "laptop", "bob")
	bobs = w.split("bob")
	w.revokeFounder()
	bobs.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("laptop").Public())))
	w.noteOf("bob")
	return w, bobs
}

// call has one device compare with another that listens, and returns its verdict, and whether the other has an alarm.
func (w *world) call(caller, called string) (verdict client.Verdict, alarmed bool, err error) {
	alarmed = w.whileListening(called, func(ctx context.Context, addr string) {
		w.as(caller, func(c *client.Client) { verdict, err = c.CompareWith(ctx, addr, time.Second) })
	})
	return verdict, alarmed, err
}

// whileListening has a device listen during some calls, and reports whether it then has an alarm.
func (w *world) whileListening(name string, call func(ctx context.Context, addr string)) (alarmed bool) {
	listener := fx.Must(net.Listen("tcp", "127.0.0.1:0"))
	w.as(name, func(listening *client.Client) {
		ctx, stop := context.WithCancel(w.ctx)
		var running sync.WaitGroup
		running.Go(func() { listening.Gossip(ctx, client.Peering{Listener: listener, Every: time.Hour}) })
		call(ctx, listener.Addr().String())
		stop()
		running.Wait()
		alarmed = listening.Status().Alarm != nil
	})
	return alarmed
}

func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOne(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"laptop", "bob"}, {"bob", "laptop"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			t.Parallel()
			w, _ := newWorldWithAliceRevoked(t)
			if verdict, alarmed, err := w.call(pair[0], pair[1]); verdict != client.Forked || !alarmed {
				t.Errorf("the caller is told %v (%v), and the other has an alarm: %v", verdict, err, alarmed)
			}
		})
		// Alice's note is then stale to Bob, so she must get his.
		t.Run(pair[0]+" calls "+pair[1]+" after the thief has resumed", func(t *testing.T) {
			t.Parallel()
			w, bobs := newWorldWithAliceRevoked(t)
			bobs.amendWith(w.keyOf("founder"), resumeHere)
			w.wantAlarmByGossip(pair[0], pair[1])
		})
	}
}

// The servers are honest. Mallory, whom Carol knows as revoked, appeals with a branch that a revoked key has made up.
func TestARevokedDeviceCannotAppealWithAMadeUpBranch(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"mallory", "carol"}, {"carol", "mallory"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "laptop", "mallory")
			w.addSecondNode("laptop")
			w.invite("carol", "laptop", "laptop")
			w.forgetEndorsements("carol")
			// Her branch has Carol and revokes nobody, or she would turn Carol away and make no appeal.
			madeUp := w.split("mallory")
			w.revokeFounder()
			madeUp.amendWith(w.keyOf("founder"), func(b *Branch) format.Edits {
				edits := admittingThiefsNode(b)
				edits.Nodes[0].ID = 2
				return edits
			})
			madeUp.signAs(2, thiefsNode)
			w.as("laptop", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "mallory")) })
			w.noteOf("carol")
			w.noteOf("mallory")
			verdict, alarmed, err := w.call(pair[0], pair[1])
			gotNote := err == nil || errors.Is(err, verify.ErrBadNote)
			if verdict != client.Unproven || gotNote || alarmed {
				t.Errorf("the caller is told %v (%v), and the other has an alarm: %v", verdict, err, alarmed)
			}
		})
	}
}

func removingSecondNode(b *Branch) format.Edits {
	node := policyOf(b).Nodes[1]
	node.State = format.NodeRemoved
	return format.Edits{Nodes: []format.Node{node}}
}

// newWorldWithARemovedSigner returns one in which Bob has revoked Carol's device and removed the node that signs her history. That is a generation ahead.
func newWorldWithARemovedSigner(t *testing.T) *world {
	w := newWorld(t, "laptop", "bob", "carol")
	w.addSecondNode("laptop")
	w.noteOf("carol")
	carols := w.split("carol")
	carols.amendWith(w.keyOf("laptop"), resumeHere)
	carols.signAs(1, "second")
	w.main.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("carol").Public())))
	w.main.amendWith(w.keyOf("founder"), removingSecondNode)
	w.noteOf("carol")
	w.noteOf("bob")
	return w
}

// Carol may be a thief who had that node's key and an administrator's. Then Bob has done all that he can to be rid of her.
func TestARevokedDeviceCannotAppealWithARemovedNodesKey(t *testing.T) {
	t.Parallel()
	if _, alarmed, _ := newWorldWithARemovedSigner(t).call("carol", "bob"); alarmed {
		t.Error("Bob has an alarm")
	}
}

// Or the thief is on Bob's side, and Carol is honest. Then she should find the fork, but his note is stale to her.
func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndRemovedItsNode(t *testing.T) {
	openbug.Expect(t)
	if verdict, alarmed, err := newWorldWithARemovedSigner(t).call("carol", "bob"); verdict != client.Forked && !alarmed {
		openbug.Shown(t, "Carol is told %v: %v", verdict, err)
	}
}

// Or everybody is honest. A restore has cut off Carol's revocation and the removal of her node, and Bob is still on that history.
// She is shown the very note that she gets if a thief is on his side.
func TestTheAnswerToAnAppealRaisesNoAlarmIfARestoreCutItOff(t *testing.T) {
	t.Parallel()
	if verdict, _, err := newWorldWithARemovedSigner(t).call("carol", "bob"); !errors.Is(err, verify.ErrStaleNote) {
		t.Errorf("Carol is told %v: %v", verdict, err)
	}
}

// newWorldWithASignerThatBobLacks returns one in which Bob has revoked Carol's device. Her history is a generation ahead
// of his, and its signer is a node that only her side has admitted, with a true endorsement and a true certificate.
func newWorldWithASignerThatBobLacks(t *testing.T, hasBobResumed bool) *world {
	w := newHonestWorld(t, "bob", "carol")
	stolen := w.keyOf("founder")
	carols := w.split("carol")
	carols.certifies.Store(true)
	carols.amendWith(stolen, admittingThiefsNode)
	w.noteOf("carol")
	carols.amendWith(stolen, resumeHere)
	if hasBobResumed {
		w.main.amendWith(stolen, resumeHere)
		carols.amendWith(stolen, resumeHere)
	}
	carols.signAs(1, thiefsNode)
	w.main.amendWith(stolen, revoking(w.deviceOf(w.keyOf("carol").Public())))
	w.noteOf("carol")
	w.noteOf("bob")
	return w
}

// The founding node has signed Carol's endorsement of that node, and that shows the fork.
func TestAnAppealShowsAForkByAnEndorsement(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"carol", "bob"}, {"bob", "carol"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			t.Parallel()
			if !newWorldWithASignerThatBobLacks(t, false).findsForkByCall(pair[0], pair[1]) {
				t.Error("neither has an alarm")
			}
		})
	}
}

// The servers are honest. Carol is a thief who had admitted a node of her own, until a restore cut that off. She makes up the rest.
func TestARevokedDeviceCannotAppealWithANodeThatARestoreCutOff(t *testing.T) {
	t.Parallel()
	if _, alarmed, _ := newWorldWithASignerThatBobLacks(t, true).call("carol", "bob"); alarmed {
		t.Error("Bob has an alarm")
	}
}

// Or the servers have forked them, and Carol is honest. Bob's note is stale to her.
func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndGivenItANode(t *testing.T) {
	openbug.Expect(t)
	w := newWorldWithASignerThatBobLacks(t, true)
	if !w.findsForkByCall("carol", "bob") && !w.findsForkByCall("bob", "carol") {
		openbug.Shown(t, "neither has an alarm")
	}
}

// newWorldWithAThiefsNewcomer returns one in which only the revoked key has enrolled Carol, so Alice takes her for a stranger.
func newWorldWithAThiefsNewcomer(t *testing.T) (w *world, thiefs *side) {
	w = newWorld(t, "laptop", "bob")
	thiefs = w.split("founder", "bob")
	w.revokeFounder()
	w.invite("carol", "bob", "founder")
	w.seat("carol", thiefs)
	w.noteOf("carol")
	return w, thiefs
}

// findsForkByCall reports whether one call ends with an alarm at either end.
func (w *world) findsForkByCall(caller, called string) bool {
	w.noteOf(caller)
	w.noteOf(called)
	verdict, alarmed, err := w.call(caller, called)
	w.t.Logf("%s is told %v: %v", caller, verdict, err)
	return verdict == client.Forked || alarmed
}

func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOne(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"carol", "laptop"}, {"laptop", "carol"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			t.Parallel()
			if w, _ := newWorldWithAThiefsNewcomer(t); !w.findsForkByCall(pair[0], pair[1]) {
				t.Error("neither has an alarm")
			}
		})
	}
}

// Carol's side is a generation ahead, and a node that only that side has admitted signs her heads. She came after it, so her endorsement has no vector.
func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOneAndGivenItANode(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"carol", "laptop"}, {"laptop", "carol"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			t.Parallel()
			if w, _ := newWorldWithANewcomerOnAThiefsNode(t); !w.findsForkByCall(pair[0], pair[1]) {
				t.Error("neither has an alarm")
			}
		})
	}
}

// The servers are honest. A restore has cut off the thief's node and Carol, and Alice has resumed. He makes up a later generation.
func TestAThiefsNewcomerCannotAppealWithAnEndorsementThatARestoreCutOff(t *testing.T) {
	t.Parallel()
	w, thiefs := newWorldWithANewcomerOnAThiefsNode(t)
	w.resume("laptop", w.main)
	thiefs.amendWith(w.keyOf("founder"), resumeHere)
	w.noteOf("carol")
	if _, alarmed, _ := w.call("carol", "laptop"); alarmed {
		t.Error("Alice has an alarm")
	}
}

func newWorldWithANewcomerOnAThiefsNode(t *testing.T) (w *world, thiefs *side) {
	w = newHonestWorld(t, "laptop", "bob")
	thiefs = w.split("founder", "bob")
	thiefs.certifies.Store(true)
	w.revokeFounder()
	w.admitThiefsNode("founder")
	w.invite("carol", "bob", "founder")
	w.seat("carol", thiefs)
	w.noteOf("carol")
	thiefs.amendWith(w.keyOf("founder"), resumeHere)
	thiefs.signAs(1, thiefsNode)
	return w, thiefs
}

// An appellant shows a note, with any enrolment, to whoever it calls.
type appellant struct {
	gossip.Device
	note      string
	enrolment []format.Amendment
}

func (a *appellant) Note(context.Context) string                        { return a.note }
func (a *appellant) Enrolment() []format.Amendment                      { return a.enrolment }
func (*appellant) Enrolled(context.Context, format.PublicKey) bool      { return true }
func (*appellant) Introduces(format.PublicKey, []format.Amendment) bool { return false }

// Carol's note shows a true fork. But unless her enrolment leads back to a device that Alice knows, she is a stranger.
func TestAStrangerCannotAppeal(t *testing.T) {
	t.Parallel()
	w, thiefs := newWorldWithAThiefsNewcomer(t)
	key := w.keyOf("carol")
	note := w.noteOf("carol")
	var enrolment []format.Amendment
	thiefs.Use(func(h *History) {
		id, _ := numberOn(thiefs.Branch, key.Public())
		enrolment = verify.AdmissionsOfDevice(h.amendments, id)
	})
	forged := slices.Clone(enrolment)
	last := &forged[len(forged)-1]
	last.Signature = key.Sign(last.Claim(w.genesis.Amendment.Hash()))

	appeal := func(enrolment []format.Amendment) (isAnswered, alarmed bool) {
		g := gossip.Gossip{Device: &appellant{note: note, enrolment: enrolment}, Endpoint: wire.NewEndpoint(key, nil), Self: key.Public()}
		alarmed = w.whileListening("laptop", func(ctx context.Context, addr string) {
			_, answer, _ := g.Ask(ctx, addr, note)
			isAnswered = answer != ""
		})
		return isAnswered, alarmed
	}
	for name, enrolment := range map[string][]format.Amendment{"no": nil, "a forged": forged} {
		if isAnswered, alarmed := appeal(enrolment); isAnswered || alarmed {
			t.Fatalf("with %s enrolment, Carol gets a note: %v, and Alice has an alarm: %v", name, isAnswered, alarmed)
		}
	}
	if isAnswered, _ := appeal(enrolment); !isAnswered {
		t.Error("the attack was not set up: Carol gets no note with her true enrolment either")
	}
}

// Each takes the other for no colleague. Either may have the longer history, and either side may have resumed.
func TestDevicesFindTheirForkOverTheNetworkThoughEachTurnsTheOtherAway(t *testing.T) {
	t.Parallel()
	for name, more := range map[string]func(w *world, thiefs *side){
		"Alice's is longer": func(w *world, _ *side) { w.main.pad(50) },
		"Carol's is longer": func(_ *world, thiefs *side) { thiefs.pad(50) },
		"Alice's is longer and has resumed": func(w *world, _ *side) {
			w.resume("laptop", w.main)
			w.main.pad(50)
		},
		"Carol's is longer and Alice's has resumed": func(w *world, thiefs *side) {
			w.resume("laptop", w.main)
			thiefs.pad(50)
		},
		"Alice's is longer and has a new node": func(w *world, _ *side) {
			w.addSecondNode("laptop")
			w.noteOf("laptop")
			w.main.signAs(1, "second")
			w.main.pad(50)
		},
		"Alice's is longer and Carol's has a new node": func(w *world, thiefs *side) {
			thiefs.amendWith(w.keyOf("founder"), admittingThiefsNode)
			w.noteOf("carol")
			thiefs.signAs(1, thiefsNode)
			w.main.pad(50)
		},
	} {
		for _, pair := range [][2]string{{"carol", "laptop"}, {"laptop", "carol"}} {
			t.Run(pair[0]+" calls "+pair[1]+", and "+name, func(t *testing.T) {
				t.Parallel()
				w, thiefs := newWorldWithAThiefsNewcomer(t)
				thiefs.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("laptop").Public())))
				more(w, thiefs)
				if !w.findsForkByCall(pair[0], pair[1]) {
					t.Error("neither has an alarm")
				}
			})
		}
	}
}

// A prier pretends to turn everybody away, shows any note, and keeps those that it is shown.
type prier struct {
	appellant
	shown      []string
	amendments []format.Amendment
}

func (*prier) Enrolled(context.Context, format.PublicKey) bool { return false }
func (p *prier) HeadNote() string                              { return p.note }

func (p *prier) HearAppeal(_ format.PublicKey, enrolment []format.Amendment, note string) (elsewhere, forked bool) {
	p.shown = append(p.shown, note)
	p.amendments = append(p.amendments, enrolment...)
	return true, false
}

// The servers are honest. Mallory is revoked, and has made up a branch on which Alice is.
func TestADeviceThatPretendsToTurnAnotherAwayGetsOnlyItsHead(t *testing.T) {
	t.Parallel()
	w := newWorldWithAMadeUpBranch(t, false, true)
	w.as("laptop", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "mallory")) })
	w.noteOf("laptop")
	note := w.noteOf("mallory")
	pry := func(key format.PrivateKey) []string {
		p := &prier{appellant: appellant{note: note}}
		g := gossip.Gossip{Device: p, Endpoint: wire.NewEndpoint(key, nil), Self: key.Public()}
		if w.whileListening("laptop", func(ctx context.Context, addr string) { g.Ask(ctx, addr, note) }) {
			t.Fatal("Alice has an alarm")
		}
		if len(p.amendments) > 0 {
			t.Errorf("Alice shows %d amendments of her enrolment", len(p.amendments))
		}
		return p.shown
	}
	if shown := pry(fx.Key("stranger")); len(shown) > 0 {
		t.Errorf("a stranger is shown %d notes", len(shown))
	}
	shown := pry(w.keyOf("mallory"))
	if len(shown) != 1 {
		t.Fatalf("Mallory is shown %d notes", len(shown))
	}
	n := fx.Must(device.ParseNote(shown[0]))
	hasVector := func(s verify.VectorCheckpoint) bool { return len(s.Vector) > 0 }
	if slices.ContainsFunc(append(n.Endorsements, n.VectorCheckpoint), hasVector) || len(n.Lineage)+len(n.Admissions)+len(n.Resumption) > 0 {
		t.Errorf("Mallory is shown more than heads: %+v", n)
	}
}

// The servers are honest. Carol is enrolled after Mallory's revocation, and is cut off before the next amendment.
// Mallory asks Alice for her head, and shows that to Carol.
func TestARevokedDeviceGetsNoEnrolmentWithABorrowedHead(t *testing.T) {
	openbug.Expect(t)
	w := newWorld(t, "bob", "mallory")
	own := w.noteOf("mallory")
	w.as("founder", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "mallory")) })
	w.invite("carol", "founder", "founder")
	w.noteOf("carol")
	w.split("carol").intercept(ignoreAll)
	w.invite("dave", "founder", "founder")
	w.noteOf("founder")
	pry := func(listener, note string) *prier {
		p := &prier{appellant: appellant{note: note}}
		key := w.keyOf("mallory")
		g := gossip.Gossip{Device: p, Endpoint: wire.NewEndpoint(key, nil), Self: key.Public()}
		w.whileListening(listener, func(ctx context.Context, addr string) { g.Ask(ctx, addr, note) })
		if len(p.shown) == 0 {
			t.Fatalf("%s shows no head", listener)
		}
		return p
	}
	borrowed := pry("founder", own).shown[0]
	if shown := pry("carol", borrowed).amendments; len(shown) > 0 {
		openbug.Shown(t, "Carol shows %d amendments of her enrolment", len(shown))
	}
}

// Carol's note is stale to Bob, and its policy is one that he has had.
func TestAnAppealIsHeardFromASideThatHasNoAmendment(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"carol", "bob"}, {"bob", "carol"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "bob", "carol")
			bobs := w.split("bob")
			bobs.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("carol").Public())))
			bobs.amendWith(w.keyOf("founder"), resumeHere)
			w.wantAlarmByGossip(pair[0], pair[1])
		})
	}
}

// Alice can believe Bob's note only with its lineage.
func TestAnAppealIsAnsweredWithTheLineageThatShowsAFork(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"laptop", "bob"}, {"bob", "laptop"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "laptop", "bob")
			stolen := w.keyOf("founder")
			bobs := w.split("bob")
			w.revokeFounder()
			w.resume("laptop", w.main)
			bobs.amendWith(stolen, admittingThiefsNode)
			w.noteOf("bob")
			bobs.amendWith(stolen, revoking(w.deviceOf(w.keyOf("laptop").Public())))
			bobs.amendWith(stolen, resumeHere)
			bobs.amendWith(stolen, resumeHere)
			bobs.signAs(1, thiefsNode)
			w.wantAlarmByGossip(pair[0], pair[1])
		})
	}
}

// The servers are honest, and Carol has only her own old note to show.
func TestARevokedDeviceGetsNoNoteAfterAResumeThatCutNothingOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "bob", "carol")
	w.noteOf("carol")
	w.split("carol").intercept(ignoreAll)
	w.main.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("carol").Public())))
	w.main.amendWith(w.keyOf("founder"), resumeHere)
	w.noteOf("bob")
	if _, alarmed, err := w.call("carol", "bob"); alarmed || err == nil || !strings.Contains(err.Error(), "does not know this one") {
		t.Errorf("Carol is told %v, and Bob has an alarm: %v", err, alarmed)
	}
}

// amendWith orders an amendment with a key that the servers hold.
func (b *Branch) amendWith(key format.PrivateKey, edit func(*Branch) format.Edits) {
	b.Use(func(h *History) {
		p := h.Tip().State.Policy
		id, _ := numberOn(b, key.Public())
		a := &format.Amendment{Number: p.Number + 1, Prev: p.Hash, Signer: id, Edits: edit(b)}
		a.Signature = key.Sign(a.Claim(p.FS))
		s := format.Structure{Device: id, Op: format.OpAmend, Amendment: a, View: h.Head()}
		s.Settled = h.Tip().State.Vector.At(id.Slot())
		s.Counter = s.Settled + 1
		s.Prev = h.Tip().State.Device(new(merkle.Walk), id).Last
		s.Signature = key.Sign(format.StructureClaim(p.FS, s.Hash()))
		h.Order(Random(), format.Counted{Structure: s})
	})
}

// padded adds most of a megabyte to some edits.
func padded(edit func(*Branch) format.Edits) func(*Branch) format.Edits {
	return func(b *Branch) format.Edits {
		edits := edit(b)
		grant := format.Grant{Wrapped: make([]byte, 100)}
		edits.Delivery = &format.Delivery{Escrow: slices.Repeat([]format.Grant{grant}, 9000)}
		return edits
	}
}

// bloat adds more amendments than a note's lineage can hold.
func (here *side) bloat(key format.PrivateKey) {
	for range 10 {
		here.amendWith(key, padded(func(*Branch) format.Edits { return format.Edits{} }))
	}
}

func skipSizes(t *testing.T) {
	if testing.Short() {
		t.Skip("it is about sizes")
	}
}

// The thief's branch splits off before a true resume, and goes two generations on.
// While his key was in office, he has made the amendments too long for a note.
func TestALongLineageHidesNoFork(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	for name, afterSplit := range map[string]bool{"before the split": false, "on both sides of it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "laptop", "bob")
			stolen := w.keyOf("founder")
			if !afterSplit {
				w.main.bloat(stolen)
			}
			bobs := w.split("bob")
			if afterSplit {
				w.main.bloat(stolen)
			}
			w.main.amendWith(w.keyOf("laptop"), revoking(0))
			w.admitForks(w.main)
			w.resume("laptop", w.main)
			bobs.amendWith(stolen, admittingThiefsNode)
			w.noteOf("bob")
			if afterSplit {
				bobs.bloat(stolen)
			}
			bobs.amendWith(stolen, resumeHere)
			bobs.amendWith(stolen, resumeHere)
			bobs.signAs(1, thiefsNode)
			w.wantOneAlarm("laptop", "bob", w.main, bobs)
		})
	}
}

func admittingThiefsNode(*Branch) format.Edits {
	return format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key(thiefsNode).Public(), Addr: "127.0.0.1:1"}}}
}

// Honest servers are restored from a backup that lacks an amendment, and then get a node. Carol is still on the lost history.
func TestAStaleNoteRaisesNoAlarmInATeamWithALongLineage(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	w.main.bloat(w.keyOf("founder"))
	w.split("carol").amendWith(w.keyOf("founder"), appointing(1, true))
	w.main.amendWith(w.keyOf("laptop"), resumeHere)
	w.main.amendWith(w.keyOf("laptop"), admittingThiefsNode)
	w.noteOf("bob")
	w.main.signAs(1, thiefsNode)
	w.noteOf("bob")
	if verdict, err := w.compare("bob", w.noteOf("carol")); !errors.Is(err, verify.ErrStaleNote) {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

// The thief admits his node through a row of devices, each of which he enrols with a large amendment.
func TestLongAdmissionsLeaveANoteShortEnoughToSend(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob")
	bobs := w.split("bob")
	w.revokeFounder()
	key := w.keyOf("founder")
	for _, name := range "abcdefghijklmno" {
		next := fx.Key(string(name))
		bobs.amendWith(key, padded(enrolling(next.Public(), 0)))
		key = next
	}
	bobs.amendWith(key, admittingThiefsNode)
	w.noteOf("bob")
	bobs.signAs(1, thiefsNode)
	note := w.noteOf("bob")
	if len(note) > format.MaxNote {
		t.Fatalf("Bob's note has %d bytes, and nobody reads more than 16 MiB", len(note))
	}
	if verdict, err := w.compare("laptop", note); verdict != client.Forked {
		t.Errorf("Alice is told %v: %v", verdict, err)
	}
}

// The thief vouches alone for a vector of megabytes. It crowds the endorsement's vector and the lineage out of Bob's note.
func TestALongVectorHidesNoFork(t *testing.T) {
	skipSizes(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob")
	stolen := w.keyOf("founder")
	bobs := w.split("bob")
	w.revokeFounder()
	bobs.amendWith(stolen, func(b *Branch) format.Edits {
		settings := policyOf(b).Settings
		settings.Vouchers = 1
		return format.Edits{Settings: &settings}
	})
	for range 7 {
		bobs.amendWith(stolen, padded(func(*Branch) format.Edits { return format.Edits{} }))
	}
	bobs.Use(func(h *History) {
		lie := h.Tip().State
		lie.Vector = slices.Concat(lie.Vector, slices.Repeat(format.Vector{1 << 31}, 1_000_000))
		h.Forge(lie)
		bobs.Vouch = func(head format.Head, policy format.Hash) []format.Vouch {
			return []format.Vouch{w.vouch("founder", head, policy)}
		}
	})
	w.noteOf("bob")
	bobs.Use(func(*History) { bobs.Vouch = nil })
	bobs.amendWith(stolen, admittingThiefsNode)
	bobs.amendWith(stolen, resumeHere)
	w.noteOf("bob")
	bobs.signAs(1, thiefsNode)
	w.wantOneAlarm("laptop", "bob", w.main, bobs)
}
