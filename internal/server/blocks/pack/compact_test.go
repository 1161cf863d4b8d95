package pack

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestACopyThatRanOutOfRoomIsDeleted(t *testing.T) {
	disk := &crampedDisk{free: 1 << 20}
	disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if disk.free == 0 && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	s := mustOpen(t, disk)
	defer s.Close()
	blocks := newBlocks(6, 10_000)
	must(t, s.Put(blocks))
	for _, b := range blocks[:2] {
		s.Drop(b.Hash, time.Now().Add(time.Hour))
	}
	_, before := s.Usage()
	copied := 0
	must(t, s.Compact(t.Context(), func(context.Context, int) error {
		if copied++; copied == 3 {
			disk.free = 0
		}
		return nil
	}))
	if _, after := s.Usage(); after != before || lost(t, s, blocks[2:]) > 0 {
		t.Errorf("the packs went from %d bytes to %d, or blocks were lost", before, after)
	}
}
