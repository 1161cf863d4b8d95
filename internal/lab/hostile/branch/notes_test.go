package branch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// addNode has the founder admit a node, which signs her side's heads from then on.
func (w *world) addNode(here *side, name string) (err error) {
	w.as("founder", func(c *client.Client) {
		var id int
		id, err = c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key(name).Public(), Addr: "127.0.0.1:1"})
		if err == nil {
			here.signAs(id, name)
		}
	})
	return err
}

func (here *side) signAs(id int, name string) {
	here.Use(func(*History) { here.key = fx.Key(name) })
	here.node.Store(uint32(id))
}

// wantForked has two devices swap notes while no server answers.
func (w *world) wantForked(a, b string, sides ...*side) {
	w.t.Helper()
	w.noteOf(a)
	w.noteOf(b)
	notes := map[string]string{a: w.note(b), b: w.note(a)}
	for _, here := range sides {
		here.intercept(ignoreAll)
	}
	for name, note := range notes {
		if verdict, err := w.compare(name, note); verdict != client.Forked {
			w.t.Fatalf("%s is told %v (%v)", name, verdict, err)
		}
		w.command(name, func(_ context.Context, c *client.Client) {
			if _, err := client.CheckEvidenceWith(w.home(name), fx.Must(os.ReadFile(c.Status().Alarm.Path))); err != nil {
				w.t.Errorf("the evidence of %s proves nothing: %v", name, err)
			}
		})
	}
}

func TestANodeThatOneSideLacksHidesNoFork(t *testing.T) {
	faketime.Run(t, "one node is added", func(t *testing.T) {
		w := newWorld(t, "laptop", "bob")
		bobs := w.split("bob")
		w.ok(w.addNode(w.main, "new"))
		w.wantForked("laptop", "bob", w.main, bobs)
	})
	// The servers void the first amendment on Alice's side and apply it on Bob's, so two nodes get one number.
	faketime.Run(t, "each side has its own", func(t *testing.T) {
		w := newWorld(t, "laptop", "bob")
		bobs := w.split("bob")
		splitAt(w.main, bobs, format.Void, func(s *format.Structure) bool { return s.Op == format.OpAmend })
		if err := w.addNode(w.main, "first"); !errors.Is(err, client.ErrNotSaved) {
			t.Fatal("the first node:", err)
		}
		bobs.signAs(1, "first")
		w.ok(w.addNode(w.main, "second"))
		w.wantForked("laptop", "bob", w.main, bobs)
	})
}

// After a resume, the servers keep Bob on the old generation, and are silent while he compares.
func TestANoteOfALaterGenerationIsNotForgotten(t *testing.T) {
	faketime.Test(t, testANoteOfALaterGenerationIsNotForgotten)
}

func testANoteOfALaterGenerationIsNotForgotten(t *testing.T) {
	w := newWorld(t, "bob")
	bobs := w.split("bob")
	w.as("founder", func(c *client.Client) {
		fx.Must(c.Stat(w.ctx, "/"))
		fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {}))
	})
	bobs.intercept(ignoreAll)
	verdict, err := w.compare("bob", w.noteOf("founder"))
	bobs.filter.Store(nil)
	if w.goesOn("bob") {
		t.Errorf("Bob is told %v (%v), and goes on saving on a history that lacks the other's head", verdict, err)
	}
}

// The servers act alone. They put off proving the notes of a colleague on Bob's own side until 256
// wait. The next is from the other side of a fork, and must still bind him.
func TestNoNoteIsDroppedHoweverManyWait(t *testing.T) {
	faketime.Test(t, testNoNoteIsDroppedHoweverManyWait)
}

