package client_test

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestGarbageIsFreedThoughAPurgedIndexIsInsideAnotherVersion(t *testing.T) {
	faketime.Test(t, testGarbageIsFreedThoughAPurgedIndexIsInsideAnotherVersion)
}

func testGarbageIsFreedThoughAPurgedIndexIsInsideAnotherVersion(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/leak", noiseText(1, 8<<20)))
	outer := codec.Encode(&format.Index{Children: []format.Hash{alice.stat("/leak").Tree}})
	alice.plant("/longer", format.BlockHash(outer), 3, outer)
	alice.keepSnapshot("for-ever")
	alice.apply(client.Remove("/leak"), client.Remove("/longer"))
	alice.ok(alice.Purge(alice.ctx, alice.planPurge("/leak", []int64{8 << 20})))
	alice.ok(alice.SetRetention(alice.ctx, time.Second))
	for cluster.Stats(0).Blocks.Bytes > 4<<20 {
		if alice.ctx.Err() != nil {
			t.Fatal("the purged file's other blocks are never freed")
		}
		alice.apply(client.Write("/clock", nil, none))
		time.Sleep(100 * time.Millisecond)
	}
}
