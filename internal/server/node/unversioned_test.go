package node_test

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestANodeServesFromABucketWithNoVersioningAndSaysWhatToTurnOn(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, config := memorys3.Start(t)
	store.SetVersioning(memorys3.Never)
	u := newBucketUser(t, config)
	u.save()
	u.work(func(c *client.Client) error {
		_, err := c.Apply(u.ctx, client.Remove("/0"))
		return err
	})
	u.refusesToSweep(store)
	if stats := u.node.Stats(); !stats.Ready() || !strings.Contains(stats.Trouble(), "turn the bucket's versioning on") {
		t.Errorf("the node is ready (%v), and says %q", stats.Ready(), stats.Trouble())
	}

	store.SetVersioning(memorys3.Enabled)
	u.await("the removed file is freed", func() bool {
		u.work(func(c *client.Client) error { _, err := c.WriteFile(u.ctx, "/busy", nil); return err })
		return len(store.Versions("blocks/")) == 4
	})
	u.await("the node has no trouble", func() bool { s := u.node.Stats(); return s.Trouble() == "" && !s.CollectionFailing })
}
