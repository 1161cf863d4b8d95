//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// A program that is not known to work under a lost lock may do so all the same, so nothing of its is saved
// while that is held. But its call need not fail. It waits: a holder that lets go before the call has
// returned cannot have relied on it. One that does wait for it never lets go, and then the call fails.
// So no write returns while a lock may be lost, unless its draft is dropped with that lock.
// See journal/a-lost-lock-drops-a-bystanders-writes.md.

const (
	// lostLockGrace is how long calls wait for a lost lock to be released, from when the first of them met it,
	// or from when its holder was last refused a lock. SQLite keeps asking for ten seconds before it lets go.
	lostLockGrace = 10 * time.Second
	// longestGrace bounds that for a holder that never stops asking.
	longestGrace = time.Minute
	// earlierLockGrace is for the locks of an earlier mount, whose holders' calls this one does not see.
	earlierLockGrace = 15 * time.Second
)

// isKin reports whether a process with some ancestors descends from one that has taken l, has opened its file for that, as a
// shell does, or has inherited that descriptor, as a daemon has. Processes that the mount cannot see all count as one. The caller holds mu.
func (l *fileLock) isKin(lineage []uint32) bool {
	isAncestor := func(opener uint32) bool { return slices.ContainsFunc(lineage, kernel.Thread(opener).IsIn) }
	return slices.Contains(lineage, l.pid) || slices.ContainsFunc(l.openers, isAncestor) || slices.ContainsFunc(lineage, l.isHeir)
}

// heirs says which processes have the descriptor through which a lock was first taken.
type heirs struct {
	descriptor kernel.Search
	known      map[uint32]bool // nil until the lock is granted
}

// maxKnownHeirs is how many answers a lock remembers.
const maxKnownHeirs = 256

// noteTakenThrough records a handle through which l is granted. The caller holds mu.
func (f *fileSystem) noteTakenThrough(l *fileLock, h handle) {
	l.openers = appendNew(l.openers, h.opener)
	if l.heirs.known == nil {
		opening := kernel.Opening{Mode: h.accessMode, At: h.openedAt}
		l.heirs = heirs{kernel.Search{File: f.conn.FileID(l.node.inode()), Opening: opening, MayBeServed: true}, map[uint32]bool{}}
	}
}

// isHeir reports whether a process has inherited l's descriptor. One that cannot be looked into may have, once the taker has ended. The caller holds mu.
func (l *fileLock) isHeir(process uint32) bool {
	isHeir, known := l.heirs.known[process]
	isTakersAlone := l.key.kind == client.RangeLock && !kernel.Thread(l.pid).HasEnded() // Most of that kind are not inherited.
	if known || l.heirs.known == nil || isTakersAlone {
		return isHeir
	}
	if l.heirs.descriptor.MayPrecede(process) {
		isOpen, isVisible := l.heirs.descriptor.IsOpenIn(process)
		isHeir = isOpen || !isVisible && kernel.Thread(l.pid).HasEnded()
	}
	if len(l.heirs.known) == maxKnownHeirs {
		clear(l.heirs.known)
	}
	l.heirs.known[process] = isHeir
	return isHeir
}

// A lockTest reports whether some work is known to be done under a lock. Its caller holds mu.
type lockTest func(*fileLock) bool

// worksUnder returns the lockTest of a request for n.
func (by author) worksUnder(n *node) lockTest {
	known := new(authorship)
	return func(l *fileLock) bool { return l.key.file == n.lockedAs() || l.isKin(known.lineageOf(by.thread)) }
}

// isMappedByKin reports whether l's kin may have written n's pages, which have no author. A mapping
// is inherited, so that of an ancestor counts too, as does one whose opener is unknown by now. The caller holds mu.
func (f *fileSystem) isMappedByKin(l *fileLock, n *node, known *authorship) bool {
	return slices.ContainsFunc(f.handlesOn(n), func(h handle) bool {
		if !h.reads || !h.writes {
			return false
		}
		opener := known.lineageOf(h.opener)
		return len(opener) == 0 || l.isKin(opener) || slices.Contains(known.lineageOf(l.pid), opener[0])
	})
}

// isDraftUnder is the lockTest of a save of n.
func (n *node) isDraftUnder(l *fileLock) bool {
	return n.draft == nil || n.draft.lostItsLock() || l.key.file == n.lockedAs() || n.draft.wasWrittenBy(l.pid)
}

// graceLeft returns how much longer calls may wait for l, which is lost. The caller holds mu.
func (l *fileLock) graceLeft() time.Duration {
	silence := min(time.Since(l.firstMet), time.Since(l.lastRefused))
	return min(lostLockGrace-silence, longestGrace-time.Since(l.firstMet))
}

