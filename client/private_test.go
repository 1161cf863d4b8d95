package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func (u user) tryPrivate(ctx context.Context, dir string, readers ...string) (*client.HiddenPast, error) {
	return u.MakePrivate(ctx, dir, func(rule *client.Rule, exists bool) error {
		if rule.Readers = readers; !exists {
			rule.Writers = readers
		}
		return nil
	})
}

func (u user) makePrivate(dir string, readers ...string) *client.HiddenPast {
	u.t.Helper()
	hidden, err := u.tryPrivate(u.ctx, dir, readers...)
	u.ok(err)
	return hidden
}

// describe returns all that a reader sees at and below a directory.
func (u user) describe(v *client.View, dir string) map[string]string {
	u.t.Helper()
	all := map[string]string{}
	for info, err := range v.List(u.ctx, dir) {
		u.ok(err)
		name := path.Join(dir, info.Name)
		var text strings.Builder
		if info.Mode.IsRegular() {
			u.ok(u.OpenInfo(info).Verify(u.ctx, &text))
		}
		all[name] = fmt.Sprint(info.ID, info.Version, info.Mode, info.Links, info.ModTime, info.ChangeTime, info.Writer, info.Target, info.Xattrs, text.String())
		if info.IsDir() {
			maps.Copy(all, u.describe(v, name))
		}
	}
	return all
}

func (u user) sees(dir string, want map[string]string) {
	u.t.Helper()
	want = maps.Clone(want)
	maps.DeleteFunc(want, func(name, _ string) bool { return !strings.HasPrefix(name, strings.TrimSuffix(dir, "/")+"/") })
	if got := u.describe(must(u.View(u.ctx)), dir); !reflect.DeepEqual(got, want) {
		u.t.Fatalf("%s: got %.2000v, want %.2000v", dir, fmt.Sprint(got), fmt.Sprint(want))
	}
}

// opensNothingOf fails if any secret that u can get, by whatever client, opens a ciphertext that was ever signed for a path in dir.
func (u user) opensNothingOf(admin user, dir string) {
	u.t.Helper()
	keys, tags, checked := must(u.Decryptable(u.ctx)), must(admin.TagsOf(admin.ctx, dir)), 0
	for _, n := range must(admin.Records(admin.ctx)) {
		for _, h := range n.Structure.Update.Changes {
			for _, sealed := range [][]byte{h.Name, h.Content.Secret, h.Attr.Xattrs} {
				id, length := secret.KeyOf(sealed)
				if length == 0 || len(h.Path) <= len(tags) || !h.Path.Within(tags) {
					continue
				}
				if checked++; slices.Contains(keys, id) {
					u.t.Fatalf("key %d, which opens a change in %s, is among %v", id, dir, keys)
				}
			}
		}
	}
	if checked == 0 {
		u.t.Fatal("the history has nothing of", dir)
	}
}

func (u user) logOf(name string) (texts []string, log *client.Log) {
	u.t.Helper()
	log = u.Log(name)
	u.ok(log.Each(u.ctx, func(v client.Version) bool {
		var text strings.Builder
		if v.Info != nil {
			u.ok(u.OpenInfo(*v.Info).Verify(u.ctx, &text))
		}
		texts = append(texts, text.String())
		return true
	}))
	return texts, log
}

