//go:build linux

package vfs

import (
	"context"
	"math"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// This file keeps a distant waiter from starving. Waiters poll, so a machine that takes a lock again at once would always win.
// One that has waited for long shows that by a shared lock on the mirror of its range, beyond the bytes that programs can lock.
// A mount that keeps taking the range looks there now and then, and lets it go first. Only progress rests on that.

const (
	// longWait is when a waiter shows itself, and how often a mount looks for one.
	longWait = time.Second
	// longestYield is how long a mount holds back for a waiter, which any reader can pretend to be.
	longestYield = 2 * time.Second
	// maxMirrors bounds those that a mount holds, as they count among its locks.
	maxMirrors = 8
	// afterVainYield is how long it then looks for none.
	afterVainYield = 10 * time.Second
)

// mirrorOf returns where waiters for r show themselves. It lies behind turns.End.
func mirrorOf(r client.Range, exclusive bool) client.Range {
	room := math.MaxUint64 - 1 - turns.End.End // The last byte marks a lock that is kept.
	return client.Range{Start: turns.End.End + min(r.Start, room-1), End: turns.End.End + min(r.End, room), Exclusive: exclusive}
}

// mirrorLock returns a lock for the mirror of l's file, which holds nothing yet.
func (lc *locker) mirrorLock(l *fileLock) *client.Lock {
	lc.mu.Lock()
	defer lc.mu.Unlock()
	return lc.client.NewLock(l.node.path(), l.node.info.ID, l.key.kind)
}

// waitInSight waits until other machines let l have r.
func (lc *locker) waitInSight(waiting context.Context, l *fileLock, r client.Range) error {
	waiting, stop := context.WithCancel(waiting)
	defer stop()
	go func() {
		for turns.Pause(waiting, longWait) == nil {
			lc.showWait(waiting, l, mirrorOf(r, false))
		}
	}()
	return l.shared.Lock(waiting, r)
}

// showWait holds a mirror until the wait ends, unless other waiters here hold that one, or too many.
func (lc *locker) showWait(waiting context.Context, l *fileLock, mirrored client.Range) {
	if !lc.beginShowing(l, mirrored) {
		return
	}
	mirror := lc.mirrorLock(l)
	if mirror.TryLock(waiting, mirrored) == nil {
		defer mirror.Unlock(lc.life, mirrored) // It fails only if that is lost, or the device has stopped.
	}
	<-waiting.Done() // One that is refused only races.
	lc.mu.Lock()
	defer lc.mu.Unlock()
	l.showsWaitFor = nil
}

func (lc *locker) beginShowing(l *fileLock, mirrored client.Range) bool {
	lc.mu.Lock()
	defer lc.mu.Unlock()
	shown := 0
	for _, other := range lc.locks.locks {
		if other.showsWaitFor == nil {
			continue
		}
		shown++
		isSame := other.key.file == l.key.file && other.key.kind == l.key.kind && *other.showsWaitFor == mirrored
		if isSame || shown == maxMirrors {
			return false
		}
	}
	l.showsWaitFor = &mirrored
	return true
}

// yieldToWaiters comes before a call that may wait asks for r.
func (lc *locker) yieldToWaiters(waiting context.Context, l *fileLock, r client.Range) {
	if !r.Exclusive || !lc.isLookDue(l) {
		return
	}
	waiting, stop := context.WithTimeout(waiting, longestYield)
	defer stop()
	mirror := lc.mirrorLock(l)
	defer func() {
		if waiting.Err() == context.DeadlineExceeded {
			lc.mu.Lock()
			defer lc.mu.Unlock()
			l.node.family.lookedForWaiters = time.Now().Add(afterVainYield)
		}
	}()
	for {
		waiter, _ := mirror.Test(waiting, mirrorOf(r, true)) // If a failure lasts, the lock's call reports it.
		if waiter == nil || waiter.Start < turns.End.End {
			return
		}
		if holder, err := mirror.Test(waiting, r); holder != nil || err != nil || turns.Pause(waiting, turns.Interval/4) != nil {
			return
		}
	}
}

// isLookDue reports whether this mount has been asking for locks on l's file for longWait without a look for waiters.
// An owner that holds a part already may be what they are waiting for.
func (lc *locker) isLookDue(l *fileLock) bool {
	lc.mu.Lock()
	defer lc.mu.Unlock()
	file := l.node.family
	if file == nil || len(l.ranges) > 0 || l.node.gone || time.Since(file.lookedForWaiters) < longWait {
		return false
	}
	isFirst := file.lookedForWaiters.IsZero()
	file.lookedForWaiters = time.Now()
	return !isFirst
}
