//go:build linux

package mount_test

import (
	"os"
	"runtime"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
)

// The tests in this file check that another descriptor does not save what a failed close has left.

func TestAFailedCloseDoesNotUndoALaterSave(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			cluster := startCluster(t)
			setWriters := restrictedDir(t, cluster, "/dir")
			root := mountAs(t, cluster, "bob", options)
			write(t, root+"/dir/file", "first")
			check(t, fsync(root))
			bystander := open(t, root+"/dir/file", os.O_RDWR)
			failed := open(t, root+"/dir/file", os.O_WRONLY|os.O_TRUNC)
			writeAt(t, failed, "failed", 0)
			setWriters("alice")
			wantErr(t, failed.Close(), syscall.EACCES)

			setWriters("alice", "bob")
			write(t, root+"/dir/file", "confirmed")
			check(t, bystander.Close())
			check(t, fsync(root))
			wantStored(t, cluster, "/dir/file", "confirmed")
		})
	}
}

func TestAFailedCloseOfADuplicateDoesNotUndoALaterSave(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/dir")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/dir/file"
	write(t, name, "first")
	file := open(t, name, os.O_WRONLY|os.O_TRUNC)
	writeAt(t, file, "failed", 0)
	duplicate, err := syscall.Dup(int(file.Fd()))
	check(t, err)
	setWriters("alice")
	wantErr(t, syscall.Close(duplicate), syscall.EACCES)

	setWriters("alice", "bob")
	write(t, name, "confirmed")
	wantErr(t, file.Close(), syscall.EIO)
	wantStored(t, cluster, "/dir/file", "confirmed")
}

func TestACloseDoesNotFailForAnothersUnsavedAppend(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/logs/log"
	write(t, name, "first;")
	daemon := open(t, name, os.O_WRONLY|os.O_APPEND)
	job := open(t, name, os.O_WRONLY|os.O_APPEND)
	_, err := job.WriteString("job;")
	check(t, err)
	check(t, job.Sync())
	setWriters("alice")
	_, err = daemon.WriteString("daemon;")
	check(t, err)
	check(t, job.Close())
	wantErr(t, daemon.Sync(), syscall.EACCES)

	setWriters("alice", "bob")
	check(t, daemon.Close())
	wantStored(t, cluster, "/logs/log", "first;job;daemon;")
}

func TestAnAppendThatIsRepeatedAfterAFailedCloseIsSavedOnce(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/logs/log"
	write(t, name, "first;")
	daemon := open(t, name, os.O_WRONLY|os.O_APPEND)
	job := open(t, name, os.O_WRONLY|os.O_APPEND)
	add := func(f *os.File, text string) {
		_, err := f.WriteString(text)
		check(t, err)
	}
	setWriters("alice")
	add(daemon, "before;")
	add(job, "job;")
	add(daemon, "after;")
	wantErr(t, job.Close(), syscall.EACCES)

	setWriters("alice", "bob")
	check(t, appendTo(name, "job;"))
	wantErr(t, daemon.Close(), syscall.EIO)
	wantStored(t, cluster, "/logs/log", "first;job;")
}

func TestACloseFailsIfAnotherThreadsFchmodIsNotSaved(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/dir")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/dir/file"
	write(t, name, "first")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	writer := open(t, name, os.O_WRONLY)
	setter := open(t, name, os.O_WRONLY)
	writeAt(t, writer, "later", 0)
	set := make(chan error)
	go func() { set <- setter.Chmod(0o600) }()
	check(t, <-set)
	setWriters("alice")
	wantErr(t, setter.Close(), syscall.EACCES)

	setWriters("alice", "bob")
	want := "later"
	if writer.Close() != nil { // The kernel has told the mount of the other handle's end by now.
		want = "first"
	}
	wantStored(t, cluster, "/dir/file", want)
}
