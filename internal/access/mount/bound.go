//go:build linux

package mount

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

// This file keeps a file fresh when the kernel reaches it with no lookup: through a bind
// mount of the file itself, or through /proc/PID/fd. No other node can take its place there.

// lookupLife is how long after a lookup a call is taken for the one that made it.
const lookupLife = time.Second

// A lastLookup is the node that a thread has found, and when.
type lastLookup struct {
	node uint64
	at   time.Time
}

// lastLookups has what each thread has looked up last, unless it has used that since.
// It forgets a thread only after many others have come. It is guarded by fileSystem.mu.
type lastLookups struct{ recent, older map[uint32]lastLookup }

// note records a thread's lookup. The node is nil until one has been found.
func (l *lastLookups) note(thread uint32, n *node) {
	if l.recent == nil || len(l.recent) >= maxThreads {
		l.older = l.recent
		l.recent = map[uint32]lastLookup{}
	}
	delete(l.older, thread)
	switch {
	case n == nil:
		delete(l.recent, thread)
	case thread == 0:
		n.hiddenLookup = time.Now()
	default:
		l.recent[thread] = lastLookup{n.id, time.Now()}
	}
}

// use returns when a thread looked n up, or zero if its last lookup was of something else.
// Threads that cannot be seen share the last lookup that any of them has made of n.
func (l *lastLookups) use(thread uint32, n *node) time.Time {
	if thread == 0 {
		return n.hiddenLookup
	}
	last := cmp.Or(l.recent[thread], l.older[thread])
	l.note(thread, nil)
	if last.node != n.id {
		return time.Time{}
	}
	return last.at
}

// cameByName reports whether a thread's call may have reached n through a lookup. It must come before catchUpForPath.
func (f *fileSystem) cameByName(n *node, thread uint32) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if thread == 0 {
		return true // It cannot be told from others.
	}
	return cmp.Or(f.lastLookups.recent[thread], f.lastLookups.older[thread]).node == n.id
}

// catchUpForPath comes before a call that takes a path to n, and does what a missing lookup would
// have. It reports whether the kernel may have an old size. The caller holds no lock.
// While the kernel truncates a file it writes none of its pages, so those of a mapping cannot be collected.
// cutAt is the size that such a call asks for, and nil for any other.
func (f *fileSystem) catchUpForPath(ctx context.Context, n *node, thread uint32, cutAt *uint64) (oldSize bool, err error) {
	truncating := cutAt != nil
	f.mu.Lock()
	lookedUp := f.lastLookups.use(thread, n)
	resized := n.resizes > n.resizesShown // The kernel may have ignored the size in a lookup's answer.
	f.mu.Unlock()
	if !lookedUp.IsZero() && time.Since(lookedUp) < lookupLife {
		return f.followUnopened(ctx, n) || resized, nil // That lookup may have been for an earlier call.
	}
	// A running program and the holder of a lost lock must keep their version.
	if f.At != nil || len(f.lostOn(n)) > 0 {
		return false, nil
	}
	if !lookedUp.IsZero() {
		return f.doubtLookup(ctx, n, thread, lookedUp)
	}
	if !truncating {
		f.collectPages(ctx, n) // What was written through a mapping becomes a draft.
	} else if *cutAt > 0 {
		brief, cancel := context.WithTimeout(ctx, briefWait)
		defer cancel()
		f.collectPages(brief, n) // It ends in time only if no page is dirty.
	}
	err = n.with(ctx, func() error {
		f.mu.Lock()
		keeps := n.keepsItsVersion()
		mayBeDirty := truncating && n.writers > 0 && (n.hasPages || n.pagesDropped < n.pagesMarked)
		f.mu.Unlock()
		if keeps {
			return nil
		}
		if mayBeDirty && *cutAt == 0 {
			return nil // Nothing of the old version stays.
		}
		if mayBeDirty {
			return f.checkIsNewest(ctx, n)
		}
		return f.catchUp(ctx, n)
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.resizes != n.resizesShown, err
}

// doubtLookup is catchUpForPath after an old lookup, which was either for an earlier call or for one that
// has stalled since. In the second case n must not move, as it may be open. So if there is a newer version,
// ESTALE has the kernel try again, which it does with a new lookup or with none.
func (f *fileSystem) doubtLookup(ctx context.Context, n *node, thread uint32, lookedUp time.Time) (oldSize bool, err error) {
	f.followUnopened(ctx, n)
	err = n.with(ctx, func() error {
		f.mu.Lock()
		keeps := n.keepsItsVersion()
		f.mu.Unlock()
		if keeps {
			return nil
		}
		return f.checkIsNewest(ctx, n)
	})
	endsHiddenLookup := err == syscall.ESTALE && thread == 0
	if endsHiddenLookup {
		time.Sleep(followInterval) // Calls that have stalled along with this one must still find that lookup.
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if endsHiddenLookup && n.hiddenLookup.Equal(lookedUp) {
		n.hiddenLookup = time.Time{}
	}
	return n.resizes != n.resizesShown, err
}

// keepsItsVersion reports whether a call that takes a path must leave n as it is. The caller holds mu.
func (n *node) keepsItsVersion() bool { return n.gone || n.executed || n.draft != nil }

// checkIsNewest fails with ESTALE if n's file has newer contents. The caller holds n's lock.
func (f *fileSystem) checkIsNewest(ctx context.Context, n *node) error {
	newest, err := f.newest(ctx, n)
	if isMissing(err) {
		return nil
	}
	if err == nil && newest.Tree != f.infoOf(n).Tree {
		return syscall.ESTALE
	}
	return err
}

// followUnopened moves a file that nobody has open to its newest version, unless it was looked up
// lately. It reports whether that has another size. Like followAppends, it neither waits long nor fails.
func (f *fileSystem) followUnopened(ctx context.Context, n *node) (resized bool) {
	f.mu.Lock()
	old := n.info
	checked := n.checked
	began := f.serial
	isUntouched := func() bool {
		return n.opens == 0 && n.draft == nil && !n.gone && n.changed <= began && n.checked == checked
	}
	due := f.At == nil && old.Mode.IsRegular() && isUntouched() && time.Since(checked) >= followInterval
	f.mu.Unlock()
	if !due {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	var newest client.Info
	err := f.enter(ctx, 1, func() (err error) {
		newest, err = f.source().stat(ctx, f.pathOf(n), false)
		return err
	})
	if err != nil || !isSameFile(old, newest) || inode(&old) != inode(&newest) || newest.Epoch < old.Epoch {
		return false
	}
	if unixMode(&newest)&syscall.S_IFMT != syscall.S_IFREG || unixMode(&old)&syscall.S_IFMT != syscall.S_IFREG {
		return false
	}
	f.adopt(&newest)
	_ = n.with(ctx, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if isUntouched() {
			n.moveTo(f.client.OpenInfo(newest), nil)
			n.file = nil // Only an open file keeps one.
			resized = newest.Size != old.Size
		}
		return nil
	})
	return resized
}