func testNoNoteIsDroppedHoweverManyWait(t *testing.T) {
	if testing.Short() {
		t.Skip("is about sizes, and is slow under the race detector")
	}
	w := newWorld(t, "laptop", "bob", "dave")
	w.noteOf("bob")
	w.split("laptop")
	// Her note has a head and no vector, so only its floor can show the fork.
	alice := verify.Client{Key: w.keyOf("laptop")}
	alice.Head = fx.Must(device.ParseNote(w.noteOf("laptop"))).Head
	hers := device.FormatNote(alice.HeadNote(w.genesis.Amendment.Hash()))
	w.noteOf("bob")
	w.noteOf("bob")

	w.main.noPrefixes.Store(true)
	w.as("dave", func(dave *client.Client) {
		w.command("bob", func(ctx context.Context, bob *client.Client) {
			for range 256 {
				fx.Must(dave.Stat(ctx, "/"))
				note := fx.Must(dave.Note(ctx))
				ctx, cancel := context.WithTimeout(ctx, 5*time.Millisecond)
				bob.Compare(ctx, note)
				cancel()
			}
		})
	})
	verdict, err := w.compare("bob", hers)
	w.main.noPrefixes.Store(false)
	if w.goesOn("bob") {
		t.Errorf("Bob is told %q (%v), and goes on saving on a history that lacks the other's head", verdict, err)
	}
}

const thiefsNode = "the thief's node"

// usurp has the founder's key and the root key raise the generation on one side and admit a node, and perhaps more. They may also revoke Alice's laptop.
func (w *world) usurp(here *side, revokesHer bool, moreNodes ...string) {
	here.amendWith(w.keyOf("founder"), func(b *Branch) format.Edits {
		edits := resumeHere(b)
		for i, name := range append([]string{thiefsNode}, moreNodes...) {
			edits.Nodes = append(edits.Nodes, format.Node{ID: format.NodeID(1 + i), Key: fx.Key(name).Public(), Addr: fmt.Sprint("127.0.0.1:", 2+i)})
		}
		if revokesHer {
			edits.Devices = revoking(1)(b).Devices
		}
		return edits
	})
}

// The servers hold a revoked administrator's key, and keep Bob from the revocation. On his side they
// raise the generation, so that Alice's notes are stale to him, and add a node that she lacks.
func TestARevokedAdministratorCannotBlindBothSidesOfAFork(t *testing.T) {
	for name, revokesHer := range map[string]bool{"she is still enrolled there": false, "they revoke her there": true} {
		faketime.Run(t, name, func(t *testing.T) {
			w := newWorld(t, "laptop", "bob")
			bobs := w.split("bob")
			w.command("laptop", func(ctx context.Context, c *client.Client) {
				w.ok(c.Revoke(client.KeepAppointees(ctx), "alice", "founder"))
			})
			w.usurp(bobs, revokesHer)
			bobs.signAs(1, thiefsNode)
			alices, his := w.noteOf("laptop"), w.noteOf("bob")
			toAlice, errAlice := w.compare("laptop", his)
			toBob, errBob := w.compare("bob", alices)
			if !w.hasAlarm("laptop") && !w.hasAlarm("bob") {
				t.Errorf("both are sealed, and neither is told \"forked\".\nAlice: %v (%v), goes on saving: %v\nBob:   %v (%v), goes on saving: %v",
					toAlice, errAlice, w.goesOn("laptop"), toBob, errBob, w.goesOn("bob"))
			}
		})
	}
}

// As above, but a node that Bob knows tells him of the new one, as honest nodes would. So he takes Alice's
// note for a stale one, and she must find the fork, while no server answers.
func TestANodeOfARevokedAdministratorHidesNoForkFromTheEarlierGeneration(t *testing.T) {
	t.Parallel()
	for name, padding := range map[string]int{"Alice's history is the longer": 0, "Bob's is": 100} {
		faketime.Run(t, name, func(t *testing.T) {
			w := newWorld(t, "laptop", "bob")
			bobs := w.split("bob")
			w.revokeFounder()
			bobs.Use(func(h *History) {
				for range padding {
					h.Order(Random())
				}
			})
			w.usurp(bobs, true)
			w.noteOf("bob")
			bobs.signAs(1, thiefsNode)
			his := w.noteOf("bob")
			for range 3 {
				w.noteOf("laptop")
			}
			if verdict, err := w.compare("bob", w.noteOf("laptop")); w.hasAlarm("bob") {
				t.Errorf("Bob cannot tell this from a true resume, and is told %v: %v", verdict, err)
			}
			w.main.intercept(ignoreAll)
			if verdict, err := w.compare("laptop", his); verdict != client.Forked {
				t.Errorf("Alice is told %v (%v)", verdict, err)
			}
		})
	}
}