// fillMixedTree gives /keys and /pub entries of every kind, under rules of every kind, some of which Alice cannot write.
func fillMixedTree(alice, bob user) {
	xattrs := client.Attr{Xattrs: map[string][]byte{"user.note": []byte("hidden")}}
	for _, top := range who("/keys", "/pub") {
		alice.apply(client.Mkdir(top, xattrs))
		for _, dir := range who("/plain", "/ruled", "/protected", "/zone", "/scratch", "/quota") {
			alice.apply(client.Mkdir(top+dir, xattrs))
		}
		alice.ok(alice.rule(top+"/ruled", nil, who("bob"), false))
		alice.ok(alice.rule(top+"/protected", nil, who("bob"), true))
		alice.ok(alice.rule(top+"/zone", who(client.Everyone), who("bob"), false))
		alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: top + "/scratch", Writers: who("bob"), Scratch: true}))
		alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Files: 4}, top+"/quota"))
		for _, dir := range who("", "/plain", "/ruled", "/protected", "/zone", "/scratch", "/quota") {
			dir = top + dir
			bob.apply(bob.file(dir+"/f", "first "+dir))
			bob.apply(bob.file(dir+"/f", "second "+dir), client.SetAttr(dir+"/f", xattrs), client.Link(dir+"/f", dir+"/link"),
				client.Symlink(dir+"/symlink", "target", none), client.Write(dir+"/empty", nil, none))
		}
		bob.apply(bob.file(top+"/large", noiseText(1, 3<<20)))
	}
}

func TestADirectoryThatHasFilesIsMadePrivate(t *testing.T) {
	faketime.Test(t, testADirectoryThatHasFilesIsMadePrivate)
}

func testADirectoryThatHasFilesIsMadePrivate(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	fillMixedTree(alice, bob)
	old := alice.keepSnapshot("old")
	want := alice.describe(old, "/")

	hidden := alice.makePrivate("/keys", "alice", "bob")
	if !reflect.DeepEqual(hidden, &client.HiddenPast{Zones: who("/"), Readers: who("carol"), HadKeys: true}) {
		t.Errorf("it says %+v", hidden)
	}
	if again := alice.makePrivate("/keys", "alice", "bob"); again != nil {
		t.Errorf("repeating it says %+v", again)
	}
	alice.sees("/", want)
	forgetKeys(t, cluster, "bob").sees("/", want)
	bob = as(t, cluster, "bob")
	carol.cannotRead("/keys")
	carol.sees("/pub", want)

	t.Log("nothing is lost to those who had it")
	for _, u := range []user{alice, bob, carol} {
		if got := u.describe(must(u.ViewSnapshot(u.ctx, "old")), "/pub"); len(got) == 0 {
			t.Error("the snapshot is empty")
		}
	}
	if got := bob.describe(must(bob.ViewSnapshot(bob.ctx, "old")), "/"); !reflect.DeepEqual(got, want) {
		t.Errorf("the snapshot has %v", got)
	}
	bob.apply(bob.file("/keys/f", "third"))
	bob.apply(bob.file("/keys/protected/f", "third"))
	if texts, _ := bob.logOf("/keys/f"); !slices.Equal(slices.Compact(texts), who("third", "second /keys", "first /keys")) {
		t.Errorf("the log has %q", texts)
	}

	t.Log("a newcomer gets the present of what is public, and no past")
	eve := enrolDevice(cluster, alice, "eve", "eve")
	eve.sees("/pub", want)
	eve.cannotRead("/keys")
	hers := must(eve.ViewSnapshot(eve.ctx, "old"))
	for _, name := range who("/keys/f", "/keys/missing", "/keys/plain", "/pub/f") {
		_, err := hers.Stat(eve.ctx, name)
		eve.is(err, client.ErrPermission)
	}
	for _, dir := range who("/", "/keys", "/pub") {
		_, _, err := hers.ReadDir(eve.ctx, dir)
		eve.is(err, client.ErrPermission)
	}
	if got, want := eve.describe(hers, "/pub/zone"), alice.describe(old, "/pub/zone"); !reflect.DeepEqual(got, want) {
		t.Errorf("a zone that had its own keys all along shows her %v", got)
	}
	if got := must(hers.Stat(eve.ctx, "/pub/zone")).Xattrs; len(got) == 0 {
		t.Error("a restore would clear that zone's own attributes")
	}
	if texts, log := eve.logOf("/pub/f"); len(texts) == 0 || slices.Contains(texts, "first /pub") || log.Hidden == 0 {
		t.Errorf("her log has %q, and hides up to %d", texts, log.Hidden)
	}
	for _, change := range must2(eve.Recent(eve.ctx, 0, 1000)) {
		if strings.HasPrefix(change.Path, "/keys/") && !strings.HasPrefix(change.Path, "/keys/?") {
			t.Errorf("she is shown %s", change.Path)
		}
	}
	eve.apply(eve.file("/pub/hers", "x"))
	carol.reads("/pub/hers", "x")
	eve.opensNothingOf(alice, "/keys/plain")
	alice.ok(alice.ReplaceKeys(alice.ctx))
	eve.opensNothingOf(alice, "/keys/protected")

	t.Log("a later administrator gets all")
	alice.ok(alice.SetAdmin(alice.ctx, "eve", true))
	if got := eve.describe(must(eve.ViewSnapshot(eve.ctx, "old")), "/"); !reflect.DeepEqual(got, want) {
		t.Errorf("the snapshot has %v", got)
	}
}

