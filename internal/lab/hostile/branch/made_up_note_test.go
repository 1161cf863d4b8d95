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
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func (w *world) revokeFounder() {
	w.command("laptop", func(ctx context.Context, c *client.Client) { w.ok(c.Revoke(ctx, "alice", "founder")) })
}

// makeUpNote brings Bob up to date, and returns a note that Mallory makes with the founder's key
// and no server's help. The key admits a node of hers, which signs a false head of some generation.
func (w *world) makeUpNote(generation uint32) string {
	fs := w.genesis.Amendment.Hash()
	node := fx.Key("Mallory's node")
	admission := format.Amendment{Number: 1}
	admission.Nodes = []format.Node{{ID: 1, Key: node.Public()}}
	admission.Settings = &format.Settings{Generation: generation}
	admission.Signature = w.keyOf("founder").Sign(admission.Claim(fs))

	mallory := verify.Client{Key: w.keyOf("mallory")}
	head := &mallory.Head
	*head = fx.Must(device.ParseNote(w.noteOf("bob"))).Head
	head.Header.Tickets[0]++
	head.Node = 1
	head.Generation = generation
	head.Signature = node.Sign(head.Head().Claim(fs, generation))
	note := mallory.Note(fs)
	note.Admissions = []format.Amendment{admission}
	note.Resumption = note.Admissions
	return device.FormatNote(note)
}

func TestAColleagueWithARevokedAdministratorsKeyRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "mallory")
	w.revokeFounder()
	for _, generation := range []uint32{0, 1, math.MaxUint32} {
		note := fx.Must(device.ParseNote(w.makeUpNote(generation)))
		// She may show any true head, and any that her own node has signed.
		endorsement := fx.Must(device.ParseNote(w.noteOf("mallory"))).VectorCheckpoint
		for _, note.Endorsements = range [][]verify.VectorCheckpoint{nil, {{Checkpoint: note.Head}, endorsement}} {
			if verdict, err := w.compare("bob", device.FormatNote(note)); verdict != client.Unproven || !errors.Is(err, verify.ErrUnknownNode) {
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
	t.Parallel()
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

	note := fx.Must(device.ParseNote(w.makeUpNote(1)))
	note.Endorsements = []verify.VectorCheckpoint{cutOff.VectorCheckpoint}
	note.Lineage = append(cutOff.Lineage, note.Admissions...)
	if verdict, err := w.compare("bob", device.FormatNote(note)); verdict == client.Forked {
		t.Errorf("the servers are honest, and Bob is told: %v", err)
	}
}

func TestAColleagueWithARevokedAdministratorsKeyCannotPreventRecovery(t *testing.T) {
	t.Parallel()
	for name, bobKnows := range map[string]bool{"Bob knows of the revocation": true, "he has yet to hear of it": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "laptop", "bob", "mallory")
			var note string
			if !bobKnows {
				note = w.makeUpNote(math.MaxUint32)
			}
			w.revokeFounder()
			if bobKnows {
				note = w.makeUpNote(math.MaxUint32)
			}
			if verdict, err := w.compare("bob", note); !bobKnows && verdict != client.Forked {
				t.Fatalf("the attack was not set up: %v (%v)", verdict, err)
			}
			w.ShowLatest = true
			w.as("laptop", func(c *client.Client) {
				w.ok(c.Revoke(w.ctx, "mallory"))
				fx.Must(c.Resume(w.ctx, client.Head(w.head()), func() {}))
			})
			w.as("bob", func(c *client.Client) {
				if _, err := c.Recover(w.ctx); err != nil {
					t.Errorf("Mallory is revoked and an administrator has resumed, but recovery gives: %v", err)
				}
			})
		})
	}
}

// A node signs a false head for each generation to come, and a colleague puts each in a note.
func TestNotesOfManyMadeUpGenerationsDoNotPreventRecovery(t *testing.T) {
	t.Parallel()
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
		w.compare("bob", device.FormatNote(mallory.Note(fs)))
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

// Bob has not heard of the revocation, nor of a resume. Mallory puts the true resumption beside a head of her own node.
func TestATrueResumptionLendsNothingToAMadeUpNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "mallory")
	note := fx.Must(device.ParseNote(w.makeUpNote(1)))
	w.revokeFounder()
	w.as("laptop", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "mallory")) })
	w.resume("laptop", w.main)
	note.Resumption = fx.Must(device.ParseNote(w.noteOf("laptop"))).Resumption
	if verdict, err := w.compare("bob", device.FormatNote(note)); verdict != client.Forked {
		t.Fatalf("the attack was not set up: %v (%v)", verdict, err)
	}
	if err := w.recoverOn("bob", w.main); err != nil {
		t.Errorf("Mallory is revoked and an administrator has resumed, but recovery gives: %v", err)
	}
}
