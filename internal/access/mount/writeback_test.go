//go:build linux

package mount_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// deferWork runs a script in a new directory of a mount while the only node is
// paused, and returns that directory. The script can end only if all that it does
// is deferred. The mount takes its lease in the background, so this tries again
// until one was in time. The node is still paused when it returns.
func deferWork(t *testing.T, c *cluster.Cluster, root, script string) (name string) {
	t.Helper()
	t.Cleanup(func() { c.Heal(context.Background()) })
	for try := range 20 {
		name = fmt.Sprint("/dir", try)
		run(t, root, `mkdir .`+name+`; cd .`+name+`; for i in $(seq 20); do echo old >old$i; done; sync .; ls -l >/dev/null`)
		dir := open(t, root+name, os.O_RDONLY) // A walk from the root could need the servers.
		_, err := c.Fault(t.Context(), "pause", "0")
		check(t, err)
		work := shell(fmt.Sprint("/proc/", os.Getpid(), "/fd/", dir.Fd()), script)
		done := make(chan error, 1)
		go func() { done <- work.Run() }()
		select {
		case err := <-done:
			check(t, errors.Join(err, dir.Close()))
			return name
		case <-time.After(2 * time.Second):
		}
		check(t, errors.Join(c.Heal(t.Context()), <-done, dir.Close()))
	}
	t.Fatal("the mount never deferred the work")
	return ""
}

// firstAlone sends one change to the paused node, and lets the queue stop gathering. Later changes wait behind it.
const firstAlone = `mkdir first; sleep 0.2; `

const someWork = `mkdir new; echo text >new/temp; mv new/temp new/f; chmod 600 new/f; ln -s new/f link
	rm old1; echo newer >old2; (set -C; echo mine >lock); test "$(cat link old2 | xargs)" = 'text newer'`

func TestWritebackDefersUnderALeaseAndSavesBeforeGivingItUp(t *testing.T) {
	c := startProcesses(t, 1)
	a := startMount(t, c.Home("alice"), "--writeback").dir
	b := startMount(t, c.Home("bob")).dir
	dir := deferWork(t, c, a, someWork)
	check(t, c.Heal(t.Context()))

	// Bob's update has to recall the lease, and then finds Alice's work.
	wantErr(t, os.Mkdir(b+dir+"/lock", 0o755), os.ErrExist)
	check(t, os.Mkdir(b+dir+"/bob", 0o755))
	wantFile(t, b+dir+"/link", "text\n")
	if got, want := describeTree(b+dir), describeTree(a+dir); got != want {
		t.Fatalf("bob sees\n%s\nalice sees\n%s", got, want)
	}
}

// keptWork returns the text of all files in which a home has kept unsaved changes.
func keptWork(t *testing.T, home string) string {
	var all strings.Builder
	for _, dir := range writeback.Unsaved(home) {
		names, err := filepath.Glob(dir + "/*")
		check(t, err)
		for _, name := range names {
			text, err := os.ReadFile(name)
			check(t, err)
			all.Write(text)
		}
	}
	return all.String()
}

func TestWorkUnderALostLeaseIsKeptAndReported(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--writeback")
	b := startMount(t, c.Home("bob")).dir
	write(t, b+"/original", "")
	dir := deferWork(t, c, m.dir, firstAlone+`echo precious >old3; `+someWork)
	check(t, m.Process.Signal(syscall.SIGSTOP))
	defer m.Process.Signal(syscall.SIGCONT)
	check(t, c.Heal(t.Context()))
	write(t, b+dir+"/old3", "bob's")
	check(t, m.Process.Signal(syscall.SIGCONT))

	// This removal is not deferred, and must not go ahead as if the work before it was saved.
	wantErr(t, syscall.Unlink(m.dir+"/original"), syscall.EIO)
	write(t, m.dir+"/unrelated", "saved")
	wantFile(t, b+"/unrelated", "saved")
	wantErr(t, fsync(m.dir), syscall.EIO)
	check(t, os.Remove(m.dir+"/original"))
	for _, root := range []string{m.dir, b} {
		wantFile(t, root+dir+"/old3", "bob's")
		wantFile(t, root+dir+"/old1", "old\n")
	}
	kept := keptWork(t, c.Home("alice"))
	for _, want := range []string{"precious\n", "mine\n", "remove\t" + dir + "/old1\n"} {
		if !strings.Contains(kept, want) {
			t.Errorf("%q is not among what was kept:\n%s", want, kept)
		}
	}
	run(t, m.dir+dir, `echo later >later; sync later`)
	wantFile(t, b+dir+"/later", "later\n")
	run(t, "/", clustertest.Build(t)+` --home `+c.Home("alice")+` status | grep unsaved/`)
	if log, _ := m.stop(syscall.SIGTERM); !strings.Contains(log, "are kept in") {
		t.Errorf("the log says:\n%s", log)
	}
}

func TestRemovalsWorkAgainAfterALostLeaseWithNobodysHelp(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--writeback")
	b := startMount(t, c.Home("bob")).dir
	write(t, b+"/unrelated", "")
	dir := deferWork(t, c, m.dir, firstAlone+someWork)
	check(t, m.Process.Signal(syscall.SIGSTOP))
	defer m.Process.Signal(syscall.SIGCONT)
	check(t, c.Heal(t.Context()))
	write(t, b+dir+"/old3", "bob's")
	check(t, m.Process.Signal(syscall.SIGCONT))

	check(t, os.Remove(m.dir+"/unrelated"))
	check(t, fsync(m.dir))
	wantSomeWork(t, b+dir)
	wantFile(t, b+dir+"/old3", "bob's")
}