func must2[T, U any](v T, _ U, err error) T { return must(v, err) }

func (u user) sealingJob(spec client.TokenSpec) user {
	u.t.Helper()
	spec.TTL, spec.Confirm = time.Hour, client.ConfirmBySeal
	token := must2(u.CreateToken(u.ctx, spec))
	job := must(client.Open(u.ctx, client.Options{Home: must(client.NewJob(u.t.TempDir(), token, "job"))}))
	u.t.Cleanup(func() { job.Close(u.ctx) })
	return user{job, u.t, u.ctx}
}

func TestAnInterruptedPrivatisationBreaksNothingAndAdmitsNobody(t *testing.T) {
	faketime.Test(t, testAnInterruptedPrivatisationBreaksNothingAndAdmitsNobody)
}

func testAnInterruptedPrivatisationBreaksNothingAndAdmitsNobody(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	fillMixedTree(alice, bob)
	want := alice.describe(must(alice.View(alice.ctx)), "/")
	inside, whole := bob.sealingJob(client.TokenSpec{Dirs: who("/keys"), SharedKeys: true}), bob.sealingJob(client.TokenSpec{Dirs: who("/")})
	alice.ok(alice.ReplaceKeys(alice.ctx))
	alice.ok(alice.BeginPrivate(alice.ctx, client.Rule{Path: "/keys", Readers: who("bob"), Writers: who("bob")}))

	alice.ok(alice.Revoke(alice.ctx, "carol"))
	bob = forgetKeys(t, cluster, "bob")
	bob.sees("/", want)
	inside.sees("/keys/plain", want)
	whole.sees("/pub/plain", want)
	request := must(client.NewDevice(cluster.Home("eve"), "eve", "eve", nil))
	alice.ok(client.Accept(cluster.Home("eve"), alice.Invitation()))
	if err := alice.Enrol(alice.ctx, request); err == nil || !strings.Contains(err.Error(), "forkguard rekey") {
		t.Fatalf("enrolling gave %v", err)
	}
	_, _, err := bob.CreateToken(bob.ctx, client.TokenSpec{Dirs: who("/keys"), TTL: time.Hour, Confirm: client.ConfirmBySeal})
	bob.is(err, client.ErrInvalid)
	bob.is(bob.try(client.Rename("/keys/f", "/pub/moved")), client.ErrCrossZone)
	alice.is(alice.try(client.Write("/pub/protected/forged", nil, none)), client.ErrPermission)

	desk := enrolDevice(cluster, alice, "alice", "desk")
	desk.ok(desk.ReplaceKeys(desk.ctx))
	alice.ok(alice.Enrol(alice.ctx, request))
	eve := as(t, cluster, "eve")
	eve.sees("/pub", want)
	eve.opensNothingOf(alice, "/keys/plain")
	inside.sees("/keys/plain", want)
	later := bob.sealingJob(client.TokenSpec{Dirs: who("/pub"), SharedKeys: true})
	later.sees("/pub/plain", want)
	later.opensNothingOf(alice, "/keys/plain")
	bob.sealingJob(client.TokenSpec{Dirs: who("/keys")}).sees("/keys/plain", want)
}

