//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestALookBesideALargerSizeFailsNoEdit(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "012")
	alice := open(t, a+"/f", os.O_RDWR)
	check(t, appendTo(b+"/f", "3"))
	check(t, alice.Truncate(5))
	check(t, os.Truncate(b+"/f", 6))
	writeAt(t, alice, "A", 0)
	lstat(t, a+"/f")
	bob := open(t, b+"/f", os.O_RDWR)
	check(t, flock(bob, unix.LOCK_EX))
	writeAt(t, bob, "B", 1)
	check(t, bob.Close())
	check(t, alice.Close())
	wantFile(t, b+"/f", "AB23\x00\x00")
}
