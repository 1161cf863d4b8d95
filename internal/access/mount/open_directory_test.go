//go:build linux

package mount_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// The C library takes ENOENT from getdents for the end of a directory.
func TestAnOpenDirectoryThatAnotherMachineHasMovedIsNotListedAsEmpty(t *testing.T) {
	t.Parallel()
	for _, options := range []mount.Options{{}, {Stale: time.Nanosecond}} {
		a, b := twoMounts(t, options, mount.Options{})
		check(t, os.Mkdir(b+"/site", 0o755))
		write(t, b+"/site/page", "text")
		dir := open(t, a+"/site", os.O_RDONLY)
		check(t, os.Rename(b+"/site", b+"/moved"))
		for range 2 {
			_, err := unix.Getdents(int(dir.Fd()), make([]byte, 4096))
			wantErr(t, err, unix.ESTALE)
		}
	}
}
