package client_test

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestARootKeyThatIsNewerThanABreakOpensItsPast(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster, alice, _ := start(t, 1)
		alice.apply(client.Mkdir("/keys", none), alice.file("/keys/k", "old"))
		alice.keepSnapshot("old")
		alice.makePrivate("/keys", "alice")
		file := filepath.Join(t.TempDir(), "key")
		alice.ok(alice.withKeys(cluster.RootKey()).AddKey(alice.ctx, "new", must(client.NewRootKey("", file, nil))))
		join(cluster, alice, "heir", "heir")
		heir := as(t, cluster, "heir")
		heir.ok(heir.withKeys(file).Claim(heir.ctx, client.Alone))
		heir.ok(heir.Revoke(client.KeepAppointees(heir.ctx), "alice"))
		if got, _, err := must(heir.ViewSnapshot(heir.ctx, "old")).ReadFile(heir.ctx, "/keys/k"); string(got) != "old" {
			t.Errorf("the snapshot has %q: %v", got, err)
		}
	})
}

// An earlier release left the past in escrow to the replaced root keys alone.
func TestAnAdministratorWhoLacksAHiddenPastCanRevoke(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster, alice, bob := start(t, 1)
		alice.apply(client.Mkdir("/keys", none), alice.file("/keys/k", "old"))
		alice.makePrivate("/keys", "alice")
		file := filepath.Join(t.TempDir(), "key")
		alice.ok(alice.withKeys(cluster.RootKey()).AddKeyWithoutThePast(alice.ctx, must(client.NewRootKey("", file, nil))))
		join(cluster, alice, "heir", "heir")
		heir := as(t, cluster, "heir")
		heir.ok(heir.withKeys(file).Claim(heir.ctx, client.Alone))
		heir.ok(heir.Revoke(client.KeepAppointees(heir.ctx), "alice"))
		bob.apply(bob.file("/later", "x"))
		enrolDevice(cluster, heir, "eve", "eve").reads("/later", "x")
	})
}

func TestOnlyTheReadersOfAllZonesAboveGetAZonesKeys(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster, alice, bob := start(t, 1)
		alice.apply(client.Mkdir("/proj", none))
		alice.mkzone("/proj/build", everybody...)
		alice.apply(alice.file("/proj/build/old", "x"))
		had := must(bob.Decryptable(bob.ctx))
		alice.makePrivate("/proj", "alice")
		alice.apply(alice.file("/proj/build/new", "x"))
		enrolDevice(cluster, alice, "eve", "eve").opensNothingOf(alice, "/proj/build")
		inUse := must(alice.Zone(alice.ctx, "/proj/build/new")).Newest().ID()
		if slices.Contains(had, inUse) || slices.Contains(must(bob.Decryptable(bob.ctx)), inUse) {
			t.Error("a former reader of the parent has the key that is in use inside")
		}
		alice.makePrivate("/proj", "alice", "bob")
		bob.reads("/proj/build/new", "x")
		bob.is(bob.try(bob.file("/proj/build/new", "y")), client.ErrPermission)
	})
}

func TestMakingADirectoryPrivateNamesAllWhoHaveHadItsKeys(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster, alice, _ := start(t, 1)
		enrolDevice(cluster, alice, "dave", "laptop")
		enrolDevice(cluster, alice, "dave", "phone")
		alice.mkzone("/team", "alice", "bob", "carol", "dave")
		alice.mkzone("/out", everybody...)
		alice.apply(client.Mkdir("/team/keys", none), alice.file("/team/keys/k", "x"), alice.file("/out/k", "x"))
		alice.ok(alice.Revoke(alice.ctx, "bob"))
		alice.ok(alice.Revoke(alice.ctx, "dave", "phone"))
		alice.makePrivate("/team", "alice", "dave")
		former := who("bob", "carol", "dave/phone")
		for dir, want := range map[string]*client.HiddenPast{
			"/team/keys": {Zones: who("/team"), Readers: former},
			"/out":       {Readers: former, HadKeys: true},
		} {
			if got := alice.makePrivate(dir, "alice", "dave"); !reflect.DeepEqual(got, want) {
				t.Errorf("of %s it says %+v", dir, got)
			}
		}
	})
}

