//go:build linux

package vfs

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// A lockBench stands in for the kernel, so that a test chooses the order of requests
// and the numbers of owners. It has one file, which another machine can ask about.
type lockBench struct {
	*testing.T
	cluster *inproc.Cluster
	fs      *FS
	file    *node
	bob     *client.Lock
	thread  uint32 // for walkTo and tryToOpen
}

func newLockBench(t *testing.T) lockBench {
	cluster := inproc.Start(t, 1, "alice", "bob", "carol")
	b := lockBench{T: t, cluster: cluster}
	_, err := cluster.Client("alice").WriteFile(t.Context(), "/lock", nil)
	b.check(err)
	b.fs = newFS(t.Context(), cluster.Client("alice"), noKernel{}, Options{Logger: slog.New(slog.DiscardHandler)})
	b.file, err = b.fs.names.lookup(t.Context(), 0, b.fs.table.nodes[Root], "lock")
	b.check(err)
	b.bob = cluster.Client("bob").NewLock("/lock", b.file.info.ID, client.RangeLock)
	return b
}

func (b lockBench) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b lockBench) open() (handle uint64) {
	var out Opened
	if status := b.fs.Open(&OpenRequest{Request: Request{Node: b.file.id}}, &out); status != 0 {
		b.Fatal(status)
	}
	return out.Handle
}

// lock takes all of the file from an offset on, always as the same owner.
func (b lockBench) lock(ctx context.Context, handle, from uint64) error {
	in := &LockRequest{Handle: handle, Owner: 1, Lock: Lock{Range: client.Range{Start: from, End: EndOfLocks, Exclusive: true}}}
	return b.fs.locker.setLock(ctx, b.file, in, nil)
}

func (b lockBench) wantHeld(offset uint64, want bool) {
	b.Helper()
	holder, err := b.bob.Test(b.Context(), client.Range{Start: offset, End: offset + 1})
	b.check(err)
	if held := holder != nil; held != want {
		b.Fatalf("another machine finds byte %d locked: %v", offset, held)
	}
}

func TestALateCloseLeavesTheLockOfTheNextOwnerWithItsNumber(t *testing.T) {
	b := newLockBench(t)
	closed := b.open()
	b.check(b.lock(t.Context(), closed, 0))
	b.check(b.lock(t.Context(), b.open(), 10))
	b.fs.locker.unlockHandle(closed)
	b.wantHeld(0, false)
	b.wantHeld(10, true)
}

func TestALockIsNotGrantedBeforeAnInterruptedUnlockHasEnded(t *testing.T) {
	b := newLockBench(t)
	handle := b.open()
	b.check(b.lock(t.Context(), handle, 0))
	l := b.fs.locks.locks[keyFor(b.file, &LockRequest{Owner: 1})]
	b.check(l.inUse.Acquire(t.Context(), 1)) // as a slow save under the lock does
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	if err := b.fs.locker.unlockAtClose(interrupted, b.file, &HandleRequest{Owner: 1}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the unlock ended with %v", err)
	}

	granted := make(chan error, 1)
	go func() { granted <- b.lock(t.Context(), handle, 0) }()
	select {
	case err := <-granted:
		t.Fatalf("the request ended with %v while the unlock was under way", err)
	case <-time.After(300 * time.Millisecond):
	}
	l.inUse.Release(1)
	b.check(<-granted)
	b.wantHeld(0, true)
}

func TestALockThatIsLostBeforeItsOwnerHearsOfItIsTakenAgain(t *testing.T) {
	b := newLockBench(t)
	lost := b.cluster.Client("carol").NewLock("/lock", b.file.info.ID, client.FileLock)
	b.check(lost.TryLock(t.Context(), client.WholeFile(true)))
	b.cluster.CloseClient("carol")
	<-lost.Lost()
	b.fs.locks.useLock(b.file, &LockRequest{Owner: 1}).shared = lost

	b.check(b.lock(t.Context(), b.open(), 0))
	b.wantHeld(0, true)
}

func TestARefusedUnlockLeavesItsRangeForTheClose(t *testing.T) {
	const mostRanges = 64
	b := newLockBench(t)
	handle := b.open()
	set := func(kind uint32, first, last uint64) error {
		in := &LockRequest{Handle: handle, Owner: 1, Lock: Lock{Range: client.Range{Start: first, End: last + 1, Exclusive: kind == syscall.F_WRLCK}}, Unlock: kind == syscall.F_UNLCK}
		return b.fs.locker.setLock(t.Context(), b.file, in, nil)
	}
	for i := range uint64(mostRanges) {
		b.check(set(syscall.F_WRLCK, 10*i, 10*i+2))
	}
	if err := set(syscall.F_UNLCK, 1, 1); !errors.Is(err, client.ErrTooManyLocks) {
		t.Fatalf("the unlock ended with %v", err)
	}
	b.wantHeld(1, true)
	b.fs.locker.unlockHandle(handle)
	b.wantHeld(1, false)
}
