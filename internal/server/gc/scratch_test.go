package gc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/node"
)

// startWithCache makes a scratch /cache for bob. Only he works, so no history expires.
func startWithCache(t *testing.T) (*inproc.Cluster, context.Context) {
	faketime.Parallel(t)
	c := inproc.Start(t, 1)
	ctx := patient(t)
	alice := c.Client("alice")
	fixture.Must(alice.Apply(ctx, client.Mkdir("/cache", client.Attr{})))
	ok(t, alice.SetRule(ctx, client.Rule{Path: "/cache", Writers: []string{"bob"}, Scratch: true}))
	c.CloseClient("alice")
	return c, ctx
}

// collectOften shortens the retention period, which makes rounds of collection frequent.
// Call it after the uploads, since an upload that outlasts the period is void.
func collectOften(t *testing.T, ctx context.Context, c *inproc.Cluster) {
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	c.CloseClient("alice")
}

func TestScratchContentsGoAndAllOthersStay(t *testing.T) {
	faketime.Test(t, testScratchContentsGoAndAllOthersStay)
}

func testScratchContentsGoAndAllOthersStay(t *testing.T) {
	c, ctx := startWithCache(t)
	bob := c.Client("bob")
	lasting := map[string][]byte{"/source": noise(1, 2<<20), "/cache/live": noise(2, 2<<20)}
	for name, data := range lasting {
		fixture.Must(bob.WriteFile(ctx, name, data))
	}
	lasting["/copied"] = noise(3, 2<<20)
	fixture.Must(bob.WriteFile(ctx, "/cache/copied", lasting["/copied"]))
	fixture.Must(bob.WriteFile(ctx, "/cache/evicted", noise(4, 40<<20)))
	evicted := fixture.Must(bob.OpenFile(ctx, "/cache/evicted"))
	contentOf := func(name string) *client.Content { return fixture.Must(bob.OpenFile(ctx, name)).Content() }
	fixture.Must(bob.Apply(ctx,
		client.Write("/copied", contentOf("/cache/copied"), client.Attr{}),
		client.Write("/cache/source", contentOf("/source"), client.Attr{}))) // which must not shorten its life
	if _, err := bob.Apply(ctx, client.Rename("/cache/live", "/live")); !errors.Is(err, client.ErrCrossZone) {
		t.Errorf("moving a scratch file out gave %v", err)
	}
	collectOften(t, ctx, c)
	fixture.Must(bob.WriteFile(ctx, "/later", nil)) // so that Alice has dated no state after the view's, which must outlast the period
	old := fixture.Must(bob.View(ctx))
	for _, name := range []string{"/source", "/copied", "/cache/source", "/cache/copied", "/cache/evicted"} {
		fixture.Must(bob.Apply(ctx, client.Remove(name)))
	}

	for c.Stats(0).Blocks.Bytes > 10<<20 {
		ok(t, ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	for name, want := range lasting {
		var got bytes.Buffer
		err := fixture.Must(old.OpenFile(ctx, name)).Verify(ctx, &got)
		if err != nil || !bytes.Equal(got.Bytes(), want) {
			t.Errorf("%s was lost: %v", name, err)
		}
	}
	if err := evicted.Verify(ctx, io.Discard); !errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrTampering) {
		t.Errorf("reading an evicted file gave %v", err)
	}
	ok(t, old.Restore(ctx, "/", nil))
	fixture.Must(bob.Stat(ctx, "/source"))
}

func TestLosingAPresentScratchFileIsTampering(t *testing.T) {
	faketime.Test(t, testLosingAPresentScratchFileIsTampering)
}

func testLosingAPresentScratchFileIsTampering(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 1)
	ctx := patient(t)
	alice := c.Client("alice")
	fixture.Must(alice.Apply(ctx, client.Mkdir("/cache", client.Attr{})))
	ok(t, alice.SetRule(ctx, client.Rule{Path: "/cache", Writers: []string{"alice"}, Scratch: true}))
	fixture.Must(alice.WriteFile(ctx, "/cache/live", noise(1, 200<<10)))
	c.Stop(0)
	ok(t, os.RemoveAll(filepath.Join(c.NodeDir(0), "data", "blocks")))
	c.Restart(0)
	if _, _, err := c.Client("bob").ReadFile(ctx, "/cache/live"); !errors.Is(err, client.ErrTampering) {
		t.Errorf("reading a lost file gave %v", err)
	}

	// A mount and a copy of a tree read what a listing showed. A cache's hit changes the version.
	bob := c.Client("bob")
	_, listed, err := bob.ReadDir(ctx, "/cache")
	ok(t, err)
	for range 2 {
		if err := bob.OpenInfo(listed[0]).Verify(ctx, io.Discard); !errors.Is(err, client.ErrTampering) {
			t.Errorf("reading it from a listing gave %v", err)
		}
		fixture.Must(alice.Apply(ctx, client.SetAttr("/cache/live", client.Attr{AccessTime: new(time.Now())})))
	}
}

