//go:build linux

package vfs

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// A bystanderBench has a writer with /work open, while a stranger holds a lock on another file.
type bystanderBench struct {
	lockBench
	work      *WriteRequest
	strangers *fileLock
}

func newBystanderBench(t *testing.T) bystanderBench {
	b := bystanderBench{lockBench: newLockBench(t)}
	b.fs.TempDir = t.TempDir()
	b.saveAsBob("/own", "")
	b.saveAsBob("/work", "old")
	b.work = b.openToWrite(b.walk("work"))
	b.work.PID = uint32(os.Getpid())
	b.strangers = b.flock("lock", strangerPID)
	return b
}

// strangerPID is above that of any process.
const strangerPID = 1 << 30

// flock locks a file for a process, through a new handle.
func (b bystanderBench) flock(name string, process uint32) *fileLock {
	n := b.walk(name)
	var out Opened
	b.wantOK(b.fs.Open(&OpenRequest{Request: Request{Node: n.id, Caller: Caller{PID: process}}}, &out))
	in := &LockRequest{Handle: out.Handle, Kind: client.FileLock, Lock: Lock{Range: client.WholeFile(true), Process: process}}
	b.check(b.fs.locker.setLock(b.Context(), n, in, nil))
	b.fs.mu.Lock()
	defer b.fs.mu.Unlock()
	return b.fs.locks.locks[keyFor(n, in)]
}

// closeSlowly closes the file of an flock, whose release then waits for a slow save until the test ends.
func (b bystanderBench) closeSlowly(l *fileLock) {
	b.check(l.inUse.Acquire(b.Context(), 1))
	released := make(chan struct{})
	go func() {
		defer close(released)
		b.fs.locker.unlockHandle(l.key.owner)
	}()
	b.Cleanup(func() {
		l.inUse.Release(1)
		<-released
	})
	for l.inUse.TryAcquire(1) {
		l.inUse.Release(1)
		time.Sleep(time.Millisecond)
	}
}

// wantCloseToFail also says what must then be in unsaved/.
func (b bystanderBench) wantCloseToFail(want ...string) {
	b.Helper()
	if status := b.fs.Flush(&HandleRequest{Request: b.work.Request, Handle: b.work.Handle}); status != syscall.EIO {
		b.Fatalf("the close has ended with %v", status)
	}
	var copies []string
	for _, dir := range writeback.Unsaved(b.fs.TempDir) {
		text, err := os.ReadFile(filepath.Join(dir, "0000-work"))
		b.check(err)
		copies = append(copies, string(text))
	}
	if !slices.Equal(copies, want) {
		b.Errorf("the copies hold %q, want %q", copies, want)
	}
}

func TestAWriterWhoseOwnLockIsNotLostGetsACopy(t *testing.T) {
	for _, locked := range []string{"own", "work"} {
		for state, isClosed := range map[string]bool{"held": false, "being released": true} {
			t.Run(locked+" is "+state, func(t *testing.T) {
				b := newBystanderBench(t)
				if own := b.flock(locked, b.work.PID); isClosed {
					b.closeSlowly(own)
				}
				b.write(b.work, "new")
				b.strangers.forfeited.Store(true)
				b.wantCloseToFail("new")
			})
		}
	}
}

func TestAWriterGetsACopyIfALockThatItHasClosedIsLost(t *testing.T) {
	b := newBystanderBench(t)
	own := b.flock("own", b.work.PID)
	b.closeSlowly(own)
	b.write(b.work, "new")
	own.forfeited.Store(true)
	b.wantCloseToFail("new")
}

func TestTheHolderOfALostLockGetsNoCopy(t *testing.T) {
	for _, locked := range []string{"own", "work"} {
		t.Run(locked, func(t *testing.T) {
			b := newBystanderBench(t)
			own := b.flock(locked, b.work.PID)
			b.write(b.work, "new")
			own.forfeited.Store(true)
			b.wantCloseToFail()
		})
	}
}

func TestABystanderGetsACopyIfANewLockDropsItsWrites(t *testing.T) {
	b := newBystanderBench(t)
	b.write(b.work, "new")
	b.strangers.forfeited.Store(true)
	b.flock("work", strangerPID+1)
	b.wantCloseToFail("new")
}

func TestABystanderGetsACopyIfARefusedPageDropsItsWrites(t *testing.T) {
	b := newBystanderBench(t)
	b.write(b.work, "new")
	b.strangers.forfeited.Store(true)
	page := *b.work
	page.Mapped = true
	if _, status := b.fs.Write(&page, []byte("map")); status != syscall.EIO {
		t.Fatalf("the page's write has ended with %v", status)
	}
	b.wantCloseToFail("new")
}
