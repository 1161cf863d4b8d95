package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/node"
)

// A bucketUser is a file system on one node that keeps its blocks in an object store.
type bucketUser struct {
	*testing.T
	ctx       context.Context
	dir, addr string
	genesis   []byte
	s3        bucket.Config
	node      *node.Node
}

func newBucketUser(t *testing.T, s3 bucket.Config) *bucketUser {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	u := &bucketUser{T: t, ctx: ctx, dir: t.TempDir(), s3: s3}
	key, err := node.Init(u.path("node"))
	u.must(err)
	l, err := loopback.Listen()
	u.must(err)
	u.addr = l.Addr().String()
	l.Close()
	_, err = client.NewDevice(u.path("home"), "alice", "test", nil)
	u.must(err)
	u.genesis, err = client.Found(ctx, client.Options{Home: u.path("home")}, []client.NodeInfo{{Key: key, Addr: u.addr}})
	u.must(err)
	t.Cleanup(u.stop)
	u.start()
	return u
}

func (u *bucketUser) must(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u *bucketUser) path(name string) string { return filepath.Join(u.dir, name) }

func (u *bucketUser) start() {
	l, err := loopback.ListenAgain(u.addr)
	u.must(err)
	u.node, err = node.Start(node.Config{
		KeyFile: u.path("node/key"), DataDir: u.path("node/data"), Genesis: u.genesis, Listener: l,
		S3: &blocks.S3Config{CacheBytes: 1, Config: u.s3},
	})
	u.must(err)
}

func (u *bucketUser) stop() {
	if u.node != nil {
		u.must(u.node.Close())
		u.node = nil
	}
}

func (u *bucketUser) work(do func(*client.Client) error) {
	c, err := client.Open(u.ctx, client.Options{Home: u.path("home")})
	u.must(err)
	u.must(do(c))
	u.must(c.Close(u.ctx))
}

// save saves some files that are too large to travel in the log.
func (u *bucketUser) save() {
	u.work(func(c *client.Client) error {
		for i := range 5 {
			data := make([]byte, 100<<10)
			rand.Read(data)
			if _, err := c.WriteFile(u.ctx, fmt.Sprint("/", i), data); err != nil {
				return err
			}
		}
		return nil
	})
}

func (u *bucketUser) await(what string, done func() bool) {
	u.Helper()
	for !done() {
		if u.ctx.Err() != nil {
			u.Fatal("never happened:", what)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// refusesToSweep makes rounds of collection come now, and wants them to fail for as long as one that worked would take to free a block.
func (u *bucketUser) refusesToSweep(store *memorys3.Store) {
	u.Helper()
	before := len(store.Keys("blocks/"))
	u.work(func(c *client.Client) error { return c.SetRetention(u.ctx, 2*time.Second) })
	refusals := 0
	u.await("a sweep is refused for a while", func() bool {
		if left := len(store.Keys("blocks/")); left < before {
			u.Fatalf("the store had %d blocks that must stay, and now has %d", before, left)
		}
		refusals++
		if !u.node.Stats().CollectionFailing {
			refusals = 0
		}
		return refusals == 60
	})
}

func TestAFileSystemDoesNotSweepAnothersBucket(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, config := memorys3.Start(t)
	first := newBucketUser(t, config)
	first.save()
	first.stop()
	records := store.Keys("history/")
	second := newBucketUser(t, config)
	second.refusesToSweep(store)

	// The operator gives up the first file system.
	for _, key := range records {
		store.Delete(key)
	}
	second.await("the blocks are freed", func() bool { return len(store.Keys("blocks/")) == 0 })
}

// The node comes back with an old copy of its disk, which knows nothing of the files.
func TestANodeWithAnOldDiskDoesNotSweepItsBucket(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, config := memorys3.Start(t)
	u := newBucketUser(t, config)
	u.work(func(c *client.Client) error { _, err := c.WriteFile(u.ctx, "/early", nil); return err })
	u.stop()
	old := filepath.Join(t.TempDir(), "old")
	u.must(exec.Command("cp", "-a", u.dir, old).Run())
	u.start()
	u.save()
	u.stop()
	u.dir = old
	u.start()
	u.refusesToSweep(store)
}

func TestSavingAFileAgainMendsItsDamagedObject(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	u := newBucketUser(t, config)
	data := make([]byte, 500<<10)
	rand.Read(data)
	save := func(c *client.Client) error { _, err := c.WriteFile(u.ctx, "/f", data); return err }
	u.work(save)
	for _, key := range store.Keys("blocks/") {
		store.Damage(key)
	}
	u.work(save)
	u.stop()
	u.must(os.RemoveAll(u.path("node/data/blocks/cache")))
	u.start()
	u.work(func(c *client.Client) error {
		f, err := c.OpenFile(u.ctx, "/f")
		u.must(err)
		return f.Verify(u.ctx, io.Discard)
	})
}
