//go:build linux

package mount_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

// These tests run alone, since another test's child would close their files, and so save them early.

// historyOf returns the contents that a path has had, newest first.
func historyOf(t *testing.T, c *client.Client, path string) (texts []string) {
	check(t, c.Log(path).Each(t.Context(), func(v client.Version) bool {
		if v.Info != nil {
			var text strings.Builder
			_, err := c.OpenInfo(*v.Info).WriteTo(t.Context(), &text)
			check(t, err)
			texts = append(texts, text.String())
		}
		return true
	}))
	return texts
}

func TestARewriteThatALockedOneOvertakesSucceedsAndIsInTheHistory(t *testing.T) {
	for mode, options := range modes {
		cluster := startCluster(t)
		a, b := mountAs(t, cluster, "alice", options), mountAs(t, cluster, "bob", mount.Options{})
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
				at, hers := "/"+name, strings.Repeat("A", c.size)
				if !c.isNew {
					write(t, a+at, "old")
				}
				if c.linked {
					check(t, os.Link(a+at, a+at+".link"))
				}
				check(t, fsync(a))
				alice := open(t, a+at, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
				writeAt(t, alice, hers, 0)
				underOtherLock(t, b, func() { write(t, b+at, "Bob") })
				if c.renamed {
					check(t, os.Rename(b+at, b+at+".1"))
					at += ".1"
				}
				his := lstat(t, b+at)
				check(t, errors.Join(alice.Close(), fsync(a)))
				wantFile(t, a+at, "Bob")
				wantFile(t, b+at, "Bob")
				if now := lstat(t, b+at); now.Mtim != his.Mtim || now.Ino != his.Ino {
					t.Errorf("his file was %+v, and is %+v", his, now)
				}
				if !slices.Contains(historyOf(t, cluster.Client("carol"), at), hers) {
					t.Error("her version is not in the history")
				}
			})
		}
	}
}

func TestOnlyAWholeRewriteThatNoLockOrdersIsSuperseded(t *testing.T) {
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
		check(t, alice.Sync())
		_, err := alice.WriteAt([]byte("A"), 2)
		wantErr(t, err, unix.EIO)
		wantErr(t, alice.Sync(), unix.EIO)
		wantFile(t, b+"/rest", his)
		check(t, alice.Truncate(0))
		writeAt(t, alice, "anew", 0)
		check(t, alice.Close())
		wantFile(t, b+"/rest", "anew")
	})
	t.Run("its mode is kept", func(t *testing.T) {
		alice := overtaken(t, "/mode", "A")
		check(t, errors.Join(alice.Chmod(0o600), alice.Close()))
		wantFile(t, b+"/mode", his)
		if mode := lstat(t, b+"/mode").Mode & 0o777; mode != 0o600 {
			t.Errorf("the mode is %o", mode)
		}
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

func TestALockThatIsOlderThanTheOtherRewriteFailsNothing(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/old", "old")
	write(t, a+"/linked", "old")
	check(t, os.Link(a+"/linked", a+"/link"))
	for _, name := range []string{"/old", "/new", "/linked"} {
		alice := open(t, a+name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		underOtherLock(t, a, func() {})
		writeAt(t, alice, "Alice", 0)
		underOtherLock(t, b, func() { write(t, b+name, "Bob") })
		check(t, os.Mkdir(a+name+".after her last write", 0o755))
		check(t, alice.Close())
		wantFile(t, b+name, "Bob")
	}
}
