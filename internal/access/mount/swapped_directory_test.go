//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// swappedDirectory opens /out on one mount. Another then puts a tree with the same names in its place.
func swappedDirectory(t *testing.T, options mount.Options) (old int, a, b string) {
	a, b = twoMounts(t, options, mount.Options{})
	for _, tree := range []string{"/out", "/new"} {
		check(t, os.MkdirAll(b+tree+"/sub", 0o755))
		write(t, b+tree+"/f", tree)
		write(t, b+tree+"/sub/f", tree)
	}
	write(t, b+"/other", "other")
	old = int(open(t, a+"/out", os.O_RDONLY).Fd())
	check(t, os.Rename(b+"/out", b+"/old"))
	check(t, os.Rename(b+"/new", b+"/out"))
	return old, a, b
}

func TestAnOpenDirectoryDestroysNothingInATreeThatHasTakenItsPlace(t *testing.T) {
	t.Parallel()
	for _, options := range []mount.Options{{}, {Stale: time.Minute}, {Writeback: true}} {
		old, a, b := swappedDirectory(t, options)
		wantRefusals := func() {
			wantErr(t, unix.Unlinkat(old, "f", 0), unix.ESTALE)
			wantErr(t, unix.Unlinkat(old, "sub/f", 0), unix.ESTALE)
			wantErr(t, unix.Renameat(old, "f", unix.AT_FDCWD, a+"/taken"), unix.ESTALE)
			wantErr(t, unix.Renameat(unix.AT_FDCWD, a+"/other", old, "f"), unix.ESTALE)
			_, err := unix.Openat(old, "sub", unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
			wantErr(t, err, unix.ESTALE)
			for _, name := range []string{"f", "sub/f"} {
				_, err = unix.Openat(old, name, unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0)
				wantErr(t, err, unix.ESTALE)
			}
			wantErr(t, unix.Fstat(old, new(unix.Stat_t)), unix.ESTALE)
		}
		wantRefusals()
		// Changes by path reach the new tree. With Writeback they also get it a lease.
		for range 10 {
			write(t, a+"/out/made", "")
			check(t, os.Remove(a+"/out/made"))
		}
		wantRefusals()
		wantFile(t, b+"/out/f", "/new")
		wantFile(t, b+"/out/sub/f", "/new")
		check(t, os.RemoveAll(a+"/out"))
	}
}

func TestARemovalByPathReachesATreeThatHasReplacedAnOpenDirectory(t *testing.T) {
	t.Parallel()
	for _, options := range []mount.Options{{}, {Stale: time.Minute}} {
		for _, name := range []string{"/f", "/sub/f"} {
			_, a, b := swappedDirectory(t, options)
			check(t, unix.Unlink(a+"/out"+name))
			wantNothing(t, b+"/out"+name)
			wantFile(t, b+"/old"+name, "/out")
		}
	}
}

func TestAWriteByPathReachesATreeThatHasReplacedAnOpenDirectory(t *testing.T) {
	t.Parallel()
	for _, options := range []mount.Options{{}, {Stale: time.Minute}} {
		_, a, b := swappedDirectory(t, options)
		write(t, a+"/out/sub/f", "written")
		wantFile(t, b+"/out/sub/f", "written")
	}
}

func TestAnOpenFileCanBeReopenedBelowAnOpenDirectoryThatHasMoved(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, "mkdir run && touch run/log")
	open(t, a+"/run", os.O_RDONLY)
	log := open(t, a+"/run/log", os.O_WRONLY|os.O_APPEND)
	check(t, os.Rename(b+"/run", b+"/moved"))
	run(t, "/", fmt.Sprintf("echo line >>/proc/%d/fd/%d", os.Getpid(), log.Fd()))
	wantFile(t, b+"/moved/log", "line\n")
}

func TestAnOpenDirectoryShowsNoFileOfATreeThatHasTakenItsPlace(t *testing.T) {
	openbug.Expect(t)
	old, _, b := swappedDirectory(t, mount.Options{})
	var shown unix.Stat_t
	err := unix.Fstatat(old, "f", &shown, 0)
	if err == nil && shown.Ino == lstat(t, b+"/out/f").Ino {
		openbug.Shown(t, "it shows the new tree's file")
	}
}

// The mount is told of no O_PATH descriptor, and of no working directory.
func TestARemovalFromADirectoryThatIsNotOpenSparesATreeThatHasTakenItsPlace(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, "mkdir out new && touch out/f out/g new/f new/g")
	old := int(open(t, a+"/out", unix.O_PATH).Fd())
	t.Chdir(a + "/out")
	run(t, b, "mv out old && mv new out")
	byDescriptor := unix.Unlinkat(old, "f", 0)
	byWorkingDirectory := unix.Unlink("g")
	left, err := os.ReadDir(b + "/out")
	check(t, err)
	if len(left) < 2 {
		openbug.Shown(t, "the new tree has %d of its 2 files; the removals gave %v and %v", len(left), byDescriptor, byWorkingDirectory)
	}
}
