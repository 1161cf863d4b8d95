package backup_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/server/node"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// newJob returns a job with the key of the first node.
func newJob(t *testing.T, c *inproc.Cluster) *backup.Job {
	j := &backup.Job{Dir: t.TempDir(), Genesis: new(format.Genesis), Progress: func(int64) {}}
	must(t, codec.Decode(c.Genesis, j.Genesis))
	var err error
	j.Key, err = node.ReadKey(filepath.Join(c.NodeDir(0), "key"))
	must(t, err)
	return j
}

func TestABackupIsNotReplacedByAnotherHistory(t *testing.T) {
	c, ctx := inproc.Start(t, 1), patient(t)
	j := newJob(t, c)
	nodes, old := j.Genesis.Amendment.Nodes, filepath.Join(t.TempDir(), "old")
	c.Stop(0)
	must(t, exec.Command("cp", "-a", c.NodeDir(0), old).Run())
	c.Restart(0)
	_, err := c.Client("alice").WriteFile(ctx, "/f", make([]byte, 100<<10))
	must(t, err)
	c.CloseClient("alice")
	good, err := j.Make(ctx, nodes)
	must(t, err)

	c.Stop(0)
	must(t, os.RemoveAll(c.NodeDir(0)))
	must(t, os.Rename(old, c.NodeDir(0)))
	c.Restart(0)
	// The other history is shorter at first, and in the end longer.
	for longer := false; !longer; {
		longer = c.Stats(0).Frontend.Size > good.Size
		_, err := c.Client("bob").WriteFile(ctx, "/other", nil)
		must(t, err)
		if _, err := j.Make(ctx, nodes); err == nil || !strings.Contains(err.Error(), "does not go on from") {
			t.Fatalf("a backup of another history gave %v", err)
		}
	}
	restored, err := j.Restore(ctx, filepath.Join(t.TempDir(), "data"))
	must(t, err)
	if restored != good {
		t.Errorf("the backup was %+v, and restores as %+v", good, restored)
	}
}

// A file is replaced again and again, with a snapshot in between, and then all that history expires.
// The ledger still leads from a checkpoint to the snapshot through the versions before it.
func TestABackupHoldsWhatIsServedAndNoMore(t *testing.T) {
	faketime.Test(t, testABackupHoldsWhatIsServedAndNoMore)
}

func testABackupHoldsWhatIsServedAndNoMore(t *testing.T) {
	c, ctx := inproc.Start(t, 1), patient(t)
	j, alice := newJob(t, c), c.Client("alice")
	_, err := alice.Apply(ctx, client.Mkdir("/d", client.Attr{}))
	must(t, err)
	for version := range 12 {
		_, err := alice.WriteFile(ctx, "/d/f", []byte{byte(version)})
		must(t, err)
		if version == 10 {
			view, err := alice.View(ctx)
			must(t, err)
			must(t, alice.AddSnapshot(ctx, "kept", view))
		}
	}
	must(t, alice.SetRetention(ctx, time.Second))
	for end := c.Stats(0).Frontend.Size; c.Stats(0).Frontend.Horizon <= end; time.Sleep(100 * time.Millisecond) {
		_, err := alice.WriteFile(ctx, "/clock", nil)
		must(t, err)
	}
	made, err := j.Make(ctx, j.Genesis.Amendment.Nodes)
	must(t, err)
	if made.Blocks != 2 || made.Missing != 0 {
		t.Fatalf("the backup is %+v, where the snapshot and the present have a block each", made)
	}

	must(t, os.RemoveAll(filepath.Join(j.Dir, "blocks")))
	restored, err := j.Restore(ctx, filepath.Join(t.TempDir(), "data"))
	must(t, err)
	if restored.Missing != 2 {
		t.Errorf("a backup that has lost both blocks restores as %+v", restored)
	}
}

func TestABackupThatFindsADamagedBlockSaysSoAndFetchesIt(t *testing.T) {
	faketime.Run(t, "in a pack that is compacted", func(t *testing.T) { testDamagedBlock(t, 1000) })
	faketime.Run(t, "in a pack that stays", func(t *testing.T) { testDamagedBlock(t, 1) })
}

