package node_test

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// No earlier state can be read without the cold history that the cluster loses here.
func TestABackupThatLacksColdHistoryKeepsTheWholeOne(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testABackupThatLacksColdHistoryKeepsTheWholeOne)
}

func testABackupThatLacksColdHistoryKeepsTheWholeOne(t *testing.T) {
	faketime.Parallel(t)
	checkWholeBackupOutlasts(t, func(c *coldCluster, _ *format.Genesis) { fx.Must(0, os.RemoveAll(filepath.Join(c.data(0), "blocks"))) })
}

func TestABackupThatLacksTheFirstWarmStateKeepsTheWholeOne(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testABackupThatLacksTheFirstWarmStateKeepsTheWholeOne)
}

func testABackupThatLacksTheFirstWarmStateKeepsTheWholeOne(t *testing.T) {
	faketime.Parallel(t)
	checkWholeBackupOutlasts(t, loseFirstWarmState)
}

// loseFirstWarmState takes its checkpoint from a stopped node's ledger, and records the epochs around it as wanted.
func loseFirstWarmState(c *coldCluster, genesis *format.Genesis) {
	dir := filepath.Join(c.data(0), "ledger")
	l := fx.Must(ledger.Open(store.Options{Dir: dir, Logger: slog.New(slog.DiscardHandler)}, genesis))
	end := l.History.Chain().End()
	lost := codec.Encode(&epoch.Spans{{From: end - 1, To: l.History.Tip().Size()}})
	fx.Must(0, l.Close())
	db := fx.Must(pebble.Open(dir, &pebble.Options{}))
	fx.Must(0, db.DeleteRange([]byte("k"), binary.BigEndian.AppendUint64([]byte("k"), end+1), pebble.Sync))
	fx.Must(0, errors.Join(db.Set([]byte("w"), slices.Concat(lost, lost), pebble.Sync), db.Close()))
}

func checkWholeBackupOutlasts(t *testing.T, lose func(*coldCluster, *format.Genesis)) {
	c := startCold(t, 1, nil)
	job := c.backupJob()
	fx.Must(job.Make(c.ctx, job.Genesis.Amendment.Nodes))
	c.awaitCold(0, fx.Must(c.Client("alice").WriteFile(c.ctx, "/later", nil)).Epoch)
	c.CloseClient("alice")
	c.CloseClient("bob")
	c.Stop(0)
	lose(c, job.Genesis)
	c.Restart(0)

	newer := filepath.Join(job.Dir, "ledger")
	if _, err := job.Make(c.ctx, job.Genesis.Amendment.Nodes); !errors.Is(err, backup.ErrIncomplete) || !strings.Contains(err.Error(), "move "+newer+" aside") {
		t.Fatalf("the backup gave %v", err)
	}
	c.Stop(0)
	fx.Must(0, errors.Join(os.RemoveAll(newer), os.RemoveAll(c.data(0))))
	if restored := fx.Must(job.Restore(c.ctx, c.data(0))); restored.Missing > 0 {
		t.Errorf("the restore gave %+v", restored)
	}
	c.Restart(0)
	c.checkPast()
}

func TestUnvouchedHistoryExpiresBesideAColdSnapshot(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testUnvouchedHistoryExpiresBesideAColdSnapshot)
}

func testUnvouchedHistoryExpiresBesideAColdSnapshot(t *testing.T) {
	faketime.Parallel(t)
	c := startCold(t, 1, nil)
	alice := c.Client("alice")
	fx.Must(0, alice.AddSnapshot(c.ctx, "kept", fx.Must(alice.ViewAt(c.ctx, c.epochs[0]))))
	c.CloseClient("bob")
	fx.Must(0, alice.SetRetention(c.ctx, time.Second))
	alone := fx.Must(alice.WriteFile(c.ctx, "/busy", nil)).Epoch
	waitFor(c.ctx, t, "what has expired has left the ledger", func() bool {
		fx.Must(alice.WriteFile(c.ctx, "/busy", nil))
		return c.Frontend(0).Ledger.Pruner.PrunedTo() > alone
	})
	if got, _, err := fx.Must(alice.ViewSnapshot(c.ctx, "kept")).ReadFile(c.ctx, "/plan"); string(got) != "version 0" {
		t.Errorf("the snapshot reads %q: %v", got, err)
	}
}
