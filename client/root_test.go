package client_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// withKeys returns the client with just these root keys at hand, which may be none.
func (u user) withKeys(files ...string) *client.Root {
	return u.WithRoot(client.RootKeys{Files: files, OnlySigned: len(files) == 0})
}

func (u user) withSigned(requests ...*client.RootRequest) *client.Root {
	return u.WithRoot(client.RootKeys{Signed: requests, OnlySigned: true})
}

// requestOf returns what a step has asked of root keys that are elsewhere.
func (u user) requestOf(err error) *client.RootRequest {
	u.t.Helper()
	required, ok := errors.AsType[*client.RootRequired](err)
	if !ok || !errors.Is(err, client.ErrPermission) {
		u.t.Fatalf("without a root key, it gives %v", err)
	}
	return required.Request
}

// mailed returns a request that has been wrapped and quoted.
func mailed(request *client.RootRequest) *client.RootRequest {
	text := "Please sign:\r\n"
	for line := range slices.Chunk([]byte(request.String()), 70) {
		text += "> " + string(line) + "\r\n"
	}
	return must(client.ParseRootRequest(text + "Thanks"))
}

// signedBy has a request go by mail to one root key, and come back.
func (u user) signedBy(request *client.RootRequest, file string) *client.RootRequest {
	u.t.Helper()
	request = mailed(request)
	if hasSigned, err := request.Sign("", client.RootKeys{Files: []string{file}}); !hasSigned {
		u.t.Fatalf("%s has not signed: %v", file, err)
	}
	return mailed(request)
}

// byMail repeats a step for as long as it asks for a signature of a root key that is elsewhere.
func (u user) byMail(step func(*client.Root) error, file string) error {
	u.t.Helper()
	err := step(u.withKeys())
	for round := 0; round == 0 || round < 4 && errors.As(err, new(*client.RootRequired)); round++ {
		err = step(u.withSigned(u.signedBy(u.requestOf(err), file)))
	}
	return err
}

func (u user) changes() uint64 { return must(u.Policy(u.ctx)).Number }

func someNode(name string) client.NodeInfo {
	return client.NodeInfo{Key: fixture.Key(name).Public(), Addr: "127.0.0.1:1"}
}

// join makes a device that has accepted an invitation, and that nobody has enrolled.
func join(cluster *inproc.Cluster, invitation user, owner, name string) client.Request {
	must(client.NewDevice(cluster.Home(name), owner, name, nil))
	invitation.ok(client.Accept(cluster.Home(name), invitation.Invitation()))
	return must(client.ReadRequest(cluster.Home(name)))
}

func TestFoundingKeepsTheRootKeysOutOfTheHome(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "home")
	must(client.NewDevice(dir, "alice", "laptop", nil))
	nodes := []client.NodeInfo{someNode("node")}
	link := filepath.Join(t.TempDir(), "link")
	taken := dir + ".root-key"
	if err := errors.Join(os.Symlink(dir, link), os.WriteFile(taken, []byte("of an earlier file system"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, first := range []client.FirstRootKeys{{File: dir + "/root"}, {File: link + "/a/root"}, {RecoveryFile: dir + "/r"}, {File: taken}} {
		_, err := client.Found(t.Context(), client.Options{Home: dir, RootKeys: client.RootKeys{First: first}}, nodes)
		if left := must(filepath.Glob(dir + ".*")); !errors.Is(err, client.ErrInvalid) || len(left) != 1 {
			t.Errorf("%+v gives %v, and leaves %q", first, err, left)
		}
	}

	must(client.Found(t.Context(), client.Options{Home: dir + "/"}, nodes))
	if got := client.RememberedRootKeys(dir); !slices.Equal(got, []string{taken + "-2"}) || string(must(os.ReadFile(taken))) != "of an earlier file system" {
		t.Errorf("the home remembers %q", got)
	}
	for _, file := range []string{taken + "-2", dir + ".recovery-key"} {
		_, seed, _ := bytes.Cut(bytes.TrimSpace(must(os.ReadFile(file))), []byte(":"))
		filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			if text, _ := os.ReadFile(path); bytes.Contains(text, seed) {
				t.Errorf("%s holds the key of %s", path, file)
			}
			return nil
		})
	}
}

