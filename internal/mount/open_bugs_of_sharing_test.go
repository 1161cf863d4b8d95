//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/mount"
)

// The last of 257 buffers cannot be read, so the call ends after the kernel's first request.
func TestASynchronousAppendOfManyBuffersCountsOnlySavedBytes(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "")
	unreadable, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	defer unix.Munmap(unreadable)
	var buffers [][]byte
	for range 256 {
		buffers = append(buffers, make([]byte, 16))
	}
	f := open(t, a+"/f", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	written, err := unix.Writev(int(f.Fd()), append(buffers, unreadable))
	check(t, err)
	if saved := lstat(t, b+"/f").Size; saved < int64(written) {
		openbug.Shown(t, "the call counted %d bytes, and %d are saved", written, saved)
	}
}

func TestATruncationWithNoLookupWorksAfterAnotherMachinesSave(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "first")
	f := open(t, a+"/f", os.O_RDWR)
	_, err := f.Read(make([]byte, 5))
	check(t, err)
	write(t, b+"/f", "second")
	err = os.Truncate(fmt.Sprintf("/proc/self/fd/%d", f.Fd()), 3)
	if errors.Is(err, unix.ESTALE) {
		openbug.Shown(t, "%v", err)
	}
	check(t, err)
}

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
