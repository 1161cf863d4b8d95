package backup

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// The backup's index still has the pack's blocks, so they would not count as missing.
func TestARestoreFailsIfAPackBecomesUnreadable(t *testing.T) {
	disk := vfs.NewMem()
	block := []byte("block")
	written := fx.Must(pack.Open(disk, "/blocks"))
	fx.Must(0, errors.Join(written.Write([]pack.Block{{Hash: format.BlockHash(block), Data: block}}), written.Close()))

	reads := new(errorfs.Toggle)
	reads.Injector = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return syscall.EIO
		}
		return nil
	})
	source := fx.Must(pack.Open(readOnly{errorfs.Wrap(disk, reads)}, "/blocks"))
	defer source.Close()
	reads.On()

	j := &Job{Key: format.NewPrivateKey([32]byte{1}), Progress: func(int64) {}}
	var restored Summary
	err := j.restoreBlocks(t.Context(), source, t.TempDir(), 0, func(format.Hash) bool { return true }, &restored)
	if err == nil || !strings.Contains(err.Error(), "could no longer be read") {
		t.Errorf("it restores %d blocks of 1, and gives %v", restored.Blocks, err)
	}
}
