//go:build linux

package vfs

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

var allBytes = client.Range{End: EndOfLocks, Exclusive: true}

func (b lockBench) lockOrWait(handle uint64) error {
	in := &LockRequest{Handle: handle, Owner: 1, Lock: Lock{Range: client.Range{End: EndOfLocks, Exclusive: true}}}
	return b.fs.locker.setLock(b.Context(), b.file, in, b.Context())
}

func TestAWaiterShowsItselfUntilItHasTheLock(t *testing.T) {
	b := newLockBench(t)
	awaitWaiter := func(want bool) {
		for limit := time.Now().Add(2 * time.Minute); time.Now().Before(limit); time.Sleep(20 * time.Millisecond) {
			waiter, err := b.bob.Test(t.Context(), mirrorOf(allBytes, true))
			b.check(err)
			if (waiter != nil) == want {
				return
			}
		}
		t.Fatalf("whether a waiter shows has not become %v", want)
	}
	b.check(b.bob.TryLock(t.Context(), allBytes))
	handle, granted := b.open(), make(chan error, 1)
	go func() { granted <- b.lockOrWait(handle) }()
	awaitWaiter(true)
	b.check(b.bob.Unlock(t.Context(), allBytes))
	b.check(<-granted)
	awaitWaiter(false)
}

func TestAMountHoldsBackForAWaiterButNotForEver(t *testing.T) {
	b := newLockBench(t)
	b.check(b.bob.TryLock(t.Context(), mirrorOf(allBytes, false)))
	b.file.family.lookedForWaiters = time.Now().Add(-longWait)
	began := time.Now()
	b.check(b.lockOrWait(b.open()))
	if took := time.Since(began); took < longestYield {
		t.Errorf("it has taken the lock after %v", took)
	}
}