func TestAnAdministratorsKeyAloneTakesNoStepThatNeedsARootKey(t *testing.T) {
	faketime.Test(t, testAnAdministratorsKeyAloneTakesNoStepThatNeedsARootKey)
}

func testAnAdministratorsKeyAloneTakesNoStepThatNeedsARootKey(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	laptop := join(cluster, alice, "alice", "laptop")
	spare := must(client.NewRootKey("", filepath.Join(t.TempDir(), "key"), nil))
	public := must(client.ParseRootKey(spare.String()))
	for _, c := range []struct {
		says string
		step func(*client.Root) error
	}{
		{"node " + format.PublicKey(someNode("new").Key).String(), func(r *client.Root) error {
			_, err := r.AddNode(alice.ctx, someNode("new"))
			return err
		}},
		{`device "bob/test"`, func(r *client.Root) error { return r.SetAdmin(alice.ctx, "bob", true) }},
		{`device "alice/laptop", ` + laptop.Fingerprint(), func(r *client.Root) error {
			return r.EnrolIf(alice.ctx, func(*client.Policy) error { return nil }, laptop)
		}},
		{`root key "spare", ` + spare.Fingerprint(), func(r *client.Root) error { return r.AddKey(alice.ctx, "spare", public) }},
	} {
		before := alice.changes()
		request := alice.requestOf(c.step(alice.withKeys()))
		news := slices.DeleteFunc(mailed(request).Describe(), func(line string) bool { return !strings.Contains(line, "NEW") })
		if len(news) != 1 || !strings.Contains(news[0], c.says) {
			t.Errorf("the request for %s says %q", c.says, request.Describe())
		}
		alice.requestOf(c.step(alice.withSigned(mailed(request))))
		if alice.changes() != before {
			t.Errorf("%s: the policy has changed without a root key", c.says)
		}
		alice.ok(alice.AddToGroup(alice.ctx, "while-it-is-away", "bob"))
		alice.ok(c.step(alice.withSigned(alice.signedBy(request, cluster.RecoveryKey()))))
	}
	p := must(alice.Policy(alice.ctx))
	if len(p.Nodes) != 2 || !p.Users[1].Devices[0].Administers || !p.Users[0].Devices[1].Administers || len(p.Charter.Keys) != 3 {
		t.Errorf("the policy is %+v", p)
	}
}

func TestAWrongKeyOrRequestChangesNothing(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testAWrongKeyOrRequestChangesNothing)
}

func testAWrongKeyOrRequestChangesNothing(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	other := inproc.Start(t, 1)
	stranger := as(t, other, "alice")
	appoint := func(root *client.Root, name string) error { return root.SetAdmin(alice.ctx, name, true) }
	forBob := alice.signedBy(alice.requestOf(appoint(alice.withKeys(), "bob")), cluster.RootKey())
	foreign := stranger.signedBy(stranger.requestOf(appoint(stranger.withKeys(), "bob")), other.RootKey())
	alice.ok(appoint(alice.withSigned(forBob), "bob"))
	alice.ok(alice.SetAdmin(alice.ctx, "bob", false))
	locked := filepath.Join(t.TempDir(), "locked")
	must(client.NewRootKey("", locked, []byte("open sesame")))
	before := alice.changes()
	for _, c := range []struct {
		err  error
		says string
	}{
		{appoint(alice.withSigned(forBob), "bob"), "the policy has changed since"},
		{appoint(alice.withSigned(forBob), "carol"), "for another step"},
		{appoint(alice.withSigned(foreign), "bob"), "for another step"},
		{appoint(alice.withKeys(other.RootKey()), "bob"), "none of this file system's root keys"},
		{appoint(alice.withKeys(cluster.RootKey()+".gone"), "bob"), "no such file"},
		{appoint(alice.withKeys(filepath.Join(cluster.Home("alice"), "key")), "bob"), "it is not a key"},
		{appoint(alice.withKeys(locked), "bob"), "wrong passphrase"},
		{appoint(as(t, cluster, "carol").withKeys(cluster.RootKey()), "bob"), "only an administrator"},
	} {
		if c.err == nil || !strings.Contains(c.err.Error(), c.says) {
			t.Errorf("%v does not say %q", c.err, c.says)
		}
	}
	if alice.changes() != before {
		t.Error("the policy has changed")
	}
	if _, err := client.ParseRootRequest(forBob.String()[:200]); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a request that was cut short gives %v", err)
	}
}

