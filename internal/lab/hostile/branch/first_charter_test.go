package branch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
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

// confirmRootKeys is the step that each device of an upgraded file system takes, with an administrator's note.
func (w *world) confirmRootKeys(name, note string) (verdict client.Verdict, err error) {
	w.command(name, func(ctx context.Context, c *client.Client) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		verdict, err = c.CompareTrusted(ctx, note)
	})
	return verdict, err
}

// wantAlarmFromUpgrade has a device refuse an administrator's note, and then take that step, while no server answers.
func (w *world) wantAlarmFromUpgrade(reader, admin string, readers *side) {
	w.t.Helper()
	w.noteOf(reader)
	note := w.noteOf(admin)
	readers.intercept(ignoreAll)
	if verdict, err := w.compare(reader, note); verdict != client.Unproven || !errors.Is(err, verify.ErrUnknownNode) {
		w.t.Errorf("before the step, %s is told %v: %v", reader, verdict, err)
	}
	if verdict, err := w.confirmRootKeys(reader, note); verdict != client.Forked || !w.hasAlarm(reader) {
		w.t.Errorf("%s is told %v: %v", reader, verdict, err)
	}
}

func (w *world) initRootKeys(admin string) {
	w.goesOn(admin) // her home finds out that the test has used its counters
	w.withOwnRoot(admin, func(r *client.Root) { w.ok(r.Init(w.ctx)) })
}

// No key is stolen. After the resume Bob's note is stale to Carol, so only he can find the fork.
func TestServersThatWithholdTheFirstCharterHideNoFork(t *testing.T) {
	t.Parallel()
	for name, resumes := range map[string]bool{"a new node": false, "a new node and a resume": true} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			w := newUpgradedWorld(t, "bob", "carol")
			bobs := w.split("bob")
			w.moveToNewNode("founder", w.main, "second")
			if resumes {
				w.resumeWithOwnRoot("founder", w.main)
			}
			w.wantAlarmFromUpgrade("bob", "founder", bobs)
		})
	}
}

func TestADeviceThatHasYetToSeeTheFirstCharterIsConsistent(t *testing.T) {
	faketime.Test(t, testADeviceThatHasYetToSeeTheFirstCharterIsConsistent)
}

func testADeviceThatHasYetToSeeTheFirstCharterIsConsistent(t *testing.T) {
	faketime.Parallel(t)
	w := newUpgradedWorld(t, "bob", "carol")
	w.moveToNewNode("founder", w.main, "second")
	if verdict, err := w.compare("bob", w.noteOf("carol")); verdict != client.Consistent || !w.goesOn("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

func TestConfirmingTheRootKeysOnHonestServersStopsNobody(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol")
	w.moveToNewNode("founder", w.main, "second")
	note := w.noteOf("founder")
	w.noteOf("carol") // she has seen them, and Bob has not
	for _, name := range []string{"bob", "carol"} {
		if verdict, err := w.confirmRootKeys(name, note); verdict != client.Consistent || !w.goesOn(name) {
			t.Errorf("%s is told %v: %v", name, verdict, err)
		}
	}
}

// "Consistent" would tell Bob that he has the administrator's root keys.
func TestANoteFromBeforeTheRootKeysConfirmsNone(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		w := newUpgradedWorld(t, "bob")
		w.goesOn("founder")
		early := w.noteOf("founder")
		w.initRootKeys("founder")
		if verdict, err := w.confirmRootKeys("bob", early); verdict != client.Unproven || !errors.Is(err, verify.ErrBadNote) || !w.goesOn("bob") {
			t.Errorf("Bob is told %v: %v", verdict, err)
		}
	})
}

// The servers are honest, and Mallory makes up a first charter. Earlier releases believed one that an administrator's key had signed.
func TestNoAdministratorsKeyMakesRootKeysCount(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "mallory")
	wantRefused := func(generation uint32) {
		t.Helper()
		note := w.makeUpNote(generation)
		w.wantRefused("bob", device.FormatNote(note))
		w.signFirstRootKeys(note.Charter, w.keyOf("founder"))
		w.wantRefused("bob", device.FormatNote(note))
	}
	wantRefused(0)
	w.initRootKeys("founder")
	wantRefused(0)
	w.resumeWithOwnRoot("founder", w.main)
	wantRefused(1)
}

// signFirstRootKeys does what "root init" did up to 2f4f95cf.
func (w *world) signFirstRootKeys(h *format.Charter, key format.PrivateKey) {
	claim := format.Claim{Domain: format.DomainCharter, FS: w.genesis.Amendment.Hash(), Digest: h.RootsHash(1)}
	h.Roots[0].Signatures = []format.RootSignature{{Key: key.Public(), Signature: key.Sign(claim)}}
}

func TestAFirstCharterOfAnEarlierReleaseStillCounts(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "bob", "carol")
	w.ShowLatest = true
	w.main.amendWith(w.keyOf("founder"), func(b *Branch) format.Edits {
		p := policyOf(b)
		h, settings := p.DraftCharter(), p.Settings
		h.Roots = []format.RootSet{fx.Roots(1, w.Root)}
		w.signFirstRootKeys(h, w.keyOf("founder"))
		h.Sign(p.FS, w.Root)
		settings.Apply = format.ApplyCharter
		return format.Edits{Charter: h, Settings: &settings}
	})
	w.noteOf("bob")
	bobs := w.split("bob")
	w.addSecondNode("founder")
	w.main.signAs(1, "second")
	w.wantAlarmFrom("bob", "carol", bobs)
}

