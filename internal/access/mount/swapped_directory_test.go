//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// swappedDirectory opens /out on one mount. Another then puts a tree with the same names in its place.
func swappedDirectory(t *testing.T, options mount.Options, flags int) (old int, a, b string) {
	a, b = twoMounts(t, options, mount.Options{})
	for _, tree := range []string{"/out", "/new"} {
		check(t, os.MkdirAll(b+tree+"/sub", 0o755))
		for _, name := range []string{"/f", "/g", "/h", "/sub/f", tree} {
			write(t, b+tree+name, tree)
		}
	}
	write(t, b+"/other", "other")
	old = int(open(t, a+"/out", flags).Fd())
	check(t, os.Rename(b+"/out", b+"/old"))
	check(t, os.Rename(b+"/new", b+"/out"))
	return old, a, b
}

const listAll = `find . -printf '%p %y %m %s %n %T@\n' | sort`

// callsIn has a call of each kind that takes a directory.
func callsIn(dir, root string) map[string]func() error {
	return map[string]func() error{
		"unlink":       func() error { return unix.Unlink(dir + "/f") },
		"unlink below": func() error { return unix.Unlink(dir + "/sub/f") },
		"rename from":  func() error { return unix.Rename(dir+"/g", root+"/taken") },
		"rename to":    func() error { return unix.Rename(root+"/other", dir+"/other") },
		"link":         func() error { return unix.Link(dir+"/h", dir+"/link") },
		"mkdir":        func() error { return unix.Mkdir(dir+"/dir", 0o755) },
		"symlink":      func() error { return unix.Symlink("f", dir+"/symlink") },
		"create":       func() error { return os.WriteFile(dir+"/made", nil, 0o644) },
		"overwrite":    func() error { return os.WriteFile(dir+"/h", []byte("written"), 0o644) },
		"chmod":        func() error { return unix.Chmod(dir, 0o700) },
	}
}

// The mount is told of no O_PATH descriptor, just as of no working directory.
func TestADirectoryFollowsARenameAndNeverReachesWhatTookItsName(t *testing.T) {
	modes := map[string]mount.Options{"default": {}, "stale": {Stale: time.Minute}, "writeback": {Writeback: true}}
	for mode, options := range modes {
		for how, flags := range map[string]int{"open": os.O_RDONLY, "O_PATH": unix.O_PATH} {
			t.Run(mode+" "+how, func(t *testing.T) {
				old, a, b := swappedDirectory(t, options, flags)
				// Changes by path reach the new tree. With Writeback they also get it a lease.
				for range 10 {
					write(t, a+"/out/made", "")
					check(t, os.Remove(a+"/out/made"))
				}
				check(t, fsync(a))
				before := run(t, b+"/out", listAll)
				for name, call := range callsIn(fmt.Sprint("/proc/self/fd/", old), a) {
					if err := call(); err != nil && (options.Stale == 0 || !errors.Is(err, unix.ESTALE)) {
						t.Errorf("%s: %v", name, err)
					}
				}
				check(t, fsync(a))
				if after := run(t, b+"/out", listAll); after != before {
					t.Errorf("the new tree was\n%s\nand is\n%s", before, after)
				}
				if names := run(t, b+"/old", "echo * sub/*"); options.Stale == 0 && names != "dir h link made other out sub symlink sub/*" {
					t.Errorf("the old tree has %s", names)
				}
			})
		}
	}
}

func TestAnOpenDirectoryShowsNoFileOfATreeThatHasTakenItsPlace(t *testing.T) {
	old, _, b := swappedDirectory(t, mount.Options{}, os.O_RDONLY)
	entries := make([]byte, 4096)
	size, err := unix.Getdents(old, entries)
	check(t, err)
	if _, _, names := unix.ParseDirent(entries[:size], -1, nil); !slices.Contains(names, "out") || slices.Contains(names, "new") {
		t.Errorf("it lists %q", names)
	}
	var shown unix.Stat_t
	check(t, unix.Fstatat(old, "f", &shown, 0))
	if shown.Ino != lstat(t, b+"/old/f").Ino {
		t.Error("it does not show the old tree's file")
	}
}

