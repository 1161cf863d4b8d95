package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

// The history that made two directories has expired, and the log has lost its start. Two nodes
// each have a bad bit in another of the directories, so that neither ledger opens. The third has a new disk.
func TestLedgersThatDoNotOpenAreMadeWholeFromEachOther(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testLedgersThatDoNotOpenAreMadeWholeFromEachOther)
}

func testLedgersThatDoNotOpenAreMadeWholeFromEachOther(t *testing.T) {
	faketime.Parallel(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := inproc.Start(t, 3, "alice")
	genesis := new(format.Genesis)
	fx.Must(0, codec.Decode(c.Genesis, genesis))
	data := func(n int, name string) string { return filepath.Join(c.NodeDir(n), "data", name) }
	const files = 400
	dirs := []string{"/a", "/b", "/c", "/d"}
	alice := c.Client("alice")
	for _, dir := range dirs {
		changes := []client.Change{client.Mkdir(dir, client.Attr{})}
		for i := range files {
			path := fmt.Sprint(dir, "/", i)
			changes = append(changes, client.Write(path, fx.Must(alice.Seal(ctx, path, nil)), client.Attr{}))
		}
		fx.Must(alice.Apply(ctx, changes...))
	}
	fx.Must(0, alice.SetRetention(ctx, time.Second))
	end := c.Stats(0).Frontend.Size
	waitFor(ctx, t, "the history has expired", func() bool {
		fx.Must(alice.WriteFile(ctx, "/clock", nil))
		time.Sleep(100 * time.Millisecond)
		return c.Stats(0).Frontend.Horizon > end
	})
	fx.Must(0, alice.SetRetention(ctx, time.Hour))
	c.CloseClient("alice")
	last := max(c.Stats(0).Log.Commit, c.Stats(1).Log.Commit, c.Stats(2).Log.Commit)
	waitFor(ctx, t, "node 0 has applied everything", func() bool { return c.Stats(0).Log.Applied >= last })
	for n := range 3 {
		c.Stop(n)
	}

	fx.Must(0, store.Renumber(store.Options{Dir: data(0, "ledger")}, raftlog.SeedIndex))
	table := onlyTableOfLayers(t, data(0, "ledger"))
	fx.Must(0, os.RemoveAll(data(1, "ledger")))
	fx.Must(0, os.CopyFS(data(1, "ledger"), os.DirFS(data(0, "ledger"))))
	for n, eighths := range []int{3, 7} {
		fx.Must(0, os.RemoveAll(data(n, "log")))
		fx.Must(0, raftlog.Seed(data(n, "log"), raftlog.FirstVoters(genesis.Amendment.Nodes), nil))
		path := filepath.Join(data(n, "ledger"), table)
		content := fx.Must(os.ReadFile(path))
		content[len(content)*eighths/8] ^= 1
		fx.Must(0, os.WriteFile(path, content, 0o600))
	}
	fx.Must(0, os.RemoveAll(data(2, "")))

	for n := range 3 {
		c.Restart(n)
	}
	for n := range 2 {
		fx.Must(os.Stat(data(n, "ledger.damaged")))
	}
	for n := range 3 {
		waitFor(ctx, t, fmt.Sprintf("node %d is ready", n), func() bool { return c.Stats(n).Log.Ready })
	}
	for _, dir := range dirs {
		fx.Must(c.Client("alice").Stat(ctx, fmt.Sprint(dir, "/", files-1)))
	}
}

// onlyTableOfLayers compacts a closed ledger, and returns the file that then holds its directories.
func onlyTableOfLayers(t *testing.T, dir string) string {
	options := &pebble.Options{}
	options.Experimental.SpanPolicyFunc = func(first []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte{first[0] + 1}, nil
	}
	db := fx.Must(pebble.Open(dir, options))
	defer db.Close()
	fx.Must(0, db.Compact(t.Context(), []byte{'a'}, []byte{'z'}, false))
	tables := slices.DeleteFunc(slices.Concat(fx.Must(db.SSTables())...), func(table pebble.SSTableInfo) bool {
		return table.Smallest.UserKey[0] != 'l'
	})
	if len(tables) != 1 {
		t.Fatalf("the layers are in %d tables", len(tables))
	}
	return fmt.Sprintf("%06d.sst", uint64(tables[0].FileNum))
}
