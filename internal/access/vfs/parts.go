//go:build linux

package vfs

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// The kernel sends some appends in parts, and marks no last one. Another machine's append could follow any save. But the kernel
// holds the inode's lock for a whole call, so a save that nobody waits for first takes that. Any other save may split a call. It first locks
// the file's end: see package turns.

const (
	// callProbe is how long a save waits to learn that it splits no call.
	callProbe = 20 * time.Millisecond
	// callPause is how long the end stays locked for a program's next call.
	callPause = 2 * time.Millisecond
)

// A callState says whether the call that made a node's last append may send more.
type callState int

const (
	callEnded callState = iota
	callMayContinue
	callAwaitsSave // it has ended, and the next must not join its draft, which is about to be saved
)

// pagesInRequest is the most pages of a program's that one request has bytes from. Each buffer takes at least one.
const pagesInRequest = 256

// mayContinue reports whether a request may end where the kernel has cut its call.
func mayContinue(in *WriteRequest, direct bool) bool {
	if direct {
		return in.Size >= pagesInRequest
	}
	return extentOf(in).End%pageSize == 0
}

// noteAppend records a request's append to n. The caller holds mu.
func (n *node) noteAppend(thread uint32, mayContinue bool) {
	n.lastCaller = thread
	n.lastCall = callEnded
	if mayContinue {
		n.lastCall = callMayContinue
	}
}

// noteBetweenCalls records that the kernel has locked n's inode for the mount's own call. The caller holds mu.
func (n *node) noteBetweenCalls() {
	if n.lastCall == callMayContinue {
		n.lastCall = callAwaitsSave
	}
}

// noteCallEnded comes with a request for which the kernel has locked n's inode.
func (sv *saver) noteCallEnded(n *node) {
	sv.lockFile(n)
	defer sv.unlockFile(n)
	if n.lastCall == callMayContinue {
		n.lastCall = callEnded
	}
}

// noteCloser records that a thread closes n, so that any append of its own has ended.
func (sv *saver) noteCloser(n *node, thread uint32) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if n.lastCall == callMayContinue && thread != 0 && thread == n.lastCaller {
		n.lastCall = callAwaitsSave
	}
}

// reopenToAppends lets appends join a draft whose save has been tried.
func (sv *saver) reopenToAppends(n *node) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if n.lastCall == callAwaitsSave {
		n.lastCall = callEnded
	}
}

func (sv *saver) isMidCall(n *node) bool {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	return n.lastCall == callMayContinue
}

// awaitEndOfCall waits until n's draft ends with a whole call, and reports whether it has found that out within a limit.
func (sv *saver) awaitEndOfCall(n *node, limit time.Duration) bool {
	if !sv.isMidCall(n) {
		return true
	}
	ctx, cancel := context.WithTimeout(sv.life, limit)
	defer cancel()
	return detached(ctx, func() error { return sv.conn.SyncSize(n.id) }) == nil
}

// splitsCall reports whether a save of n's draft may fall between two parts. The caller holds n's lock.
func (sv *saver) splitsCall(n *node) bool {
	sv.mu.Lock()
	mayGoOn := n.draft != nil && n.lastCall == callMayContinue && n.writers > 0 && n.info.ID != 0 && !n.gone && !sv.table.stopping
	sv.mu.Unlock()
	if !mayGoOn || n.synchronous {
		return mayGoOn
	}
	sv.awaitEndOfCall(n, callProbe)
	return sv.isMidCall(n)
}

// newEndLock returns a lock for the end of n's file, or nil while another device's abuse of that is being ignored.
func (sv *saver) newEndLock(n *node) *client.Lock {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if time.Since(n.family.turnWasOverdue) < sv.longestTurn {
		return nil
	}
	return sv.client.NewLock(n.path(), n.info.ID, client.RangeLock)
}

// checkEndIsFree fails unless no other save has locked the end of n's file.
func (sv *saver) checkEndIsFree(ctx context.Context, n *node) error {
	if lock := sv.newEndLock(n); lock != nil {
		return turns.CheckEnd(ctx, lock)
	}
	return nil
}

// lockEnd comes before a save that splits a call. That goes on without the lock only if a wider one is in the way,
// which a program can take without a mount, or if the file is gone. The caller holds n's lock.
func (sv *saver) lockEnd(ctx context.Context, n *node) error {
	lock := sv.newEndLock(n)
	if lock == nil {
		return nil
	}
	switch err := lock.TryLock(ctx, turns.End); {
	case err == nil:
		n.endLock = lock
		go sv.unlockEndAfterCall(n, lock)
		return nil
	case errors.Is(err, client.ErrLockLost): // It has only just been granted, and is asked for again.
		return errBehind
	case errors.Is(err, client.ErrLocked):
		holder, err := lock.Test(ctx, turns.End)
		if err == nil && (holder == nil || holder.Range == turns.End) {
			return turns.ErrEndIsLocked
		}
		return err
	case meta.IsElsewhere(err):
		if at := sv.table.pathOf(n); sv.reader.relocate(ctx, n, at) == nil && sv.table.pathOf(n) != at {
			return errBehind
		}
		return nil
	default:
		return err
	}
}

// unlockEnd gives up that lock, if n has it. The caller holds n's lock.
func (sv *saver) unlockEnd(n *node) {
	if n.endLock != nil {
		_ = n.endLock.Unlock(sv.life, turns.End) // It fails only if the lock is lost, or the device has stopped.
		n.endLock = nil
	}
}

// unlockEndAfterCall saves the rest of a call that was split, and gives up its lock. Calls that follow at once share that for a while.
func (sv *saver) unlockEndAfterCall(n *node, lock *client.Lock) {
	isHeld := func() (held bool) {
		_ = n.with(sv.life, func() error { // It fails only if the mount has ended.
			held = n.endLock == lock
			return nil
		})
		return held
	}
	for began, isBusy := time.Now(), true; isBusy; {
		if !isHeld() || turns.Pause(sv.life, callPause) != nil {
			return
		}
		sv.mu.Lock()
		isBusy = n.draft != nil && time.Since(began) < turns.Interval
		sv.mu.Unlock()
	}
	if sv.isMidCall(n) && sv.conn.SyncSize(n.id) != nil {
		sv.noteCallEnded(n) // The mount's folder is covered, so there is no telling.
	}
	defer sv.versions.showSaved(sv.life, n)
	_ = n.with(sv.life, func() (err error) { // A failure is logged. If it lasts, close reports it.
		if n.endLock == lock && n.draft != nil && n.draft.hasAppends() && !sv.table.isRefused(n) {
			err = sv.save(sv.life, n)
		}
		if n.endLock == lock {
			sv.unlockEnd(n)
		}
		return err
	})
}