func TestAThresholdOfRootKeys(t *testing.T) { faketime.Test(t, testAThresholdOfRootKeys) }

func testAThresholdOfRootKeys(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	root := alice.withKeys(cluster.RootKey())
	alice.is(root.SetThreshold(alice.ctx, 2), client.ErrInvalid)
	alice.is(root.RemoveKey(alice.ctx, "recovery"), client.ErrInvalid)
	alice.is(root.RemoveKey(alice.ctx, "nobody"), client.ErrNotExist)
	third := filepath.Join(t.TempDir(), "third")
	alice.ok(root.AddKey(alice.ctx, "third", must(client.NewRootKey("", third, nil))))
	alice.ok(alice.withKeys(cluster.RootKey(), third).SetThreshold(alice.ctx, 2))

	appoint := func(root *client.Root) error { return root.SetAdmin(alice.ctx, "bob", true) }
	before := alice.changes()
	alice.requestOf(appoint(alice.withKeys(third, third)))
	request := alice.requestOf(appoint(alice.withKeys()))
	one, another := alice.signedBy(request, third), alice.signedBy(request, cluster.RecoveryKey())
	if err := appoint(alice.withSigned(one, one)); err == nil || !strings.Contains(err.Error(), "too few") || alice.changes() != before {
		t.Errorf("one signature gives %v", err)
	}
	alice.ok(appoint(alice.withSigned(one, another)))
}

// The laptop held the only administrator's key, and the root key.
func TestTheRecoveryKeyOutlivesALostLaptop(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"here", "elsewhere"} {
		faketime.Run(t, where, func(t *testing.T) {
			cluster, lost, bob := start(t, 1)
			lost.apply(client.Mkdir("/keys", none))
			lost.ok(lost.rule("/keys", who("alice"), who("alice"), true))
			lost.apply(lost.file("/keys/release", "the release key"))
			must(bob.FreshPolicy(bob.ctx))
			join(cluster, bob, "alice", "new")
			alice := as(t, cluster, "new")
			claim := func(root *client.Root) error { return root.Claim(alice.ctx, client.Alone) }
			if where == "here" {
				alice.ok(claim(alice.withKeys(cluster.RecoveryKey())))
			} else {
				alice.ok(alice.byMail(claim, cluster.RecoveryKey()))
			}
			alice.reads("/keys/release", "the release key")
			lost.is(lost.withKeys().SetAdmin(lost.ctx, "alice", false), client.ErrPermission)

			file := filepath.Join(t.TempDir(), "key")
			alice.ok(alice.withKeys(cluster.RecoveryKey()).ReplaceKey(alice.ctx, "root", must(client.NewRootKey("", file, nil))))
			alice.ok(alice.Revoke(client.KeepAppointees(alice.ctx), "alice", "test"))
			alice.requestOf(alice.withKeys(cluster.RootKey()).SetAdmin(alice.ctx, "bob", true))
			alice.ok(alice.withKeys(file).SetAdmin(alice.ctx, "bob", true))
			bob.reads("/keys/release", "the release key")
			bob.apply(bob.file("/f", "saved"))
		})
	}
}

// The key was added after the file was saved.
func TestANewRootKeyOpensWhatIsOlderThanItself(t *testing.T) {
	faketime.Test(t, testANewRootKeyOpensWhatIsOlderThanItself)
}

