//go:build linux

package mount

import (
	"bytes"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// The write was called under the lock, but its request comes after the release.
func TestAWriteThatWasOnItsWayWhenALostLockEndedIsLate(t *testing.T) {
	b := newLockBench(t)
	bob := b.cluster.Client("bob")
	_, err := bob.WriteFile(t.Context(), "/data", []byte("old"))
	b.check(err)
	data, err := b.fs.lookup(t.Context(), 0, b.fs.nodes[fuse.FUSE_ROOT_ID], "data")
	b.check(err)
	worker, holder := b.openToWrite(data), b.open()
	b.check(b.lock(t.Context(), holder, 0))
	b.fs.heldLocks()[0].forfeited.Store(true)
	b.fs.unlockHandle(holder)
	b.write(worker, "A")

	b.check(b.bob.TryLock(t.Context(), allBytes))
	his, err := bob.Seal(t.Context(), "/data", []byte("Bob"))
	b.check(err)
	b.applyAsBob(client.Write("/data", his, client.Attr{}).Under(b.bob))
	if status := b.fs.Fsync(nil, &fuse.FsyncIn{InHeader: worker.InHeader, Fh: worker.Fh}); status != fuse.EIO {
		t.Errorf("the worker's fsync gives %v", status)
	}
	if got, _, err := bob.ReadFile(t.Context(), "/data"); string(got) != "Bob" {
		t.Errorf("the file holds %q, %v", got, err)
	}
}

func TestAWaiterForAFileLeavesItsEndFreeToLock(t *testing.T) {
	b := newLockBench(t)
	b.check(b.bob.TryLock(t.Context(), mirrorOf(allBytes, false)))
	b.check(b.fs.newEndLock(b.file).TryLock(t.Context(), endRange))
}

func TestLatePagesWithManyChangesMakeFewExtents(t *testing.T) {
	b := newLockBench(t)
	pages := bytes.Repeat([]byte("abc\x00"), 1<<15)
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/lock", make([]byte, len(pages)))
	b.check(err)
	d := &draft{scratch: newScratch(t.TempDir())}
	b.check(b.fs.showNewest(t.Context(), b.file))
	d = d.blank(b.file.file)
	defer d.discard()
	b.check(d.writeLatePages(t.Context(), pages, 0))
	got := make([]byte, len(pages))
	_, err = d.ReadAt(t.Context(), got, 0)
	b.check(err)
	if !bytes.Equal(got, pages) || len(d.written) > maxLateExtents+int(pageSize)/4 {
		t.Errorf("it has %d extents, and reads as written: %v", len(d.written), bytes.Equal(got, pages))
	}
}
