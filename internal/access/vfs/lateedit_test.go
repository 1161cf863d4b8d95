//go:build linux

package vfs

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// The write was called under the lock, but its request comes after the release.
func TestAWriteThatWasOnItsWayWhenALostLockEndedIsLate(t *testing.T) {
	b := newLockBench(t)
	bob := b.cluster.Client("bob")
	_, err := bob.WriteFile(t.Context(), "/data", []byte("old"))
	b.check(err)
	data, err := b.fs.names.lookup(t.Context(), 0, b.fs.table.nodes[Root], "data")
	b.check(err)
	worker, holder := b.openToWrite(data), b.open()
	b.check(b.lock(t.Context(), holder, 0))
	b.fs.locks.heldLocks()[0].forfeited.Store(true)
	b.fs.locker.unlockHandle(holder)
	b.write(worker, "A")

	b.check(b.bob.TryLock(t.Context(), allBytes))
	his, err := bob.Seal(t.Context(), "/data", []byte("Bob"))
	b.check(err)
	b.applyAsBob(client.Write("/data", his, client.Attr{}).Under(b.bob))
	if status := b.fs.Fsync(&HandleRequest{Request: worker.Request, Handle: worker.Handle}); status != syscall.EIO {
		t.Errorf("the worker's fsync gives %v", status)
	}
	if got, _, err := bob.ReadFile(t.Context(), "/data"); string(got) != "Bob" {
		t.Errorf("the file holds %q, %v", got, err)
	}
}

func TestAWaiterForAFileLeavesItsEndFreeToLock(t *testing.T) {
	b := newLockBench(t)
	b.check(b.bob.TryLock(t.Context(), mirrorOf(allBytes, false)))
	b.check(b.fs.saver.newEndLock(b.file).TryLock(t.Context(), turns.End))
}