func testANewRootKeyOpensWhatIsOlderThanItself(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", who("alice"), who("alice"), false))
	alice.apply(alice.file("/keys/release", "the release key"))
	file := filepath.Join(t.TempDir(), "key")
	alice.ok(alice.withKeys(cluster.RootKey()).AddKey(alice.ctx, "bob", must(client.NewRootKey("", file, nil))))
	bob.ok(bob.withKeys(file).Claim(bob.ctx, client.BesideOthers))
	bob.reads("/keys/release", "the release key")
	alice.ok(alice.AddToGroup(alice.ctx, "still-in-office"))
}

func TestResumeWithARootKeyThatIsElsewhere(t *testing.T) {
	faketime.Test(t, testResumeWithARootKeyThatIsElsewhere)
}

func testResumeWithARootKeyThatIsElsewhere(t *testing.T) {
	th := newTheft(t)
	th.rollBack(quiet)
	alice := th.alice
	head := must(alice.withKeys().Survey(alice.ctx, quiet)).Head
	resume := func(root *client.Root) error {
		_, err := root.Resume(alice.ctx, client.Resumption{Head: head}, quiet)
		return err
	}
	request := alice.requestOf(resume(alice.withKeys()))
	if !strings.Contains(strings.Join(request.Describe(), "\n"), "NEW  generation 1 goes on from head "+head.String()) {
		t.Errorf("the request says %q", request.Describe())
	}
	if th.thief.AddToGroup(alice.ctx, "thieves") == nil {
		t.Error("the thief administers while the request is away")
	}
	if _, err := th.dave.Recover(alice.ctx); !errors.Is(err, client.ErrNoResume) {
		t.Errorf("before a root key has signed, recovery gives %v", err)
	}
	as(t, th.Cluster, "carol").apply(client.Mkdir("/meanwhile", none))
	alice.ok(resume(alice.withSigned(alice.signedBy(request, th.RecoveryKey()))))
	must(th.dave.Recover(alice.ctx))
	th.dave.stat("/meanwhile")
}

// No second charter may begin that generation, since the servers could apply either.
func TestAResumeThatStoppedAfterSigningIsFinishedWithTheSameCharter(t *testing.T) {
	faketime.Test(t, testAResumeThatStoppedAfterSigningIsFinishedWithTheSameCharter)
}

func testAResumeThatStoppedAfterSigningIsFinishedWithTheSameCharter(t *testing.T) {
	th := newTheft(t)
	th.rollBack(quiet)
	alice := th.alice
	choice := client.Resumption{Head: must(alice.Survey(alice.ctx, quiet)).Head}
	_, err := alice.withKeys().Resume(alice.ctx, choice, quiet)
	alice.ok(alice.StopBeforeSubmitting(alice.signedBy(alice.requestOf(err), th.RootKey())))
	if r := must(alice.withKeys().Resume(alice.ctx, choice, quiet)); r.Generation != 1 {
		t.Errorf("the generation is %d", r.Generation)
	}
	must(th.dave.Recover(alice.ctx))
}

// Dave was never an administrator, and Alice's laptop was lost together with the servers.
func TestAUserWithARootKeyResumesWhenNoAdministratorIsLeft(t *testing.T) {
	faketime.Test(t, testAUserWithARootKeyResumesWhenNoAdministratorIsLeft)
}

func testAUserWithARootKeyResumesWhenNoAdministratorIsLeft(t *testing.T) {
	th := newTheft(t)
	carol := as(t, th.Cluster, "carol")
	th.alice.apply(th.alice.file("/keys/release", "the release key"))
	th.rollBack(func() { carol.stat("/") })
	dave := th.dave
	dave.is(dave.resume(), client.ErrPermission)
	dave.ok(dave.withKeys(th.RecoveryKey()).Claim(dave.ctx, client.Alone))
	dave.ok(dave.resume())
	dave.reads("/keys/release", "the release key")
	must(carol.Recover(carol.ctx))
	carol.apply(client.Mkdir("/again", none))
}
