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

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

// loseOldestEpochs restarts three nodes with a log that has lost its start: two with one damaged ledger, and one with a new disk.
func loseOldestEpochs(ctx context.Context, t *testing.T, c *inproc.Cluster, genesis *format.Genesis) {
	data := func(n int, name string) string { return filepath.Join(c.NodeDir(n), "data", name) }
	last := max(c.Stats(0).Log.Commit, c.Stats(1).Log.Commit, c.Stats(2).Log.Commit)
	waitFor(ctx, t, "node 0 has applied everything", func() bool { return c.Stats(0).Log.Applied >= last })
	for n := range 3 {
		c.Stop(n)
	}
	fx.Must(0, ledger.Renumber(ledger.Options{Dir: data(0, "ledger")}, raftlog.SeedIndex))
	table := filepath.Join(data(0, "ledger"), oldestTableOfEpochs(data(0, "ledger")))
	content := fx.Must(os.ReadFile(table))
	content[5] ^= 1
	fx.Must(0, os.WriteFile(table, content, 0o600))
	fx.Must(0, errors.Join(os.RemoveAll(data(1, "ledger")), os.CopyFS(data(1, "ledger"), os.DirFS(data(0, "ledger")))))
	for n := range 2 {
		fx.Must(0, errors.Join(os.RemoveAll(data(n, "log")), raftlog.Seed(data(n, "log"), raftlog.FirstVoters(genesis.Amendment.Nodes), nil)))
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
