//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/holders"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A lock often guards other files than its own, such as a database's journal, and FUSE does
// not say which programs work under it. So every update is fenced by all of the mount's locks:
// the verified state refuses it unless each of them is still there. Once one is lost, nothing
// is saved until its holder has let go. See journal/fencing-the-whole-mount.md.

// The lockTable has the locks of the mount's programs, and makes fences of them. It is guarded by mu.
type lockTable struct {
	*shared
	table *nodeTable

	locks        map[lockKey]*fileLock
	lockReleased chan struct{} // closed and replaced whenever a lock is released
	closingLocks int           // how many locks of closed files are being released
	earlier      *holders.Earlier
}

// heldLocks returns the locks that hold between machines, lost or not, oldest first.
func (lt *lockTable) heldLocks() (locks []*fileLock) {
	lt.mu.RLock()
	defer lt.mu.RUnlock()
	for _, l := range lt.locks {
		if len(l.ranges) > 0 && !l.local {
			locks = append(locks, l)
		}
	}
	slices.SortFunc(locks, func(a, b *fileLock) int { return cmp.Compare(a.serial, b.serial) })
	return locks
}

// serveChange is serve for a request that changes something.
func (f *FS) serveChange(h *Request, op func(context.Context, *node) error) syscall.Errno {
	return f.serveChangeBy(byPath, h, author{thread: h.PID}, op)
}

// serveChangeBy is serveChange for a request that may come through a handle.
func (f *FS) serveChangeBy(kind callKind, h *Request, by author, op func(context.Context, *node) error) syscall.Errno {
	return f.serve(kind, h, func(ctx context.Context, n *node) error {
		by.locks = f.locks.heldLocks()
		err := cmp.Or(f.locks.checkLocks(by.locks), f.names.checkUncovered(n, ""))
		if err == nil {
			err = op(withAuthor(ctx, by), n)
		}
		if err != nil && by.mapped {
			f.saver.loseMapped(n, by, err)
		}
		return err
	})
}

// checkLocks fails if one of some locks is lost, or one of an earlier mount is still held. The caller does not hold mu.
func (lt *lockTable) checkLocks(locks []*fileLock) error {
	if i := slices.IndexFunc(locks, (*fileLock).lost); i >= 0 {
		return fmt.Errorf("%w: nothing is saved until %s is released", client.ErrLockLost, lt.describe(locks[i]))
	}
	return lt.earlier.Check()
}

// describe names a lock for a person.
func (lt *lockTable) describe(l *fileLock) string {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	if l.pid == 0 {
		return fmt.Sprintf("the lock on %q", l.node.path())
	}
	return fmt.Sprintf("the lock of process %d on %q", l.pid, l.node.path())
}

// apply saves changes as one update, after all that were deferred.
func (up *updater) apply(ctx context.Context, changes ...client.Change) (client.Saved, error) {
	if err := up.reader.queue.Drain(ctx); err != nil {
		return client.Saved{}, err
	}
	saved, err := applyAll(up.locks.fenced(ctx), up.client, changes...)
	if errors.Is(err, client.ErrMayApply) && ctx.Err() != nil {
		up.reader.abandoned.Add(1)
	}
	return saved, err
}

// settleAbandoned waits for the updates of interrupted calls. No later call may see the tree as it was before one that then applies.
func (rd *reader) settleAbandoned(ctx context.Context) error {
	abandoned := rd.abandoned.Load()
	if abandoned == rd.settled.Load() {
		return nil
	}
	if _, err := rd.client.Stat(client.SettleFirst(ctx), "/"); err != nil {
		return err
	}
	rd.snapshot.Expire()
	rd.settled.Store(abandoned)
	return nil
}

// fenced returns a context in which the client's updates are fenced by the mount's locks.
func (lt *lockTable) fenced(ctx context.Context) context.Context {
	return client.WithFences(ctx, lt.keepLocks)
}

