package client_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAPurgeSparesAVersionThatReturnsAfterItsPlan(t *testing.T) {
	const oneLeaf = 768 << 10
	for _, how := range []string{"restored", "copied", "inside a longer file", "in an epoch that has expired"} {
		t.Run(how, func(t *testing.T) {
			cluster, alice, _ := start(t, 1)
			path, text := "/leak", string(make([]byte, oneLeaf))
			alice.apply(alice.file(path, text))
			content := alice.OpenInfo(alice.stat(path)).Content()
			old := alice.keepSnapshot("old")
			alice.apply(client.Remove(path))
			plan := alice.planPurge(path, []int64{oneLeaf})
			switch how {
			case "restored":
				alice.ok(old.Restore(alice.ctx, path, nil))
			case "copied":
				path = "/copy"
				alice.apply(client.Write(path, content, none))
			case "inside a longer file":
				path, text = "/longer", text+text+text
				alice.apply(alice.file(path, text))
			default:
				alice.ok(old.Restore(alice.ctx, path, nil))
				alice.expireHistory(cluster)
			}
			alice.is(alice.Purge(alice.ctx, plan), client.ErrConflict)
			as(t, cluster, "carol").reads(path, text)
		})
	}
}

func TestOtherSavesDoNotOutdateAPurgesPlan(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(alice.file("/leak", "secret"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/leak"))
	plan := alice.planPurge("/leak", []int64{6})
	bob.apply(bob.file("/leak", "clean"), bob.file("/large", noiseText(1, 2<<20)))
	alice.ok(alice.Purge(alice.ctx, plan))
	_, _, err := old.ReadFile(alice.ctx, "/leak")
	alice.is(err, client.ErrPurged)
}

func TestAPurgeSparesAVersionThatReturnsAfterItsLastCheck(t *testing.T) {
	openbug.Expect(t)
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/leak", "secret"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/leak"))
	err := alice.PurgeAround(alice.ctx, alice.planPurge("/leak", []int64{6}), func() { alice.ok(old.Restore(alice.ctx, "/leak", nil)) })
	if _, _, err := as(t, cluster, "carol").ReadFile(alice.ctx, "/leak"); errors.Is(err, client.ErrPurged) {
		openbug.Shown(t, "a present file gives: %v", err)
	}
	alice.is(err, client.ErrConflict)
}
