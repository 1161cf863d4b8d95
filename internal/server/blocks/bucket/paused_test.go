package bucket_test

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// A node has found a block to be garbage, and is then paused. Another takes over its part of the store.
// The block is used again, and the other node finds it live and in time clears away the mark of that use.
func TestAPausedSweepSparesABlockThatWasUsedMeanwhile(t *testing.T) {
	store, config := memorys3.Start(t)
	b, err := bucket.New(config)
	must(t, err)
	ctx, block := t.Context(), []byte("garbage, and then saved again")
	h := format.BlockHash(block)
	must(t, b.Put(ctx, h, block, 0))
	sweep := func(live func(format.Hash) bool) error {
		return bucket.Sweep{Bucket: b, Live: live, UnusedSince: time.Now(), Freed: func(format.Hash) {}}.Run(ctx, h[0])
	}
	must(t, sweep(func(format.Hash) bool { // this is the pause
		held, err := b.Claim(ctx, h)
		must(t, err)
		if !held {
			t.Fatal("the block is gone too early")
		}
		must(t, sweep(func(format.Hash) bool { return true }))
		return false
	}))
	if _, err := b.Get(ctx, h); err != nil {
		t.Fatal("a block that the store had promised to an update:", err)
	}

	must(t, sweep(func(format.Hash) bool { return false }))
	if left := store.Versions(""); len(left) != 1 {
		t.Errorf("a later sweep left %q, where one notice of cleared marks would do", left)
	}
}
