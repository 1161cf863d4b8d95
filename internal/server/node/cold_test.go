package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/node"
)

// A coldCluster has some versions of a file, in history that no ledger has any more. Carol has been away since before them.
type coldCluster struct {
	*inproc.Cluster
	t      *testing.T
	ctx    context.Context
	epochs []uint64 // of the versions
}

func startCold(t *testing.T, nodes int, s3 *blocks.S3Config) *coldCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	c := &coldCluster{Cluster: inproc.StartCooling(t, nodes, s3), t: t, ctx: ctx}
	fx.Must(c.Client("carol").WriteFile(ctx, "/carol", nil))
	c.CloseClient("carol")
	for i := range 5 {
		c.epochs = append(c.epochs, fx.Must(c.Client("alice").WriteFile(ctx, "/plan", fmt.Append(nil, "version ", i))).Epoch)
	}
	removed := fx.Must(c.Client("alice").Apply(ctx, client.Remove("/plan"))).Epoch
	for n := range nodes {
		c.awaitCold(n, removed)
	}
	return c
}

func (c *coldCluster) awaitCold(n int, epoch uint64) {
	waitFor(c.ctx, c.t, fmt.Sprintf("node %d has let go of epoch %d", n, epoch), func() bool {
		fx.Must(c.Client("alice").WriteFile(c.ctx, "/busy", nil))
		fx.Must(c.Client("bob").WriteFile(c.ctx, "/busy", nil))
		return c.Frontend(n).Ledger.Pruner.PrunedTo() > epoch
	})
}

func (c *coldCluster) data(n int) string { return filepath.Join(c.NodeDir(n), "data") }

func (c *coldCluster) checkPast() {
	carol := c.Client("carol")
	for i, epoch := range c.epochs {
		if got, _, err := fx.Must(carol.ViewAt(c.ctx, epoch)).ReadFile(c.ctx, "/plan"); string(got) != fmt.Sprint("version ", i) {
			c.t.Errorf("version %d reads %q: %v", i, got, err)
		}
	}
	versions := 0
	if err := carol.Log("/plan").Each(c.ctx, func(client.Version) bool { versions++; return true }); err != nil || versions != len(c.epochs)+1 {
		c.t.Errorf("the log has %d lines: %v", versions, err)
	}
	if audited, err := carol.Auditor().Advance(c.ctx, func() {}); err != nil || audited.From != 1 {
		c.t.Errorf("the audit gave %+v: %v", audited, err)
	}
}

func (c *coldCluster) backupJob() *backup.Job {
	genesis := new(format.Genesis)
	fx.Must(0, codec.Decode(c.Genesis, genesis))
	key := fx.Must(node.ReadKey(filepath.Join(c.NodeDir(0), "key")))
	return &backup.Job{Dir: c.t.TempDir(), Key: key, Genesis: genesis, Progress: func(int64) {}, Patience: time.Minute}
}

func TestColdHistoryOutlastsEveryDisk(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testColdHistoryOutlastsEveryDisk)
}

func testColdHistoryOutlastsEveryDisk(t *testing.T) {
	faketime.Parallel(t)
	const nodes = 4
	c := startCold(t, nodes, nil)
	for n := range nodes {
		c.Stop(n)
		fx.Must(0, os.RemoveAll(filepath.Join(c.data(n), "blocks"))) // with a new ledger too, it would get the epochs from the log
		c.Restart(n)
		waitFor(c.ctx, t, fmt.Sprintf("node %d has its blocks again", n), func() bool { return c.Stats(n).Ready() })
	}
	c.Stop(nodes - 1)
	c.checkPast()
}

func TestColdHistoryIsInTheObjectStore(t *testing.T) {
	t.Parallel()
	_, s3 := memorys3.Start(t)
	c := startCold(t, 1, &blocks.S3Config{Config: s3})
	c.Stop(0)
	fx.Must(0, os.RemoveAll(filepath.Join(c.data(0), "blocks")))
	c.Restart(0)
	c.checkPast()
}

func TestABackupHoldsColdHistory(t *testing.T) { faketime.Test(t, testABackupHoldsColdHistory) }

func testABackupHoldsColdHistory(t *testing.T) {
	faketime.Parallel(t)
	c := startCold(t, 1, nil)
	c.CloseClient("alice")
	c.CloseClient("bob")
	job := c.backupJob()
	for range 2 { // the second must keep the blocks of the first
		fx.Must(job.Make(c.ctx, job.Genesis.Amendment.Nodes))
	}
	c.Stop(0)
	fx.Must(0, os.RemoveAll(c.data(0)))
	if restored := fx.Must(job.Restore(c.ctx, c.data(0))); restored.Missing > 0 || restored.Lacks != "" {
		t.Errorf("the restore gave %+v", restored)
	}
	c.Restart(0)
	c.checkPast()
}

func TestLostColdHistoryIsReportedAndStopsNoWork(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testLostColdHistoryIsReportedAndStopsNoWork)
}

func testLostColdHistoryIsReportedAndStopsNoWork(t *testing.T) {
	faketime.Parallel(t)
	c := startCold(t, 1, nil)
	c.Stop(0)
	fx.Must(0, os.RemoveAll(filepath.Join(c.data(0), "blocks")))
	c.Restart(0)
	carol := c.Client("carol")
	fx.Must(carol.WriteFile(c.ctx, "/carol", []byte("back")))
	if audited, err := carol.Auditor().Advance(c.ctx, func() {}); !errors.Is(err, client.ErrLostHistory) || len(audited.Gaps) == 0 {
		t.Errorf("the audit gave %+v: %v", audited, err)
	}
	job := c.backupJob()
	if made, err := job.Make(c.ctx, job.Genesis.Amendment.Nodes); !errors.Is(err, backup.ErrIncomplete) {
		t.Errorf("the backup gave %+v: %v", made, err)
	}
}
