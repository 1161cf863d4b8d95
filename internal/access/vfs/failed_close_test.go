//go:build linux

package vfs

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
)

func TestAFailedCloseFailsEveryHandleThatWroteToItsDraft(t *testing.T) {
	b := newLockBench(t)
	openLog := func(owner uint64) *WriteRequest {
		in := b.openToWrite(b.file)
		in.Flags = syscall.O_APPEND
		in.Owner = owner
		return in
	}
	job := openLog(1)
	daemon := openLog(2)
	retry := openLog(3)
	flush := &HandleRequest{Request: job.Request, Handle: job.Handle, Owner: job.Owner}
	restore := b.loseTrail(b.file) // so that a save fails while the file is away
	b.applyAsBob(client.Mkdir("/dir", client.Attr{}), client.Rename("/lock", "/dir/log"))
	b.write(daemon, "daemon;")
	job.Offset = uint64(daemon.Size)
	b.write(job, "line;")
	if b.fs.Flush(flush) == 0 {
		t.Fatal("the first close has succeeded")
	}

	// The job may not have heard of that, so nothing through its handle may succeed any more.
	restore()
	job.Offset += uint64(job.Size)
	_, written := b.fs.Write(job, []byte("line;"))
	synced := b.fs.Fsync(&HandleRequest{Request: job.Request, Handle: job.Handle})
	closed := b.fs.Flush(flush)
	if written != syscall.EIO || synced != syscall.EIO || closed != syscall.EIO {
		t.Fatalf("write, fsync and close have ended with %v, %v and %v", written, synced, closed)
	}
	if status := b.fs.Flush(&HandleRequest{Request: daemon.Request, Handle: daemon.Handle}); status != syscall.EIO {
		t.Fatalf("the other writer's close has ended with %v", status)
	}
	b.write(retry, "line;")
	b.wantSaved(retry, "/dir/log", "line;")
}
