package branch

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func (w *world) revokeFounder() {
	w.command("laptop", func(ctx context.Context, c *client.Client) {
		w.ok(c.Revoke(client.KeepAppointees(ctx), "alice", "founder"))
	})
}

// makeUpNote brings Bob up to date, and returns a note that Mallory makes with the founder's key and no server's
// help. That key signs a charter for a node of hers, which signs a false head of some generation.
func (w *world) makeUpNote(generation uint32) *verify.Note {
	fs := w.genesis.Amendment.Hash()
	node := fx.Key("Mallory's node")
	mallory := verify.Client{Key: w.keyOf("mallory")}
	head := &mallory.Head
	*head = fx.Must(device.ParseNote(w.noteOf("bob"))).Head
	head.Header.Tickets[0]++
	head.Node = 1
	head.Generation = generation
	head.Signature = node.Sign(head.Head().Claim(fs, generation))
	note := mallory.HeadNote(fs)
	note.Charter = w.state().Policy.DraftCharter()
	note.Charter.Nodes = append(note.Charter.Nodes, node.Public())
	note.Charter.Generation = generation
	note.Charter.Roots = []format.RootSet{fx.Roots(1, w.keyOf("founder"))}
	note.Charter.Sign(fs, w.keyOf("founder"))
	return note
}

func TestAColleagueWithARevokedAdministratorsKeyRaisesNoAlarm(t *testing.T) {
	faketime.Test(t, testAColleagueWithARevokedAdministratorsKeyRaisesNoAlarm)
}

func testAColleagueWithARevokedAdministratorsKeyRaisesNoAlarm(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "mallory")
	w.revokeFounder()
	for _, generation := range []uint32{0, 1, math.MaxUint32} {
		note := w.makeUpNote(generation)
		for _, note.Charter = range []*format.Charter{note.Charter, nil, w.state().Policy.Charter} {
			if verdict, err := w.compare("bob", device.FormatNote(note)); verdict != client.Unproven || !errors.Is(err, verify.ErrBadNote) {
				t.Fatalf("the servers are honest, and Bob is told %v: %v", verdict, err)
			}
		}
	}
	if !w.goesOn("bob") {
		t.Error("Bob saves nothing more")
	}
}

// Honest servers are restored from a backup that lacks an amendment. Mallory has kept a head from after that.
func TestAColleagueWithARevokedAdministratorsKeyRaisesNoAlarmAfterARestore(t *testing.T) {
	faketime.Test(t, testAColleagueWithARevokedAdministratorsKeyRaisesNoAlarmAfterARestore)
}

func testAColleagueWithARevokedAdministratorsKeyRaisesNoAlarmAfterARestore(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "mallory")
	w.revokeFounder()
	w.noteOf("bob")
	copyOfLaptop := w.home("laptop on the lost history")
	w.ok(os.CopyFS(copyOfLaptop, os.DirFS(w.home("laptop"))))
	w.ok(os.Chmod(filepath.Join(copyOfLaptop, "key"), 0o600))
	w.split("laptop")
	w.as("laptop on the lost history", func(c *client.Client) { w.ok(c.AddToGroup(w.ctx, "staff", "bob")) })
	cutOff := fx.Must(device.ParseNote(w.noteOf("laptop on the lost history")))
	w.seat("laptop", w.main)
	w.as("laptop", func(c *client.Client) {
		fx.Must(c.Stat(w.ctx, "/"))
		fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {}))
	})

	for _, note := range []*verify.Note{cutOff, w.makeUpNote(0), w.makeUpNote(1)} {
		if verdict, err := w.compare("bob", device.FormatNote(note)); w.hasAlarm("bob") {
			t.Fatalf("the servers are honest, and Bob is told %v: %v", verdict, err)
		}
	}
}

// Bob has yet to hear of the revocation.
func TestAColleagueWithARevokedAdministratorsKeyStopsNobody(t *testing.T) {
	faketime.Test(t, testAColleagueWithARevokedAdministratorsKeyStopsNobody)
}

func testAColleagueWithARevokedAdministratorsKeyStopsNobody(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "mallory")
	note := device.FormatNote(w.makeUpNote(math.MaxUint32))
	w.revokeFounder()
	w.main.intercept(ignoreAll)
	verdict, err := w.compare("bob", note)
	w.main.filter.Store(nil)
	if !errors.Is(err, format.ErrRivalRoots) || !w.goesOn("bob") {
		t.Errorf("the servers are honest, and Bob is told %v: %v", verdict, err)
	}
}

// A node signs a false head for each generation to come, and a colleague puts each in a note.
func TestNotesOfManyMadeUpGenerationsDoNotPreventRecovery(t *testing.T) {
	faketime.Test(t, testNotesOfManyMadeUpGenerationsDoNotPreventRecovery)
}

func testNotesOfManyMadeUpGenerationsDoNotPreventRecovery(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "bob", "mallory")
	fs := w.genesis.Amendment.Hash()
	w.noteOf("bob")
	mallory := verify.Client{Key: w.keyOf("mallory")}
	head := &mallory.Head
	*head = fx.Must(device.ParseNote(w.noteOf("mallory"))).Head
	head.Header.Tickets[0]++
	for range 3 {
		head.Generation++
		head.Signature = fx.Key("node").Sign(head.Head().Claim(fs, head.Generation))
		w.compare("bob", device.FormatNote(mallory.HeadNote(fs)))
	}

	w.ShowLatest = true
	w.as("founder", func(c *client.Client) {
		fx.Must(c.Stat(w.ctx, "/"))
		fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {}))
	})
	w.compare("bob", w.noteOf("founder")) // a true note of the generation lends the false one nothing
	w.as("bob", func(c *client.Client) {
		if recovery, err := c.Recover(w.ctx); recovery == nil {
			t.Errorf("after a resume, recovery gives: %v", err)
		}
	})
}

// Bob has not heard of a resume. Mallory puts its true charter beside a head of her own node.
func TestATrueCharterLendsNothingToAMadeUpNode(t *testing.T) {
	faketime.Test(t, testATrueCharterLendsNothingToAMadeUpNode)
}

func testATrueCharterLendsNothingToAMadeUpNode(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "mallory")
	note := w.makeUpNote(1)
	w.resume("laptop", w.main)
	note.Charter = w.state().Policy.Charter
	if verdict, err := w.compare("bob", device.FormatNote(note)); !errors.Is(err, verify.ErrBadNote) || !w.goesOn("bob") {
		t.Errorf("the servers are honest, and Bob is told %v: %v", verdict, err)
	}
}