// The thief resumes from before a true node was admitted, and admits that node under another number.
// Bob recovers.
func TestATrueNodeUnderAnotherNumberHidesNoFork(t *testing.T) {
	faketime.Test(t, testATrueNodeUnderAnotherNumberHidesNoFork)
}

func testATrueNodeUnderAnotherNumberHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	bobs := w.split()
	w.ok(w.addNode(w.main, "second"))
	w.main.signAs(0, "node")
	w.noteOf("bob")
	w.revokeFounder()

	w.seat("bob", bobs)
	w.usurp(bobs, false, "second")
	bobs.ShowLatest = true
	bobs.signAs(2, "second")
	bobs.intercept(func(conn *wire.Conn, r *wire.Request) bool {
		divergence := bobs.Divergence(r.Structure.View)
		if divergence != nil {
			divergence.Head.Signature = fx.Key("node").Sign(divergence.Head.Head().Claim(w.genesis.Amendment.Hash(), divergence.Head.Generation))
			conn.Send(wire.KindDiverged, divergence)
		}
		return divergence == nil
	})
	w.as("bob", func(c *client.Client) {
		if recovery, err := c.Recover(w.ctx); recovery == nil {
			t.Fatal("the attack was not set up:", err)
		}
	})
	alices, his := w.noteOf("laptop"), w.noteOf("bob")
	toAlice, errAlice := w.compare("laptop", his)
	toBob, errBob := w.compare("bob", alices)
	if !w.hasAlarm("laptop") && !w.hasAlarm("bob") {
		t.Errorf("Alice is told %v (%v), and Bob %v (%v). She goes on saving: %v", toAlice, errAlice, toBob, errBob, w.goesOn("laptop"))
	}
}

// Bob was once an administrator. The thief appoints him again, so that the node rests on a device in his name.
func TestANodeThatWasAdmittedInAFormerAdministratorsNameHidesNoFork(t *testing.T) {
	faketime.Test(t, testANodeThatWasAdmittedInAFormerAdministratorsNameHidesNoFork)
}

func testANodeThatWasAdmittedInAFormerAdministratorsNameHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	w.as("founder", func(c *client.Client) {
		w.ok(c.SetAdmin(w.ctx, "bob", true))
		w.ok(c.SetAdmin(w.ctx, "bob", false))
	})
	bobs := w.split("founder", "bob")
	w.revokeFounder()
	w.as("founder", func(c *client.Client) {
		w.ok(c.SetAdmin(w.ctx, "bob", true))
		request := fx.Must(client.NewDevice(w.home("thief"), "bob", "thief", nil))
		w.ok(client.Accept(w.home("thief"), c.Invitation()))
		w.ok(c.Enrol(w.ctx, request))
	})
	w.seat("thief", bobs)
	w.as("thief", func(c *client.Client) {
		fx.Must(c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key(thiefsNode).Public(), Addr: "127.0.0.1:1"}))
	})
	w.noteOf("bob")
	bobs.signAs(1, thiefsNode)
	if verdict, err := w.compare("laptop", w.noteOf("bob")); verdict != client.Forked {
		t.Errorf("Alice is told %v (%v), and goes on saving: %v", verdict, err, w.goesOn("laptop"))
	}
}