func TestAWorkingDirectoryFollowsItsAncestorsAndEndsWithItsRemoval(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, "mkdir -p top/cwd far")
	run(t, a+"/top/cwd", `a=`+a+` b=`+b+`
		mv $b/top $b/renamed; test -d $a/renamed; test "$(env pwd -P)" = $a/renamed/cwd
		mv $b/renamed $b/far/moved; mkdir -p $b/top/cwd; echo decoy >$b/top/cwd/f
		echo mine >f; test "$(cat $b/far/moved/cwd/f $b/top/cwd/f | xargs)" = "mine decoy"
		exec 3>unsaved; test -f $a/far/moved/cwd/unsaved; exec 3>&-
		rm -r $b/far/moved/cwd; mv $b/top/cwd $b/far/moved/
		test -z "$(ls)"; rm -f f; if touch g; then exit 1; fi
		test "$(ls $b/far/moved/cwd)" = f`)
}

// The kernel cannot move its own record of a directory during a rename, nor below itself.
func TestADirectoryThatAnotherMachineHasMovedCanBeUsedAtOnce(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, a, "mkdir -p x/dir/sub y z outer/inner")
	inner := int(open(t, a+"/outer/inner", unix.O_PATH).Fd())
	run(t, b, "mv x/dir y/; mv outer/inner .; mv outer inner/")
	check(t, unix.Rename(a+"/y/dir", a+"/z/dir"))
	check(t, unix.Rename(a+"/z/dir/sub", a+"/sub"))
	check(t, unix.Mkdirat(inner, "outer/made", 0o755))
	lstat(t, b+"/inner/outer/made")
}

func TestANewFileIsNotSavedInWhatHasReplacedItsRemovedDirectory(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, "mkdir dir")
	file := open(t, a+"/dir/f", os.O_WRONLY|os.O_CREATE)
	writeAt(t, file, "text", 0)
	check(t, errors.Join(os.Remove(b+"/dir"), os.Mkdir(b+"/dir", 0o755)))
	wantErr(t, file.Close(), unix.ENOENT)
	wantNothing(t, b+"/dir/f")
}

func TestARemovalByPathReachesATreeThatHasReplacedAnOpenDirectory(t *testing.T) {
	for _, options := range []mount.Options{{}, {Stale: time.Minute}} {
		for _, name := range []string{"/f", "/sub/f"} {
			_, a, b := swappedDirectory(t, options, os.O_RDONLY)
			check(t, unix.Unlink(a+"/out"+name))
			wantNothing(t, b+"/out"+name)
			wantFile(t, b+"/old"+name, "/out")
		}
	}
}

func TestAWriteByPathReachesATreeThatHasReplacedAnOpenDirectory(t *testing.T) {
	for _, options := range []mount.Options{{}, {Stale: time.Minute}} {
		_, a, b := swappedDirectory(t, options, os.O_RDONLY)
		write(t, a+"/out/sub/f", "written")
		wantFile(t, b+"/out/sub/f", "written")
	}
}

func TestAnOpenFileCanBeReopenedBelowAnOpenDirectoryThatHasMoved(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, "mkdir run && touch run/log")
	open(t, a+"/run", os.O_RDONLY)
	log := open(t, a+"/run/log", os.O_WRONLY|os.O_APPEND)
	check(t, os.Rename(b+"/run", b+"/moved"))
	run(t, "/", fmt.Sprintf("echo line >>/proc/%d/fd/%d", os.Getpid(), log.Fd()))
	wantFile(t, b+"/moved/log", "line\n")
}

// The kernel forgets the node under the old name while the lookup of the new one is under way.
func TestADirectoryThatKeepsBeingRenamedIsNeverStale(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, "mkdir 0")
	for i := range 50 {
		from, to := fmt.Sprint("/", i), fmt.Sprint("/", i+1)
		check(t, os.Rename(b+from, b+to))
		var old sync.WaitGroup
		old.Go(func() { os.Stat(a + from) })
		_, err := os.ReadDir(a + to)
		old.Wait()
		check(t, err)
	}
}
