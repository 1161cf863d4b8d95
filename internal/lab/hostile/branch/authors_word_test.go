package branch

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// In these tests a file system began without a charter, and a note's reader can tie its head's signer to nothing.

// signedBy returns another author's note with the same head and charter.
func (w *world) signedBy(key format.PrivateKey, note *verify.Note) *verify.Note {
	author := verify.Client{Key: key}
	author.Head = note.Head
	signed := author.Note(note.FS)
	signed.Charter = note.Charter
	return signed
}

// The servers keep the first charter from Bob. On his side a stolen key enrols another, which makes root keys, a node and a generation.
func newWorldWithAThiefsCharter(t *testing.T) *world {
	w := newUpgradedWorld(t, "bob", "carol")
	bobs := w.split("bob")
	w.withOwnRoot("founder", func(r *client.Root) { w.ok(r.Init(w.ctx)) })
	thief := fx.Key("thief")
	bobs.amendAsThief(w.keyOf("founder"), enrolling(thief.Public(), 0))
	bobs.amendAsThief(thief, revoking(0))
	if !bobs.amendAsThief(thief, func(b *Branch) format.Edits {
		p, edits := policyOf(b), resumeHere(b)
		edits.Settings.Apply = format.ApplyCharter
		edits.Nodes = admittingThiefsNode(b).Nodes
		h := p.DraftCharter()
		h.Roots = []format.RootSet{fx.Roots(1, thief)}
		h.Nodes = append(h.Nodes, edits.Nodes[0].Key)
		h.Generation = edits.Settings.Generation
		h.Start = edits.Settings.Resume
		h.Base = p.Hash
		h.Sign(p.FS, thief)
		edits.Charter = h
		return edits
	}) {
		t.Fatal("the attack was not set up")
	}
	bobs.signAs(1, thiefsNode)
	return w
}

// addNodeWithoutCharter does as an administrator did with ee36c88. The node signs all on its side from then on.
func (w *world) addNodeWithoutCharter(here *side, node string) {
	here.amendAsThief(w.keyOf("founder"), func(*Branch) format.Edits {
		return format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key(node).Public(), Addr: "127.0.0.1:1"}}}
	})
	here.signAs(1, node)
}

// The fork is older than the upgrade, each side has got a node since, and nobody has made root keys.
func newWorldWithOldNodes(t *testing.T) *world {
	w := newUpgradedWorld(t, "bob", "carol")
	w.addNodeWithoutCharter(w.split("bob"), "second")
	w.addNodeWithoutCharter(w.main, "third")
	return w
}

// compareInOutage has a device on the main side read a note while no server answers.
func (w *world) compareInOutage(reader, note string) (client.Verdict, error) {
	w.main.intercept(ignoreAll)
	defer w.main.filter.Store(nil)
	return w.compare(reader, note)
}

// wantCarolStopped demands her alarm if the servers answer for Bob's head, and that she finishes nothing if they do not.
func wantCarolStopped(t *testing.T, fork func(*testing.T) *world) {
	t.Parallel()
	t.Run("the servers answer", func(t *testing.T) {
		t.Parallel()
		w := fork(t)
		w.noteOf("carol")
		if verdict, err := w.compare("carol", w.noteOf("bob")); verdict != client.Forked || !w.hasAlarm("carol") {
			t.Errorf("Carol is told %v: %v", verdict, err)
		}
	})
	t.Run("the servers prove nothing", func(t *testing.T) {
		t.Parallel()
		w := fork(t)
		note := w.noteOf("bob")
		for w.Size() <= fx.Must(device.ParseNote(note)).Head.Header.Number {
			w.noteOf("carol")
		}
		w.main.noPrefixes.Store(true)
		if verdict, err := w.compareInOutage("carol", note); verdict != client.Unproven || w.goesOn("carol") {
			t.Fatalf("Carol is told %v (%v), and is not held", verdict, err)
		}
		w.main.noPrefixes.Store(false)
		if w.goesOn("carol") || !w.hasAlarm("carol") {
			t.Error("the servers' answer raises no alarm")
		}
	})
}