// excuseStalls begins l's grace anew whenever the mount or its servers have stalled, as its holder may have been waiting for those.
func (f *fileSystem) excuseStalls(l *fileLock) {
	for isAwaited := true; isAwaited; {
		began := time.Now()
		if pause(f.life, briefWait/4) != nil {
			return
		}
		_, _ = f.client.Stat(f.life, "/") // Only its time matters.
		f.mu.Lock()
		if time.Since(began) > briefWait {
			l.lastRefused = time.Now()
		}
		isAwaited = len(l.ranges) > 0 && l.graceLeft() > 0
		f.mu.Unlock()
	}
}

// noteRefusal records that a process has asked for a lock that it has lost, and so is not waiting for a worker.
func (f *fileSystem) noteRefusal(process uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.locks {
		if l.pid == process {
			l.lastRefused = time.Now()
		}
	}
}

// outlastLapses keeps a change to n's draft from returning until each of some locks is known to be held, or is released.
// One for which it cannot wait becomes a fence of that draft.
func (f *fileSystem) outlastLapses(ctx context.Context, n *node, isUnder lockTest, locks []*fileLock) {
	for _, l := range locks {
		if l.isCertain() || f.outlastLapse(ctx, n, isUnder, l) {
			continue
		}
		_ = n.with(f.life, func() error { // fails only if the mount has ended
			f.mu.Lock()
			defer f.mu.Unlock()
			if d := n.draft; d != nil {
				d.fences = appendNew(d.fences, l)
				f.underLocks[n] = struct{}{}
			}
			return nil
		})
	}
}

// isCertain reports whether no other machine can have l.
func (l *fileLock) isCertain() bool { return l.shared.Held() && !l.lost() }

// outlastLapse reports whether n's draft needs no new fence for l, which is not certain.
func (f *fileSystem) outlastLapse(ctx context.Context, n *node, isUnder lockTest, l *fileLock) bool {
	f.mu.Lock()
	isSettled := n.draft == nil || slices.Contains(n.draft.fences, l)
	if !isSettled && time.Since(l.doubted) > longestGrace { // In a long outage, most writes do not wait.
		l.doubted = time.Now()
	}
	patience := lostLockGrace - time.Since(l.doubted)
	f.mu.Unlock()
	if isSettled {
		return true
	}
	learnOfLosses(ctx, []*fileLock{l}, patience)
	if l.lost() {
		return f.awaitLostLock(ctx, n, l, isUnder)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !l.isCertain() {
		return len(l.shared.Ranges()) == 0 && !l.lost() // It was released in good order.
	}
	l.doubted = time.Time{}
	return true
}

// outlastLostLocks repeats an attempt on n that other programs' lost locks have failed, once those are released.
func (f *fileSystem) outlastLostLocks(ctx context.Context, n *node, isUnder lockTest, attempt func() error) error {
	for {
		released := f.lostReleased.Load()
		before := f.heldLocks()
		err := attempt()
		if !errors.Is(err, client.ErrLockLost) || errors.Is(err, client.ErrMayApply) {
			return err
		}
		locks := append(before, f.heldLocks()...)
		if !slices.ContainsFunc(locks, (*fileLock).lost) {
			learnOfLosses(ctx, locks, lostLockGrace) // A refusal can come before the device knows which lock it has lost.
		}
		for _, l := range locks {
			if l.lost() && !f.awaitLostLock(ctx, n, l, isUnder) {
				return cmp.Or(ctx.Err(), err)
			}
		}
		if f.lostReleased.Load() == released {
			return err
		}
	}
}

// learnOfLosses waits, up to a limit, until each of some locks is known to be held or lost.
func learnOfLosses(ctx context.Context, locks []*fileLock, limit time.Duration) {
	ctx, stop := context.WithTimeout(ctx, limit)
	defer stop()
	for _, l := range locks {
		_ = l.shared.Confirm(ctx) // The caller asks l.
	}
}

// awaitLostLock reports whether l is another program's, and was released in time.
func (f *fileSystem) awaitLostLock(ctx context.Context, n *node, l *fileLock, isUnder lockTest) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if isUnder(l) {
		return false
	}
	if l.firstMet.IsZero() {
		l.firstMet = time.Now()
		go f.excuseStalls(l)
	}
	l.awaitedOn = append(l.awaitedOn, n)
	defer func() {
		i := slices.Index(l.awaitedOn, n)
		l.awaitedOn = slices.Delete(l.awaitedOn, i, i+1)
	}()
	isReleased := func() bool { return len(l.ranges) == 0 }
	for !isReleased() && l.graceLeft() > 0 && ctx.Err() == nil {
		grace, stop := context.WithTimeout(ctx, l.graceLeft())
		f.awaitLocks(grace, isReleased)
		stop()
	}
	return isReleased()
}
