package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/node"
	"forkguard.dev/forkguard/internal/node/backup"
	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/node/order"
)

// Two nodes have the same bad bit in their oldest epochs, and the third has a new disk.
func TestANewNodeAndBackupsGetALedgerThoughAllHaveLostTheSameEpochs(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := inproc.Start(t, 3, "alice")
	genesis := new(format.Genesis)
	fx.Must(0, codec.Decode(c.Genesis, genesis))
	job := backup.Job{
		Dir: t.TempDir(), Key: fx.Must(node.ReadKey(filepath.Join(c.NodeDir(0), "key"))),
		Genesis: genesis, Progress: func(int64) {}, Patience: time.Minute,
	}
	alice := c.Client("alice")
	for _, name := range []string{"/old", "/newer", "/newest"} { // each start of the node makes a table of the epochs before it
		fx.Must(alice.WriteFile(ctx, name, []byte(name)))
		fx.Must(job.Make(ctx, genesis.Amendment.Nodes))
		c.Restart(0)
	}
	fx.Must(alice.Stat(ctx, "/old"))
	c.CloseClient("alice")
	loseOldestEpochs(ctx, t, c, genesis)

	waitFor(ctx, t, "the new node is ready", func() bool { return c.Stats(2).Order.Ready })
	alice = c.Client("alice")
	if data, _, err := alice.ReadFile(ctx, "/old"); err != nil || string(data) != "/old" {
		t.Fatalf("read %q, %v", data, err)
	}
	fx.Must(alice.WriteFile(ctx, "/later", nil))

	if s, err := job.Make(ctx, genesis.Amendment.Nodes); err != nil || s.LostEpochs > 0 {
		t.Errorf("the backup that had the epochs ends with %+v, %v", s, err)
	}
	job.Dir = t.TempDir()
	if s, err := job.Make(ctx, genesis.Amendment.Nodes); err != nil || s.LostEpochs == 0 || s.Blocks != 3 {
		t.Errorf("a new backup ends with %+v, %v", s, err)
	}
	if s, err := job.Restore(ctx, t.TempDir()); err != nil || s.Missing > 0 {
		t.Errorf("a restore ends with %+v, %v", s, err)
	}
}

// loseOldestEpochs restarts three nodes with a log that has lost its start: two with one damaged ledger, and one with a new disk.
func loseOldestEpochs(ctx context.Context, t *testing.T, c *inproc.Cluster, genesis *format.Genesis) {
	data := func(n int, name string) string { return filepath.Join(c.NodeDir(n), "data", name) }
	last := max(c.Stats(0).Order.Commit, c.Stats(1).Order.Commit, c.Stats(2).Order.Commit)
	waitFor(ctx, t, "node 0 has applied everything", func() bool { return c.Stats(0).Order.Applied >= last })
	for n := range 3 {
		c.Stop(n)
	}
	fx.Must(0, ledger.Renumber(ledger.Options{Dir: data(0, "ledger")}, order.SeedIndex))
	table := filepath.Join(data(0, "ledger"), oldestTableOfEpochs(data(0, "ledger")))
	content := fx.Must(os.ReadFile(table))
	content[5] ^= 1
	fx.Must(0, os.WriteFile(table, content, 0o600))
	fx.Must(0, errors.Join(os.RemoveAll(data(1, "ledger")), os.CopyFS(data(1, "ledger"), os.DirFS(data(0, "ledger")))))
	for n := range 2 {
		fx.Must(0, errors.Join(os.RemoveAll(data(n, "log")), order.Seed(data(n, "log"), genesis.Amendment.Nodes)))
	}
	fx.Must(0, os.RemoveAll(data(2, "")))
	for n := range 3 {
		c.Restart(n)
	}
}

// oldestTableOfEpochs returns the file of a closed ledger that has the first structures.
func oldestTableOfEpochs(dir string) string {
	db := fx.Must(pebble.Open(dir, &pebble.Options{ReadOnly: true}))
	defer db.Close()
	tables := slices.DeleteFunc(slices.Concat(fx.Must(db.SSTables())...), func(t pebble.SSTableInfo) bool { return t.Smallest.UserKey[0] != 'e' })
	oldest := slices.MinFunc(tables, func(a, b pebble.SSTableInfo) int { return slices.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	return fmt.Sprintf("%06d.sst", uint64(oldest.FileNum))
}

func TestAnAuditGetsPastEpochsThatAllHaveLost(t *testing.T) {
	openbug.Expect(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := inproc.Start(t, 3, "alice")
	genesis := new(format.Genesis)
	fx.Must(0, codec.Decode(c.Genesis, genesis))
	alice := c.Client("alice")
	for _, name := range []string{"/old", "/newer", "/newest"} {
		fx.Must(alice.WriteFile(ctx, name, []byte(name)))
		c.Restart(0)
	}
	fx.Must(alice.Stat(ctx, "/old"))
	c.CloseClient("alice")
	loseOldestEpochs(ctx, t, c, genesis)
	alice = c.Client("alice")
	fx.Must(alice.Stat(ctx, "/old"))

	brief, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if _, err := alice.Auditor().Advance(brief, func() {}); err != nil {
		openbug.Shown(t, "%v", err)
	}
}
