//go:build linux

package mount_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestSettingTheSizeUnderARangeLockKeepsAnotherMachinesRange(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, c := range map[string]struct {
		before, want string
		size         int64
		bobIsFirst   bool
	}{
		"longer":      {before: "", size: 4, want: "A\x00\x00\x00BB"},
		"longer late": {before: "", size: 4, want: "A\x00\x00\x00BB", bobIsFirst: true},
		"the same":    {before: "....", size: 4, want: "A...BB"},
		"shorter":     {before: "....", size: 2, want: "A.\x00\x00BB"},
	} {
		t.Run(name, func(t *testing.T) {
			write(t, a+"/"+name, c.before)
			alice := open(t, a+"/"+name, os.O_RDWR)
			bobWrites := func() {
				bob := open(t, b+"/"+name, os.O_RDWR)
				check(t, setRange(bob, unix.F_WRLCK, 4, 2))
				writeAt(t, bob, "BB", 4)
				check(t, bob.Close())
			}
			check(t, setRange(alice, unix.F_WRLCK, 0, 4))
			if c.bobIsFirst {
				bobWrites()
			}
			check(t, alice.Truncate(c.size))
			writeAt(t, alice, "A", 0)
			if !c.bobIsFirst {
				bobWrites()
			}
			check(t, alice.Close())
			wantFile(t, b+"/"+name, c.want)
		})
	}
}

func TestWhatCameBeforeARangeLockKeepsAnotherMachinesRange(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	lock := func(t *testing.T, f *os.File) { check(t, setRange(f, unix.F_WRLCK, 0, 2)) }
	for name, c := range map[string]struct {
		want  string
		alice func(*testing.T, *os.File)
	}{
		"ftruncate":              {".\x00BB", func(t *testing.T, f *os.File) { check(t, f.Truncate(1)); lock(t, f) }},
		"O_TRUNC":                {"\x00\x00BB", func(t *testing.T, f *os.File) { open(t, f.Name(), os.O_RDWR|os.O_TRUNC); lock(t, f) }},
		"O_TRUNC under the lock": {"\x00\x00BB", func(t *testing.T, f *os.File) { lock(t, f); open(t, f.Name(), os.O_RDWR|os.O_TRUNC) }},
		"write":                  {"A.BB", func(t *testing.T, f *os.File) { writeAt(t, f, "A", 0); lock(t, f) }},
	} {
		t.Run(name, func(t *testing.T) {
			write(t, a+"/"+name, "..")
			alice := open(t, a+"/"+name, os.O_RDWR)
			c.alice(t, alice)
			bob := open(t, b+"/"+name, os.O_RDWR)
			check(t, setRange(bob, unix.F_WRLCK, 2, 2))
			writeAt(t, bob, "BB", 2)
			check(t, bob.Close())
			check(t, alice.Close())
			wantFile(t, b+"/"+name, c.want)
		})
	}
}

func TestWhatCameBeforeAWaitForALockKeepsTheHoldersLaterWrite(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	locks := map[string]func(*os.File) error{
		"flock": func(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) },
		"fcntl": func(f *os.File) error { return setRange(f, unix.F_WRLCK, 0, 0) },
	}
	for name, c := range map[string]struct {
		want string
		bob  func(*testing.T, *os.File)
	}{
		"O_TRUNC":   {"\x00AA", func(t *testing.T, f *os.File) { open(t, f.Name(), os.O_RDWR|os.O_TRUNC) }},
		"ftruncate": {"aAA", func(t *testing.T, f *os.File) { check(t, f.Truncate(1)) }},
		"write":     {"aAAB", func(t *testing.T, f *os.File) { writeAt(t, f, "BB", 2) }},
	} {
		for kind, lock := range locks {
			t.Run(name+" "+kind, func(t *testing.T) {
				at := "/" + name + kind
				write(t, a+at, "....")
				alice := open(t, a+at, os.O_RDWR)
				check(t, lock(alice))
				bob := open(t, b+at, os.O_RDWR)
				writeAt(t, alice, "a", 0)
				check(t, alice.Sync())
				c.bob(t, bob)
				wantErr(t, lock(bob), unix.EAGAIN)
				writeAt(t, alice, "AA", 1)
				check(t, alice.Close())
				for lock(bob) == unix.EAGAIN {
					time.Sleep(time.Millisecond)
				}
				check(t, bob.Close())
				wantFile(t, a+at, c.want)
			})
		}
	}
}

func TestWhatCameBeforeAFlockIsSavedByTheUnlock(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, c := range map[string]struct {
		want  string
		alice func(*testing.T, *os.File)
	}{
		"ftruncate": {".\x00BB", func(t *testing.T, f *os.File) { check(t, f.Truncate(1)) }},
		"O_TRUNC":   {"\x00\x00BB", func(t *testing.T, f *os.File) { open(t, f.Name(), os.O_RDWR|os.O_TRUNC) }},
		"write":     {"A.BB", func(t *testing.T, f *os.File) { writeAt(t, f, "A", 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			write(t, a+"/"+name, "..")
			alice := open(t, a+"/"+name, os.O_RDWR)
			c.alice(t, alice)
			check(t, unix.Flock(int(alice.Fd()), unix.LOCK_EX))
			check(t, unix.Flock(int(alice.Fd()), unix.LOCK_UN))
			bob := open(t, b+"/"+name, os.O_RDWR)
			check(t, unix.Flock(int(bob.Fd()), unix.LOCK_EX))
			writeAt(t, bob, "BB", 2)
			check(t, bob.Close())
			check(t, alice.Close())
			wantFile(t, b+"/"+name, c.want)
		})
	}
}
