package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
)

// This logs what new tags cost. Only the leak and the plain case are demanded.
func TestWhatNewTagsCost(t *testing.T) {
	begin := func(t *testing.T, more func(alice user)) (alice, carol user, move func() error) {
		cluster, alice, bob := start(t, 1)
		carol = as(t, cluster, "carol")
		alice.apply(client.Mkdir("/deals", none))
		alice.ok(alice.rule("/deals", who("alice", "bob", "carol"), who("alice", "carol"), false))
		alice.apply(client.Mkdir("/deals/sub", none), alice.file("/deals/f", "old"))
		more(alice)
		must(bob.FreshPolicy(bob.ctx))
		kept := must(bob.Zone(bob.ctx, "/deals/f"))
		alice.ok(alice.rule("/deals", who("alice", "carol"), who("alice", "carol"), false))
		move = must(alice.BeginRetag(alice.ctx, "/deals"))
		if must(alice.TagsOf(alice.ctx, "/deals/new"))[1] == kept.Tag("new") {
			t.Error("the former reader can test a guess")
		}
		return alice, carol, move
	}
	t.Run("plain", func(t *testing.T) {
		alice, carol, move := begin(t, func(alice user) { alice.keepSnapshot("old") })
		alice.ok(move())
		carol.reads("/deals/f", "old")
		_, _, err := must(carol.ViewSnapshot(carol.ctx, "old")).ReadFile(carol.ctx, "/deals/f")
		t.Log("the snapshot:", err)
	})
	t.Run("interrupted", func(t *testing.T) {
		_, carol, move := begin(t, func(user) {})
		_, err := carol.Stat(carol.ctx, "/deals/f")
		t.Log("stat:", err)
		t.Log("an exclusive create of a name that exists:", carol.try(carol.file("/deals/f", "second").IfAbsent()))
		t.Log("going on:", move())
	})
	t.Run("nested rule", func(t *testing.T) {
		_, _, move := begin(t, func(alice user) { alice.ok(alice.rule("/deals/sub", nil, who("alice"), true)) })
		t.Log("moving:", move())
	})
	t.Run("token", func(t *testing.T) {
		var job user
		alice, _, move := begin(t, func(alice user) { job = alice.sealingJob(client.TokenSpec{Dirs: who("/deals/sub"), SharedKeys: true}) })
		alice.ok(move())
		t.Log("the job:", job.try(client.Write("/deals/sub/out", nil, none)))
	})
	t.Run("times", func(t *testing.T) {
		alice, carol, move := begin(t, func(user) {})
		before := carol.stat("/deals")
		alice.ok(move())
		t.Log("the directory's time is kept:", carol.stat("/deals").ModTime.Equal(before.ModTime))
	})
}