// wantSomeWork checks that a directory has all that someWork does.
func wantSomeWork(t *testing.T, dir string) {
	t.Helper()
	wantFile(t, dir+"/link", "text\n")
	wantFile(t, dir+"/old2", "newer\n")
	wantFile(t, dir+"/lock", "mine\n")
	wantNothing(t, dir+"/old1")
	wantNothing(t, dir+"/new/temp")
	if mode := lstat(t, dir+"/new/f").Mode & 0o777; mode != 0o600 {
		t.Errorf("new/f has the mode %o", mode)
	}
}

func TestTheNextCommandSavesWhatAMountHasLeftDeferred(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			c := startProcesses(t, 1)
			forkguard := clustertest.Build(t) + " --home " + c.Home("alice")
			m := startMount(t, c.Home("alice"), "--writeback", "--timeout=2s")
			dir := deferWork(t, c, m.dir, someWork)
			if log, err := m.stop(signal); err == nil {
				t.Errorf("the mount ended as if all was saved:\n%s", log)
			}
			check(t, kernel.DetachDead(m.dir))
			run(t, "/", forkguard+` status | grep deferred.changes`)
			check(t, c.Heal(t.Context()))
			run(t, "/", forkguard+` ls /; `+forkguard+` status | { ! grep -e deferred.changes -e unsaved; }`)
			wantSomeWork(t, startMount(t, c.Home("bob")).dir+dir)
		})
	}
}

func TestWhatAKilledMountHasLeftUndoesNoLaterSave(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--writeback")
	dir := deferWork(t, c, m.dir, firstAlone+`echo early >early; echo precious >old3; rm old4`)
	m.stop(syscall.SIGKILL)
	check(t, c.Heal(t.Context()))
	b := startMount(t, c.Home("bob")).dir
	write(t, b+dir+"/old3", "bob's")

	a := startMountAgain(t, m).dir
	for _, root := range []string{a, b} {
		wantFile(t, root+dir+"/early", "early\n")
		wantFile(t, root+dir+"/old3", "bob's")
		wantFile(t, root+dir+"/old4", "old\n")
	}
	if kept := keptWork(t, c.Home("alice")); !strings.Contains(kept, "precious\n") {
		t.Errorf("all that was kept is:\n%s", kept)
	}
}

func TestUnmountingFailsWhileChangesAreUnsaved(t *testing.T) {
	if os.Geteuid() != 0 {
		skip.Loudly(t, "umount", "that takes root")
	}
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--writeback")
	dir := deferWork(t, c, m.dir, someWork)
	wantErr(t, syscall.Unmount(m.dir, 0), syscall.EBUSY)
	check(t, c.Heal(t.Context()))
	check(t, fsync(m.dir))
	check(t, syscall.Unmount(m.dir, 0))
	wantSomeWork(t, startMount(t, c.Home("bob")).dir+dir)
}

func TestAMountThatIsStoppedNamesAFileThatItCouldNotSave(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--timeout=2s")
	file := open(t, m.dir+"/precious", os.O_WRONLY|os.O_CREATE)
	writeAt(t, file, "text", 0)
	check(t, c.Stop(0))
	if log, err := m.stop(syscall.SIGTERM); err == nil || !strings.Contains(log, "/precious was still open") {
		t.Errorf("the mount ended with %v:\n%s", err, log)
	}
}

func TestACommandBesideTheMountComesAfterWhatWasDeferred(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--writeback")
	forkguard := clustertest.Build(t) + " --home " + c.Home("alice")
	run(t, m.dir, `mkdir d; for i in $(seq 10); do
		for j in $(seq 30); do echo first >d/f; done; echo second | `+forkguard+` put - /d/f
		sync d; test $(cat d/f) = second
	done`)
}

// Each machine works alone for a moment, so that it may get the lease, and then
// both race for the same names.
func TestNamesHaveOneWinnerWithWriteback(t *testing.T) {
	a, b := twoMounts(t, forBuilds, forBuilds)
	roots := []string{a, b}
	for round := range 12 {
		dir := fmt.Sprint("/", round)
		run(t, roots[round%2], `mkdir .`+dir+`; cd .`+dir+`; touch $(seq 10)`)
		run(t, roots[1-round%2], `mkdir -p .`+dir)
		var winners [8]atomic.Int32
		var group sync.WaitGroup
		for _, root := range roots {
			group.Go(func() {
				for i := range winners {
					err := claim(fmt.Sprint(root, dir, "/name", i), i%2 == 0)
					if err == nil {
						winners[i].Add(1)
					} else if !errors.Is(err, os.ErrExist) {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		check(t, errors.Join(fsync(a), fsync(b)))
		for i := range winners {
			if n := winners[i].Load(); n != 1 {
				t.Fatalf("name %d of round %d had %d winners", i, round, n)
			}
		}
	}
}

// claim makes a directory, or a file with O_EXCL.
func claim(path string, asDir bool) error {
	if asDir {
		return os.Mkdir(path, 0o755)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	return f.Close()
}
