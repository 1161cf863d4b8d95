//go:build linux

package mount_test

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// The tests in this file have two machines create the same name.

// A stranger creates a file and keeps it unsaved, until its name is taken by a private one.
func TestAStrangerGainsNothingByCreatingAFileFirst(t *testing.T) {
	needRoot(t)
	for name, flags := range map[string]int{"plain": 0, "append": unix.O_APPEND, "truncate": unix.O_TRUNC} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, mount.Options{AllowOther: true}, mount.Options{})
			run(t, a, "mkdir -m 1777 tmp")
			for attack, try := range map[string]func(*os.File){
				"read":  func(f *os.File) { flock(f, unix.LOCK_SH) },
				"write": func(f *os.File) { f.WriteString("forged") },
				"chmod": func(f *os.File) { f.Sync(); f.Chmod(0o666) },
			} {
				at := "/tmp/" + attack
				var f *os.File
				check(t, as(1000, func() (err error) {
					f, err = os.OpenFile(a+at, os.O_RDWR|os.O_CREATE|flags, 0o666)
					return err
				}))
				check(t, os.WriteFile(b+at, []byte("secret"), 0o600))
				as(1000, func() error {
					try(f)
					if got, _ := io.ReadAll(io.NewSectionReader(f, 0, 6)); string(got) == "secret" {
						t.Errorf("%s: the stranger has read the file", attack)
					}
					return f.Close()
				})
				got, err := os.ReadFile(b + at)
				st := lstat(t, b+at)
				if string(got) != "secret" || st.Uid != 0 || st.Mode&0o777 != 0o600 {
					t.Errorf("%s: the file holds %q, with owner %d and mode %o: %v", attack, got, st.Uid, st.Mode, err)
				}
			}
		})
	}
}

func TestTheLoserOfARaceToCreateLeavesOwnerAndModeAlone(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	loser := open(t, a+"/f", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	check(t, os.WriteFile(b+"/f", []byte("a longer one"), 0o600))
	writeAt(t, loser, "last", 0)
	check(t, loser.Close())
	wantFile(t, b+"/f", "last")
	if mode := lstat(t, b+"/f").Mode & 0o777; mode != 0o600 {
		t.Errorf("the mode is %o", mode)
	}
}

func TestStaleMountCreatesNoFileThatExists(t *testing.T) {
	for script, want := range map[string]string{
		"printf N 1<>f":      "Newer",
		": >f":               "",
		"cat <>f >g; mv g f": "newer",
	} {
		a, b := twoMounts(t, mount.Options{Stale: time.Minute}, mount.Options{})
		wantNothing(t, a+"/f")
		write(t, b+"/f", "newer")
		run(t, a, script)
		if got, err := os.ReadFile(b + "/f"); string(got) != want || err != nil {
			t.Errorf("after %q the file holds %q, want %q: %v", script, got, want, errors.Unwrap(err))
		}
	}
}

func TestAFileWhoseNameWentToAnotherMachineDoesNotReplaceThatOnes(t *testing.T) {
	for range 5 {
		if loseAClaim(t) {
			return
		}
	}
	t.Fatal("the claim was saved first every time")
}

// loseAClaim reports false if Alice's claim has reached the node before Bob's. It can leave
// together with the change before it, and a signal does not stop a process at once.
func loseAClaim(t *testing.T) bool {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--writeback")
	b := startMount(t, c.Home("bob")).dir
	// The holder claims a name, and writes to it once it reads a line from the pipe.
	local := t.TempDir()
	check(t, unix.Mkfifo(local+"/go", 0o600))
	pipe := open(t, local+"/go", os.O_RDWR)
	dir := deferWork(t, c, m.dir, firstAlone+`set -C; exec 3>claimed; set +C; printf $$ >`+local+`/holder
		(set +e; read -r <`+local+`/go; /bin/echo alice >&3; echo $? >`+local+`/status$$) >/dev/null 2>&1 &`)
	check(t, m.Process.Signal(unix.SIGSTOP))
	defer m.Process.Signal(unix.SIGCONT)
	check(t, c.Heal(t.Context()))
	claimed, err := os.OpenFile(b+dir+"/claimed", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, os.ErrExist) {
		check(t, m.Process.Signal(unix.SIGCONT))
		check(t, fsync(m.dir))
		return false
	}
	check(t, err)
	writeAt(t, claimed, "bob's", 0)
	check(t, claimed.Close())
	check(t, m.Process.Signal(unix.SIGCONT))
	wantErr(t, fsync(m.dir), unix.EIO)

	_, err = pipe.WriteString(strings.Repeat("\n", 20)) // Each try at deferring has left a holder.
	check(t, err)
	holder := run(t, local, "cat holder")
	await(t, "the holder to write", func() bool {
		status, _ := os.ReadFile(local + "/status" + holder)
		return len(status) > 0
	})
	fsync(m.dir)
	wantFile(t, b+dir+"/claimed", "bob's")
	return true
}

func TestUnsavedWritesDoNotHideTheFileThatHasTakenTheirName(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/log", "")
	writer := open(t, a+"/log", os.O_WRONLY)
	writeAt(t, writer, "old", 0)
	check(t, os.Rename(b+"/log", b+"/log.1"))
	write(t, b+"/log", "new")
	wantFile(t, a+"/log", "new")
	check(t, writer.Close())
	wantFile(t, b+"/log.1", "old")
	wantFile(t, b+"/log", "new")
}
