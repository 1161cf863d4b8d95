//go:build linux

package mount_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// A reader gets a file's bytes by the size that the kernel has, and never asks the mount for that.
type reader func(*testing.T, *os.File, int) string

var readers = map[string]reader{
	"sendfile": func(t *testing.T, f *os.File, _ int) string {
		copied := open(t, t.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
		_, err := unix.Sendfile(int(copied.Fd()), int(f.Fd()), new(int64), 1<<20)
		check(t, err)
		text, err := os.ReadFile(copied.Name())
		check(t, err)
		return string(text)
	},
	"pread within the old size": func(t *testing.T, f *os.File, most int) string {
		text := make([]byte, most)
		size, err := unix.Pread(int(f.Fd()), text, 0)
		check(t, err)
		return string(text[:size])
	},
}

func TestAFileThatGrowsOrShrinksIsReadWholeOnceALockIsGranted(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	page := os.Getpagesize()
	for name, read := range readers {
		write(t, b+"/f", "first")
		holder := open(t, a+"/f", os.O_RDWR)
		check(t, os.Rename(b+"/f", b+"/"+name))
		last := 0
		for i, size := range []int{12, 5, 40*page + 1, 2 * page, page + 7, 0, page, 1} {
			text := strings.Repeat(string(rune('a'+i)), size)
			write(t, b+"/"+name, text)
			check(t, flock(holder, unix.LOCK_EX))
			if got := read(t, holder, max(last, size)); got != text {
				t.Fatalf("%s gives %d bytes of a file that has gone from %d to %d", name, len(got), last, size)
			}
			check(t, flock(holder, unix.LOCK_UN))
			last = size
		}
	}
}

// The kernel has several reads under way by the time that it comes to the new end.
func TestALargeFileThatShrinksUnderALockIsNotPadded(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	const large = 6 << 20
	text := make([]byte, large)
	rand.Read(text)
	write(t, b+"/f", "")
	holder := open(t, a+"/f", os.O_RDWR)
	for i := range 20 {
		for _, size := range []int{large, large/2 + 10_001*i} {
			check(t, os.WriteFile(b+"/f", text[:size], 0))
			check(t, flock(holder, unix.LOCK_EX))
			got := 0
			for piece, n := make([]byte, 64<<10), 1; n > 0; got += n {
				var err error
				n, err = unix.Pread(int(holder.Fd()), piece, int64(got))
				check(t, err)
			}
			if got != size {
				t.Fatalf("a file of %d bytes reads as %d", size, got)
			}
			check(t, flock(holder, unix.LOCK_UN))
		}
	}
}

// Each write makes the kernel ignore the size in most answers that are under way.
func TestAFileThatShrinksIsNotPaddedWhileAnotherThreadWritesAcrossTheLock(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	const large = 1 << 18
	for name, read := range readers {
		for i := range 10 {
			file := fmt.Sprint("/", name, i)
			write(t, b+file, strings.Repeat("x", large))
			holder := open(t, a+file, os.O_RDWR)
			size := 1 + 4096*i + i%2*4095
			check(t, os.Truncate(b+file, int64(size)))
			var stop atomic.Bool
			var writer errgroup.Group
			writer.Go(func() (err error) {
				for err == nil && !stop.Load() {
					_, err = holder.WriteAt([]byte("x"), 0)
				}
				return err
			})
			check(t, flock(holder, unix.LOCK_EX))
			got := read(t, holder, large)
			stop.Store(true)
			check(t, writer.Wait())
			if got != strings.Repeat("x", size) {
				t.Fatalf("%s gives %d bytes of a file of %d", name, len(got), size)
			}
			check(t, holder.Close())
		}
	}
}

func TestALockOnAFileThatHasShrunkFailsOnceTheMountIsCovered(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "the first version")
	root := open(t, a, os.O_RDONLY)
	holder := open(t, a+"/f", os.O_RDWR)
	if err := unix.Mount("cover", a, "tmpfs", 0, ""); err != nil {
		t.Skip("cannot cover the mount:", err)
	}
	defer func() { check(t, unix.Unmount(a, 0)) }()
	write(t, b+"/f", "short")
	wantErr(t, flock(holder, unix.LOCK_EX), unix.ESTALE)
	_, err := unix.Pread(int(holder.Fd()), make([]byte, 10), 0)
	wantErr(t, err, unix.EIO)
	wantFile(t, fmt.Sprintf("/proc/self/fd/%d/f", root.Fd()), "short")
}

func TestAnAppendByFlagLeavesNoHoleInAFileThatHasShrunk(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "the first version;")
	holder := open(t, a+"/f", os.O_RDWR)
	write(t, b+"/f", "short;")
	check(t, flock(holder, unix.LOCK_EX))
	check(t, appendByFlag(holder, "ours;"))
	check(t, holder.Close())
	wantFile(t, b+"/f", "short;ours;")
}

func appendByFlag(f *os.File, text string) error {
	_, err := unix.Pwritev2(int(f.Fd()), [][]byte{[]byte(text)}, 0, unix.RWF_APPEND)
	return err
}

func TestADescriptorIsReadToTheSizeThatWasSavedThroughAnother(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "the first version")
	older := open(t, a+"/f", os.O_RDONLY)
	write(t, b+"/f", "the other version")
	write(t, a+"/f", "short")
	if got := readers["sendfile"](t, older, 0); got != "short" {
		t.Errorf("sendfile gives %q", got)
	}
}
