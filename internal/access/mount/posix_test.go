//go:build linux

package mount_test

import (
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// The tests in this file are of the corners that conformance suites look into.

// as runs do with another user's rights to files.
func as(user int, do func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	unix.Setfsgid(user)
	unix.Setfsuid(user)
	defer unix.Setfsgid(0)
	defer unix.Setfsuid(0)
	return do()
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("acts as several users")
	}
}

func lstat(t *testing.T, path string) (st unix.Stat_t) {
	t.Helper()
	check(t, unix.Lstat(path, &st))
	return st
}

// eachMode runs a test on a new mount in every mode. Root's mounts let other users in.
func eachMode(t *testing.T, test func(t *testing.T, root, other string)) {
	eachModeWith(t, os.Geteuid() == 0, test)
}

func eachModeWith(t *testing.T, allowOther bool, test func(t *testing.T, root, other string)) {
	for mode, options := range modes {
		options.AllowOther = allowOther
		t.Run(mode, func(t *testing.T) {
			root, other := twoMounts(t, options, mount.Options{})
			test(t, root, other)
		})
	}
}

func TestStrangerDropsSetuidOnlyByWriting(t *testing.T) {
	needRoot(t)
	test := func(t *testing.T, root, _ string) {
		name := root + "/f"
		check(t, errors.Join(unix.Mknod(name, unix.S_IFREG, 0), unix.Chmod(name, 0o4777)))
		wantErr(t, as(1000, func() error { return unix.Chown(name, -1, -1) }), unix.EPERM)
		reader := int(open(t, name, os.O_RDONLY).Fd())
		wantErr(t, as(1000, func() error { return unix.Fchown(reader, -1, -1) }), unix.EPERM)
		// While the file is open for writing, the same request may also come before a write.
		fd := int(open(t, name, os.O_WRONLY).Fd())
		for _, chown := range []func() error{
			func() error { return unix.Chown(name, -1, -1) },
			func() error { return unix.Fchown(fd, -1, -1) },
		} {
			if err := as(1000, chown); err != nil {
				wantErr(t, err, unix.EPERM)
			}
		}
		if mode := lstat(t, name).Mode & 0o7777; mode != 0o4777 {
			t.Fatalf("after chown the mode is %o", mode)
		}
		check(t, as(1000, func() error { _, err := unix.Write(fd, []byte("x")); return err }))
		if mode := lstat(t, name).Mode & 0o7777; mode != 0o777 {
			t.Fatalf("after a write the mode is %o", mode)
		}
	}
	t.Run("shared", func(t *testing.T) { eachModeWith(t, true, test) })
	t.Run("private", func(t *testing.T) { eachModeWith(t, false, test) })
}

// Setgid without group execute is no privilege, and a member of the group keeps it.
func TestOutsiderDropsSetgid(t *testing.T) {
	needRoot(t)
	eachMode(t, func(t *testing.T, root, _ string) {
		name := root + "/f"
		fd := int(open(t, name, os.O_CREATE|os.O_WRONLY).Fd())
		for group, want := range map[int]uint32{1000: 0o2666, 1001: 0o666} {
			for _, change := range []func() error{
				func() error { _, err := unix.Write(fd, []byte("x")); return err },
				func() error { return unix.Truncate(name, 0) },
				func() error { return unix.Chown(name, 1000, -1) },
			} {
				check(t, errors.Join(unix.Chown(name, 1000, group), unix.Chmod(name, 0o2666), as(1000, change)))
				if mode := lstat(t, name).Mode & 0o7777; mode != want {
					t.Errorf("in group %d the mode is %o, want %o", group, mode, want)
				}
			}
		}
	})
}

func TestCreateChangesItsDirectoryAtOnce(t *testing.T) {
	eachMode(t, func(t *testing.T, root, _ string) {
		run(t, root, "mkdir d; touch -d @1 d")
		was := lstat(t, root+"/d")
		changed := func(when string) {
			if now := lstat(t, root+"/d"); now.Mtim == was.Mtim || now.Ctim == was.Ctim {
				t.Errorf("%s: the times were %v and %v, and are %v and %v", when, was.Mtim, was.Ctim, now.Mtim, now.Ctim)
			}
		}
		file := open(t, root+"/d/f", os.O_CREATE|os.O_WRONLY)
		changed("open")
		check(t, file.Close())
		changed("closed")
		run(t, root, "touch -d @1 d")
		if now := lstat(t, root+"/d"); now.Mtim != was.Mtim {
			t.Errorf("the time was set back, and is %v", now.Mtim)
		}
	})
}

func TestOpeningAFIFOChecksItsMode(t *testing.T) {
	needRoot(t)
	eachMode(t, func(t *testing.T, root, _ string) {
		name := root + "/fifo"
		check(t, errors.Join(unix.Mkfifo(name, 0), unix.Chmod(name, 0o604)))
		for flags, want := range map[int]error{
			unix.O_RDONLY: nil, unix.O_PATH: nil, unix.O_WRONLY: unix.EACCES, unix.O_RDWR: unix.EACCES,
			unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL: unix.EEXIST,
		} {
			wantErr(t, as(1000, func() error {
				fd, err := unix.Open(name, flags|unix.O_NONBLOCK, 0)
				unix.Close(fd)
				return err
			}), want)
		}
		check(t, as(1000, func() error { return unix.Lstat(name, new(unix.Stat_t)) }))
	})
}