func TestWritersGoOnWhileADirectoryIsMadePrivate(t *testing.T) {
	faketime.Test(t, testWritersGoOnWhileADirectoryIsMadePrivate)
}

func testWritersGoOnWhileADirectoryIsMadePrivate(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	const files = 3000
	note := client.Attr{Xattrs: map[string][]byte{"user.note": []byte("kept")}}
	for _, top := range who("/keys", "/pub") {
		changes := []client.Change{client.Mkdir(top, none), client.Mkdir(top+"/0", none), client.Write(top+"/hot", nil, note)}
		for i := range files {
			changes = append(changes, client.Symlink(fmt.Sprint(top, "/0/", i), fmt.Sprint(i), none))
		}
		bob.apply(changes...)
	}
	done, stop := context.WithCancel(bob.ctx)
	var writers sync.WaitGroup
	rounds := map[string]*int{"/keys": new(int), "/pub": new(int)}
	for top, n := range rounds {
		writers.Go(func() {
			for version := bob.stat(top + "/hot").Version; done.Err() == nil; *n++ {
				changes := []client.Change{bob.file(top+"/hot", fmt.Sprint(*n+1)).IfVersion(version)}
				if *n%40 == 20 {
					changes = append(changes, client.Rename(fmt.Sprint(top, "/", *n/40), fmt.Sprint(top, "/", *n/40+1)))
				}
				saved, err := bob.Apply(bob.ctx, changes...)
				if err != nil {
					t.Error(err)
					return
				}
				version = saved.Version(0)
				time.Sleep(time.Duration(*n) * time.Millisecond / 10)
			}
		})
	}
	for patience := 20 * time.Millisecond; ; patience += patience / 2 { // so it is interrupted at many points
		ctx, cancel := context.WithTimeout(alice.ctx, patience)
		_, err := alice.tryPrivate(ctx, "/keys", "bob", "dave", "alice")
		isInterrupted := ctx.Err() != nil
		cancel()
		if errors.Is(err, client.ErrNotExist) {
			enrolDevice(cluster, alice, "dave", "dave")
		} else if err == nil || !isInterrupted {
			alice.ok(err)
			break
		}
	}
	stop()
	writers.Wait()
	eve := enrolDevice(cluster, alice, "eve", "eve")
	eve.opensNothingOf(alice, "/keys")
	for top, late := range map[string]user{"/keys": enrolDevice(cluster, alice, "dave", "phone"), "/pub": eve} {
		late.reads(top+"/hot", fmt.Sprint(*rounds[top]))
		if got := late.stat(top + "/hot").Xattrs; !reflect.DeepEqual(got, note.Xattrs) {
			t.Errorf("%s/hot has %v", top, got)
		}
		_, entries, err := late.ReadDir(late.ctx, fmt.Sprint(top, "/", (*rounds[top]+19)/40))
		if err != nil || len(entries) != files || slices.ContainsFunc(entries, func(i client.Info) bool { return i.Target != i.Name }) {
			t.Errorf("%s has %d entries, or wrong targets: %v", top, len(entries), err)
		}
	}
}

func TestAHardLinkOutOfADirectoryKeepsItFromBecomingPrivate(t *testing.T) {
	faketime.Test(t, testAHardLinkOutOfADirectoryKeepsItFromBecomingPrivate)
}

