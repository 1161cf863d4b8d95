package pack

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A crampedDisk says that it has so many bytes free.
type crampedDisk struct {
	vfs.FS
	free uint64
}

func (d crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free}, nil
}

func TestCompactionBeginsNoCopyThatWouldFillTheDisk(t *testing.T) {
	const size = 10_000
	s := mustOpen(t, crampedDisk{vfs.NewMem(), 3 * size})
	defer s.Close()
	blocks := newBlocks(5, size)
	must(t, s.Put(blocks))
	for i, want := range []int{0, 0, 2 * size} {
		s.Drop(blocks[i].Hash, time.Now().Add(time.Hour))
		copied := 0
		must(t, s.Compact(t.Context(), func(_ context.Context, n int) error { copied += n; return nil }))
		if live := blocks[i+1:]; copied != want || lost(t, s, live) > 0 {
			t.Fatalf("with %d live blocks, %d bytes were copied, not %d, or some were lost", len(live), copied, want)
		}
	}
}
