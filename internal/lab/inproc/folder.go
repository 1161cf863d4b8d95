package inproc

import (
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/sys/bubble"
	"forkguard.dev/forkguard/internal/sys/diskspace"
)

// newFolder returns one for a cluster's nodes and homes. In fake time a sync takes no time, so a disk
// would show nothing and cost a third of the CPU. The folder is then in memory, if the system has room there.
func newFolder(t testing.TB) string {
	const memory = "/dev/shm"
	if free, _ := diskspace.Of(memory); !bubble.Inside() || free < 4<<30 {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memory, "forkguard-test")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}
