//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// These tests run alone, since another test's child would close their files, and so save them early.

func TestACutBeforeALockIsMadeOnTheNewestVersion(t *testing.T) {
	for mode, options := range modes {
		a, b := twoMounts(t, options, mount.Options{})
		for name, c := range map[string]struct {
			old, beforeCut, afterCut string // the last two are Bob's versions, if he saves any
			size                     int64
			aliceWrites, want        string
		}{
			"alone":            {old: "....", size: 1, want: "."},
			"after his save":   {old: "....", beforeCut: "bbbbbb", size: 1, want: "b"},
			"he writes below":  {old: "....", afterCut: "B...", size: 2, want: "B."},
			"both write below": {old: "....", afterCut: ".B..", size: 2, aliceWrites: "A", want: "AB"},
		} {
			t.Run(mode+" "+name, func(t *testing.T) {
				write(t, b+"/"+name, c.old)
				alice := open(t, a+"/"+name, os.O_RDWR)
				if c.beforeCut != "" {
					write(t, b+"/"+name, c.beforeCut)
				}
				check(t, alice.Truncate(c.size))
				writeAt(t, alice, c.aliceWrites, 0)
				if c.afterCut != "" {
					write(t, b+"/"+name, c.afterCut)
				}
				check(t, flock(alice, unix.LOCK_EX))
				wantContent(t, alice, c.want)
				check(t, alice.Sync())
				check(t, alice.Close())
				wantFile(t, b+"/"+name, c.want)
			})
		}
	}
}

func TestACutStandsOnceALockCoversIt(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "....")
	alice := open(t, a+"/f", os.O_RDWR|os.O_TRUNC)
	check(t, flock(alice, unix.LOCK_EX))
	write(t, b+"/f", "no lock")
	writeAt(t, alice, "A", 0)
	check(t, alice.Close())
	wantFile(t, b+"/f", "A")
}

func TestARewriteThatWasOvertakenMixesNothing(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/full", "....")
	write(t, a+"/empty", "")
	for _, name := range []string{"/full", "/empty", "/new"} {
		alice := open(t, a+name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
		writeAt(t, alice, "A", 0)
		write(t, b+name, "....BB")
		check(t, flock(alice, unix.LOCK_EX))
		writeAt(t, alice, "A", 1)
		check(t, alice.Close())
		wantFile(t, b+name, "AA")
	}
}

func TestACutWithMappedWritesIsNotLeftOut(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "....")
	alice := open(t, a+"/f", os.O_RDWR)
	check(t, alice.Truncate(2))
	mapped, err := unix.Mmap(int(alice.Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	// The kernel fills the mapping, since a page fault of this process could stop its own mount.
	r, w, err := os.Pipe()
	check(t, err)
	defer r.Close()
	_, err = w.WriteString("AA")
	check(t, err)
	check(t, w.Close())
	_, err = r.Read(mapped)
	check(t, err)
	write(t, b+"/f", "BBBBBB")
	check(t, flock(alice, unix.LOCK_EX))
	check(t, unix.Munmap(mapped))
	check(t, alice.Close())
	wantFile(t, b+"/f", "AA")
}

func TestALargerCutAfterAnothersSaveIsNotLeftOut(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", ".")
	alice := open(t, a+"/f", os.O_RDWR)
	check(t, alice.Truncate(2))
	write(t, b+"/f", "BBBBBB")
	check(t, alice.Truncate(4))
	check(t, flock(alice, unix.LOCK_EX))
	check(t, alice.Close())
	saved, err := os.ReadFile(b + "/f")
	check(t, err)
	if len(saved) != 4 {
		t.Errorf("the file holds %q", saved)
	}
}

func TestARewriteThatTakesNoLockReplacesTheWholeFile(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for _, text := range []string{"", "A"} {
		write(t, a+"/f", "....")
		alice := open(t, a+"/f", os.O_RDWR|os.O_TRUNC)
		write(t, b+"/f", "....BB")
		writeAt(t, alice, text, 0)
		check(t, alice.Close())
		wantFile(t, b+"/f", text)
	}
}