func testDamagedBlock(t *testing.T, garbageSize int) {
	c, ctx := inproc.Start(t, 1), patient(t)
	j := newJob(t, c)
	nodes := j.Genesis.Amendment.Nodes
	_, err := c.Client("alice").WriteFile(ctx, "/f", make([]byte, 200))
	must(t, err)
	_, err = j.Make(ctx, nodes)
	must(t, err)

	// Put the file's block in one pack with garbage, and damage it there.
	dir := filepath.Join(j.Dir, "blocks")
	store := fx.Must(pack.Open(vfs.Default, dir))
	live := slices.Collect(store.All())[0].Hash
	block := fx.Must(store.Get(live))
	must(t, errors.Join(store.Close(), os.RemoveAll(dir)))
	garbage := make([]byte, garbageSize)
	store = fx.Must(pack.Open(vfs.Default, dir))
	must(t, store.Write([]pack.Block{{Hash: live, Data: block}, {Hash: format.BlockHash(garbage), Data: garbage}}))
	must(t, store.Close())
	file := filepath.Join(dir, "1.pack1")
	damaged := fx.Must(os.ReadFile(file))
	damaged[bytes.Index(damaged, block)]++
	must(t, os.WriteFile(file, damaged, 0o600))
	must(t, os.Chtimes(file, time.Time{}, time.Now().Add(-time.Hour)))

	if made, err := j.Make(ctx, nodes); err != nil || made.Damaged != 1 {
		t.Errorf("the backup that finds the block is %+v: %v", made, err)
	}
	if restored := fx.Must(j.Restore(ctx, t.TempDir())); restored.Blocks != 1 || restored.Missing != 0 {
		t.Errorf("it restores as %+v", restored)
	}
}

func TestABackupWhoseLedgerIsGoneDoesNotRestoreAsAnEmptyFileSystem(t *testing.T) {
	faketime.Test(t, testABackupWhoseLedgerIsGoneDoesNotRestoreAsAnEmptyFileSystem)
}

func testABackupWhoseLedgerIsGoneDoesNotRestoreAsAnEmptyFileSystem(t *testing.T) {
	c, ctx := inproc.Start(t, 1), patient(t)
	j := newJob(t, c)
	_, err := j.Make(ctx, j.Genesis.Amendment.Nodes)
	must(t, err)
	ledger := filepath.Join(j.Dir, "ledger")
	must(t, os.RemoveAll(ledger))
	must(t, os.Mkdir(ledger, 0o700))

	data := t.TempDir()
	if restored, err := j.Restore(ctx, data); err == nil {
		t.Errorf("it restores as %+v", restored)
	}
	if left, _ := os.ReadDir(data); len(left) > 0 {
		t.Errorf("the next restore would find %v in its way", left)
	}
}

// The last step fails, as if the restore had been killed just before it.
func TestANodeDoesNotStartFromAnInterruptedRestore(t *testing.T) {
	faketime.Test(t, testANodeDoesNotStartFromAnInterruptedRestore)
}

func testANodeDoesNotStartFromAnInterruptedRestore(t *testing.T) {
	c, ctx := inproc.Start(t, 1), patient(t)
	j := newJob(t, c)
	_, err := c.Client("alice").WriteFile(ctx, "/f", []byte("saved"))
	must(t, err)
	_, err = j.Make(ctx, j.Genesis.Amendment.Nodes)
	must(t, err)
	c.CloseClient("alice")
	c.Stop(0)

	data := t.TempDir()
	obstacle := filepath.Join(data, "ledger")
	j.Progress = func(int64) { must(t, os.WriteFile(obstacle, nil, 0o600)) }
	if _, err := j.Restore(ctx, data); err == nil {
		t.Fatal("the restore was not interrupted")
	}
	must(t, os.Remove(obstacle))
	wantNoStart(t, c, data)
}

// That is a restore's first step, and a long one.
func TestANodeDoesNotStartFromARestoreThatWasKilledWhileItCopiedTheLedger(t *testing.T) {
	faketime.Test(t, testANodeDoesNotStartFromARestoreThatWasKilledWhileItCopiedTheLedger)
}

func testANodeDoesNotStartFromARestoreThatWasKilledWhileItCopiedTheLedger(t *testing.T) {
	c := inproc.Start(t, 1)
	c.Stop(0)
	must(t, os.Remove(filepath.Join(c.NodeDir(0), "membership"))) // as on a new machine, which has only the key
	data := t.TempDir()
	must(t, os.Mkdir(filepath.Join(data, "ledger.copy"), 0o700))
	wantNoStart(t, c, data)
}

func wantNoStart(t *testing.T, c *inproc.Cluster, data string) {
	t.Helper()
	listener, err := faketime.Listen()
	must(t, err)
	n, err := node.Start(node.Config{KeyFile: filepath.Join(c.NodeDir(0), "key"), DataDir: data, Genesis: c.Genesis, Listener: listener})
	if err == nil {
		must(t, n.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "was interrupted") {
		t.Errorf("starting gives %v", err)
	}
}
