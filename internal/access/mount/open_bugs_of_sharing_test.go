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

func TestACutWithNoLockKeepsWhatAHolderWritesBeforeTheNextLock(t *testing.T) {
	openbug.Expect(t)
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
		openbug.Shown(t, "the file holds %q", got)
	}
}

func TestACutWithWritesAndNoLockKeepsWhatAHolderWritesBeforeTheNextLock(t *testing.T) {
	openbug.Expect(t)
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
			openbug.Shown(t, "%s holds %q", name, got)
		}
	}
}

func TestAnOpenWithNoLookupLeavesOtherDescriptorsTheirVersion(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "old old")
	pinned := pin(t, a+"/f")
	earlier := open(t, pinned, os.O_RDONLY)
	write(t, b+"/f", "new new")
	wantFile(t, pinned, "new new")
	got := make([]byte, 7)
	_, err := earlier.ReadAt(got, 0)
	check(t, err)
	if string(got) != "old old" {
		openbug.Shown(t, "the earlier descriptor reads %q", got)
	}
}

func TestASynchronousAppendOfManyBuffersThatFailsCountsNoBytes(t *testing.T) {
	openbug.Expect(t)
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	log := open(t, mountAs(t, cluster, "bob", mount.Options{})+"/logs/log", os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND|os.O_SYNC)
	setWriters("alice")
	var buffers [][]byte
	for range 257 {
		buffers = append(buffers, make([]byte, 16))
	}
	if written, _ := unix.Writev(int(log.Fd()), buffers); written > 0 {
		openbug.Shown(t, "the call counted %d bytes, and none can be saved", written)
	}
}
