//go:build unix

package disks

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAFolderUnderTwoNamesIsUsedOnce(t *testing.T) {
	for _, same := range []string{"data", "first"} {
		dir := t.TempDir()
		c := Config{FS: vfs.Default, Home: filepath.Join(dir, "data", packsFolder), Logger: slog.New(slog.DiscardHandler)}
		c.Folders = []string{filepath.Join(dir, "first"), filepath.Join(dir, "second")}
		fx.Must(0, os.MkdirAll(c.Home, 0o700))
		fx.Must(0, os.Mkdir(c.Folders[0], 0o700))
		fx.Must(0, os.Symlink(same, c.Folders[1]))
		for _, folder := range c.Folders {
			fx.Must(0, Init(c.FS, folder, format.PublicKey{}))
		}
		s := fx.Must(Open(c))
		if len(s.working()) != 2 {
			t.Errorf("with a second name for %s, the disks are %+v", same, s.Disks())
		}
		fx.Must(0, s.Close())
	}
}
