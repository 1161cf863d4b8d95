//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/client"
)

// This file keeps track of who has written a draft, and under which locks. A draft is
// saved whole, under all of those, or dropped whole. So it never holds the writes of two
// programs with different locks: the first one's are saved before the second one's begin.

// An author is where a change comes from.
type author struct {
	thread uint32
	handle uint64 // 0 for a change by path, or one that creates a file
	mapped bool   // the kernel is writing out pages of a mapping, and knows neither
}

type authorKey struct{}

func withAuthor(ctx context.Context, by author) context.Context {
	return context.WithValue(ctx, authorKey{}, by)
}

func authorOf(ctx context.Context) author {
	by, _ := ctx.Value(authorKey{}).(author)
	return by
}

// An authorship is the part of a draft that says who has written it. It is written
// under the node's lock and fileSystem.mu.
type authorship struct {
	threads []uint32    // that have changed it
	handles []uint64    // through which they have
	pieces  []piece     // its appends, in order
	fences  []*fileLock // the locks under which they have
	locked  bool        // its file was locked meanwhile, so others may be writing other ranges
	byPath  bool        // attributes were set with no handle, as even fchmod sets them
	mapped  bool        // some of it came from a mapping
	doomed  bool        // it was given up, and is never saved
}

// lostItsLock reports whether the draft can never be saved.
func (a *authorship) lostItsLock() bool {
	return a.doomed || slices.ContainsFunc(a.fences, (*fileLock).lost)
}

func appendNew[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// deleteItem returns a copy of list without item.
func deleteItem[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(other T) bool { return other == item })
}

// noteAuthor records that a request has changed n's draft, whose save then depends on
// that request's locks. The caller holds n's lock and mu.
func (f *fileSystem) noteAuthor(ctx context.Context, n *node) {
	d := n.draft
	by := authorOf(ctx)
	d.threads = appendNew(d.threads, by.thread)
	d.mapped = d.mapped || by.mapped
	for _, l := range fencesOf(ctx) {
		d.fences = appendNew(d.fences, l)
	}
	d.locked = d.locked || f.isLocked(n)
	if d.locked || len(d.fences) > 0 {
		f.underLocks[n] = struct{}{}
	}
	for _, id := range f.handlesOf(n, by) {
		d.handles = appendNew(d.handles, id)
		n.failedCloses = deleteItem(n.failedCloses, id)
		if n.dropped[id] {
			delete(n.dropped, id) // It has heard of its loss, and is starting again.
		}
	}
}

// handlesOf returns the handles of n through which a change may have come. The caller holds mu.
func (f *fileSystem) handlesOf(n *node, by author) (ids []uint64) {
	if by.handle != 0 {
		return []uint64{by.handle}
	}
	for id, h := range f.handles {
		if h.node == n && h.writes && (by.mapped || h.opener == by.thread) {
			ids = append(ids, id)
		}
	}
	return ids
}

// isLocked reports whether a program on this mount has a lock on n's file that holds
// between machines. The caller holds mu.
func (f *fileSystem) isLocked(n *node) bool {
	for _, l := range f.locks {
		if l.key.file == n.lockedAs() && len(l.ranges) > 0 && !l.local {
			return true
		}
	}
	return false
}

// isLockedInPart reports whether programs on this mount have range locks on n's file that
// leave other machines free to lock some byte from an offset on.
func (f *fileSystem) isLockedInPart(n *node, from uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	var held []client.Range
	for _, l := range f.locks {
		if l.key.file == n.lockedAs() && l.key.kind == client.RangeLock && !l.local {
			held = append(held, l.ranges...)
		}
	}
	return len(held) > 0 && len(uncovered(client.Range{Start: from, End: endOfLocks}, held)) > 0
}

// A changeKind says what a request does to a file.
type changeKind int

const (
	ofAttributes changeKind = iota
	atOffset                // it writes at an offset, or sets the size
	atEnd                   // it appends
)

// admit takes n's lock for a request's change, once any draft that the change must not
// share has been saved. It is no failure if that draft has lost somebody else's lock.
func (f *fileSystem) admit(ctx context.Context, n *node, kind changeKind) error {
	// The rest of an append must not wait for a sibling's, which may be waiting for this one.
	p := f.partialOf(n)
	continues := kind == atEnd && p != nil && p.by == authorOf(ctx)
	if kind != ofAttributes && !continues {
		if err := f.saveSiblings(ctx, n); err != nil {
			return err
		}
	}
	for {
		if err := n.lock.lock(ctx); err != nil {
			return err
		}
		f.restartIfDoomed(n)
		if f.mayJoin(ctx, n, kind) {
			return nil
		}
		err := f.finish(ctx, n, func() error { return f.save(f.life, n) })
		go f.dropStalePages(n) // The kernel may have locked a page for this request.
		if slices.ContainsFunc(fencesOf(ctx), (*fileLock).lost) {
			return client.ErrLockLost
		}
		if err != nil && !errors.Is(err, client.ErrLockLost) {
			return err
		}
	}
}