func testAHardLinkOutOfADirectoryKeepsItFromBecomingPrivate(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/keys", none), client.Mkdir("/keys/deep", none), alice.file("/keys/deep/k", "secret"), client.Link("/keys/deep/k", "/outside"))
	_, err := alice.tryPrivate(alice.ctx, "/keys", "alice")
	if alice.is(err, client.ErrCrossZone); !strings.Contains(err.Error(), "/keys/deep/k") {
		t.Errorf("the error does not name the file: %v", err)
	}
	if rules := must(alice.Rules(alice.ctx)); len(rules) != 1 {
		t.Errorf("the refusal has left %v", rules)
	}
	alice.apply(client.Remove("/outside"))
	alice.makePrivate("/keys", "alice")
	bob.cannotRead("/keys")
}

func TestOnlyADirectoryThatHasHadFilesCostsThePast(t *testing.T) {
	secret := func(dir string) []client.Change { return []client.Change{client.Symlink(dir+"/f", "secret", none)} }
	mode := client.Attr{Mode: new(fs.FileMode(0o700))}
	type steps = [][]client.Change
	for name, c := range map[string]struct {
		steps steps
		hides bool
	}{
		"new":               {steps{{client.Mkdir("/d", none), client.SetAttr("/d", mode)}, {client.SetAttr("/d", mode)}}, false},
		"new, moved":        {steps{{client.Mkdir("/e", none)}, {client.Rename("/e", "/d")}}, false},
		"emptied":           {steps{{client.Mkdir("/d", none)}, secret("/d"), {client.Remove("/d/f")}, {client.SetAttr("/d", mode)}}, true},
		"made again":        {steps{{client.Mkdir("/d", none)}, secret("/d"), {client.RemoveAll("/d")}, {client.Mkdir("/d", none)}}, true},
		"emptied and moved": {steps{{client.Mkdir("/e", none)}, secret("/e"), {client.Remove("/e/f")}, {client.Rename("/e", "/d")}}, true},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			cluster, alice, _ := start(t, 1)
			for _, changes := range c.steps {
				alice.apply(changes...)
			}
			epoch := must(alice.View(alice.ctx)).Epoch()
			hidden := alice.makePrivate("/d", "alice")
			eve := enrolDevice(cluster, alice, "eve", "eve")
			_, _, err := must(eve.ViewAt(eve.ctx, epoch)).ReadDir(eve.ctx, "/")
			if (hidden != nil) != c.hides || errors.Is(err, client.ErrPermission) != c.hides {
				t.Errorf("it says %v, and a newcomer's view gives %v", hidden, err)
			}
		})
	}
}

func TestThePastOfADirectoryThatIsPrivateAlreadyIsHidden(t *testing.T) {
	faketime.Test(t, testThePastOfADirectoryThatIsPrivateAlreadyIsHidden)
}

func testThePastOfADirectoryThatIsPrivateAlreadyIsHidden(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/keys", none), alice.file("/keys/k", "secret"), alice.file("/public", "x"))
	epoch := alice.apply(client.Remove("/keys/k")).Epoch
	_, err := alice.HidePast(alice.ctx, "/keys")
	alice.is(err, client.ErrInvalid)
	alice.ok(alice.rule("/keys", who("alice"), who("alice"), true))
	must(alice.HidePast(alice.ctx, "/keys"))
	eve := enrolDevice(cluster, alice, "eve", "eve")
	eve.reads("/public", "x")
	eve.opensNothingOf(alice, "/keys")
	_, _, err = must(eve.ViewAt(eve.ctx, epoch-1)).ReadFile(eve.ctx, "/keys/k")
	eve.is(err, client.ErrPermission)
}

func TestPrivateDirectoriesInsideAndAroundEachOther(t *testing.T) {
	faketime.Test(t, testPrivateDirectoriesInsideAndAroundEachOther)
}