func TestAThiefsFirstCharterHidesNoFork(t *testing.T) {
	wantCarolStopped(t, newWorldWithAThiefsCharter)
}

func TestNodesFromBeforeTheFirstCharterHideNoFork(t *testing.T) {
	wantCarolStopped(t, newWorldWithOldNodes)
}

// The thief also revokes Bob on Carol's side, so that his word counts for nothing there.
func TestAThiefsFirstCharterAndARevocationHideNoFork(t *testing.T) {
	openbug.Expect(t)
	w := newWorldWithAThiefsCharter(t)
	if !w.main.amendAsThief(w.keyOf("founder"), revoking(1)) {
		t.Fatal("the attack was not set up")
	}
	w.showForkIfBothGoOn("carol", "bob")
}

func TestATrueHeadOnItsAuthorsWordRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol", "dave")
	w.addNodeWithoutCharter(w.main, "second")
	note := w.noteOf("carol")
	if verdict, err := w.compareInOutage("bob", note); !errors.Is(err, verify.ErrKeptOnWord) || !w.goesOn("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
	if verdict, err := w.compare("dave", note); verdict != client.Consistent || !w.goesOn("dave") {
		t.Errorf("Dave is told %v: %v", verdict, err)
	}
}

// Honest servers are restored from a backup that lacks a node, and resumed as ee36c88 did it.
func TestAHeadThatARestoreCutOffIsNotKeptOnItsAuthorsWord(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol")
	w.addNodeWithoutCharter(w.split("carol"), "second")
	w.main.amendAsThief(w.keyOf("founder"), resumeHere)
	if verdict, err := w.compare("bob", w.noteOf("carol")); !errors.Is(err, verify.ErrBadNote) || !w.goesOn("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

// Bob has yet to hear of the revocation when he reads the note.
func TestARevokedDevicesWordStopsNobody(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol", "mallory")
	note := device.FormatNote(w.makeUpNote(0))
	w.noteOf("carol")
	w.as("founder", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "mallory")) })
	if verdict, err := w.compareInOutage("bob", note); !errors.Is(err, verify.ErrKeptOnWord) || !w.goesOn("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
	if verdict, err := w.compare("carol", note); verdict != client.Unproven || errors.Is(err, verify.ErrKeptOnWord) || !w.goesOn("carol") {
		t.Errorf("Carol is told %v: %v", verdict, err)
	}
}

// The servers are honest, and Mallory stops the only administrator.
func TestAColleaguesLieIsNamedAndWorksOnlyUntilAResume(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*format.Checkpoint){
		"another head":        func(*format.Checkpoint) {},
		"the last generation": func(p *format.Checkpoint) { p.Generation = math.MaxUint32 },
		"a longer history": func(p *format.Checkpoint) {
			for range 1000 {
				p.Before = p.Frontier()
				p.Header.Number++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newUpgradedWorld(t, "bob", "mallory")
			w.ShowLatest = true
			lie := func(generation uint32) string {
				note := w.makeUpNote(generation)
				note.Charter = nil
				spoil(&note.Head)
				return device.FormatNote(w.signedBy(w.keyOf("mallory"), note))
			}
			note := lie(0)
			for _, reader := range []string{"bob", "founder"} {
				if _, err := w.compare(reader, note); !strings.Contains(fmt.Sprint(err), "mallory/") || !w.hasAlarm(reader) {
					t.Fatalf("%s is told: %v", reader, err)
				}
			}
			w.as("founder", func(c *client.Client) {
				r := c.WithRoot(client.RootKeys{First: w.firstKeys("founder")})
				fx.Must(r.Resume(w.ctx, client.Resumption{Head: client.Head(w.head())}, func() {}))
			})
			w.as("bob", func(c *client.Client) { fx.Must(c.Recover(w.ctx)) })
			note = lie(1)
			for _, reader := range []string{"bob", "founder"} {
				if verdict, err := w.compare(reader, note); !errors.Is(err, verify.ErrBadNote) || !w.goesOn(reader) {
					t.Errorf("after the resume %s is told %v: %v", reader, verdict, err)
				}
			}
		})
	}
}
