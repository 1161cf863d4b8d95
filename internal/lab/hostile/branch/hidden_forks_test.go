package branch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// In these tests the root key signs whatever either side needs, which a thief alone could not bring about.

// wantOneAlarm has two devices swap notes while no server answers.
func (w *world) wantOneAlarm(a, b string, sides ...*side) {
	w.t.Helper()
	ofA := w.noteOf(a)
	ofB := w.noteOf(b)
	for _, here := range sides {
		here.intercept(ignoreAll)
		here.noPrefixes.Store(true)
	}
	toA, errA := w.compare(a, ofB)
	toB, errB := w.compare(b, ofA)
	if !w.hasAlarm(a) && !w.hasAlarm(b) {
		w.t.Errorf("%s is told %v (%v), and %s %v (%v)", a, toA, errA, b, toB, errB)
	}
}

func (w *world) resume(name string, here *side) {
	w.as(name, func(c *client.Client) {
		fx.Must(c.Stat(w.ctx, "/"))
		var head format.Head
		here.Use(func(h *History) { head = h.Head() })
		fx.Must(c.Resume(w.ctx, client.Head(head), func() {}))
	})
}

func (w *world) admitThiefsNode(name string) {
	w.as(name, func(c *client.Client) {
		fx.Must(c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key(thiefsNode).Public(), Addr: "127.0.0.1:1"}))
	})
}

// The thief's branch splits off before a true resume, and goes two generations on. Its node rests on
// a device in the name of Bob, who was once an administrator.
func TestABranchFromBeforeATrueResumeHidesNoFork(t *testing.T) {
	faketime.Test(t, testABranchFromBeforeATrueResumeHidesNoFork)
}

func testABranchFromBeforeATrueResumeHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	w.as("founder", func(c *client.Client) {
		w.ok(c.SetAdmin(w.ctx, "bob", true))
		w.ok(c.SetAdmin(w.ctx, "bob", false))
	})
	bobs := w.split("founder", "bob")
	w.revokeFounder()
	w.resume("laptop", w.main)
	w.as("founder", func(c *client.Client) {
		w.ok(c.SetAdmin(w.ctx, "bob", true))
		request := fx.Must(client.NewDevice(w.home("thief"), "bob", "thief", nil))
		w.ok(client.Accept(w.home("thief"), c.Invitation()))
		w.ok(c.Enrol(w.ctx, request))
	})
	w.seat("thief", bobs)
	w.admitThiefsNode("thief")
	w.noteOf("bob")
	w.resume("founder", bobs)
	w.resume("founder", bobs)
	bobs.signAs(1, thiefsNode)
	w.wantOneAlarm("laptop", "bob", w.main, bobs)
}

// Carol joins on the thief's branch. Bob's invitation lists the thief's node, so she never hears of it from another.
func TestANodeInANewcomersInvitationHidesNoFork(t *testing.T) {
	faketime.Test(t, testANodeInANewcomersInvitationHidesNoFork)
}

func testANodeInANewcomersInvitationHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	bobs := w.split("founder", "bob")
	w.revokeFounder()
	w.admitThiefsNode("founder")
	w.resume("founder", bobs)
	w.invite("carol", "bob", "founder")
	w.seat("carol", bobs)
	bobs.signAs(1, thiefsNode)
	w.wantOneAlarm("laptop", "carol", w.main, bobs)
}

// wantAlarmByGossip has one device call another until either has an alarm.
func (w *world) wantAlarmByGossip(a, b string) {
	w.noteOf(a)
	w.noteOf(b)
	listener := fx.Must(net.Listen("tcp", "127.0.0.1:0"))
	w.as(a, func(caller *client.Client) {
		w.as(b, func(called *client.Client) {
			ctx, stop := context.WithCancel(w.ctx)
			var gossiping sync.WaitGroup
			defer gossiping.Wait()
			defer stop()
			calling := client.Peering{Peers: []string{listener.Addr().String()}, Every: 100 * time.Millisecond}
			gossiping.Go(func() { caller.Gossip(ctx, calling) })
			gossiping.Go(func() { called.Gossip(ctx, client.Peering{Listener: listener, Every: time.Hour}) })
			for caller.Status().Alarm == nil && called.Status().Alarm == nil {
				w.ok(ctx.Err())
				time.Sleep(10 * time.Millisecond)
			}
		})
	})
}

// Honest servers are restored from a backup that lacks a revocation, which the resume repeats. They then get a node.
// Carol is still on the lost history.
func TestAStaleNoteRaisesNoAlarmAfterANodeIsAdded(t *testing.T) {
	faketime.Test(t, testAStaleNoteRaisesNoAlarmAfterANodeIsAdded)
}

func testAStaleNoteRaisesNoAlarmAfterANodeIsAdded(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "carol")
	w.split("laptop", "carol")
	w.revokeFounder()
	stale := w.noteOf("carol")
	w.seat("laptop", w.main)
	w.admitForks(w.main)
	w.as("laptop", func(c *client.Client) {
		fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {}))
		fx.Must(c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key("second").Public(), Addr: "127.0.0.1:1"}))
		w.ok(client.Accept(w.home("bob"), c.Invitation()))
	})
	w.main.signAs(1, "second")
	w.noteOf("bob")
	if verdict, err := w.compare("bob", stale); !errors.Is(err, verify.ErrStaleNote) || w.hasAlarm("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

// The servers act alone. They hold back some of Bob's updates, and an administrator ends a fork of his.
// Then they fork him again, and use up his counters on her side with what they held back.
func TestWhatADeviceSignedBeforeItRecoveredHidesNoFork(t *testing.T) {
	faketime.Test(t, testWhatADeviceSignedBeforeItRecoveredHidesNoFork)
}

func testWhatADeviceSignedBeforeItRecoveredHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob")
	held := w.holdBackUpdates("bob", 20)
	w.resume("founder", w.main)
	bobs := w.split()
	w.ok(w.recoverOn("bob", bobs))
	w.main.Use(func(h *History) { h.Order(Random(), held...) })
	w.main.pad(400)
	w.wantOneAlarm("founder", "bob", w.main, bobs)
}