// A file is evicted and freed after the backup has fetched the ledger that lists it.
func TestABackupListsNoScratchFileThatItLacks(t *testing.T) {
	skip.Slow(t)
	c, ctx := startWithCache(t)
	bob := c.Client("bob")
	const files, size = 80, 400 << 10 // more than a backup fetches at once
	changes := []client.Change{client.Mkdir("/cache/evicted", client.Attr{})}
	for i := range uint64(files) {
		name := fmt.Sprint("/cache/evicted/", i)
		changes = append(changes, client.Write(name, fixture.Must(bob.Upload(ctx, name, bytes.NewReader(noise(i, size)))), client.Attr{}))
	}
	fixture.Must(bob.Apply(ctx, changes...))
	collectOften(t, ctx, c)

	evict := sync.OnceFunc(func() {
		fixture.Must(bob.Apply(ctx, client.RemoveAll("/cache/evicted")))
		for c.Stats(0).Blocks.Bytes > 10<<20 && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	})
	var genesis format.Genesis
	ok(t, codec.Decode(c.Genesis, &genesis))
	job := &backup.Job{Dir: t.TempDir(), Key: fixture.Must(node.ReadKey(filepath.Join(c.NodeDir(0), "key"))), Genesis: &genesis}
	job.Progress = func(bytes int64) {
		if size <= bytes && bytes < size*11/10 { // a block, and not a part of the ledger
			evict()
		}
	}
	fixture.Must(job.Make(ctx, genesis.Amendment.Nodes))
	c.CloseClient("bob")
	c.Stop(0)
	ok(t, os.RemoveAll(filepath.Join(c.NodeDir(0), "data")))
	fixture.Must(job.Restore(ctx, filepath.Join(c.NodeDir(0), "data")))
	c.Restart(0)
	if _, _, err := c.Client("carol").ReadFile(ctx, "/cache/evicted/0"); !errors.Is(err, client.ErrNotExist) {
		t.Errorf("after the restore, reading it gave %v", err)
	}
}

// Once its rule had gone, a scratch file could be moved anywhere, and snapshots lost its contents.
func TestNoScratchFileOutlastsItsRule(t *testing.T) {
	faketime.Test(t, testNoScratchFileOutlastsItsRule)
}

func testNoScratchFileOutlastsItsRule(t *testing.T) {
	c, ctx := startWithCache(t)
	alice, bob := c.Client("alice"), c.Client("bob")
	fixture.Must(bob.Apply(ctx, client.Mkdir("/cache/dir", client.Attr{})))
	fixture.Must(bob.WriteFile(ctx, "/cache/dir/entry", noise(1, 200<<10)))
	fixture.Must(bob.WriteFile(ctx, "/lasting", noise(2, 200<<10)))
	fixture.Must(bob.Apply(ctx, client.Rename("/lasting", "/cache/dir/lasting")))
	setRule := func(dir string, scratch bool) error {
		return alice.SetRule(ctx, client.Rule{Path: dir, Writers: []string{"bob"}, Scratch: scratch})
	}
	refused := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrNotEmpty) {
			t.Fatalf("%s gave %v", what, err)
		}
	}
	refused("removing the rule", alice.RemoveRule(ctx, "/cache"))
	refused("replacing the rule", setRule("/cache", false))
	refused("a plain rule inside", setRule("/cache/dir", false))

	// Either of two scratch rules is enough for the file.
	ok(t, setRule("/cache/dir", true))
	ok(t, alice.RemoveRule(ctx, "/cache/dir"))
	ok(t, setRule("/cache/dir", true))
	ok(t, alice.RemoveRule(ctx, "/cache"))

	fixture.Must(bob.Apply(ctx, client.Remove("/cache/dir/entry")))
	ok(t, alice.RemoveRule(ctx, "/cache/dir"))
}