func testPrivateDirectoriesInsideAndAroundEachOther(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	for _, dir := range who("/a", "/a/b", "/a/b/c", "/d") {
		bob.apply(client.Mkdir(dir, none), bob.file(dir+"/f", dir))
	}
	want := alice.describe(must(alice.View(alice.ctx)), "/")
	seen := bob.stat("/a/b/c/f").SightingAt("/a/b/c/f")
	alice.ok(alice.AddToGroup(alice.ctx, "team", "alice", "bob"))
	alice.makePrivate("/a/b", "@team")
	alice.makePrivate("/a", "@team")
	alice.ok(alice.BeginPrivate(alice.ctx, client.Rule{Path: "/d", Readers: who("bob"), Writers: who("bob")}))
	if hidden := alice.makePrivate("/a/b/c", "bob"); !reflect.DeepEqual(hidden, &client.HiddenPast{Zones: who("/", "/a/b"), Readers: who("carol")}) {
		t.Errorf("it says %+v", hidden)
	}
	bob.sees("/", want)
	eve := enrolDevice(cluster, alice, "eve", "eve")
	alice.ok(alice.AddToGroup(alice.ctx, "team", "eve"))
	eve.reads("/a/b/f", "/a/b")
	eve.opensNothingOf(alice, "/a/b/c")
	eve.opensNothingOf(alice, "/d")
	bob.apply(client.Rename("/a/b/c/f", "/a/b/c/g"))
	if at, _, err := bob.Find(bob.ctx, seen); at != "/a/b/c/g" {
		t.Errorf("the file is found at %q: %v", at, err)
	}
}

func TestARootKeyRecoversBothSidesOfABreak(t *testing.T) {
	faketime.Test(t, testARootKeyRecoversBothSidesOfABreak)
}

func testARootKeyRecoversBothSidesOfABreak(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/keys", none), alice.file("/keys/k", "old"))
	alice.keepSnapshot("old")
	alice.apply(alice.file("/keys/k", "new"))
	alice.makePrivate("/keys", "alice")
	join(cluster, alice, "heir", "heir")
	heir := as(t, cluster, "heir")
	heir.ok(heir.withKeys(cluster.RootKey()).Claim(heir.ctx, client.Alone))
	heir.reads("/keys/k", "new")
	if got, _, err := must(heir.ViewSnapshot(heir.ctx, "old")).ReadFile(heir.ctx, "/keys/k"); string(got) != "old" {
		t.Errorf("the snapshot has %q: %v", got, err)
	}
}

// The thief's break names a false key of the tags, follows a key that he keeps back, and is never finished.
func TestRevokingAThiefAndRekeyingMendsHisBreak(t *testing.T) {
	faketime.Test(t, testRevokingAThiefAndRekeyingMendsHisBreak)
}

func testRevokingAThiefAndRekeyingMendsHisBreak(t *testing.T) {
	s := stealKey(t)
	alice := s.alice
	alice.apply(alice.file("/public", "x"))
	kept, planted, falseTags := secret.New(), secret.New(), secret.New()
	id := format.KeyID(len(s.policy.Keys))
	root := s.policy.Rules[0]
	root.Break = &format.KeyBreak{Since: id + 1, Tags: falseTags.Check(), Unfinished: true, Former: id}
	keys := []format.ZoneKey{kept.AnnounceAfter(id, 0, nil), planted.AnnounceAfter(id+1, 0, []secret.Secret{falseTags})}
	s.amend(format.Edits{Rules: []format.Rule{root}, Keys: keys, Delivery: s.escrow(planted, id+1, 0, 1)})
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	alice.ok(alice.ReplaceKeys(alice.ctx))
	s.checkShutOut()
	enrolDevice(s.Cluster, alice, "eve", "eve").reads("/public", "x")
}

func TestAResumeFromBeforeAPrivatisationSaysThatItIsLost(t *testing.T) {
	faketime.Test(t, testAResumeFromBeforeAPrivatisationSaysThatItIsLost)
}

func testAResumeFromBeforeAPrivatisationSaysThatItIsLost(t *testing.T) {
	th := newTheft(t)
	alice := th.alice
	alice.apply(alice.file("/docs/f", "secret"))
	th.rollBack(func() { alice.makePrivate("/docs", "alice") })
	alice.is(alice.resume(), client.ErrLostRule)
}

