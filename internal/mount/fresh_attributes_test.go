//go:build linux

package mount_test

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/mount"
)

func TestAStatShowsAnotherMachinesChmodWhileOthersStatTheFile(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/stamp", "")
	var others sync.WaitGroup
	var done atomic.Bool
	defer others.Wait()
	defer done.Store(true)
	for range 3 {
		others.Go(func() {
			for !done.Load() {
				os.Stat(a + "/stamp")
			}
		})
	}
	for i := range fs.FileMode(60) {
		mode := 0o600 | i
		check(t, os.Chmod(b+"/stamp", mode))
		if got := lstat(t, a+"/stamp").Mode & 0o777; got != uint32(mode) {
			t.Fatalf("after chmod %o, stat shows %o", uint32(mode), got)
		}
	}
}