// The same, with the seals of attempts to recover that the servers have made fail.
func TestWhatAFailedRecoverySignedHidesNoFork(t *testing.T) {
	faketime.Test(t, testWhatAFailedRecoverySignedHidesNoFork)
}

func testWhatAFailedRecoverySignedHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob")
	w.split("bob")
	w.noteOf("bob")
	w.resume("founder", w.main)
	bobs := w.split()
	// A folder for the evidence is the last thing that a recovery needs.
	evidence := filepath.Join(w.home("bob"), "evidence")
	w.ok(os.WriteFile(evidence, nil, 0o600))
	for range 12 {
		if w.recoverOn("bob", w.main) == nil {
			t.Fatal("the attack was not set up")
		}
	}
	w.ok(os.Remove(evidence))
	w.ok(w.recoverOn("bob", bobs))
	w.main.pad(400)
	w.wantOneAlarm("founder", "bob", w.main, bobs)
}

func (here *side) pad(epochs int) {
	here.Use(func(h *History) {
		for range epochs {
			h.Order(Random())
		}
	})
}

// holdBackUpdates returns updates that a device has signed on the main side, and that only a side of its own has ordered.
func (w *world) holdBackUpdates(name string, count int) (held []format.Counted) {
	c := fx.Must(client.Open(w.ctx, client.Options{Home: w.home(name), NoLeases: true}))
	fx.Must(c.Stat(w.ctx, "/"))
	w.main.intercept(func(_ *wire.Conn, r *wire.Request) bool { return r.Structure.Op == format.OpRead })
	for i := range count {
		fx.Must(c.Submit(w.ctx, client.Mkdir(fmt.Sprint("/", i), client.Attr{})))
	}
	ended, end := context.WithCancel(w.ctx)
	end()
	c.Close(ended)
	own := w.split(name)
	split := own.Size()
	w.noteOf(name)
	own.Use(func(h *History) {
		for size := split + 1; size <= h.Size(); size++ {
			held = append(held, h.At(size).Counted...)
		}
	})
	w.main.filter.Store(nil)
	return slices.DeleteFunc(held, func(n format.Counted) bool { return n.Structure.View.Size > split })
}

// admitForks has a side treat devices from another as honest nodes do.
func (w *world) admitForks(here *side) {
	here.Use(func(*History) { here.ShowLatest = true })
	here.intercept(func(conn *wire.Conn, r *wire.Request) bool {
		divergence := here.Divergence(r.Structure.View)
		if divergence != nil {
			conn.Send(wire.KindDiverged, divergence)
		}
		return divergence == nil
	})
}

func (w *world) recoverOn(name string, here *side) (err error) {
	w.seat(name, here)
	w.admitForks(here)
	w.as(name, func(c *client.Client) {
		var recovery *client.Recovery
		recovery, err = c.Recover(w.ctx)
		if recovery == nil && err == nil {
			w.t.Fatal("the device had no alarm")
		}
	})
	return err
}

// newWorldOfTwoNewcomers has an administrator on each side revoke the other and admit a node. A host then invites a newcomer to it.
// The nodes may sign the very replies that bring them.
func newWorldOfTwoNewcomers(t *testing.T, keptBack bool) (w *world, thiefs *side) {
	w = newWorld(t, "laptop", "bob", "bill")
	thiefs = w.split("founder", "bill")
	w.revokeFounder()
	w.as("founder", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "alice", "laptop")) })
	w.admitThiefsNode("founder")
	w.as("laptop", func(c *client.Client) {
		fx.Must(c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key("second").Public(), Addr: "127.0.0.1:1"}))
	})
	if !keptBack {
		w.noteOf("bob")
		w.noteOf("bill")
	}
	w.main.signAs(1, "second")
	thiefs.signAs(1, thiefsNode)
	w.invite("carol", "bob", "laptop")
	w.invite("dave", "bill", "founder")
	w.seat("dave", thiefs)
	return w, thiefs
}

func (w *world) invite(name, host, admin string) {
	w.noteOf(host)
	request := fx.Must(client.NewDevice(w.home(name), name, name, nil))
	w.as(host, func(c *client.Client) { w.ok(client.Accept(w.home(name), c.Invitation())) })
	w.as(admin, func(c *client.Client) { w.ok(c.Enrol(w.ctx, request)) })
}

func TestNewcomersOnBothSidesOfARevocationFindTheirFork(t *testing.T) {
	t.Parallel()
	for name, keptBack := range map[string]bool{"the founding node tells of the new ones": false, "they tell of themselves": true} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			w, thiefs := newWorldOfTwoNewcomers(t, keptBack)
			w.wantOneAlarm("carol", "dave", w.main, thiefs)
		})
	}
}