func TestAResumeHidesAPastAgain(t *testing.T) {
	th := newTheft(t)
	alice := th.alice
	epoch := alice.apply(alice.file("/docs/f", "secret"), alice.file("/public", "x")).Epoch
	alice.apply(client.Remove("/docs/f"))
	th.rollBack(func() { alice.makePrivate("/docs", "alice") })
	alice.ok(alice.resume())
	must(th.dave.Recover(alice.ctx))
	th.dave.reads("/public", "x")
	request := join(th.Cluster, alice, "eve", "eve")
	alice.is(alice.Enrol(alice.ctx, request), client.ErrInvalid)
	alice.ok(alice.ReplaceKeys(alice.ctx))
	alice.ok(alice.Enrol(alice.ctx, request))
	eve := as(t, th.Cluster, "eve")
	eve.reads("/public", "x")
	_, _, err := must(eve.ViewAt(eve.ctx, epoch)).ReadFile(eve.ctx, "/docs/f")
	eve.is(err, client.ErrPermission)
}

// /proj had files under the root's keys, and was emptied to get keys of its own for everyone.
func TestThePastFromBeforeAnOuterZoneIsHiddenToo(t *testing.T) {
	for _, dir := range who("/proj/keys", "/proj") {
		t.Run(dir, func(t *testing.T) {
			cluster, alice, _ := start(t, 1)
			fill := func() uint64 {
				return alice.apply(client.Mkdir("/proj/keys", none), alice.file("/proj/keys/k", "secret")).Epoch
			}
			alice.apply(client.Mkdir("/proj", none))
			first := fill()
			alice.apply(client.RemoveAll("/proj/keys"))
			alice.ok(alice.rule("/proj", who(client.Everyone), who(client.Everyone), false))
			second := fill()
			if hidden := alice.makePrivate(dir, "alice"); hidden == nil || hidden.Zones[0] != "/" {
				t.Errorf("it says %+v", hidden)
			}
			alice.reads("/proj/keys/k", "secret")
			eve := enrolDevice(cluster, alice, "eve", "eve")
			for _, epoch := range []uint64{first, second} {
				_, _, err := must(eve.ViewAt(eve.ctx, epoch)).ReadFile(eve.ctx, "/proj/keys/k")
				eve.is(err, client.ErrPermission)
			}
		})
	}
}

func TestAJobThatHasNotHeardOfABreakGoesOn(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/out", none), client.Mkdir("/keys", none), alice.file("/keys/k", "secret"))
	token := must2(bob.CreateToken(bob.ctx, client.TokenSpec{Dirs: who("/out"), SharedKeys: true, TTL: time.Hour, Confirm: client.ConfirmBySeal}))
	home := must(client.NewJob(t.TempDir(), token, "job"))
	save := func(name string) {
		job := user{must(client.Open(bob.ctx, client.Options{Home: home})), t, bob.ctx}
		must2(job.ReadDir(job.ctx, "/out"))
		job.apply(client.Write(name, nil, none))
		job.ok(job.Close(job.ctx))
	}
	alice.ok(alice.ReplaceKeys(alice.ctx))
	save("/out/before")
	alice.makePrivate("/keys", "alice")
	save("/out/after")
	alice.lists("/out", "after", "before")
}

func TestThePastThatOnlyASnapshotHasUnderAnotherNameIsHidden(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/earlier", none), alice.file("/earlier/k", "secret"))
	alice.keepSnapshot("old")
	alice.apply(client.Remove("/earlier/k"), client.Rename("/earlier", "/keys"))
	alice.expireHistory(cluster)
	alice.makePrivate("/keys", "alice")
	eve := enrolDevice(cluster, alice, "eve", "eve")
	_, _, err := must(eve.ViewSnapshot(eve.ctx, "old")).ReadFile(eve.ctx, "/earlier/k")
	eve.is(err, client.ErrPermission)
}
