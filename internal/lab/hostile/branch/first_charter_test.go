package branch

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// In these tests the two sides of a fork do not have the same root keys.

// newUpgradedWorld returns a file system that has no charter yet.
func newUpgradedWorld(t *testing.T, names ...string) *world {
	return newWorldAt(t, format.ApplySignedPaths, names...)
}

// withOwnRoot runs a device with the root keys that its home remembers, or that are in a file.
func (w *world) withOwnRoot(name string, do func(*client.Root)) {
	w.as(name, func(c *client.Client) {
		fx.Must(c.Stat(w.ctx, "/"))
		do(c.WithRoot(client.RootKeys{Files: client.RememberedRootKeys(w.home(name)), First: w.firstKeys(name)}))
	})
}

func (w *world) firstKeys(name string) client.FirstRootKeys {
	return client.FirstRootKeys{File: w.home(name + "'s root"), RecoveryFile: w.home(name + "'s recovery")}
}

// moveToNewNode has an administrator add a node, which signs all on her side from then on.
func (w *world) moveToNewNode(admin string, here *side, node string) {
	var id int
	w.withOwnRoot(admin, func(r *client.Root) {
		id = fx.Must(r.AddNode(w.ctx, client.NodeInfo{Key: fx.Key(node).Public(), Addr: "127.0.0.1:1"}))
	})
	here.signAs(id, node)
}

func (w *world) resumeWithOwnRoot(admin string, here *side) {
	w.withOwnRoot(admin, func(r *client.Root) {
		var head format.Head
		here.Use(func(h *History) { head = h.Head() })
		fx.Must(r.Resume(w.ctx, client.Resumption{Head: client.Head(head)}, func() {}))
	})
}

// wantAlarmFrom has a device read one note while no server answers.
func (w *world) wantAlarmFrom(reader, author string, readers *side) {
	w.t.Helper()
	w.noteOf(reader)
	note := w.noteOf(author)
	readers.intercept(ignoreAll)
	if verdict, err := w.compare(reader, note); verdict != client.Forked || !w.hasAlarm(reader) {
		w.t.Fatalf("%s is told %v: %v", reader, verdict, err)
	}
	w.as(reader, func(c *client.Client) {
		if fx.Must(device.ParseNote(note)).Head.Generation != c.Status().Generation {
			return // that is no evidence against the servers
		}
		if _, err := client.CheckEvidenceWith(w.home(reader), fx.Must(os.ReadFile(c.Status().Alarm.Path))); err != nil {
			w.t.Error("the evidence proves nothing:", err)
		}
	})
}

// No key is stolen. After the resume Bob's note is stale to Carol, so only he can find the fork.
func TestServersThatWithholdTheFirstCharterHideNoFork(t *testing.T) {
	t.Parallel()
	for name, resumes := range map[string]bool{"a new node": false, "a new node and a resume": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newUpgradedWorld(t, "bob", "carol")
			bobs := w.split("bob")
			w.moveToNewNode("founder", w.main, "second")
			if resumes {
				w.resumeWithOwnRoot("founder", w.main)
			}
			w.wantAlarmFrom("bob", "carol", bobs)
		})
	}
}