// keepLocks returns the fences of an update, and keeps them from being released until done is called.
func (lt *lockTable) keepLocks(ctx context.Context) (fences []client.Fence, done func(), err error) {
	locks := lt.heldLocks()
	var kept []*fileLock
	done = func() {
		for _, l := range kept {
			l.inUse.Release(1)
		}
	}
	// All updates take these in one order, or two could wait for each other behind an unlock.
	for _, l := range locks {
		if err := l.inUse.Acquire(ctx, 1); err != nil {
			done()
			return nil, nil, err
		}
		kept = append(kept, l)
		if lt.holds(l) { // One that was released in good order fences nothing any more.
			fences = append(fences, l.shared)
		}
	}
	// A request may have waited for so long that a lock was both lost and released meanwhile.
	if err := cmp.Or(lt.checkLocks(locks), lt.checkLocks(authorOf(ctx).locks)); err != nil {
		done()
		return nil, nil, err
	}
	return fences, done, nil
}

// Fenced returns a context in which updates through the mount's client are fenced like the mount's own.
func (f *FS) Fenced(ctx context.Context) context.Context { return f.locks.fenced(ctx) }

// LostLocks describes the locks that are known to be lost, and that keep the mount from saving.
func (f *FS) LostLocks() (lost []string) {
	for _, l := range f.locks.heldLocks() {
		if l.lost() {
			lost = append(lost, f.locks.describe(l))
		}
	}
	return lost
}

// collectMapped has the kernel hand over what was written through a shared mapping
// of l's file, or of its process's others, which it does for pages that it is told to drop. If l is lost, that goes
// for all files, so that their pages are refused while l still fences the mount.
func (pc *pageCache) collectMapped(l *fileLock) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	exclusive := l.isExclusive()
	lost := l.lost()
	nodes := map[*node]bool{}
	for _, h := range pc.table.writableHandles() {
		if lost || exclusive && (h.node == l.node || h.mayMapFor(l)) {
			nodes[h.node] = true
		}
	}
	for n := range nodes {
		n.markPagesStale()
		pc.awaitFreshPages(n)
	}
}

// mayMapFor reports whether l's process has opened a handle through which a mapping may write. The caller holds mu.
func (h handle) mayMapFor(l *fileLock) bool {
	return h.reads && h.writes && proc.Thread(h.opener).IsIn(l.pid)
}

// mayHaveMapped reports whether l's process may have written n's pages. The caller holds mu.
func (lt *lockTable) mayHaveMapped(l *fileLock, n *node) bool {
	return slices.ContainsFunc(lt.table.handlesOn(n), func(h handle) bool { return h.mayMapFor(l) })
}

// wasWrittenBy reports whether a process is known to have changed the draft. The caller holds mu.
func (a *authorship) wasWrittenBy(process uint32) bool {
	return slices.ContainsFunc(a.threads, func(thread uint32) bool { return proc.Thread(thread).IsIn(process) })
}

// guards reports whether releasing l must save n's draft: if that is of the locked file, or if the
// process that took l has changed it since. Other programs' files are not shown half written. So a descendant's
// draft is saved only if it is no rewrite, which would fail rather than replace the next holder's work. The caller holds mu.
func (l *fileLock) guards(n *node) bool {
	d := n.draft
	isWorkersEdit := slices.Contains(d.employers, l) && !d.isRewrite() && !n.isNew && (d.base.Info().Size > 0 || d.hasAppends())
	return d.locked && n.lockedAs() == l.key.file || slices.Contains(d.holders, l) || isWorkersEdit
}

// employs reports whether a process with some ancestors may be working under l: if l is exclusive, and one of them has taken it,
// or has opened its file for that, as a shell does. Processes that the mount cannot see all count as one. The caller holds mu.
func (lt *lockTable) employs(l *fileLock, lineage func() []uint32) bool {
	if !l.isExclusive() {
		return false
	}
	for id := range l.through {
		if slices.ContainsFunc(lineage(), proc.Thread(lt.table.handles[id].opener).IsIn) {
			return true
		}
	}
	return slices.Contains(lineage(), l.pid)
}

