package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// canGuess reports whether some keys give the last tag of a path.
func (u user) canGuess(kept *secret.Zone, dir, name string) bool {
	return slices.Contains(must(u.TagsOf(u.ctx, dir+"/"+name)), kept.Tag(name))
}

// Any enrolled user can list a directory's tags, and a former reader must not be able to compute them.
func TestAFormerReaderCannotTestGuessesOfNewNames(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/deals", none))
	alice.ok(alice.rule("/deals", who("alice", "bob"), who("alice"), false))
	must(bob.FreshPolicy(bob.ctx))
	kept := must(bob.Zone(bob.ctx, "/deals/old"))
	alice.ok(alice.rule("/deals", who("alice"), who("alice"), false))
	alice.apply(alice.file("/deals/offer-for-company-417", "x"))
	for _, n := range must(bob.Records(bob.ctx)) {
		for _, change := range n.Structure.Update.Changes {
			if len(change.Path) == 2 && change.Path[1] == kept.Tag("offer-for-company-417") {
				t.Error("the former reader's guess matches a name that was saved since")
			}
		}
	}
}

func TestNewTagsLeaveAFullDirectoryAsItIs(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	fillMixedTree(alice, bob)
	alice.ok(alice.AddToGroup(alice.ctx, "team", "alice", "bob", "carol"))
	must(carol.FreshPolicy(carol.ctx))
	ofRoot := must(carol.Zone(carol.ctx, "/keys"))
	alice.makePrivate("/keys", "@team")
	if alice.canGuess(ofRoot, "/keys", "since-private") {
		t.Error("a reader of the root can test guesses")
	}
	bob.apply(bob.file("/keys/since-private", "x"), bob.file("/keys/returns", "before"), client.Mkdir("/keys/out", none))
	job := bob.sealingJob(client.TokenSpec{Dirs: who("/keys/out"), SharedKeys: true})
	old := alice.keepSnapshot("old")
	bob.apply(client.Remove("/keys/returns"), client.Remove("/keys/out"))
	watcher := must(bob.Watch(bob.ctx, "/keys/returns"))
	want := alice.describe(must(alice.View(alice.ctx)), "/")
	must(carol.FreshPolicy(carol.ctx))
	kept := must(carol.Zone(carol.ctx, "/keys/f"))

	alice.ok(alice.RemoveFromGroup(alice.ctx, "team", "carol"))
	if alice.canGuess(kept, "/keys/plain", "offer") {
		t.Error("the former reader can test guesses")
	}
	bob.sees("/", want)
	bob.is(bob.try(bob.file("/keys/since-private", "twin").IfAbsent()), client.ErrExist)
	bob.apply(bob.file("/keys/returns", "after"))
	bob.apply(bob.file("/keys/protected/offer", "x"))
	bob.apply(client.Mkdir("/keys/out", none))
	job.apply(job.file("/keys/out/result", "x"))
	alice.reads("/keys/out/result", "x")

	if got, _, err := old.ReadFile(alice.ctx, "/keys/returns"); string(got) != "before" {
		t.Errorf("the snapshot has %q: %v", got, err)
	}
	if texts, _ := bob.logOf("/keys/returns"); !slices.Equal(texts, who("after", "", "before")) {
		t.Errorf("the log has %q", texts)
	}
	if texts, _ := bob.logOf("/keys/since-private"); !slices.Equal(texts, who("x")) {
		t.Errorf("the log has %q", texts)
	}
	if changes := must(watcher.Next(bob.ctx)); len(changes) != 1 || changes[0].Path != "/keys/returns" {
		t.Errorf("the watcher reports %v", changes)
	}
	if plan := must(alice.PlanPurge(alice.ctx, "/keys/returns")); len(plan.Versions) != 1 {
		t.Errorf("a purge finds %+v", plan)
	}
	alice.ok(old.Restore(alice.ctx, "/keys/returns", nil))
	bob.reads("/keys/returns", "before")

	t.Log("the tags outlive a break, and are inherited")
	bob.apply(client.Mkdir("/keys/newest", none), bob.file("/keys/newest/offer", "x"))
	want = alice.describe(must(alice.View(alice.ctx)), "/")
	alice.makePrivate("/keys/newest", "@team")
	eve := enrolDevice(cluster, alice, "eve", "eve")
	alice.ok(alice.AddToGroup(alice.ctx, "team", "eve"))
	eve.sees("/", want)
	forgetKeys(t, cluster, "bob").sees("/", want)
}

