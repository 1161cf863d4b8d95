package branch

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/gossip"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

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
	skip.Slow(t)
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

func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndRemovedItsNode(t *testing.T) {
	t.Parallel()
	if verdict, alarmed, err := newWorldWithARemovedSigner(t).call("carol", "bob"); !alarmed {
		t.Errorf("Bob has no alarm, and Carol is told %v: %v", verdict, err)
	}
}

// Everybody may be honest, if a restore has cut off Carol's revocation and the removal of her node.
func TestANoteThatARestoreCutOffRaisesNoAlarmOverTheNetwork(t *testing.T) {
	t.Parallel()
	w := newWorldWithARemovedSigner(t)
	if verdict, _, err := w.call("carol", "bob"); w.hasAlarm("carol") {
		t.Errorf("Carol is told %v: %v", verdict, err)
	}
}

// Carol is a thief who has a removed node's key. A resume is what ends its word.
func TestARevokedDeviceRaisesNoAlarmWithANodesKeyThatAResumeDropped(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	w.addSecondNode("laptop")
	carols := w.split("carol")
	carols.signAs(1, "second")
	w.main.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("carol").Public())))
	w.main.amendWith(w.keyOf("founder"), removingSecondNode)
	w.resume("laptop", w.main)
	w.noteOf("bob")
	thief := verify.Client{Key: w.keyOf("carol")}
	for _, name := range []string{"carol", "bob"} { // whose head and charter she starts from
		source := fx.Must(device.ParseNote(w.noteOf(name)))
		thief.Head = source.Head
		thief.Head.Header.Tickets[0]++
		thief.Head.Signature = fx.Key("second").Sign(thief.Head.Head().Claim(source.FS, thief.Head.Generation))
		note := thief.HeadNote(source.FS)
		note.Charter = source.Charter
		w.wantOnlyHead("bob", thief.Key, device.FormatNote(note))
	}
}

// newWorldWithASignerThatBobLacks returns one in which Bob has revoked Carol's device. Her history is a generation ahead
// of his, and its signer is a node that only her side has admitted.
func newWorldWithASignerThatBobLacks(t *testing.T, hasBobResumed bool) *world {
	w := newWorld(t, "bob", "carol")
	stolen := w.keyOf("founder")
	carols := w.split("carol")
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

func TestARevokedDevicesCharterShowsTheForkOfANodeThatTheOtherLacks(t *testing.T) {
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

// Both sides have resumed, and Bob's note is stale to Carol.
func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndGivenItANode(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"carol", "bob"}, {"bob", "carol"}} {
		if !newWorldWithASignerThatBobLacks(t, true).findsForkByCall(pair[0], pair[1]) {
			t.Errorf("%s calls %s, and neither has an alarm", pair[0], pair[1])
		}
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
	return alarmed || w.hasAlarm(caller)
}

func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOne(t *testing.T) {
	skip.Slow(t)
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

// Carol's side is a generation ahead, and a node that only that side has admitted signs her heads.
func TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOneAndGivenItANode(t *testing.T) {
	skip.Slow(t)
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

func newWorldWithANewcomerOnAThiefsNode(t *testing.T) (w *world, thiefs *side) {
	w = newWorld(t, "laptop", "bob")
	thiefs = w.split("founder", "bob")
	w.revokeFounder()
	w.admitThiefsNode("founder")
	w.invite("carol", "bob", "founder")
	w.seat("carol", thiefs)
	w.noteOf("carol")
	thiefs.amendWith(w.keyOf("founder"), resumeHere)
	thiefs.signAs(1, thiefsNode)
	return w, thiefs
}

// Each takes the other for no colleague. Either may have the longer history, and either side may have resumed.
func TestDevicesFindTheirForkOverTheNetworkThoughEachTurnsTheOtherAway(t *testing.T) {
	skip.Slow(t)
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

// A prier shows any note, as a whole one or as a head.
type prier struct {
	gossip.Device
	note        string
	isColleague bool
}

func (p *prier) HeadNote() string                                { return p.note }
func (p *prier) Enrolled(context.Context, format.PublicKey) bool { return p.isColleague }
func (p *prier) Rebut(string) string                             { return p.note }

// wantOnlyHead has the holder of a key show a note to a listener, which must give away no more than its head and charter, and raise no alarm.
func (w *world) wantOnlyHead(listener string, key format.PrivateKey, note string) (head string) {
	w.t.Helper()
	for _, isColleague := range []bool{false, true} {
		g := gossip.Gossip{Device: &prier{note: note, isColleague: isColleague}, Endpoint: wire.NewEndpoint(key, nil), Self: key.Public()}
		if w.whileListening(listener, func(ctx context.Context, addr string) { head = fx.Must(g.Ask(ctx, addr, note)).Note }) {
			w.t.Fatalf("%s has an alarm", listener)
		}
		shown := fx.Must(device.ParseNote(head))
		bare := verify.Note{FS: shown.FS, Author: shown.Author, Head: shown.Head, Signature: shown.Signature, Charter: shown.Charter}
		if device.FormatNote(&bare) != head {
			w.t.Errorf("%s shows more than a head: %+v", listener, shown)
		}
	}
	return head
}

// The servers are honest. Mallory is revoked, and has a revoked administrator's key.
func TestAMadeUpNoteGetsOnlyAHead(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "mallory")
	note := device.FormatNote(w.makeUpNote(0))
	w.revokeFounder()
	w.as("laptop", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "mallory")) })
	w.wantOnlyHead("laptop", w.keyOf("mallory"), note)
	w.wantOnlyHead("laptop", fx.Key("stranger"), note)
}

// The servers are honest. Carol is enrolled after Mallory's revocation, and is cut off before the next amendment.
// Mallory asks Alice for her head, and shows that to Carol.
func TestARevokedDeviceGetsNoEnrolmentWithABorrowedHead(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	w := newWorld(t, "bob", "mallory")
	own := w.noteOf("mallory")
	w.as("founder", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "mallory")) })
	w.invite("carol", "founder", "founder")
	w.noteOf("carol")
	w.split("carol").intercept(ignoreAll)
	w.invite("dave", "founder", "founder")
	w.noteOf("founder")
	borrowed := w.wantOnlyHead("founder", w.keyOf("mallory"), own)
	w.wantOnlyHead("carol", w.keyOf("mallory"), borrowed)
}

// Carol's note is stale to Bob, and its policy is one that he has had.
func TestARevokedDeviceFindsItsForkFromASideThatHasNoAmendment(t *testing.T) {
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

func TestARevokedDeviceFindsItsForkFromASideThatHasResumedMoreOften(t *testing.T) {
	skip.Slow(t)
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
