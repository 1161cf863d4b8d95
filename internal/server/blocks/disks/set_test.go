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
	"forkguard.dev/forkguard/internal/server/blocks/pack"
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

func TestADiskWithTheBlocksOfAnotherOriginStaysOutAndWhole(t *testing.T) {
	c := Config{FS: vfs.NewMem(), Home: "/home", Folders: []string{"/disk"}, Logger: slog.New(slog.DiscardHandler)}
	fx.Must(0, c.FS.MkdirAll("/disk", 0o700))
	fx.Must(0, Init(c.FS, "/disk", format.PublicKey{}))
	block := pack.Block{Hash: format.BlockHash([]byte("later")), Data: []byte("later")}
	for i, step := range []struct {
		origin    Origin
		takenOver []Origin
		isUsed    bool
	}{
		{2, nil, true}, // it is empty
		{0, nil, true},
		{2, nil, false}, // a restore
		{2, []Origin{4}, false},
		{0, nil, true}, // which is undone
		{4, []Origin{0}, true},
		{4, nil, true},
		{0, nil, false},
	} {
		c.Origin, c.TakenOver = step.origin, step.takenOver
		s := fx.Must(Open(c))
		if i == 1 {
			fx.Must(0, s.Put([]pack.Block{block}))
		}
		if s.Whole() != step.isUsed || s.Has(block.Hash) != (step.isUsed && i > 0) {
			t.Errorf("in step %d the disks are %+v", i, s.Disks())
		}
		fx.Must(0, s.Close())
	}
}