// admitted calls do while holding n's lock as admit takes it.
func (f *fileSystem) admitted(ctx context.Context, n *node, kind changeKind, do func() error) error {
	if err := f.admit(ctx, n, kind); err != nil {
		return err
	}
	defer n.lock.unlock()
	return do()
}

// restartIfDoomed empties a new file whose writes were dropped, so that the next change
// creates it. The caller holds n's lock.
func (f *fileSystem) restartIfDoomed(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.draft == nil || !n.draft.doomed {
		return
	}
	n.draft.discard()
	n.draft = &draft{base: n.draft.base, tempDir: f.TempDir}
	n.info.Size = 0
	n.markPagesStale()
	go f.dropStalePages(n)
}

// mayJoin reports whether a request's change may go into n's draft. The caller holds n's lock.
func (f *fileSystem) mayJoin(ctx context.Context, n *node, kind changeKind) bool {
	d := n.draft
	f.mu.Lock()
	nothingToSave := d == nil || n.gone
	locked := f.isLocked(n)
	f.mu.Unlock()
	if nothingToSave {
		return true
	}
	// A draft that is merged with a newer version moves all of its bytes to the end, or none.
	mixes := kind == atEnd && d.positioned || kind == atOffset && !d.positioned && len(d.written) > 0
	if d.lostItsLock() || mixes && (locked || d.locked) && !d.truncated {
		return false
	}
	fences := fencesOf(ctx)
	isOther := func(l *fileLock) bool { return !slices.Contains(d.fences, l) }
	if len(fences) == len(d.fences) && !slices.ContainsFunc(fences, isOther) {
		return true
	}
	process := f.processOf(authorOf(ctx).thread)
	isStranger := func(thread uint32) bool { return process == 0 || f.processOf(thread) != process }
	return !slices.ContainsFunc(d.threads, isStranger)
}

// dropFenced is dropWrites that also has the unlocks of the draft's fences fail.
func (n *node) dropFenced() {
	if n.draft.doomed {
		return
	}
	for _, l := range n.draft.fences {
		l.droppedWrites = true
	}
	n.dropWrites()
}

// dropWrites gives up n's draft, which could not be saved, and leaves word for those who
// wrote it. A new file has no other version to show, so it keeps a draft that is never
// saved. The caller holds n's lock and mu, and calls dropStalePages once it has let go.
func (n *node) dropWrites() {
	d := n.draft
	d.doomed = true
	if n.dropped == nil {
		n.dropped = map[uint64]bool{}
	}
	for _, id := range d.handles {
		n.dropped[id] = false
	}
	if n.isNew {
		n.refused = true
		n.detach()
		return
	}
	id := n.info.ID
	n.dropDraft()
	n.moveTo(d.base, nil)
	n.info.ID = cmp.Or(n.info.ID, id) // The base may be from before a deferred creation was saved.
	n.markPagesStale()
}

// dropUnsaved gives up the drafts that are still under l when it is about to be released.
// A later save would have no fence, and could replace the next holder's.
func (f *fileSystem) dropUnsaved(l *fileLock) {
	for _, n := range f.draftsUnder(l) {
		_ = n.with(f.life, func() error { // fails only if the mount has ended
			f.mu.Lock()
			defer f.mu.Unlock()
			if n.draft != nil && slices.Contains(n.draft.fences, l) {
				n.dropFenced()
			}
			return nil
		})
		f.dropStalePages(n)
	}
	// The unlock reports this to the holder.
	f.mu.Lock()
	defer f.mu.Unlock()
	l.droppedWrites = false
	for id := range l.through {
		if h, open := f.handles[id]; open {
			h.node.noteTold(id)
		}
	}
}

// flushOwn is flush for a caller who learns from checkDropped or from its lock whether
// its own writes were dropped.
func (f *fileSystem) flushOwn(ctx context.Context, n *node) error {
	err := f.flush(ctx, n)
	if errors.Is(err, client.ErrLockLost) {
		return nil
	}
	return err
}

// errDropped says that a handle's writes will never be saved. Programs get EIO.
var errDropped = errors.New("unsaved writes were dropped, after a lock was lost or a close had failed")

// checkDropped fails if writes through a handle have been dropped.
func (f *fileSystem) checkDropped(n *node, handle uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, dropped := n.dropped[handle]
	if dropped || n.draft != nil && n.draft.doomed {
		return errDropped
	}
	return nil
}

// reportDropped is checkDropped for an fsync, which also covers what a holder has written
// through other handles. A close does not count as a report, as it may be a child's.
func (f *fileSystem) reportDropped(n *node, by author) error {
	err := f.checkDropped(n, by.handle)
	locks := f.locksOver(n, by)
	f.mu.Lock()
	defer f.mu.Unlock()
	n.noteTold(by.handle)
	if slices.ContainsFunc(locks, func(l *fileLock) bool { return l.droppedWrites }) {
		return client.ErrLockLost
	}
	return err
}

// noteTold records that a handle's user has heard of its dropped writes, if it has any.
// The caller holds mu.
func (n *node) noteTold(handle uint64) {
	if _, dropped := n.dropped[handle]; dropped {
		n.dropped[handle] = true
	}
}
