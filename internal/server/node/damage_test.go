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
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

func TestTwoDamagedLedgersAndANewDiskLoseNothing(t *testing.T) {
	faketime.Test(t, testTwoDamagedLedgersAndANewDiskLoseNothing)
}

func testTwoDamagedLedgersAndANewDiskLoseNothing(t *testing.T) {
	faketime.Parallel(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c, _ := damageEveryLedger(ctx, t)
	alice := c.Client("alice")
	reading, stop := context.WithTimeout(ctx, 15*time.Second)
	defer stop()
	data, _, err := alice.ReadFile(reading, "/kept")
	if err != nil || string(data) != "kept" {
		t.Fatalf("read %q, %v", data, err)
	}
	fx.Must(alice.WriteFile(ctx, "/later", nil))
}

// Between them the two damaged ledgers hold everything.
func TestAWholeLedgerIsMadeFromDamagedOnes(t *testing.T) {
	faketime.Test(t, testAWholeLedgerIsMadeFromDamagedOnes)
}

func testAWholeLedgerIsMadeFromDamagedOnes(t *testing.T) {
	faketime.Parallel(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c, genesis := damageEveryLedger(ctx, t)
	fx.Must(c.Client("alice").Stat(ctx, "/kept"))
	job := backup.Job{Dir: t.TempDir(), Key: fx.Must(node.ReadKey(filepath.Join(c.NodeDir(0), "key"))), Genesis: genesis, Progress: func(int64) {}, Patience: time.Minute}
	_, err := job.Make(ctx, genesis.Amendment.Nodes)
	if err != nil {
		t.Fatalf("the new node is ready: %v; a backup fails: %v", c.Stats(2).Log.Ready, err)
	}
	for n := range 3 {
		waitFor(ctx, t, fmt.Sprintf("node %d has everything", n), func() bool { s := c.Stats(n); return s.Ready() && s.Trouble() == "" })
	}
	if _, err := c.Client("alice").Auditor().Advance(ctx, func() {}); err != nil {
		t.Error(err)
	}
}

// damageEveryLedger returns three nodes whose log has lost its start. Two have a flipped bit
// each, at different places in old history, and the third has a new disk.
func damageEveryLedger(ctx context.Context, t *testing.T) (*inproc.Cluster, *format.Genesis) {
	c := inproc.Start(t, 3, "alice")
	genesis := new(format.Genesis)
	fx.Must(0, codec.Decode(c.Genesis, genesis))
	data := func(n int, name string) string { return filepath.Join(c.NodeDir(n), "data", name) }
	alice := c.Client("alice")
	fx.Must(alice.WriteFile(ctx, "/kept", []byte("kept")))
	for range 2 { // each start of the node makes a table of the removals before it
		c.Restart(0)
		fx.Must(alice.WriteFile(ctx, "/removed", nil))
		fx.Must(alice.Apply(ctx, client.Remove("/removed")))
		commit := max(c.Stats(1).Log.Commit, c.Stats(2).Log.Commit, c.Stats(0).Log.Commit)
		waitFor(ctx, t, "node 0 has applied the removal", func() bool { return c.Stats(0).Log.Applied >= commit })
	}
	c.CloseClient("alice")
	last := max(c.Stats(0).Log.Commit, c.Stats(1).Log.Commit, c.Stats(2).Log.Commit)
	waitFor(ctx, t, "node 0 has applied everything", func() bool { return c.Stats(0).Log.Applied >= last })
	for n := range 3 {
		c.Stop(n)
	}

	fx.Must(0, store.Renumber(store.Options{Dir: data(0, "ledger")}, raftlog.SeedIndex))
	tables := tablesOfRemovals(data(0, "ledger"))
	if len(tables) < 2 {
		t.Fatalf("the removals are in the tables %v", tables)
	}
	fx.Must(0, os.RemoveAll(data(1, "ledger")))
	fx.Must(0, os.CopyFS(data(1, "ledger"), os.DirFS(data(0, "ledger"))))
	for n := range 2 {
		fx.Must(0, os.RemoveAll(data(n, "log")))
		fx.Must(0, raftlog.Seed(data(n, "log"), raftlog.FirstVoters(genesis.Amendment.Nodes), nil))
		table := filepath.Join(data(n, "ledger"), tables[n])
		content := fx.Must(os.ReadFile(table))
		content[5] ^= 1
		fx.Must(0, os.WriteFile(table, content, 0o600))
	}
	fx.Must(0, os.RemoveAll(data(2, "")))

	for n := range 3 {
		c.Restart(n)
	}
	return c, genesis
}

// tablesOfRemovals returns the files of a closed ledger that only record when paths were removed.
func tablesOfRemovals(dir string) (names []string) {
	db := fx.Must(pebble.Open(dir, &pebble.Options{ReadOnly: true}))
	defer db.Close()
	for _, table := range slices.Concat(fx.Must(db.SSTables())...) {
		if table.Smallest.UserKey[0] == 'r' && table.Largest.UserKey[0] == 'r' {
			names = append(names, fmt.Sprintf("%06d.sst", uint64(table.FileNum)))
		}
	}
	return names
}

func waitFor(ctx context.Context, t *testing.T, what string, holds func() bool) {
	t.Helper()
	for !holds() {
		if ctx.Err() != nil {
			t.Fatal("timed out before: " + what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
