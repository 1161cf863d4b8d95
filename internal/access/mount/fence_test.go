//go:build linux

package mount_test

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// takeFromPaused has another machine take a flock while its holder's mount is paused.
func takeFromPaused(t *testing.T, paused *mounted, lock string, meanwhile func()) {
	t.Helper()
	check(t, paused.Process.Signal(syscall.SIGSTOP))
	defer paused.Process.Signal(syscall.SIGCONT)
	successor := open(t, lock, os.O_RDONLY)
	check(t, flock(successor, unix.LOCK_EX))
	meanwhile()
	check(t, flock(successor, unix.LOCK_UN))
}

// startJob runs a script up to its command "pause". The function that it returns lets the
// script go on, and returns how it has ended.
func startJob(t *testing.T, dir, script string) (finish func() error) {
	job := shell(dir, `pause() { echo paused; read -r _; }; `+script)
	job.Stderr = t.Output()
	in, err := job.StdinPipe()
	check(t, err)
	out, err := job.StdoutPipe()
	check(t, err)
	check(t, job.Start())
	t.Cleanup(func() { in.Close() })
	_, err = bufio.NewReader(out).ReadString('\n')
	check(t, err)
	return func() error {
		fmt.Fprintln(in)
		return job.Wait()
	}
}

func TestOtherProgramsHearThatALostLockHasTakenTheirWrites(t *testing.T) {
	needTools(t, "flock", "dd")
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	write(t, a+"/data", "......")
	// The job locks the very file, which a bystander has open as well.
	finish := startJob(t, a, `exec 9<>data; flock 9; pause; printf late | dd status=none >&9`)
	bystander := open(t, a+"/data", os.O_RDWR)
	writeAt(t, bystander, "one", 0)
	takeFromPaused(t, paused, b+"/data", func() {})
	_, _ = bystander.WriteAt([]byte("two"), 3) // It fails if the mount knows of its loss by now.
	if finish() == nil {
		t.Error("the job has written without its lock")
	}
	wantErr(t, bystander.Close(), unix.EIO)
	wantFile(t, b+"/data", "......")
	await(t, "the mount to save again", func() bool { return os.WriteFile(a+"/data", []byte("again"), 0) == nil })
	wantFile(t, b+"/data", "again")
}

func TestPagesThatWereWrittenUnderALostLockAreNotSavedAfterTheUnlock(t *testing.T) {
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	run(t, b, `touch lock; printf first >data`)
	lock := open(t, a+"/lock", os.O_RDONLY)
	data := open(t, a+"/data", os.O_RDWR)
	check(t, flock(lock, unix.LOCK_EX))
	memory, err := unix.Mmap(int(data.Fd()), 0, 5, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	copy(memory, "stale")
	takeFromPaused(t, paused, b+"/lock", func() { write(t, b+"/data", "Bob's") })

	_ = flock(lock, unix.LOCK_UN) // The loss may be reported here, and must be by the close.
	check(t, unix.Munmap(memory))
	wantErr(t, data.Close(), unix.EIO)
	wantFile(t, b+"/data", "Bob's")
}

func TestAWriteThatAnUnlockCouldNotSaveIsNotSavedByClose(t *testing.T) {
	c := startProcesses(t, 1)
	a, b := startMount(t, c.Home("alice")).dir, startMount(t, c.Home("bob")).dir
	run(t, b, `touch lock`)
	lock := open(t, a+"/lock", os.O_RDONLY)
	check(t, flock(lock, unix.LOCK_EX))
	data := open(t, a+"/data", os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	writeAt(t, data, "stale", 0)
	check(t, os.Mkdir(b+"/data", 0o755))
	if flock(lock, unix.LOCK_UN) == nil {
		t.Fatal("the file was saved in the place of a directory")
	}

	check(t, flock(open(t, b+"/lock", os.O_RDONLY), unix.LOCK_EX))
	check(t, os.Remove(b+"/data"))
	write(t, b+"/data", "Bob's")
	wantErr(t, data.Close(), unix.EIO)
	wantFile(t, b+"/data", "Bob's")
}

func TestAWriteThatWasRefusedIsNotReadBack(t *testing.T) {
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	page := os.Getpagesize()
	saved := strings.Repeat(".", 2*page)
	write(t, b+"/data", saved)
	write(t, b+"/lock", "")
	lock := open(t, a+"/lock", os.O_RDWR)
	check(t, flock(lock, unix.LOCK_EX))
	takeFromPaused(t, paused, b+"/lock", func() {})
	for refusal := error(nil); refusal == nil; { // until the mount knows of its loss
		time.Sleep(10 * time.Millisecond)
		_, refusal = lock.WriteAt([]byte("x"), 0)
	}

	data := open(t, a+"/data", os.O_RDWR)
	// The kernel has no pages at the first write, and all of them at the others.
	for _, size := range []int{page + 1, 1, page} {
		_, err := data.WriteAt(make([]byte, size), 0)
		wantErr(t, err, unix.EIO)
		wantContent(t, data, saved)
	}
	check(t, data.Close())
	wantFile(t, a+"/data", saved)
}
