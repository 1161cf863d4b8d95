//go:build linux

package mount_test

import (
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// In these tests a close fails while another descriptor keeps its handle open.

// needTracing is for what a mount learns from a program's system call.
func needTracing(t *testing.T) {
	if os.Geteuid() != 0 {
		skip.Loudly(t, "what a mount learns by tracing", "only root may trace every program")
	}
}

func TestACommandThatIsRunAgainOnAnInheritedDescriptorAppendsOnce(t *testing.T) {
	needTools(t, "dd")
	needTracing(t)
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	dir := mountAs(t, cluster, "bob", mount.Options{}) + "/logs"
	write(t, dir+"/log", "first;")
	log := open(t, dir+"/log", os.O_WRONLY|os.O_APPEND)
	runOnLog := func(script string) error {
		job := shell("/", script)
		job.ExtraFiles = []*os.File{log}
		return job.Run()
	}
	const job = `printf 'job;' | dd status=none >&3`
	setWriters("alice")
	// A shell closes its copy with dup2, and never hears that this has failed. So its line must stay.
	if runOnLog(`printf 'shell;' >&3; `+job) == nil {
		t.Fatal("a line was saved without the right to write")
	}

	setWriters("alice", "bob")
	check(t, runOnLog(job))
	check(t, log.Close())
	wantStored(t, cluster, "/logs/log", "first;shell;job;")
}

func TestAnFsyncFailsForAppendsThatTheCloseOfADuplicateHasDropped(t *testing.T) {
	needTracing(t)
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/logs/log"
	write(t, name, "first;")
	file := open(t, name, os.O_WRONLY|os.O_APPEND)
	duplicate, err := syscall.Dup(int(file.Fd()))
	check(t, err)
	setWriters("alice")
	_, err = file.WriteString("line;")
	check(t, err)
	wantErr(t, syscall.Close(duplicate), syscall.EACCES)

	setWriters("alice", "bob")
	wantErr(t, file.Sync(), syscall.EIO)
	_, err = file.WriteString("line;")
	check(t, err)
	check(t, file.Close())
	wantStored(t, cluster, "/logs/log", "first;line;")
}

// On many versions of Linux, /proc says nothing of the program until this close has ended.
func TestAnExecEndsThoughItsAppendsCannotBeSaved(t *testing.T) {
	needTools(t, "perl")
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, a, `perl -e 'open(LOG, ">>log") and mkdir($ARGV[0]) and syswrite(LOG, "line;") and exec("true"); die $!' `+b+`/log`)
}