func TestNoNameIsLostToNewTagsWhileWritersGoOn(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/deals", none))
	alice.ok(alice.rule("/deals", who("bob", "carol"), who("bob"), false))
	done, stop := context.WithCancel(bob.ctx)
	var writer sync.WaitGroup
	var names []string
	writer.Go(func() {
		for i := 0; done.Err() == nil; i++ {
			names = append(names, fmt.Sprintf("%05d", i))
			if err := bob.try(client.Write("/deals/"+names[i], nil, none).IfAbsent()); err != nil {
				t.Error(err)
			}
			if i%50 == 49 {
				time.Sleep(200 * time.Millisecond)
			}
		}
	})
	alice.ok(alice.rule("/deals", who("bob"), who("bob"), false))
	stop()
	writer.Wait()
	alice.ok(alice.rule("/deals", who("bob"), who("bob"), false)) // in case it was too busy
	bob.lists("/deals", names...)
	if retags := must(alice.FreshPolicy(alice.ctx)).Retags; len(retags) != 1 {
		t.Errorf("there are %d retags", len(retags))
	}
}

func TestRevokingAThiefAndRepeatingARuleMendsHisTags(t *testing.T) {
	s := stealKey(t)
	alice := s.alice
	retag := format.Retag{Key: s.policy.NewestKey(privateZone).ID, Check: secret.New().Check(), Tree: alice.stat("/keys").Tree}
	s.amend(format.Edits{Retags: format.Retags{retag}, Delivery: new(format.Delivery)})
	alice.is(alice.try(client.Mkdir("/keys/d", none)), client.ErrGarbled)
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	alice.ok(alice.rule("/keys", who("carol"), who("alice", "carol"), false))
	s.checkShutOut()
}

func TestADiffPairsANameThatHasComeBackUnderANewTag(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/deals", none))
	alice.ok(alice.rule("/deals", who("alice", "bob"), who("alice"), false))
	alice.apply(alice.file("/deals/f", "x"), client.Mkdir("/deals/d", none), alice.file("/deals/d/same", "x"), alice.file("/deals/d/edited", "x"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/deals/f"), client.RemoveAll("/deals/d"))
	alice.ok(alice.rule("/deals", who("alice"), who("alice"), false))
	alice.ok(old.Restore(alice.ctx, "/deals", nil))
	alice.apply(alice.file("/deals/d/edited", "y"))
	for _, top := range who("/", "/deals/d") {
		var got []string
		alice.ok(old.Diff(alice.ctx, must(alice.View(alice.ctx)), top, func(d client.Difference) error {
			got = append(got, fmt.Sprint(d.Path, " ", d.Before != nil, d.After != nil))
			return nil
		}))
		if !slices.Equal(got, who("/deals/d/edited true true")) {
			t.Errorf("%s differs in %q", top, got)
		}
	}
}

func TestAnEntryIsFoundFromANameThatHasANewTag(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/deals", none))
	alice.ok(alice.rule("/deals", who("alice", "bob"), who("alice"), false))
	alice.apply(alice.file("/deals/log", "x"), alice.file("/deals/gone", "x"))
	moved, gone := alice.stat("/deals/log").SightingAt("/deals/log"), alice.stat("/deals/gone").SightingAt("/deals/gone")
	unread := moved
	unread.Epoch = 0
	alice.apply(client.Rename("/deals/log", "/deals/log.1"), client.Remove("/deals/gone"))
	alice.ok(alice.rule("/deals", who("alice"), who("alice"), false))
	for _, seen := range []client.Sighting{moved, unread} {
		if at, _, err := alice.Find(alice.ctx, seen); at != "/deals/log.1" {
			t.Errorf("from epoch %d it is found at %q: %v", seen.Epoch, at, err)
		}
	}
	_, _, err := alice.Find(alice.ctx, gone)
	alice.is(err, client.ErrNotExist)
}
