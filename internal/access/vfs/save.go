//go:build linux

package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// The saver decides when a draft is saved, and saves it.
type saver struct {
	*shared
	table    *nodeTable
	locks    *lockTable
	reader   *reader
	pages    *pageCache
	updater  *updater
	versions *versions

	longestTurn time.Duration // turns.Longest, but in tests
}

// applyAll is ApplyPatiently that sends an update again if the servers ordered it as not
// saved, as they may when a node fails at a bad moment.
func applyAll(ctx context.Context, c *client.Client, changes ...client.Change) (saved client.Saved, err error) {
	for range voidAttempts {
		if saved, err = c.ApplyPatiently(ctx, changes...); !errors.Is(err, client.ErrNotSaved) {
			break
		}
	}
	return saved, err
}

// flush saves n's draft for a caller who holds no lock.
func (sv *saver) flush(ctx context.Context, n *node) error {
	defer sv.versions.showSaved(ctx, n)
	return sv.saveToTheEnd(ctx, n)
}

// saveToTheEnd takes n's lock and saves its draft.
func (sv *saver) saveToTheEnd(ctx context.Context, n *node) error {
	return sv.saveIf(ctx, n, func(*draft) bool { return true })
}

// flushIf is flush for a draft that meets a condition, which is checked under n's lock.
func (sv *saver) flushIf(ctx context.Context, n *node, isDue func(*draft) bool) error {
	defer sv.versions.showSaved(ctx, n)
	return sv.saveIf(ctx, n, isDue)
}

func (sv *saver) saveIf(ctx context.Context, n *node, isDue func(*draft) bool) error {
	if err := n.lock.lock(ctx); err != nil {
		return err
	}
	if n.draft == nil || !isDue(n.draft) {
		n.lock.unlock()
		return nil
	}
	return n.finish(ctx, func() error { return sv.save(sv.life, n) })
}

