//go:build linux

package mount

import (
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

func TestAFailedCloseFailsEveryHandleThatWroteToItsDraft(t *testing.T) {
	b := newLockBench(t)
	openLog := func(owner uint64) *fuse.WriteIn {
		in := b.openToWrite(b.file)
		in.Flags = syscall.O_APPEND
		in.LockOwner = owner
		return in
	}
	job := openLog(1)
	daemon := openLog(2)
	retry := openLog(3)
	flush := &fuse.FlushIn{InHeader: job.InHeader, Fh: job.Fh, LockOwner: job.LockOwner}
	restore := b.loseTrail(b.file) // so that a save fails while the file is away
	b.applyAsBob(client.Mkdir("/dir", client.Attr{}), client.Rename("/lock", "/dir/log"))
	b.write(daemon, "daemon;")
	job.Offset = uint64(daemon.Size)
	b.write(job, "line;")
	if b.fs.Flush(nil, flush).Ok() {
		t.Fatal("the first close has succeeded")
	}

	// The job may not have heard of that, so nothing through its handle may succeed any more.
	restore()
	job.Offset += uint64(job.Size)
	_, written := b.fs.Write(nil, job, []byte("line;"))
	synced := b.fs.Fsync(nil, &fuse.FsyncIn{InHeader: job.InHeader, Fh: job.Fh})
	closed := b.fs.Flush(nil, flush)
	if written != fuse.EIO || synced != fuse.EIO || closed != fuse.EIO {
		t.Fatalf("write, fsync and close have ended with %v, %v and %v", written, synced, closed)
	}
	if status := b.fs.Flush(nil, &fuse.FlushIn{InHeader: daemon.InHeader, Fh: daemon.Fh}); status != fuse.EIO {
		t.Fatalf("the other writer's close has ended with %v", status)
	}
	b.write(retry, "line;")
	b.wantSaved(retry, "/dir/log", "line;")
}
