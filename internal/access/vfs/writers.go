//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// All descriptors of a node share its draft, which is saved whole or dropped whole. This file
// records who has written to a draft, so that each of them hears of it if the draft is dropped.

// An author is what a request says of where a change comes from.
type author struct {
	thread uint32
	handle uint64      // 0 for a change by path, or one that creates a file
	owner  uint64      // the kernel's number for the process, or 0 if it gave none
	mapped bool        // the kernel is writing out pages of a mapping, and knows none of those
	locks  []*fileLock // that the mount held when the request came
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
// under the node's lock and mu.
type authorship struct {
	threads []uint32    // that have changed it
	owners  []uint64    // their processes, as author has them
	handles []uint64    // through which they have
	givenUp []uint64    // the handles whose last close has failed to save it
	fences  []*fileLock // the locks that the mount held meanwhile
	holders []*fileLock // those of them whose own processes have changed it
	// follows is a size of the history that has every save from before it became an edit in place, or 0: see dateEdit.
	follows uint64
	// isDated is set if a program has chosen the file's mtime since the last write.
	isDated bool
	// employers are the fences whose processes' descendants have changed it.
	employers []*fileLock
	lineages  map[uint32][]uint32 // of its threads, where that was needed
	locked    bool                // its file was locked meanwhile, so others may be writing other ranges
	xattrs    meta.XattrEdits     // that they have made
	byPath    bool                // attributes were set with no handle, as even fchmod sets them
	mapped    bool                // some of it came from a mapping
	nameless  bool                // it is of a new file that was refused, so that others could take the name
	doomed    bool                // it was given up, and is never saved
}

// lostItsLock reports whether the draft can never be saved.
func (a *authorship) lostItsLock() bool {
	return a.doomed || slices.ContainsFunc(a.fences, (*fileLock).lost)
}

// lineageOf returns a thread's process and its ancestors, which are read once for each draft.
func (a *authorship) lineageOf(thread uint32) []uint32 {
	if a.lineages == nil {
		a.lineages = map[uint32][]uint32{}
	}
	if _, known := a.lineages[thread]; !known {
		a.lineages[thread] = proc.Thread(thread).Lineage()
	}
	return a.lineages[thread]
}

// noteAuthor records that a request has changed n's draft. The caller holds n's lock and mu.
func (lt *lockTable) noteAuthor(ctx context.Context, n *node) {
	d := n.draft
	by := authorOf(ctx)
	isFirst := len(d.threads) == 0
	d.threads = appendNew(d.threads, by.thread)
	d.owners = appendNew(d.owners, by.owner)
	d.mapped = d.mapped || by.mapped
	released := func(l *fileLock) bool { return len(l.ranges) == 0 && !l.lost() }
	d.fences = slices.DeleteFunc(d.fences, released)
	d.holders = slices.DeleteFunc(d.holders, released)
	d.employers = slices.DeleteFunc(d.employers, released)
	for _, l := range by.locks {
		// A thread may end before the unlock, so this is the time to ask.
		if !slices.Contains(d.holders, l) && (proc.Thread(by.thread).IsIn(l.pid) || by.mapped && l.firstCalls.Load() == 0 && lt.mayHaveMapped(l, n)) {
			d.holders = append(d.holders, l)
		}
		isKnown := by.mapped || slices.Contains(d.holders, l) || slices.Contains(d.employers, l)
		if !isKnown && lt.employs(l, func() []uint32 { return d.lineageOf(by.thread) }) {
			d.employers = append(d.employers, l)
		}
		d.fences = appendNew(d.fences, l)
	}
	if isFirst && !by.mapped && len(d.holders)+len(d.employers) > 0 {
		n.lateness = onTime // It begins under a later lock.
	}
	d.locked = d.locked || lt.isLocked(n)
	if d.locked || len(d.fences) > 0 {
		lt.table.underLocks[n] = struct{}{}
	}
	for _, id := range lt.table.handlesOf(n, by) {
		if h, open := lt.table.handles[id]; open && !h.hasWritten {
			h.hasWritten = true
			lt.table.handles[id] = h
		}
		d.handles = appendNew(d.handles, id)
		d.givenUp = deleteItem(d.givenUp, id)
		if n.dropped[id] {
			delete(n.dropped, id) // It has heard of its loss, and is starting again.
		}
	}
}

// knowsAuthor reports whether noteAuthor would change no table. The caller holds n's lock and mu.
func (lt *lockTable) knowsAuthor(n *node, by author) bool {
	hasLocks := len(lt.locks) > 0 || len(by.locks) > 0 || len(n.draft.fences) > 0 || n.draft.locked
	return !hasLocks && lt.table.handles[by.handle].hasWritten
}

// handlesOf returns the handles of n through which a change may have come. The caller holds mu.
func (nt *nodeTable) handlesOf(n *node, by author) (ids []uint64) {
	if by.handle != 0 {
		return []uint64{by.handle}
	}
	for _, id := range n.handles {
		if h := nt.handles[id]; h.writes && (by.mapped && h.reads || !by.mapped && h.opener == by.thread) {
			ids = append(ids, id)
		}
	}
	return ids
}

// A changeKind says what a request does to a file.
type changeKind struct {
	appends    bool
	positioned bool
	offset     int64 // at which it writes, or 0
	resizes    bool
	size       int64 // that it sets, if it resizes
}

var (
	ofAttributes = changeKind{}
	atOffset     = changeKind{positioned: true}
	atEnd        = changeKind{appends: true}
)

func toSize(size uint64) changeKind {
	return changeKind{positioned: true, resizes: true, size: int64(size)}
}

// admit takes n's lock for a request's change, once any draft that the change must not
// share has been saved or dropped.
func (sv *saver) admit(ctx context.Context, n *node, kind changeKind) error {
	if kind.positioned && !authorOf(ctx).mapped {
		sv.noteCallEnded(n)
	}
	if kind != ofAttributes {
		if err := sv.saveSiblings(ctx, n); err != nil {
			return err
		}
	}
	for {
		if err := n.lock.lock(ctx); err != nil {
			return err
		}
		if kind != ofAttributes {
			sv.restartIfDoomed(n, authorOf(ctx))
			sv.versions.endPreviewFor(n, authorOf(ctx), kind)
		}
		if sv.versions.mayJoin(n, kind) {
			return nil
		}
		err := n.finish(ctx, func() error { return sv.save(sv.life, n) })
		go sv.pages.dropStalePages(n) // The kernel may have locked a page for this request.
		if err != nil && !wasDropped(err) {
			return err
		}
		if err := sv.locks.checkLocks(authorOf(ctx).locks); err != nil {
			return err
		}
	}
}

// admitted calls do while holding n's lock as admit takes it.
func (sv *saver) admitted(ctx context.Context, n *node, kind changeKind, do func() error) error {
	if err := sv.admit(ctx, n, kind); err != nil {
		return err
	}
	defer n.lock.unlock()
	return do()
}

// restartIfDoomed empties a new file whose writes were dropped, so that the next change
// creates it. The caller holds n's lock.
func (sv *saver) restartIfDoomed(n *node, by author) {
	sv.lockFile(n)
	defer sv.unlockFile(n)
	if n.draft == nil || !n.draft.doomed || sv.table.continuesDropped(n, by) {
		return
	}
	n.draft.discard()
	n.draft = n.draft.blank(n.draft.base) // Its state is set by the change that follows.
	n.draft.nameless = true
	n.noteSize(0)
	n.info.Size = 0
	n.markPagesStale()
	go sv.pages.dropStalePages(n)
}

// errDropped says that a handle's writes will never be saved. Programs get EIO.
var errDropped = errors.New("unsaved writes were dropped, as a lock was lost, a close failed, or another machine saved first")

// wasDropped reports whether a save has failed by dropping its draft.
func wasDropped(err error) bool { return errors.Is(err, client.ErrLockLost) || err == errDropped }

// dropFenced is dropWrites that also fails the unlocks which would have saved the draft.
func (n *node) dropFenced() {
	if n.draft.doomed {
		return
	}
	for _, l := range n.draft.fences {
		if n.endsWith(l) {
			l.dropped = appendNew(l.dropped, n)
		}
	}
	n.dropWrites()
}

// dropWrites gives up n's draft, which could not be saved, and leaves word for those who
// wrote it. A new file has no other version to show, so it keeps a draft that is never
// saved. The caller holds n's lock and mu, and calls dropStalePages once it has let go.
func (n *node) dropWrites() {
	d := n.draft
	d.doomed = true
	for _, id := range d.handles {
		n.noteDropped(id)
	}
	if n.isNew {
		n.refuse()
		return
	}
	id := n.info.ID
	n.dropDraft()
	n.moveTo(d.base, nil)
	n.info.ID = cmp.Or(n.info.ID, id) // The base may be from before a deferred creation was saved.
	n.markPagesStale()
}

// noteDropped records that a handle has lost writes. The caller holds mu.
func (n *node) noteDropped(handle uint64) {
	if n.dropped == nil {
		n.dropped = map[uint64]bool{}
	}
	n.dropped[handle] = false
}

// dropRefused gives up a refused draft that would undo a later change to its file.
// Appends undo nothing. The caller holds no lock.
func (sv *saver) dropRefused(ctx context.Context, n *node) error {
	return n.with(ctx, func() error {
		sv.mu.Lock()
		defer sv.mu.Unlock()
		if n.refused && n.draft != nil && n.draft.positioned {
			n.dropFenced()
		}
		return nil
	})
}

// saveAtClose saves n's draft for a close. A failure is noted before anybody else can try.
func (sv *saver) saveAtClose(ctx context.Context, n *node, in *HandleRequest) error {
	defer sv.versions.showSaved(ctx, n)
	if err := n.lock.lock(ctx); err != nil {
		return err
	}
	d := n.draft
	bystander := d != nil && !n.isNew && !d.byPath && !slices.Contains(d.handles, in.Handle)
	if d == nil || bystander && len(d.givenUp) > 0 {
		n.lock.unlock()
		return nil
	}
	handle, owner := in.Handle, in.Owner // The save may outlive the kernel's request.
	return n.finish(ctx, func() error {
		err := sv.save(sv.life, n)
		if bystander {
			return nil // All that it wrote is saved, and an error would have it write that again.
		}
		if wasDropped(err) {
			return nil // checkDropped tells those whose writes it has cost.
		}
		if err != nil && ctx.Err() == nil {
			sv.noteFailedClose(n, handle, owner)
		}
		return err
	})
}

// noteFailedClose keeps a draft from being saved behind the back of a program that takes it for lost, and may
// write it again. Appends would then be there twice, so they are dropped now. Other writes stay
// until the handle ends, as this may be only a child's copy of the descriptor. The caller holds n's lock.
func (sv *saver) noteFailedClose(n *node, handle, owner uint64) {
	d := n.draft
	if d == nil || n.inDoubt != nil {
		return
	}
	if d.positioned {
		sv.table.refuse(n)
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if d.positioned {
		d.givenUp = appendNew(d.givenUp, handle)
	} else if d.mayBeFrom(owner) {
		n.dropWrites()
	}
}

// mayBeFrom reports whether a process may have written to the draft. One that has only
// inherited a descriptor closes it too, when it ends.
func (a *authorship) mayBeFrom(owner uint64) bool {
	return slices.Contains(a.owners, owner) || slices.Contains(a.owners, 0)
}

// flushOwn is flush for a caller who learns from checkDropped or from its lock whether
// its own writes were dropped.
func (sv *saver) flushOwn(ctx context.Context, n *node) error {
	if err := sv.flush(ctx, n); !wasDropped(err) {
		return err
	}
	return nil
}

// checkDropped fails if writes through a handle have been dropped.
func (nt *nodeTable) checkDropped(n *node, handle uint64) error {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	_, dropped := n.dropped[handle]
	if dropped || n.draft != nil && n.draft.doomed {
		return errDropped
	}
	return nil
}

// continuesDropped reports whether a change would go on with writes that were dropped, unknown
// to their program. The rest of them must not be saved alone. The caller holds mu.
func (nt *nodeTable) continuesDropped(n *node, by author) bool {
	if len(n.dropped) == 0 || by.handle == 0 && !by.mapped {
		return false
	}
	return slices.ContainsFunc(nt.handlesOf(n, by), func(id uint64) bool {
		told, dropped := n.dropped[id]
		return dropped && !told
	})
}

// reportDropped is checkDropped for an fsync, which also covers what was written to its file under a lock
// through other handles. Other files' losses are not its to report: its own writes are saved, and its caller might repeat them.
// A close does not count as a report, as it may be a child's.
func (lt *lockTable) reportDropped(n *node, handle uint64) error {
	err := lt.table.checkDropped(n, handle)
	lt.mu.Lock()
	defer lt.mu.Unlock()
	n.noteTold(handle)
	isSameFile := func(other *node) bool { return other == n || other.lockedAs() == n.lockedAs() }
	for _, l := range lt.locks {
		if slices.ContainsFunc(l.dropped, isSameFile) {
			return errDropped
		}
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

// mayJoin reports whether a change may go into n's draft. A draft that is merged with a newer version moves all of its
// bytes to the end, or none. So appends share one only with a rewrite, which must not be saved early. The caller holds n's lock.
func (vs *versions) mayJoin(n *node, kind changeKind) bool {
	vs.lockFile(n)
	defer vs.unlockFile(n)
	switch d := n.draft; {
	case kind.appends && n.endLock != nil && n.lastCall == callAwaitsSave:
		return false
	case d == nil || n.gone:
		return true
	case d.lostItsLock():
		return d.doomed // Nothing saves that, and a write fails: see continuesDropped.
	case kind.appends:
		return n.lastCall != callAwaitsSave && (!d.positioned || d.isRewrite() && (d.size == 0 || !d.isBare()))
	case kind.positioned:
		return d.positioned || d.isBare() || kind.resizes && kind.size <= d.kept
	}
	return true
}