func TestADeviceThatHasYetToSeeTheFirstCharterIsConsistent(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol")
	w.moveToNewNode("founder", w.main, "second")
	if verdict, err := w.compare("bob", w.noteOf("carol")); verdict != client.Consistent || !w.goesOn("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

// The servers are honest, and Mallory makes up a first charter.
func TestOnlyAnAdministratorInOfficeCanSponsorAFirstCharter(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "mallory")
	var generation uint32
	wantRefused := func(why string, sponsor func(*format.Charter)) {
		t.Helper()
		note := w.makeUpNote(generation)
		sponsor(note.Charter)
		if verdict, err := w.compare("bob", device.FormatNote(note)); !errors.Is(err, verify.ErrBadNote) || !w.goesOn("bob") {
			t.Fatalf("%s, and Bob is told %v: %v", why, verdict, err)
		}
	}
	fs := w.genesis.Amendment.Hash()
	by := func(name string) func(*format.Charter) {
		return func(h *format.Charter) { h.Sponsor(fs, w.keyOf(name)) }
	}
	wantRefused("it has no sponsor", func(*format.Charter) {})
	wantRefused("its sponsor is no administrator", by("mallory"))
	wantRefused("its sponsor's signature is another's", func(h *format.Charter) {
		by("mallory")(h)
		h.Roots[0].Signatures[0].Key = w.keyOf("founder").Public()
	})
	w.withOwnRoot("founder", func(r *client.Root) { w.ok(r.SetAdmin(w.ctx, "mallory", true)) })
	w.as("founder", func(c *client.Client) { w.ok(c.SetAdmin(w.ctx, "mallory", false)) })
	wantRefused("its sponsor is out of office", by("mallory"))
	w.resumeWithOwnRoot("founder", w.main)
	generation = 1
	wantRefused("there has been a resume", by("founder"))
}

// The stolen key also tries to pass the true root keys off as ones that it has sponsored.
func TestNoSponsorCountsWhereThereWereRootKeysFromTheStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "bob", "mallory")
	fs, stolen := w.genesis.Amendment.Hash(), w.keyOf("founder")
	if w.main.amendAsThief(stolen, func(b *Branch) format.Edits {
		h := policyOf(b).DraftCharter()
		h.Sign(fs, w.Root)
		h.Sponsor(fs, stolen)
		return format.Edits{Charter: h}
	}) {
		t.Error("a charter has got a sponsor")
	}
	note := w.makeUpNote(0)
	note.Charter.Sponsor(fs, stolen)
	if verdict, err := w.compare("bob", device.FormatNote(note)); !errors.Is(err, format.ErrRivalRoots) || !w.goesOn("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

// No key is stolen. Each administrator is shown no charter, makes one, and adds a node.
func TestAFirstCharterOnEachSideHidesNoFork(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol", "dave")
	w.ShowLatest = true
	w.main.amendAsThief(w.keyOf("founder"), appointing(1, true)) // as she did with ee36c88
	bobs := w.split("bob", "dave")
	w.moveToNewNode("founder", w.main, "second")
	w.moveToNewNode("bob", bobs, "third")
	w.wantAlarmFrom("carol", "dave", w.main)
}

// No key is stolen. Alice adds a root key on one side, and the key that she had signs for a node and a resume on the other.
func TestAChangeOfRootKeysOnOneSideHidesNoFork(t *testing.T) {
	t.Parallel()
	for name, onBoth := range map[string]bool{"on one side": false, "on each side": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, "laptop", "bob", "carol")
			carols := w.split("laptop", "carol")
			addRootKey := func(admin string) {
				key := fx.Must(client.NewRootKey("", w.home(admin+"'s spare"), nil))
				public := fx.Must(client.ParseRootKey(key.String()))
				w.withOwnRoot(admin, func(r *client.Root) { w.ok(r.AddKey(w.ctx, "spare", public)) })
			}
			addRootKey("founder")
			if onBoth {
				addRootKey("laptop")
			}
			w.moveToNewNode("laptop", carols, "second")
			w.resumeWithOwnRoot("laptop", carols)
			w.wantAlarmFrom("bob", "carol", w.main)
		})
	}
}

// No key is stolen. On each side Alice adds another root key, and that alone signs for a node.
func TestANewRootKeyOnEachSideHidesNoFork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "laptop", "bob", "carol")
	for admin, here := range map[string]*side{"laptop": w.split("laptop", "carol"), "founder": w.main} {
		file, node := w.home(admin+"'s spare"), admin+"'s node"
		public := fx.Must(client.ParseRootKey(fx.Must(client.NewRootKey("", file, nil)).String()))
		w.withOwnRoot(admin, func(r *client.Root) { w.ok(r.AddKey(w.ctx, "spare", public)) })
		w.as(admin, func(c *client.Client) {
			spare := c.WithRoot(client.RootKeys{Files: []string{file}})
			here.signAs(fx.Must(spare.AddNode(w.ctx, client.NodeInfo{Key: fx.Key(node).Public(), Addr: "127.0.0.1:1"})), node)
		})
	}
	w.wantOneAlarm("carol", "bob")
}

