//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// wantKernelSize checks the size by which the kernel ends reads, without having it ask the mount.
func wantKernelSize(t *testing.T, f *os.File, want int) {
	t.Helper()
	var cached unix.Statx_t
	check(t, unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
	if cached.Size != uint64(want) {
		t.Fatalf("the kernel takes the size for %d, want %d", cached.Size, want)
	}
}

func TestTheKernelKnowsTheNewestSizeWhenALockIsGranted(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "first")
	holder := open(t, a+"/f", os.O_RDWR)
	check(t, os.Rename(b+"/f", b+"/moved"))
	for _, text := range []string{"a longer one", "short"} {
		write(t, b+"/moved", text)
		check(t, flock(holder, unix.LOCK_EX))
		wantKernelSize(t, holder, len(text))
		check(t, flock(holder, unix.LOCK_UN))
	}
}

func TestTheKernelKnowsTheSizeThatWasSavedThroughAnotherDescriptor(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "the first version")
	older := open(t, a+"/f", os.O_RDONLY)
	write(t, b+"/f", "the other version")
	write(t, a+"/f", "short")
	wantKernelSize(t, older, len("short"))
}
