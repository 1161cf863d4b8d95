//go:build linux

package mount_test

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// beginRewrite opens and truncates a file on Alice's mount.
func beginRewrite(t *testing.T, a, at string, isNew, linked bool) *os.File {
	if !isNew {
		write(t, a+at, "old")
	}
	if linked {
		check(t, os.Link(a+at, a+at+".link"))
	}
	check(t, fsync(a))
	return open(t, a+at, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
}

// overtakeRewrite saves Bob's version under a lock, and returns where the file then is.
func overtakeRewrite(t *testing.T, b, at string, renames bool) string {
	underOtherLock(t, b, func() { write(t, b+at, "Bob") })
	if !renames {
		return at
	}
	check(t, os.Rename(b+at, b+at+".1"))
	return at + ".1"
}

// Alice opens her output, and writes once she has been told, by ssh or a marker file, that Bob has saved his.
func TestARewriteThatWritesAfterALockedOneIsSavedOrFails(t *testing.T) {
	for mode, options := range modes {
		a, b := twoMounts(t, options, mount.Options{})
		for name, c := range map[string]struct {
			header                         string
			size                           int
			isNew, linked, renamed, marker bool
		}{
			"shorter":        {size: 1},
			"longer":         {size: 20},
			"large":          {size: 3 << 20},
			"after a header": {size: 20, header: "#"},
			"new":            {size: 20, isNew: true},
			"linked":         {size: 20, linked: true},
			"renamed":        {size: 20, renamed: true},
			"marker":         {size: 20, marker: true},
		} {
			t.Run(mode+" "+name, func(t *testing.T) {
				at, hers := "/"+name, strings.Repeat("A", c.size)
				alice := beginRewrite(t, a, at, c.isNew, c.linked)
				writeAt(t, alice, c.header, 0)
				at = overtakeRewrite(t, b, at, c.renamed)
				if c.marker {
					write(t, b+"/done", "yes")
					wantFile(t, a+"/done", "yes")
				}
				writeAt(t, alice, hers, int64(len(c.header)))
				want := c.header + hers
				mustFail := c.header != "" || len(hers) < len("Bob")
				if err := alice.Close(); mustFail || err != nil && !c.marker {
					wantErr(t, err, unix.EIO)
					want = "Bob"
				}
				check(t, fsync(a))
				wantFile(t, a+at, want)
				wantFile(t, b+at, want)
			})
		}
	}
}

// Alice has written all of her version when Bob saves his.
func TestARewriteThatWroteBeforeALockedOneFailsAndLeavesItAlone(t *testing.T) {
	for mode, options := range modes {
		a, b := twoMounts(t, options, mount.Options{})
		for name, c := range map[string]struct {
			size                   int
			isNew, linked, renamed bool
		}{
			"small":   {size: 1},
			"large":   {size: 3 << 20},
			"new":     {size: 20, isNew: true},
			"linked":  {size: 20, linked: true},
			"renamed": {size: 20, renamed: true},
		} {
			t.Run(mode+" "+name, func(t *testing.T) {
				at := "/" + name
				alice := beginRewrite(t, a, at, c.isNew, c.linked)
				writeAt(t, alice, strings.Repeat("A", c.size), 0)
				at = overtakeRewrite(t, b, at, c.renamed)
				his := lstat(t, b+at)
				wantErr(t, alice.Close(), unix.EIO)
				check(t, fsync(a))
				wantFile(t, a+at, "Bob")
				wantFile(t, b+at, "Bob")
				if now := lstat(t, b+at); now.Mtim != his.Mtim || now.Ino != his.Ino {
					t.Errorf("his file was %+v, and is %+v", his, now)
				}
			})
		}
	}
}

func TestAnOvertakenRewriteReplacesAllOrNothing(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	const his = "Bob's text"
	// overtaken returns a rewrite of Alice's, since which Bob has rewritten the file under a lock.
	overtaken := func(t *testing.T, name, written string) *os.File {
		write(t, a+name, "old")
		alice := open(t, a+name, os.O_WRONLY|os.O_TRUNC)
		writeAt(t, alice, written, 0)
		underOtherLock(t, b, func() { write(t, b+name, his) })
		return alice
	}
	t.Run("the next holder overwrites all of it", func(t *testing.T) {
		alice := overtaken(t, "/longer", "")
		underOtherLock(t, a, func() { writeAt(t, alice, "Alice's longer text", 0) })
		check(t, alice.Close())
		wantFile(t, b+"/longer", "Alice's longer text")
	})
	t.Run("the next holder would leave a tail", func(t *testing.T) {
		alice := overtaken(t, "/shorter", "")
		lock := open(t, a+"/another lock", os.O_RDWR|os.O_CREATE)
		check(t, flock(lock, unix.LOCK_EX))
		writeAt(t, alice, "A", 0)
		wantErr(t, alice.Close(), unix.EIO)
		wantFile(t, b+"/shorter", his)
	})
	t.Run("an append has joined it", func(t *testing.T) {
		overtaken(t, "/appended", "A")
		wantErr(t, appendTo(a+"/appended", "line"), unix.EIO)
		wantFile(t, b+"/appended", his)
	})
	t.Run("its rest fails, and a new one is saved", func(t *testing.T) {
		alice := overtaken(t, "/rest", "A")
		childs, err := unix.Dup(int(alice.Fd()))
		check(t, err)
		wantErr(t, unix.Close(childs), unix.EIO) // She does not hear of that.
		_, err = alice.WriteAt([]byte("A"), 2)
		wantErr(t, err, unix.EIO)
		wantErr(t, alice.Sync(), unix.EIO)
		wantFile(t, b+"/rest", his)
		check(t, alice.Truncate(0))
		writeAt(t, alice, "anew", 0)
		check(t, alice.Close())
		wantFile(t, b+"/rest", "anew")
	})
	t.Run("its mode fails with it", func(t *testing.T) {
		alice := overtaken(t, "/mode", "A")
		hisMode := lstat(t, b+"/mode").Mode
		check(t, alice.Chmod(0o600))
		wantErr(t, alice.Close(), unix.EIO)
		wantFile(t, b+"/mode", his)
		if here, there := lstat(t, a+"/mode").Mode, lstat(t, b+"/mode").Mode; here != hisMode || there != hisMode {
			t.Errorf("the mode is %o here, and %o there", here, there)
		}
	})
	t.Run("it wrote before his save", func(t *testing.T) {
		alice := overtaken(t, "/early", "Alice's longer text")
		underOtherLock(t, a, func() {})
		wantErr(t, alice.Close(), unix.EIO)
		wantFile(t, b+"/early", his)
	})
}

// Alice opens her output, and then waits for a lock, under which Bob rewrites that file.
func TestAWriteThatALockOrdersLastIsNeverSuperseded(t *testing.T) {
	const his, hers = "Bob's text", "Alice's longer text"
	lockByte := func(lock *os.File, at int64) error {
		return unix.FcntlFlock(lock.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1})
	}
	locks := map[string]func(lock *os.File) error{
		"flock":          func(lock *os.File) error { return flock(lock, unix.LOCK_EX) },
		"a second range": func(lock *os.File) error { return lockByte(lock, 1) },
		"mkdir":          func(lock *os.File) error { return os.Mkdir(lock.Name()+".held", 0o755) },
		"link":           func(lock *os.File) error { return os.Link(lock.Name(), lock.Name()+".held") },
	}
	cases := map[string]struct {
		header, appended, want string
		wantErr                error
	}{
		"all of it":           {want: hers},
		"after a header":      {header: "#", want: his, wantErr: unix.EIO},
		"before his next one": {appended: "+", want: his + "+", wantErr: unix.EIO},
	}
	for mode, options := range modes {
		a, b := twoMounts(t, options, mount.Options{})
		for kind, take := range locks {
			for name, c := range cases {
				t.Run(mode+" "+kind+" "+name, func(t *testing.T) {
					at := "/" + kind + name
					write(t, a+at, "old")
					lock := open(t, a+at+".lock", os.O_RDWR|os.O_CREATE)
					if kind == "a second range" {
						check(t, lockByte(lock, 0))
					}
					check(t, fsync(a))
					alice := open(t, a+at, os.O_WRONLY|os.O_TRUNC)
					writeAt(t, alice, c.header, 0)
					underOtherLock(t, b, func() { write(t, b+at, his) })
					check(t, take(lock))
					writeAt(t, alice, hers, int64(len(c.header)))
					check(t, appendTo(b+at, c.appended))
					wantErr(t, alice.Close(), c.wantErr)
					check(t, fsync(a))
					wantFile(t, b+at, c.want)
				})
			}
		}
	}
}