// endsWith reports whether n has a draft that must be saved or dropped before l is released. The caller holds mu.
func (n *node) endsWith(l *fileLock) bool {
	return n.draft != nil && (l.guards(n) || l.lost() && slices.Contains(n.draft.fences, l))
}

// isWorkUnderLostLock reports whether n's draft is of the file, or from the programs, of a lost lock that they take for held.
// A lock that is not lost does not count, nor one whose file is closed: its release may lag behind later writes. The caller holds mu.
func (lt *lockTable) isWorkUnderLostLock(n *node) bool {
	d := n.draft
	for _, l := range lt.locks {
		isUnder := d.locked && n.lockedAs() == l.key.file || slices.Contains(d.holders, l) || slices.Contains(d.employers, l)
		if isUnder && l.lost() && !l.closed {
			return true
		}
	}
	return false
}

// draftsUnder returns the nodes whose drafts end with l.
func (lt *lockTable) draftsUnder(l *fileLock) (nodes []*node) {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	for n := range lt.table.underLocks {
		if n.draft == nil {
			delete(lt.table.underLocks, n)
		} else if n.endsWith(l) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// saveUnder saves the drafts that l guards. It fails if any of their writes has been dropped.
func (lc *locker) saveUnder(ctx context.Context, l *fileLock) error {
	// A loss must be known before the lock is released, or it never will be.
	if err := l.shared.Confirm(ctx); err != nil && !l.lost() {
		return err
	}
	lc.pages.collectMapped(l)
	var errs []error
	for _, n := range lc.locks.draftsUnder(l) {
		errs = append(errs, lc.saver.flushOwn(ctx, n))
	}
	errs = append(errs, lc.reader.queue.Drain(ctx))
	lc.locks.noteLateEdits(l)
	lc.mu.Lock()
	defer lc.mu.Unlock()
	if len(l.dropped) > 0 {
		errs = append(errs, errDropped)
	}
	return errors.Join(errs...)
}

// dropUnsaved gives up the drafts that are still under l when it is about to be released.
// A later save would not have its fence, and could replace the next holder's.
func (lc *locker) dropUnsaved(l *fileLock) {
	for _, n := range lc.locks.draftsUnder(l) {
		_ = n.with(lc.life, func() error { // fails only if the mount has ended
			if n.draft != nil && n.draft.lostItsLock() {
				lc.versions.keepIfBystander(n)
			}
			lc.mu.Lock()
			defer lc.mu.Unlock()
			if n.endsWith(l) {
				n.dropFenced()
			}
			return nil
		})
		lc.pages.dropStalePages(n)
	}
	// The unlock reports this to the holder.
	lc.mu.Lock()
	defer lc.mu.Unlock()
	l.dropped = nil
}

// storeHolding comes before a program is told that it has l through a handle.
func (lt *lockTable) storeHolding(l *fileLock, through handle) (err error) {
	l.storing.Lock()
	defer l.storing.Unlock()
	lt.mu.Lock()
	file, at := lt.conn.FileID(l.node.inode()), l.node.path()
	taker, local := l.pid, l.local
	lt.mu.Unlock()
	if l.stored != "" || local || lt.TempDir == "" {
		return nil
	}
	opening := proc.Opening{Mode: through.accessMode, At: through.openedAt, By: proc.Thread(through.opener).Process()}
	l.stored, err = holders.Store(lt.TempDir, l.serial, holders.Grant{Taker: proc.FindProcess(taker), File: file, Path: at, Opening: opening})
	return client.LocalError(err)
}

// dropHolding removes l's file from the home, if nothing of l is left. The caller does not hold mu.
func (lt *lockTable) dropHolding(l *fileLock) {
	l.storing.Lock()
	defer l.storing.Unlock()
	if l.stored != "" && !lt.holds(l) {
		_ = os.Remove(l.stored) // At worst it counts until its file is closed.
		l.stored = ""
	}
}