// Bob is kept on a fork from before Carol was enrolled, or each has joined on a side of their own.
func TestNotesPassOverTheNetworkToWhoeverJoinedAfterAFork(t *testing.T) {
	for _, pair := range [][2]string{{"bob", "carol"}, {"carol", "bob"}, {"carol", "dave"}} {
		t.Run(pair[0]+" calls "+pair[1], func(t *testing.T) {
			w := newWorld(t, "laptop", "bob")
			bobs := w.split("laptop", "bob")
			w.as("founder", func(c *client.Client) { w.enrol(c, "carol") })
			w.as("laptop", func(c *client.Client) { w.enrol(c, "dave") })
			w.seat("dave", bobs)
			w.noteOf(pair[0])
			w.noteOf(pair[1])
			w.as(pair[1], func(called *client.Client) {
				ctx, stop := context.WithCancel(w.ctx)
				var listening sync.WaitGroup
				defer listening.Wait()
				defer stop()
				listener := fx.Must(net.Listen("tcp", "127.0.0.1:0"))
				listening.Go(func() { called.Gossip(ctx, client.Peering{Listener: listener}) })
				w.as(pair[0], func(caller *client.Client) {
					if verdict, err := caller.CompareWith(ctx, listener.Addr().String(), time.Minute); verdict != client.Forked {
						t.Fatalf("the caller is told %v (%v)", verdict, err)
					}
				})
				for called.Status().Alarm == nil {
					w.ok(ctx.Err())
					time.Sleep(10 * time.Millisecond)
				}
			})
		})
	}
}

// The servers act alone. Before two forked devices swap notes, they tell each that it is on another
// history, under a generation that no administrator has started. Some evidence must still prove the fork.
func TestTheServersCannotSpoilTheEvidenceOfTheirFork(t *testing.T) {
	for name, generation := range map[string]uint32{"control": 0, "a made-up generation": 1} {
		faketime.Run(t, name, func(t *testing.T) {
			w := newWorld(t, "laptop", "bob")
			names, sides := [2]string{"laptop", "bob"}, [2]*side{w.split("laptop"), w.main}
			notes := [2]string{w.noteOf("laptop"), w.noteOf("bob")}
			for i, here := range sides {
				divergence := sides[1-i].Divergence(fx.Must(device.ParseNote(notes[i])).Head.Head())
				head := &divergence.Head
				head.Generation = generation
				head.Signature = w.key.Sign(head.Head().Claim(w.genesis.Amendment.Hash(), generation))
				here.intercept(func(conn *wire.Conn, _ *wire.Request) bool {
					conn.Send(wire.KindDiverged, divergence)
					return false
				})
				w.command(names[i], func(ctx context.Context, c *client.Client) {
					ctx, cancel := context.WithTimeout(ctx, time.Minute)
					defer cancel()
					c.Stat(ctx, "/")
				})
			}
			for i, name := range names {
				w.command(name, func(ctx context.Context, c *client.Client) {
					verdict, err := c.Compare(ctx, notes[1-i])
					alarm, ok := errors.AsType[*client.Alarm](err)
					if verdict != client.Forked || !ok {
						t.Fatal("the attack was not set up:", verdict, err)
					}
					if _, err := client.CheckEvidence(fx.Must(os.ReadFile(alarm.Path))); err != nil {
						t.Errorf("%s is told %q, with the alarm %q, and its evidence proves nothing: %v", name, verdict, alarm.Reason, err)
					}
				})
			}
		})
	}
}

// Carol was approved together with many others, and Bob takes her for a stranger.
func TestANewcomerFromALargeApprovalCanCallAcrossAFork(t *testing.T) {
	w := newWorld(t, "bob")
	w.split("bob")
	w.as("founder", func(c *client.Client) {
		requests := []client.Request{fx.Must(client.NewDevice(w.home("carol"), "carol", "carol", nil))}
		w.ok(client.Accept(w.home("carol"), c.Invitation()))
		for i := range 160 {
			name := fmt.Sprint("user", i)
			requests = append(requests, fx.Must(client.NewDevice(w.home(name), name, name, nil)))
		}
		w.ok(c.Enrol(w.ctx, requests...))
	})
	w.noteOf("carol")
	w.noteOf("bob")
	w.as("bob", func(bob *client.Client) {
		ctx, stop := context.WithCancel(w.ctx)
		var listening sync.WaitGroup
		defer listening.Wait()
		defer stop()
		listener := fx.Must(net.Listen("tcp", "127.0.0.1:0"))
		listening.Go(func() { bob.Gossip(ctx, client.Peering{Listener: listener}) })
		w.as("carol", func(carol *client.Client) {
			if verdict, err := carol.CompareWith(ctx, listener.Addr().String(), time.Minute); verdict != client.Forked {
				t.Errorf("Carol is told %v (%v)", verdict, err)
			}
		})
	})
}