// finish calls save, and then lets go of n's lock, which the caller has taken. If ctx
// ends, save goes on without the caller. Were it cut short, nobody would know whether
// the file had been made, or whether to append the same bytes again.
func (n *node) finish(ctx context.Context, save func() error) error {
	done := make(chan error, 1)
	go func() {
		defer n.lock.unlock()
		done <- save()
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// save makes n's draft its saved version. The caller holds n's lock, and ctx ends
// only with the mount. If the save fails, the draft stays for another attempt.
func (sv *saver) save(ctx context.Context, n *node) error {
	if n.inDoubt != nil {
		return n.inDoubt
	}
	sv.pages.endPreview(n)
	n.splitsCall = sv.splitsCall(n)
	err := sv.saveOnNewest(ctx, n)
	sv.pages.showDraftSize(n)
	sv.reopenToAppends(n)
	if err != nil || !sv.isMidCall(n) {
		sv.unlockEnd(n)
	}
	if errors.Is(err, client.ErrMayApply) {
		n.inDoubt = err
		sv.table.refuse(n)
	} else if errors.Is(err, client.ErrLockLost) && n.draft != nil {
		sv.versions.keepIfBystander(n)
		sv.mu.Lock()
		n.dropFenced()
		sv.mu.Unlock()
	}
	if err != nil && ctx.Err() == nil {
		sv.Logger.Warn("a file was not saved", "path", sv.table.pathOf(n), "error", err)
	}
	return err
}

// saveOnNewest tries until no other machine has saved n's file in between.
func (sv *saver) saveOnNewest(ctx context.Context, n *node) error {
	races := contest{turns.Contest{Limit: sv.longestTurn}, sv, n}
	defer races.Finish(ctx)
	for ; ; races.Lost++ {
		err := races.prepare(ctx)
		if err == nil && races.Lost > 0 {
			err = sv.versions.reconsider(ctx, n)
		}
		if err == nil {
			err = sv.saveAfterSiblings(ctx, n)
		}
		if err == turns.ErrEndIsLocked {
			err = cmp.Or(races.unlessOverdue(races.AwaitEnd(ctx)), errBehind)
		}
		mayHaveNewerBase := races.Lost == 0 && mayLackBase(err) && !n.isNew && n.draft != nil && (n.draft.merges() || n.draft.isBare())
		if err != errBehind && !mayHaveNewerBase {
			return err
		}
	}
}

// mayLackBase reports whether a save may have failed because the version that its draft is based on has been erased.
// That comes before the save can learn that the file has a newer one. Nodes void an update whose blocks they lack.
func mayLackBase(err error) bool {
	return errors.Is(err, client.ErrPurged) || errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrNotSaved)
}

// refuse keeps n's draft, which could not be saved, from programs that open the file
// from now on. Those that have it open may try again.
func (nt *nodeTable) refuse(n *node) {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	if n.draft != nil {
		n.refuse()
	}
}

// refuse is that of FS for a caller who holds n's lock and mu, and knows of a draft.
func (n *node) refuse() {
	n.refused = true
	n.draft.nameless = n.isNew
	n.detach()
}

func (sv *saver) saveOnce(ctx context.Context, n *node) error {
	sv.mu.Lock()
	at := n.path()
	skip := n.draft == nil || n.gone
	sv.mu.Unlock()
	if skip {
		return nil
	}
	if n.draft.lostItsLock() {
		return client.ErrLockLost
	}
	ctx = withAuthor(ctx, author{locks: n.draft.fences})
	if !n.isNew && n.draft.changesNoByte() {
		return sv.saveAttributes(ctx, n)
	}
	content, err := n.draft.upload(ctx, sv.client, at)
	if err != nil {
		return err
	}
	return sv.saveContent(ctx, n, content)
}

// saveAttributes saves a draft that has nothing else. Were the same bytes written anew, another
// machine's unsaved truncation would yield to them. The caller holds n's lock.
func (sv *saver) saveAttributes(ctx context.Context, n *node) error {
	sv.mu.Lock()
	attr := n.unsaved
	attr.ChangeTime = new(n.info.ChangeTime)
	xattrs := n.info.Xattrs
	if len(n.draft.xattrs) > 0 {
		xattrs = n.draft.xattrs.ApplyTo(xattrs)
		attr.Xattrs = xattrs
	}
	sv.mu.Unlock()
	return sv.reader.enter(ctx, 1, func() error {
		if err := sv.reader.queue.Drain(ctx); err != nil {
			return err
		}
		saved, err := sv.saveIfUnchanged(ctx, n, func(at string) client.Change { return client.SetAttr(at, attr) })
		if err == nil {
			saved.xattrs = xattrs
			sv.noteCommitted(n, nil, saved)
		}
		return err
	})
}

// saveContent saves the draft's content with its attributes. The caller holds n's lock.
func (sv *saver) saveContent(ctx context.Context, n *node, content *client.Content) error {
	underLock := len(sv.locks.heldLocks()) > 0
	sv.mu.Lock()
	onto := n.onto()
	attr := n.unsaved
	if n.isNew {
		attr = meta.AttrOf(n.info)
	}
	attr.ChangeTime = new(n.info.ChangeTime) // Programs have seen it already.
	edits := n.xattrEditsFor(content)
	sv.mu.Unlock()
	mayBeResumed := n.draft.cut.of.Epoch <= onto.Epoch // Such a truncation is older than the draft's base.
	if !n.isNew && n.draft.replaces == nil && mayBeResumed {
		if err := sv.reader.historyOf(n).findFencedWrite(ctx, n.draft, &onto); err != nil {
			return err
		}
	}
	if !n.isNew && n.draft.isCutOvertaken(&onto) {
		return errBehind
	}
	appends := n.draft.appendedBytes > 0 || n.draft.mayBeAppends()
	if appends && n.endLock == nil && meta.MayEndMidCall(&onto) {
		if err := sv.checkEndIsFree(ctx, n); err != nil {
			return err
		}
	}
	if counts := n.draft.countsOnto(&onto, underLock); counts != meta.SaveCountsOf(&onto) {
		maps.Copy(edits, counts.Encode(n.splitsCall))
	}
	xattrs := onto.Xattrs
	if len(edits) > 0 {
		xattrs = edits.ApplyTo(xattrs)
		attr.Xattrs = xattrs
	}
	return sv.reader.enter(ctx, 1, func() error {
		saved, err := sv.commit(ctx, n, content, attr)
		if err != nil {
			return err
		}
		saved.xattrs = xattrs
		sv.noteCommitted(n, content, saved)
		return nil
	})
}

// onto returns the version that n's draft is to follow. The caller holds n's lock and mu.
func (n *node) onto() client.Info {
	if n.draft.replaces != nil {
		return *n.draft.replaces
	}
	onto := n.info
	onto.Tree = n.draft.base.Info().Tree
	return onto
}

// An outcome is what a save has made of a file's entry. What is not known is 0.
type outcome struct {
	id, version, epoch uint64
	xattrs             map[string][]byte
}

// noteCommitted makes content n's saved version, or keeps the old bytes if that is nil. The caller holds n's lock.
func (sv *saver) noteCommitted(n *node, content *client.Content, saved outcome) {
	sv.versions.finishCopy(n)
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if n.gone {
		return
	}
	n.info.Xattrs = saved.xattrs
	if content != nil {
		n.info = n.info.WithContent(content)
	}
	n.info.ID = cmp.Or(saved.id, n.info.ID)
	sv.table.enrol(n)
	n.info.Version = saved.version
	n.info.Epoch = max(n.info.Epoch, saved.epoch)
	if n.draft.isRewrite() {
		sv.table.forgetOrphanedLoss(n)
	}
	n.changed = sv.table.next()
	n.checked = time.Now()
	for _, sibling := range sv.table.siblings(n) {
		sibling.noteMissed(n.changed, n.draft)
	}
	n.dropDraft()
}

// learnEnclosure comes after an entry's first save, which was at a path. Until then its directory
// counted as empty, and could become private or protected. The latter changes its inode number.
func (rd *reader) learnEnclosure(ctx context.Context, n *node, at string) {
	chain, chainErr := rd.client.ChainOf(ctx, at)
	zone, zoneErr := rd.client.ZoneOf(ctx, at)
	rd.mu.Lock()
	defer rd.mu.Unlock()
	if n.seen.Path == "" {
		n.seen.Path = at
	}
	if chainErr == nil && zoneErr == nil {
		n.info.Zone = max(n.info.Zone, zone) // A zone that has ended by now held the entry, or it would not have been saved.
		n.info.Chain = chain
	}
}

// commit makes content the newest version of n, or has the queue do that.
func (sv *saver) commit(ctx context.Context, n *node, content *client.Content, attr client.Attr) (outcome, error) {
	if !n.synchronous && sv.deferSave(ctx, n, content, attr) {
		return outcome{}, nil
	}
	if err := sv.reader.queue.Drain(ctx); err != nil {
		return outcome{}, err
	}
	info := sv.table.infoOf(n)
	write := func(at string) client.Change { return meta.WriteOf(at, content, attr, info) }
	if n.isNew {
		return sv.saveNew(ctx, n, write)
	}
	return sv.saveIfUnchanged(ctx, n, write)
}

// dropDraft leaves n with its saved version. The caller holds n's lock and mu.
func (n *node) dropDraft() {
	n.end()
	n.file = nil
	n.inDoubt = nil
	if n.endLock == nil {
		n.lastCall = callEnded
	}
}

// saveIfUnchanged replaces the version that the draft is to follow, and no other.
func (sv *saver) saveIfUnchanged(ctx context.Context, n *node, write func(at string) client.Change) (outcome, error) {
	sv.mu.Lock()
	base := n.onto()
	sv.mu.Unlock()
	if base.Version == 0 {
		base.Version = sv.reader.findVersion(ctx, n, &base)
	}
	if base.Version == 0 {
		return outcome{}, errBehind
	}
	saved, err := sv.updater.apply(ctx, write(sv.table.pathOf(n)).IfVersion(base.Version))
	if meta.IsElsewhere(err) {
		return outcome{}, errBehind
	}
	return outcome{version: saved.Version(0), epoch: saved.Epoch}, err
}

// findVersion returns the version of n's file if that still has the contents and the counts of base, or 0. The mount does not
// learn which version its own chmod, rename or deferred save has made. That is no lost race, after which the draft is sent anew.
func (rd *reader) findVersion(ctx context.Context, n *node, base *client.Info) uint64 {
	found, err := rd.planned().Stat(ctx, rd.table.pathOf(n), false)
	if err != nil || !meta.IsSameEntry(&found, base) {
		return 0
	}
	if found.Tree != base.Tree || !maps.EqualFunc(found.Xattrs, base.Xattrs, bytes.Equal) {
		return 0
	}
	return found.Version
}

// noteOwnChange records that this mount has changed n's entry, but not its contents. The caller holds mu.
func (nt *nodeTable) noteOwnChange(n *node) {
	n.info.Version = 0 // see findVersion
	n.changed = nt.next()
}

// saveNew saves a file for the first time, in the directory in which it was created.
func (sv *saver) saveNew(ctx context.Context, n *node, write func(at string) client.Change) (outcome, error) {
	sv.mu.Lock()
	dir, name := n.parent, n.name
	sv.mu.Unlock()
	var at string
	u := update{on: []*node{dir}, byDescriptor: true, changes: func(paths []string) []client.Change {
		at = path.Join(paths[0], name)
		return []client.Change{write(at).IfAbsent()}
	}}
	if n.draft.size <= groupedSize && len(n.draft.fences) == 0 {
		u.send = func(ctx context.Context, changes []client.Change) (uint64, uint64, error) {
			return sv.updater.group.create(sv.locks.fenced(ctx), changes)
		}
	}
	saved, err := sv.updater.change(ctx, u)
	switch {
	case errors.Is(err, client.ErrExist):
		n.draft.yieldName() // Another machine has made it meanwhile.
		return outcome{}, errBehind
	case err == nil:
		sv.reader.learnEnclosure(ctx, n, at)
	}
	saved.id = saved.version
	return saved, err
}

// endWriting has the kernel hand over what was written through shared mappings, which it
// does for pages that it is told to drop. Later writes fail, as nothing would save them.
func (sv *saver) endWriting(ctx context.Context) error {
	written := map[*node]bool{}
	sv.mu.Lock()
	for _, h := range sv.table.writableHandles() {
		written[h.node] = true
		h.node.markPagesStale()
	}
	sv.mu.Unlock()
	var errs []error
	for n := range written {
		if err := sv.pages.freshPages(ctx, n); err != nil {
			errs = append(errs, fmt.Errorf("%s was still open, and writes to a mapping of it may be lost: %w", sv.table.pathOf(n), err))
		}
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	sv.table.stopping = true
	return errors.Join(errs...)
}

// saveAll saves every draft, unless the close of its last writer has failed.
func (sv *saver) saveAll(ctx context.Context) error {
	var drafts []*node
	sv.mu.Lock()
	for _, n := range sv.table.nodes {
		if n.draft != nil && (!n.refused || n.writers > 0) {
			drafts = append(drafts, n)
		}
	}
	sv.mu.Unlock()
	var errs []error
	for _, n := range drafts {
		if err := sv.saveToTheEnd(ctx, n); err != nil {
			errs = append(errs, fmt.Errorf("%s was still open, and may not be saved: %w", sv.table.pathOf(n), err))
		}
	}
	return errors.Join(errs...)
}

// voidAttempts is how often an update is sent that the servers order as not saved.
const voidAttempts = 3