// Each of these moves an entry's ctime, and what is shown then is what is saved.
func TestCtime(t *testing.T) {
	eachMode(t, func(t *testing.T, root, other string) {
		write(t, root+"/f", "text")
		name, was := "/f", lstat(t, root+"/f").Ctim
		for _, script := range []string{"chmod 600 f", "chown $(id -u) f", "touch -d @1 f", "truncate -s 1 f", "mv f g"} {
			if run(t, root, script); script == "mv f g" {
				name = "/g"
			}
			shown := lstat(t, root+name).Ctim
			check(t, fsync(root))
			if saved := lstat(t, other+name).Ctim; shown == was || saved != shown {
				t.Errorf("after %q ctime went from %v to %v, and is saved as %v", script, was, shown, saved)
			}
			was = shown
		}
	})
}

func TestTimesAreKeptExactly(t *testing.T) {
	eachMode(t, func(t *testing.T, root, other string) {
		write(t, root+"/f", "")
		omit := unix.Timespec{Nsec: unix.UTIME_OMIT}
		for _, when := range []time.Time{time.Unix(1<<32, 999_999_999), time.Unix(-1e6, 1), time.Unix(0, 0)} {
			atime, mtime := unix.NsecToTimespec(when.UnixNano()), unix.NsecToTimespec(when.UnixNano()+1e9)
			check(t, unix.UtimesNanoAt(unix.AT_FDCWD, root+"/f", []unix.Timespec{atime, omit}, 0))
			check(t, unix.UtimesNanoAt(unix.AT_FDCWD, root+"/f", []unix.Timespec{omit, mtime}, 0))
			check(t, fsync(root))
			if st := lstat(t, other+"/f"); st.Atim != atime || st.Mtim != mtime {
				t.Errorf("set %v and %v, got %v and %v", atime, mtime, st.Atim, st.Mtim)
			}
		}
	})
}

func TestLongNames(t *testing.T) {
	eachMode(t, func(t *testing.T, root, _ string) {
		longest := root + "/" + strings.Repeat("n", 255)
		write(t, root+"/f", "")
		for _, call := range []func(string) error{
			func(name string) error { return errors.Join(unix.Mkdir(name, 0o755), unix.Rmdir(name)) },
			func(name string) error { return errors.Join(unix.Mkfifo(name, 0o644), unix.Unlink(name)) },
			func(name string) error {
				return errors.Join(unix.Symlink(strings.Repeat("t", 4095), name), unix.Unlink(name))
			},
			func(name string) error {
				return errors.Join(unix.Rename(root+"/f", name), unix.Rename(name, root+"/f"))
			},
		} {
			check(t, call(longest))
			wantErr(t, call(longest+"n"), unix.ENAMETOOLONG)
		}
		deep := root
		for len(deep) < 4095-128 {
			deep += "/" + strings.Repeat("d", 127)
		}
		check(t, os.MkdirAll(deep, 0o755))
		write(t, deep+"/"+strings.Repeat("f", max(1, 4094-len(deep))), "")
	})
}

func TestSpecialFilesKeepTheirKind(t *testing.T) {
	needRoot(t)
	eachMode(t, func(t *testing.T, root, other string) {
		for kind, device := range map[uint32]uint64{unix.S_IFIFO: 0, unix.S_IFSOCK: 0, unix.S_IFCHR: unix.Mkdev(1, 2), unix.S_IFBLK: unix.Mkdev(4095, 70000)} {
			check(t, unix.Mknod(root+"/a", kind|0o600, int(device)))
			check(t, errors.Join(unix.Chmod(root+"/a", 0o640), unix.Lchown(root+"/a", 7, 8), unix.Rename(root+"/a", root+"/b"), fsync(root)))
			if st := lstat(t, other+"/b"); st.Mode != kind|0o640 || uint64(st.Rdev) != device || st.Uid != 7 || st.Gid != 8 {
				t.Errorf("made %o %x, got %+v", kind, device, st)
			}
		}
	})
}

func TestClosedDirectoryAboveIsNoObstacle(t *testing.T) {
	needRoot(t)
	eachMode(t, func(t *testing.T, root, _ string) {
		run(t, root, `mkdir -m 700 shut; mkdir -m 777 shut/cwd shut/beside; echo text >shut/beside/f`)
		fd := int(open(t, root+"/shut/beside", os.O_RDONLY).Fd())
		check(t, as(1000, func() error { return unix.Fstat(fd, new(unix.Stat_t)) }))
		check(t, as(1000, func() error { return unix.Fstatat(fd, "", new(unix.Stat_t), unix.AT_EMPTY_PATH) }))
		wantErr(t, as(1000, func() error { return unix.Stat(root+"/shut/beside", new(unix.Stat_t)) }), unix.EACCES)
		needTools(t, "setpriv")
		run(t, root+"/shut/cwd", `setpriv --reuid 1000 --regid 1000 --clear-groups sh -euc '
			mkdir d; echo text >d/f; cat d/f; ls -l . d; rm -r d
			if cat ../beside/f; then exit 1; fi'`)
	})
}
