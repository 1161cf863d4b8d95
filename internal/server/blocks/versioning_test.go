package blocks

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

func TestABucketWithNoVersioningServesAndFreesNothingUntilItHasSome(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for _, setting := range []memorys3.Versioning{memorys3.Never, memorys3.Suspended} {
		store, config := memorys3.Start(t)
		store.SetVersioning(setting)
		c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
		n := c.nodes[0]
		blocks, names := someBlocks(3, 1000)
		c.must(n.Put(c.ctx, blocks[:2]))
		store.Write("trash/"+names[2].String()+"/0-A", blocks[2], 0) // an earlier release's sweep died here
		if err := n.Sweep(c.ctx, nothingLives, age()); !errors.Is(err, bucket.ErrUnversioned) || !n.Stats().Unversioned {
			t.Errorf("the sweep gives %v", err)
		}
		c.wantMissing(n, names, nil)
		c.wantStored(n, blocks)

		store.SetVersioning(memorys3.Enabled)
		if n.LacksVersioning(c.ctx) || n.Stats().Unversioned {
			t.Error("the node does not notice the change")
		}
		c.sweep(func(h format.Hash) bool { return h == names[2] }, age())
		c.wantStored(n, blocks[2:])
		if left := store.Versions("blocks/"); len(left) != 1 {
			t.Errorf("the bucket has %q", left)
		}
	}
}