// The servers go back to before Bob's stolen key was revoked, and with no charter it can skip to the last generation.
func TestResumeRefusesABranchWithNoGenerationLeft(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob")
	w.ShowLatest = true
	w.main.amendAsThief(w.keyOf("founder"), appointing(1, true))
	w.noteOf("founder")
	thiefs := w.split()
	w.as("founder", func(c *client.Client) { w.ok(c.Revoke(w.ctx, "bob")) })
	thiefs.amendAsThief(w.keyOf("bob"), func(b *Branch) format.Edits {
		edits := resumeHere(b)
		edits.Settings.Generation = math.MaxUint32 - 1
		return edits
	})
	var head format.Head
	thiefs.Use(func(h *History) { head = h.Head() })
	w.seat("founder", thiefs)
	w.admitForks(thiefs)
	w.as("founder", func(c *client.Client) {
		c.Stat(w.ctx, "/") // this raises the alarm
		if _, err := c.Resume(w.ctx, client.Head(head), func() {}); !strings.Contains(fmt.Sprint(err), "skipped generations") {
			t.Error("the resume gives", err)
		}
	})
}

// The servers keep the first charter from Bob. On his side a stolen key enrols another, which makes root keys, a node and a generation.
func TestAThiefsFirstCharterHidesNoFork(t *testing.T) {
	t.Parallel()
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
	w.wantAlarmWithNoServer("carol", "bob")
}

// The fork is older than the upgrade, each side has got a node since, and nobody has made root keys.
func TestNodesFromBeforeTheFirstCharterHideNoFork(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol")
	for here, node := range map[*side]string{w.split("bob"): "second", w.main: "third"} {
		here.amendAsThief(w.keyOf("founder"), func(*Branch) format.Edits { // as an administrator did with ee36c88
			return format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key(node).Public(), Addr: "127.0.0.1:1"}}}
		})
		here.signAs(1, node)
	}
	w.wantAlarmWithNoServer("carol", "bob")
}

// wantAlarmWithNoServer has two devices swap notes. The reader is on the main side, and must have the alarm.
func (w *world) wantAlarmWithNoServer(reader, author string) {
	w.t.Helper()
	readers := w.noteOf(reader)
	w.wantAlarmFrom(reader, author, w.main)
	if verdict, _ := w.compare(author, readers); verdict == client.Consistent {
		w.t.Errorf("%s is told %v", author, verdict)
	}
}

// The thief pads the amendment that adds his node, so that no note can carry it.
func TestEndorsementsTooLargeForANoteHideNoFork(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob")
	w.main.amendAsThief(w.keyOf("founder"), func(b *Branch) format.Edits {
		edits := admittingThiefsNode(b)
		edits.Groups = slices.Repeat([]format.Group{{Name: strings.Repeat("x", 255)}}, 33_000)
		return edits
	})
	w.main.signAs(1, thiefsNode)
	if w.noteOf("bob"); !w.hasAlarm("bob") {
		t.Error("Bob gives a note that nobody can judge, and goes on")
	}
}

// Carol's servers are honest. Mallory makes up a branch and its node, with a key that Carol has seen lose its office,
// and Bob helps her. Had the servers led him there, Carol would get the same note. So that fork cannot raise her alarm.
func TestEndorsementsByAKeyOutOfOfficeStopNobody(t *testing.T) {
	t.Parallel()
	for name, dismissal := range map[string]func(*Branch) format.Edits{"revoked": revoking(1), "dismissed": appointing(1, false)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newUpgradedWorld(t, "mallory", "bob", "carol")
			w.ShowLatest = true
			w.main.amendAsThief(w.keyOf("founder"), appointing(1, true))
			madeUp := w.split("bob")
			w.main.amendAsThief(w.keyOf("founder"), dismissal)
			madeUp.amendAsThief(w.keyOf("mallory"), admittingThiefsNode)
			madeUp.signAs(1, thiefsNode)
			note := w.noteOf("bob")
			if len(fx.Must(device.ParseNote(note)).Endorsements) != 3 {
				t.Fatal("the attack was not set up")
			}
			w.noteOf("carol")
			if verdict, err := w.compare("carol", note); verdict != client.Unproven || !errors.Is(err, verify.ErrUnknownNode) || !w.goesOn("carol") {
				t.Errorf("Carol is told %v: %v", verdict, err)
			}
		})
	}
}