func TestAPrivateDirectoryIsOpenedOnlyIfEmptyAndKeepsItsPast(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, alice, bob := start(t, 1)
		alice.mkzone("/keys", "alice")
		alice.apply(alice.file("/keys/k", "x"))
		alice.is(alice.rule("/keys", everybody, everybody, false), client.ErrNotEmpty)
		alice.apply(client.Unlink("/keys/k"))
		alice.ok(alice.rule("/keys", everybody, everybody, false))
		bob.lists("/keys")
		bob.opensNothingOf(alice, "/keys")
	})
}

func TestRekeyGivesNewTagsToADirectoryWhosePrivatisationWasInterrupted(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, alice, bob := start(t, 1)
		alice.apply(client.Mkdir("/keys", none), alice.file("/keys/old", "x"))
		kept := must(bob.Zone(bob.ctx, "/keys/old"))
		alice.ok(alice.BeginPrivate(alice.ctx, client.Rule{Path: "/keys", Readers: who("alice"), Writers: who("alice")}))
		alice.ok(alice.ReplaceKeys(alice.ctx))
		alice.apply(alice.file("/keys/merger", "x"))
		if alice.canGuess(kept, "/keys", "merger") {
			t.Error("a former reader's guess matches a name that was saved since")
		}
	})
}

// Bob makes the directory private, and Alice, who resumes, has not heard of that.
func TestRecoveryRefusesAHistoryThatOpensAPrivateDirectory(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, since func(alice user) }{
		"it had a rule":                  {before: func(alice user) { alice.ok(alice.rule("/docs", nil, who("dave"), false)) }},
		"it has got one for its writers": {since: func(alice user) { alice.ok(alice.rule("/docs", nil, who("dave"), false)) }},
		"only a rule inside has writers": {
			before: func(alice user) { alice.mkzone("/docs/build", everybody...) },
			since:  func(alice user) { alice.ok(alice.rule("/docs", nil, nil, false)) },
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			th := newTheft(t)
			alice, dave := th.alice, as(t, th.Cluster, "dave")
			if alice.apply(alice.file("/docs/old", "x")); c.before != nil {
				c.before(alice)
			}
			th.CloseClient("alice")
			th.rollBackBefore(func() {
				as(t, th.Cluster, "bob").makePrivate("/docs", "dave")
				dave.reads("/docs/old", "x")
			})
			alice = as(t, th.Cluster, "alice")
			if c.since != nil {
				c.since(alice)
			}
			alice.ok(alice.resume())
			_, err := dave.Recover(dave.ctx)
			dave.is(err, client.ErrNoResume)
			alice.makePrivate("/docs", "dave")
			alice.ok(alice.resume())
			must(dave.Recover(dave.ctx))
		})
	}
}

func TestAJobsOwnFolderGivesItsNoteAndABlankNoteProvesNothing(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, alice, bob, token := startForJobs(t, 1)
		folder := must(client.NewJob(t.TempDir(), token, "job"))
		if again := must(client.NewJob(folder, token, "job")); again != folder {
			t.Errorf("the job in %s has got another in %s", folder, again)
		}
		_, err := client.NewJob(folder, bob.token(client.TokenSpec{Dirs: who("/")}), "job")
		alice.is(err, client.ErrInvalid)
		idle := bob.job(token)
		if verdict, err := alice.Compare(alice.ctx, must(idle.Note(idle.ctx))); verdict == client.Consistent {
			t.Error("a note that has seen nothing is consistent")
		} else {
			alice.is(err, verify.ErrBadNote)
		}
	})
}
