//go:build linux

package mount_test

import (
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
)

// In these tests a close fails while another descriptor keeps its handle open.

func TestAnInheritedDescriptorConfirmsNothingOnceItsAppendsWereDropped(t *testing.T) {
	needTools(t, "dd")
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
	// A shell closes its copy with dup2, and never hears that this has failed. So the last close must.
	if runOnLog(`printf 'shell;' >&3; `+job) == nil {
		t.Fatal("a line was saved without the right to write")
	}

	setWriters("alice", "bob")
	if runOnLog(job) == nil {
		t.Fatal("the second try has succeeded, as if the shell's line were there")
	}
	wantErr(t, log.Close(), syscall.EIO)
	check(t, appendTo(dir+"/log", "job;"))
	wantStored(t, cluster, "/logs/log", "first;job;")
}

func TestAnFsyncFailsForAppendsThatTheCloseOfADuplicateHasDropped(t *testing.T) {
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

func TestAnExecEndsThoughItsAppendsCannotBeSaved(t *testing.T) {
	needTools(t, "perl")
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, a, `perl -e 'open(LOG, ">>log") and mkdir($ARGV[0]) and syswrite(LOG, "line;") and exec("true"); die $!' `+b+`/log`)
}
