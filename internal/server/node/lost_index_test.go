package node_test

import (
	"crypto/rand"
	"io"
	"os"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// saveLargeFile saves one that has an index.
func (u *bucketUser) saveLargeFile() {
	data := make([]byte, 10<<20)
	rand.Read(data)
	u.work(func(c *client.Client) error { _, err := c.WriteFile(u.ctx, "/f", data); return err })
}

// flipBits damages every block in the store, or undoes that, and leaves the node no other copy.
func (u *bucketUser) flipBits(store *memorys3.Store) {
	u.stop()
	u.must(os.RemoveAll(u.path("node/data/blocks/cache")))
	for _, key := range store.Keys("blocks/") {
		store.Damage(key)
	}
	u.start()
}

// For a while the object store gives wrong bytes, so the node cannot tell which blocks a large file is made of.
func TestASweepSparesAFileWhoseIndexCannotBeRead(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, config := memorys3.Start(t)
	u := newBucketUser(t, config)
	u.saveLargeFile()
	u.flipBits(store)
	u.refusesToSweep(store)

	u.flipBits(store)
	u.work(func(c *client.Client) error {
		f, err := c.OpenFile(u.ctx, "/f")
		u.must(err)
		return f.Verify(u.ctx, io.Discard)
	})

	// A file that is lost for good holds up nothing once it has been removed and has expired.
	u.flipBits(store)
	u.work(func(c *client.Client) error {
		_, err := c.Apply(u.ctx, client.Remove("/f"))
		u.must(err)
		u.awaitNoBlocks(c, store)
		return nil
	})
}

func TestASweepSparesASnapshotWhoseIndexCannotBeRead(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, config := memorys3.Start(t)
	u := newBucketUser(t, config)
	u.saveLargeFile()
	u.work(func(c *client.Client) error {
		view, err := c.View(u.ctx)
		u.must(err)
		u.must(c.AddSnapshot(u.ctx, "kept", view))
		_, err = c.Apply(u.ctx, client.Remove("/f"))
		return err
	})
	u.flipBits(store)
	u.refusesToSweep(store)

	u.flipBits(store)
	u.work(func(c *client.Client) error {
		view, err := c.ViewSnapshot(u.ctx, "kept")
		u.must(err)
		f, err := view.OpenFile(u.ctx, "/f")
		u.must(err)
		return f.Verify(u.ctx, io.Discard)
	})

	// One that is lost for good holds up nothing once the snapshot has been removed.
	u.flipBits(store)
	u.work(func(c *client.Client) error {
		u.must(c.RemoveSnapshot(u.ctx, "kept"))
		u.awaitNoBlocks(c, store)
		return nil
	})
}

// awaitNoBlocks keeps the history moving until the store is empty of blocks.
func (u *bucketUser) awaitNoBlocks(c *client.Client, store *memorys3.Store) {
	u.await("the blocks are freed", func() bool {
		_, err := c.WriteFile(u.ctx, "/clock", nil)
		u.must(err)
		return len(store.Keys("blocks/")) == 0
	})
}
