//go:build linux

package mount_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// The tests in this file check that a call which fails has changed nothing.

func TestASynchronousAppendThatFailsHasWrittenNothing(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	log := open(t, mountAs(t, cluster, "bob", mount.Options{})+"/logs/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC)
	_, err := log.WriteString("first;")
	check(t, err)

	setWriters("alice")
	_, err = log.WriteString("second;")
	wantErr(t, err, syscall.EACCES)
	setWriters("alice", "bob")
	_, err = log.WriteString("second;")
	check(t, err)
	wantStored(t, cluster, "/logs/log", "first;second;")
}

func TestATruncationThatFailsDoesNotAppearLater(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/dir")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/dir/file"
	write(t, name, "whole")
	writer := open(t, name, os.O_WRONLY)

	setWriters("alice")
	wantErr(t, os.Truncate(name, 0), syscall.EACCES)
	setWriters("alice", "bob")
	check(t, writer.Close())
	wantStored(t, cluster, "/dir/file", "whole")
}

func TestCloseFailsOnARevokedDevice(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("bob"))
	write(t, m.dir+"/file", "before")
	file := open(t, m.dir+"/file", os.O_WRONLY)
	run(t, "/", clustertest.Build(t)+" --home "+c.Home("alice")+" revoke bob")
	await(t, "the mount to be refused", func() bool {
		_, err := os.Stat(m.dir + "/other")
		return errors.Is(err, syscall.EIO)
	})
	writeAt(t, file, "after!", 0)
	wantErr(t, file.Close(), syscall.EIO)
	m.stop(syscall.SIGTERM) // It fails, as it cannot seal.
}

// restrictedDir has Alice make a directory in which she and Bob may write. It returns
// a function that changes who may.
func restrictedDir(t *testing.T, cluster *inproc.Cluster, dir string) (setWriters func(...string)) {
	admin := cluster.Client("alice")
	_, err := admin.Apply(t.Context(), client.Mkdir(dir, client.Attr{}))
	check(t, err)
	setWriters = func(writers ...string) {
		check(t, admin.SetRule(t.Context(), client.Rule{Path: dir, Writers: writers}))
	}
	setWriters("alice", "bob")
	return setWriters
}

// wantStored checks what Carol reads without a mount.
func wantStored(t *testing.T, cluster *inproc.Cluster, path, want string) {
	t.Helper()
	got, _, err := cluster.Client("carol").ReadFile(t.Context(), path)
	check(t, err)
	if string(got) != want {
		t.Fatalf("%s holds %q; want %q", path, got, want)
	}
}
