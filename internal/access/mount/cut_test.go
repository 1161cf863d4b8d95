//go:build linux

package mount_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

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
			"he writes below":  {old: "....", afterCut: "B...", size: 2, want: "B..."},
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

func TestARewriteThatTakesNoLockReplacesTheWholeFileOnceItHasBytes(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for text, want := range map[string]string{"": "....BB", "A": "A"} {
		write(t, a+"/f", "....")
		alice := open(t, a+"/f", os.O_RDWR|os.O_TRUNC)
		write(t, b+"/f", "....BB")
		writeAt(t, alice, text, 0)
		check(t, alice.Close())
		wantFile(t, b+"/f", want)
	}
}

func TestACutWithNoLockKeepsWhatAHolderWritesBeforeTheNextLock(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "..")
	alice := open(t, a+"/f", os.O_RDWR|os.O_TRUNC)
	bob := open(t, b+"/f", os.O_RDWR)
	check(t, setRange(bob, unix.F_WRLCK, 2, 2))
	writeAt(t, bob, "BB", 2)
	check(t, bob.Close())
	check(t, setRange(alice, unix.F_WRLCK, 0, 2))
	check(t, alice.Close())
	got, err := os.ReadFile(b + "/f")
	check(t, err)
	if !strings.HasSuffix(string(got), "BB") {
		t.Errorf("the file holds %q", got)
	}
}

func TestACutWithWritesAndNoLockKeepsWhatAHolderWritesBeforeTheNextLock(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, size := range map[string]int64{"/shortened": 0, "/extended": 4} {
		write(t, a+name, ".")
		alice := open(t, a+name, os.O_RDWR)
		check(t, alice.Truncate(size))
		writeAt(t, alice, "A", 0)
		bob := open(t, b+name, os.O_RDWR)
		check(t, setRange(bob, unix.F_WRLCK, 4, 2))
		writeAt(t, bob, "BB", 4)
		check(t, bob.Close())
		check(t, setRange(alice, unix.F_WRLCK, 0, 2))
		check(t, alice.Close())
		got, err := os.ReadFile(b + name)
		check(t, err)
		if !strings.HasSuffix(string(got), "BB") {
			t.Errorf("%s holds %q", name, got)
		}
	}
}

// underOtherLock has a mount do something while it holds a lock on another file.
func underOtherLock(t *testing.T, root string, do func()) {
	lock := open(t, root+"/lock", os.O_RDWR|os.O_CREATE)
	check(t, flock(lock, unix.LOCK_EX))
	do()
	check(t, flock(lock, unix.LOCK_UN))
}

func TestACutErasesNothingThatIsSavedUnderALockAfterIt(t *testing.T) {
	for mode, options := range modes {
		a, b := twoMounts(t, options, mount.Options{})
		check(t, os.Mkdir(a+"/d", 0o755))
		rewrite := func(name string) { write(t, name, "Bob's text") }
		add := func(name string) { check(t, appendTo(name, "Bob;")) }
		patch := func(name string) {
			f := open(t, name, os.O_WRONLY)
			writeAt(t, f, "B", 1)
			check(t, f.Close())
		}
		for name, c := range map[string]struct {
			bob          func(string)
			alice, later string // what she writes before her first sync, and after it
			want         string
			wantErr      error
		}{
			"rewritten":                {bob: rewrite, want: "Bob's text"},
			"appended":                 {bob: add, want: "Bob;"},
			"patched":                  {bob: patch, want: "oBd;"},
			"both rewrite":             {bob: rewrite, alice: "Alice;", want: "Bob's text", wantErr: unix.EIO},
			"both rewrite, she late":   {bob: rewrite, later: "Alice;", want: "Bob's text", wantErr: unix.EIO},
			"appended to a rewrite":    {bob: add, alice: "Alice;", want: "Alice;Bob;"},
			"patched in a rewrite":     {bob: patch, alice: "Alice;", want: "oBd;", wantErr: unix.EIO},
			"patched, she late":        {bob: patch, later: "A;", want: "oBd;", wantErr: unix.EIO},
			"patched, all overwritten": {bob: patch, later: "Alice;", want: "Alice;"},
		} {
			t.Run(mode+" "+name, func(t *testing.T) {
				at := "/d/" + name
				write(t, a+at, "old;")
				check(t, fsync(a))
				alice := open(t, a+at, os.O_WRONLY|os.O_TRUNC)
				writeAt(t, alice, c.alice, 0)
				underOtherLock(t, b, func() { c.bob(b + at) })
				err := alice.Sync()
				writeAt(t, alice, c.later, 0)
				wantErr(t, errors.Join(err, alice.Close(), fsync(a)), c.wantErr)
				wantFile(t, b+at, c.want)
			})
		}
	}
}

func TestACutErasesWhatWasSavedUnderALockBeforeIt(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "old")
	alice := open(t, a+"/f", os.O_WRONLY)
	bob := open(t, b+"/f", os.O_WRONLY)
	check(t, flock(bob, unix.LOCK_EX))
	writeAt(t, bob, "Bob's", 0)
	check(t, bob.Close())
	check(t, alice.Truncate(0))
	writeAt(t, alice, "A", 0)
	check(t, alice.Close())
	wantFile(t, b+"/f", "A")
}

func TestACutErasesNothingThatAProgramWithNoMountSavesAfterIt(t *testing.T) {
	cluster := startCluster(t)
	name := mountAs(t, cluster, "alice", mount.Options{}) + "/f"
	write(t, name, "old")
	alice := open(t, name, os.O_WRONLY|os.O_TRUNC)
	_, err := cluster.Client("bob").WriteFile(t.Context(), "/f", []byte("Bob's"))
	check(t, errors.Join(err, alice.Close()))
	wantStored(t, cluster, "/f", "Bob's")
}

func TestACutUnderARangeLockStandsThoughAnotherRangeIsSavedFirst(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "........")
	alice := open(t, a+"/f", os.O_RDWR)
	check(t, setRange(alice, unix.F_WRLCK, 2, 0))
	check(t, alice.Truncate(2))
	writeAt(t, alice, "A", 2)
	bob := open(t, b+"/f", os.O_RDWR)
	check(t, setRange(bob, unix.F_WRLCK, 0, 2))
	writeAt(t, bob, "BB", 0)
	check(t, errors.Join(bob.Close(), alice.Close()))
	wantFile(t, b+"/f", "BBA")
}