// The stolen key also tries to pass the true root keys off as ones that it has made.
func TestNoAdministratorCanSignRootKeysThatWereThereFromTheStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "bob", "mallory")
	fs, stolen := w.genesis.Amendment.Hash(), w.keyOf("founder")
	if w.main.amendAsThief(stolen, func(b *Branch) format.Edits {
		h := policyOf(b).DraftCharter()
		h.Sign(fs, w.Root)
		w.signFirstRootKeys(h, stolen)
		return format.Edits{Charter: h}
	}) {
		t.Error("the first root keys have got a signature")
	}
	note := w.makeUpNote(0)
	w.signFirstRootKeys(note.Charter, stolen)
	if verdict, err := w.compare("bob", device.FormatNote(note)); !errors.Is(err, format.ErrRivalRoots) || !w.goesOn("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

// No key is stolen. Each administrator is shown no charter, makes one, and adds a node.
func TestAFirstCharterOnEachSideHidesNoFork(t *testing.T) {
	t.Parallel()
	for name, resumes := range map[string]bool{"a new node": false, "a new node and a resume": true} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			w := newUpgradedWorld(t, "bob", "carol", "dave")
			w.ShowLatest = true
			w.main.amendAsThief(w.keyOf("founder"), appointing(1, true)) // as she did with ee36c88
			bobs := w.split("bob", "dave")
			for admin, here := range map[string]*side{"bob": bobs, "founder": w.main} {
				w.moveToNewNode(admin, here, admin+"'s node")
				if resumes {
					w.resumeWithOwnRoot(admin, here)
				}
			}
			w.wantAlarmFromUpgrade("dave", "founder", bobs)
		})
	}
}

// No key is stolen. Alice adds a root key on one side, and the key that she had signs for a node and a resume on the other.
func TestAChangeOfRootKeysOnOneSideHidesNoFork(t *testing.T) {
	t.Parallel()
	for name, onBoth := range map[string]bool{"on one side": false, "on each side": true} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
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
	faketime.Test(t, testANewRootKeyOnEachSideHidesNoFork)
}

func testANewRootKeyOnEachSideHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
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
	faketime.Test(t, testResumeRefusesABranchWithNoGenerationLeft)
}

func testResumeRefusesABranchWithNoGenerationLeft(t *testing.T) {
	faketime.Parallel(t)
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
	faketime.Test(t, testAThiefsFirstCharterHidesNoFork)
}

func testAThiefsFirstCharterHidesNoFork(t *testing.T) {
	faketime.Parallel(t)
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
	ofBob := w.noteOf("bob")
	w.wantRefused("founder", ofBob)
	bobs.intercept(ignoreAll)
	if verdict, err := w.confirmRootKeys("bob", w.noteOf("founder")); verdict != client.Forked || !w.hasAlarm("bob") {
		t.Errorf("Bob is told %v: %v", verdict, err)
	}
}

// The fork is older than the upgrade, and each side has got a node since.
func TestNodesFromBeforeTheFirstCharterHideNoFork(t *testing.T) {
	faketime.Test(t, testNodesFromBeforeTheFirstCharterHideNoFork)
}

func testNodesFromBeforeTheFirstCharterHideNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newUpgradedWorld(t, "bob", "carol")
	w.ShowLatest = true
	bobs := w.split("bob")
	for here, node := range map[*side]string{bobs: "second", w.main: "third"} {
		here.amendAsThief(w.keyOf("founder"), func(*Branch) format.Edits { // as an administrator did with ee36c88
			return format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key(node).Public(), Addr: "127.0.0.1:1"}}}
		})
		here.signAs(1, node)
	}
	w.initRootKeys("founder")
	w.wantAlarmFromUpgrade("bob", "founder", bobs)
}

func TestAForkWhoseSidesRevokedEachOthersKeysRaisesAnAlarm(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	w := newUpgradedWorld(t, "dave", "bob", "carol")
	w.ShowLatest = true
	w.main.amendAsThief(w.keyOf("founder"), appointing(1, true))
	bobs := w.split("bob")
	w.main.amendAsThief(w.keyOf("founder"), revoking(1))
	bobs.amendAsThief(w.keyOf("dave"), revoking(0))
	for admin, here := range map[string]*side{"founder": w.main, "dave": bobs} {
		here.amendAsThief(w.keyOf(admin), func(b *Branch) format.Edits {
			edits := admittingThiefsNode(b)
			edits.Nodes[0].Key = fx.Key(admin + "'s node").Public()
			return edits
		})
		here.signAs(1, admin+"'s node")
	}
	w.initRootKeys("founder")
	w.wantAlarmFromUpgrade("bob", "founder", bobs)
}

// Carol's servers are honest. Mallory makes up a branch and its node, and Bob helps her.
func TestANodeThatOnlyAnAdministratorHasAddedStopsNobody(t *testing.T) {
	t.Parallel()
	for name, since := range map[string]func(*Branch) format.Edits{"in office": nil, "revoked": revoking(1), "dismissed": appointing(1, false)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newUpgradedWorld(t, "mallory", "bob", "carol")
			w.ShowLatest = true
			w.main.amendAsThief(w.keyOf("founder"), appointing(1, true))
			madeUp := w.split("bob")
			if since != nil {
				w.main.amendAsThief(w.keyOf("founder"), since)
			}
			madeUp.amendAsThief(w.keyOf("mallory"), admittingThiefsNode)
			madeUp.signAs(1, thiefsNode)
			w.wantRefused("carol", w.noteOf("bob"))
		})
	}
}

func TestAnAppointmentThatNeverAppliedRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	w := newUpgradedWorld(t, "mallory", "bob", "carol")
	w.ShowLatest = true
	madeUp := w.split("bob")
	madeUp.amendAsThief(w.keyOf("founder"), appointing(1, true))
	madeUp.amendAsThief(w.keyOf("mallory"), admittingThiefsNode)
	madeUp.signAs(1, thiefsNode)
	w.main.pad(100)
	w.wantRefused("carol", w.noteOf("bob"))
}
