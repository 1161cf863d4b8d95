package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// expireAll returns once the first node has freed a block.
func expireAll(t *testing.T, c *inproc.Cluster, alice *client.Client) {
	must(t, alice.SetRetention(t.Context(), time.Second))
	for began := time.Now(); c.Stats(0).Blocks.Swept == 0; time.Sleep(200 * time.Millisecond) {
		fx.Must(alice.WriteFile(t.Context(), "/clock", nil))
		if time.Since(began) > 5*time.Minute {
			t.Fatal("nothing is freed")
		}
	}
}

func TestABackupKeepsNoByteOfAnExpiredVersion(t *testing.T) {
	faketime.Test(t, testABackupKeepsNoByteOfAnExpiredVersion)
}

func testABackupKeepsNoByteOfAnExpiredVersion(t *testing.T) {
	c, ctx := inproc.Start(t, 1), t.Context()
	j, alice := newJob(t, c), c.Client("alice")
	fx.Must(alice.WriteFile(ctx, "/stays", make([]byte, 20_000)))
	fx.Must(alice.WriteFile(ctx, "/secret", make([]byte, 500)))
	fx.Must(j.Make(ctx, j.Genesis.Amendment.Nodes))
	store := fx.Must(pack.Open(vfs.Default, filepath.Join(j.Dir, "blocks")))
	secret := fx.Must(store.Get(slices.MinFunc(slices.Collect(store.All()), func(a, b pack.Info) int { return a.Size - b.Size }).Hash))
	must(t, store.Close())

	fx.Must(alice.WriteFile(ctx, "/secret", nil))
	expireAll(t, c, alice)
	fx.Must(j.Make(ctx, j.Genesis.Amendment.Nodes))
	for _, name := range fx.Must(filepath.Glob(filepath.Join(j.Dir, "blocks", "*.pack1"))) {
		if bytes.Contains(fx.Must(os.ReadFile(name)), secret) {
			t.Errorf("%s still has it", name)
		}
	}
	if restored := fx.Must(j.Restore(ctx, t.TempDir())); restored.Missing != 0 {
		t.Errorf("it restores as %+v", restored)
	}
}

func TestABackupOutlastsAnExpiryWhileANodeIsDown(t *testing.T) {
	faketime.Test(t, testABackupOutlastsAnExpiryWhileANodeIsDown)
}

func testABackupOutlastsAnExpiryWhileANodeIsDown(t *testing.T) {
	c, ctx := inproc.Start(t, 3), t.Context()
	j, alice := newJob(t, c), c.Client("alice")
	const presentSize = 30_000
	fx.Must(alice.WriteFile(ctx, "/f", make([]byte, 500)))
	fx.Must(alice.WriteFile(ctx, "/f", make([]byte, presentSize)))
	c.Stop(2)
	var once sync.Once
	j.Patience = time.Minute
	j.Progress = func(bytes int64) {
		if bytes >= presentSize && bytes < presentSize+100 { // the present files come first
			once.Do(func() {
				expireAll(t, c, alice)
				for c.Stats(1).Blocks.Swept == 0 {
					time.Sleep(time.Second)
				}
			})
		}
	}
	if made, err := j.Make(ctx, j.Genesis.Amendment.Nodes[:2]); err != nil || made.Missing > 0 || c.Stats(0).Blocks.Swept == 0 {
		t.Errorf("the backup is %+v: %v", made, err)
	}
}