// A shell's `> file` closes one descriptor, which saves the empty file, and only then writes.
func TestOfTwoShellsThatRewriteAFileTheLastToCloseWins(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	redirect := func(name string) *os.File {
		f := open(t, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		check(t, f.Sync())
		return f
	}
	alice, bob := redirect(a+"/file"), redirect(b+"/file")
	writeAt(t, alice, "Alice", 0)
	writeAt(t, bob, "Bob's text", 0)
	check(t, bob.Close())
	if err := alice.Close(); err != nil {
		openbug.Shown(t, "the later close fails: %v", err)
	}
	wantFile(t, b+"/file", "Alice")
}

// The waiter's draft has only a mode, which is saved before the lock is asked for.
func TestAWaiterThatHasOnlySetAModeUndoesNoTruncation(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, flags := range map[string]int{"/appends": os.O_APPEND, "/plain": 0, "/empties": os.O_TRUNC} {
		waiter := open(t, b+name, os.O_RDWR|os.O_CREATE|flags)
		check(t, waiter.Chmod(0o600))
		write(t, a+name, "old;")
		holder := open(t, a+name, os.O_RDWR)
		check(t, flock(holder, unix.LOCK_EX))
		check(t, holder.Truncate(0))
		wantErr(t, flock(waiter, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
		check(t, holder.Close())
		check(t, waiter.Close())
		if info := lstat(t, a+name); info.Size != 0 || info.Mode&0o777 != 0o600 {
			t.Errorf("%s has %d bytes and mode %o", name, info.Size, info.Mode)
		}
	}
}
