package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// loseOldestEpochs restarts three nodes with a log that has lost its start: two with one damaged ledger, and one with a new disk.
func loseOldestEpochs(ctx context.Context, t *testing.T, c *inproc.Cluster, genesis *format.Genesis) {
	data := func(n int, name string) string { return filepath.Join(c.NodeDir(n), "data", name) }
	last := max(c.Stats(0).Log.Commit, c.Stats(1).Log.Commit, c.Stats(2).Log.Commit)
	waitFor(ctx, t, "node 0 has applied everything", func() bool { return c.Stats(0).Log.Applied >= last })
	for n := range 3 {
		c.Stop(n)
	}
	fx.Must(0, store.Renumber(store.Options{Dir: data(0, "ledger")}, raftlog.SeedIndex))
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

// startLosing returns a cluster that will have lost the epoch of its first save, and a job that has made a backup of that save.
func startLosing(t *testing.T) (ctx context.Context, c *inproc.Cluster, job *backup.Job, lost uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	c = inproc.Start(t, 3, "alice")
	genesis := new(format.Genesis)
	fx.Must(0, codec.Decode(c.Genesis, genesis))
	job = &backup.Job{Dir: t.TempDir(), Key: fx.Must(node.ReadKey(filepath.Join(c.NodeDir(0), "key"))), Genesis: genesis, Progress: func(int64) {}, Patience: time.Minute}
	alice := c.Client("alice")
	for _, name := range []string{"/old", "/newer", "/newest"} {
		saved := fx.Must(alice.WriteFile(ctx, name, []byte(name)))
		if lost == 0 {
			lost = saved.Epoch - 1
			waitFor(ctx, t, "node 0 has the save", func() bool { return c.Stats(0).Frontend.Size > lost })
		}
		c.Restart(0)
	}
	fx.Must(alice.Stat(ctx, "/old"))
	fx.Must(job.Make(ctx, genesis.Amendment.Nodes))
	c.CloseClient("alice")
	loseOldestEpochs(ctx, t, c, genesis)
	fx.Must(c.Client("alice").Stat(ctx, "/old"))
	return ctx, c, job, lost
}

func TestAnAuditGetsPastEpochsThatAllHaveLost(t *testing.T) {
	faketime.Test(t, testAnAuditGetsPastEpochsThatAllHaveLost)
}

func testAnAuditGetsPastEpochsThatAllHaveLost(t *testing.T) {
	faketime.Parallel(t)
	ctx, c, job, lost := startLosing(t)
	alice := c.Client("alice")
	saved := fx.Must(alice.WriteFile(ctx, "/later", nil))
	brief, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	audited, err := alice.Auditor().Advance(brief, func() {})
	if !errors.Is(err, client.ErrLostHistory) || audited.Head.Size < saved.Epoch || audited.Structures == 0 {
		t.Fatalf("the audit has come to %+v: %v", audited, err)
	}
	gaps := audited.Gaps
	i := slices.IndexFunc(gaps, func(g client.Gap) bool { return g.First <= lost && lost <= g.Last })
	if i < 0 || !strings.Contains(err.Error(), gaps[i].String()) {
		t.Fatalf("epoch %d is lost, and the audit names %v: %v", lost, gaps, err)
	}
	if _, err := alice.ViewAt(ctx, gaps[i].Last+1); err != nil {
		t.Errorf("the state just after a gap: %v", err)
	}
	for n := range 3 {
		waitFor(ctx, t, fmt.Sprintf("node %d is ready, and says what is lost", n), func() bool {
			s := c.Stats(n)
			return s.Ready() && strings.Contains(s.Trouble(), "no node has a part of the history")
		})
	}

	fx.Must(0, os.CopyFS(filepath.Join(c.NodeDir(2), "data", "aside"), os.DirFS(filepath.Join(job.Dir, "ledger"))))
	fx.Must(0, os.Rename(filepath.Join(c.NodeDir(2), "data", "aside"), filepath.Join(c.NodeDir(2), "data", "ledger.unused.backup")))
	for n := range 3 {
		waitFor(ctx, t, fmt.Sprintf("node %d has the epochs from the backup, and no damaged ledger", n), func() bool {
			return c.Stats(n).Trouble() == "" && len(fx.Must(filepath.Glob(c.NodeDir(n)+"/data/ledger.damaged*"))) == 0
		})
	}
	if audited, err := alice.Auditor().Advance(ctx, func() {}); err != nil || audited.From != 1 {
		t.Errorf("with the backup's epochs, the audit gave %+v: %v", audited, err)
	}
}

func TestABackupGetsPastEpochsThatAllHaveLost(t *testing.T) {
	faketime.Test(t, testABackupGetsPastEpochsThatAllHaveLost)
}

func testABackupGetsPastEpochsThatAllHaveLost(t *testing.T) {
	faketime.Parallel(t)
	ctx, c, job, _ := startLosing(t)
	saved := fx.Must(c.Client("alice").WriteFile(ctx, "/later", []byte("later")))
	nodes := job.Genesis.Amendment.Nodes
	if made, err := job.Make(ctx, nodes); err != nil || made.Size < saved.Epoch || made.Lacks != "" {
		t.Errorf("the backup that had those epochs is now %+v: %v", made, err)
	}

	job.Dir = t.TempDir()
	made, err := job.Make(ctx, nodes)
	if !errors.Is(err, backup.ErrIncomplete) || made.Size < saved.Epoch || made.Blocks != 4 || !strings.Contains(err.Error(), "epochs ") {
		t.Fatalf("a new backup is %+v: %v", made, err)
	}
	if restored, err := job.Restore(ctx, t.TempDir()); err != nil || restored.Lacks != made.Lacks || restored.Blocks != made.Blocks || restored.Missing > 0 {
		t.Errorf("the backup %+v was restored as %+v: %v", made, restored, err)
	}
}
