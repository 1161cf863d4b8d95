//go:build linux

package mount_test

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
)

// This fails if the kernel is let to keep a changed name for even a moment, as a probe for covers needs.
func TestNoStatShowsTheVersionThatADescriptorKeeps(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "")
	const edits, threads, calls = 100, 4, 20
	var old atomic.Int64
	for size := 1; size <= edits; size++ {
		reader, err := os.Open(a + "/f")
		check(t, err)
		write(t, b+"/f", strings.Repeat("ab"[size%2:][:1], size))
		var looking sync.WaitGroup
		for range threads {
			looking.Go(func() {
				for range calls {
					if info, err := os.Stat(a + "/f"); err != nil {
						t.Error(err)
					} else if info.Size() != int64(size) {
						old.Add(1)
					}
				}
			})
			// Calls that begin together all wait for their lookups. A later one can miss its own.
			for range size % 5 {
				os.Stat(b)
			}
		}
		looking.Wait()
		check(t, reader.Close())
	}
	if old.Load() > 0 {
		t.Errorf("%d of %d calls showed the size from before an edit that had ended", old.Load(), edits*threads*calls)
	}
}
