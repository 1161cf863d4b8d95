//go:build linux

package mount_test

import (
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAnOpenWithNoLookupLeavesOtherDescriptorsTheirVersion(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "old old")
	pinned := pin(t, a+"/f")
	earlier := open(t, pinned, os.O_RDONLY)
	write(t, b+"/f", "new new")
	wantFile(t, pinned, "new new")
	got := make([]byte, 7)
	_, err := earlier.ReadAt(got, 0)
	check(t, err)
	if string(got) != "old old" {
		openbug.Shown(t, "the earlier descriptor reads %q", got)
	}
}
