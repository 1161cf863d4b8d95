//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/conflict"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// This file lets several machines share a log. A draft that holds nothing but
// appends is saved only if the file is still the version that it was made from.
// If not, the appended bytes are moved to the end of the newest version, and the
// save is tried again. In the other direction, an open file grows when another
// machine appends to it.

const (
	// appendDelay is how long appended bytes wait for more before they are saved.
	appendDelay = 250 * time.Millisecond
	// retryDelay is how long they wait after a save has failed.
	retryDelay = 2 * time.Second
	// followInterval is how long an open file goes without a look at the newest version.
	followInterval = 250 * time.Millisecond
)

// errBehind says that a draft was not saved because its file has a newer version.
var errBehind = errors.New("the file has a newer version")

// saveSoon sees to it that what was just appended is saved, even if the file stays
// open. The bytes are in the draft, so their write has succeeded whatever happens here:
// a program that was told otherwise would write them again.
func (sv *saver) saveSoon(ctx context.Context, n *node, in *WriteRequest) {
	sv.mu.Lock()
	isRead := func(n *node) bool { return n.opens > n.writers }
	hasReader := n.onlyAppends() && (isRead(n) || slices.ContainsFunc(sv.table.siblings(n), isRead))
	sv.mu.Unlock()
	// The reader is shown these bytes only once they are saved, and may not ask for them.
	direct := sv.table.handle(in.Handle).direct
	delay := appendDelay
	switch {
	case !hasReader:
	case !mayContinue(in, direct):
		if sv.saveIf(ctx, n, (*draft).hasAppends) == nil {
			return
		}
	case direct: // Few of those do go on.
		delay = 0
	}
	sv.saveAfter(n, delay)
}

// saveAfter has n's draft saved in the background, unless that is planned already.
func (sv *saver) saveAfter(n *node, delay time.Duration) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if n.timer == nil {
		n.timer = time.AfterFunc(delay, func() { sv.saveLate(n, delay) })
	}
}

func (sv *saver) saveLate(n *node, delay time.Duration) {
	isWhole := sv.awaitEndOfCall(n, retryDelay)
	sv.mu.Lock()
	n.timer = nil
	refused := n.refused
	sv.mu.Unlock()
	isDue := func(d *draft) bool {
		if isWhole && sv.isMidCall(n) { // Those appends were saved meanwhile, and these are later ones.
			sv.saveAfter(n, delay)
			return false
		}
		return d.hasAppends()
	}
	// A failure is logged. If it lasts, close reports it.
	if !refused && sv.flushIf(sv.life, n, isDue) != nil && sv.life.Err() == nil {
		sv.saveAfter(n, retryDelay)
	}
}

// flushAppends saves n's draft if that has appends. By now it may be another draft than the caller
// has seen, and one that its writer has yet to finish. The caller holds no lock.
func (sv *saver) flushAppends(ctx context.Context, n *node) error {
	return sv.flushIf(ctx, n, (*draft).hasAppends)
}

// newest returns the present version of an open file, wherever it is by now. A new file stands for
// whatever has its name. It fails with ErrNotExist if there is none. The caller holds n's lock.
func (rd *reader) newest(ctx context.Context, n *node) (info client.Info, err error) {
	rd.mu.Lock()
	dir, name, isNew := n.parent, n.name, n.isNew && !n.gone
	rd.mu.Unlock()
	err = rd.enter(ctx, 1, func() (err error) {
		if err := rd.queue.Drain(ctx); err != nil {
			return err
		}
		saved := func() source.Tree { return source.Fresh(rd.client) }
		if !isNew {
			info, err = rd.read(ctx, saved, n, true)
			return err
		}
		rival, _, err := rd.readIn(ctx, saved, dir, name, true)
		if rival == nil {
			return cmp.Or(err, client.ErrNotExist)
		}
		info = *rival
		return nil
	})
	return info, err
}

// catchUp makes n show the newest version of its file, with any draft on top.
// The caller holds n's lock, and calls dropStalePages once it has let go.
func (vs *versions) catchUp(ctx context.Context, n *node) error {
	return vs.meetNewest(ctx, n, conflict.Show)
}

// meetNewest is catchUp that, for a save, may leave the draft as it is to replace that version.
func (vs *versions) meetNewest(ctx context.Context, n *node, p conflict.Purpose) error {
	vs.mu.Lock()
	began := vs.table.serial
	vs.mu.Unlock()
	newest, err := vs.reader.newest(ctx, n)
	if meta.IsMissing(err) {
		vs.reader.snapshot.Expire()
		return nil // Either n is new, or relocate has proved that it is gone.
	}
	if err != nil {
		return err
	}
	return vs.moveOnto(ctx, n, p, newest, began)
}

// moveOnto is meetNewest with the version that a read has found which began at a serial.
func (vs *versions) moveOnto(ctx context.Context, n *node, p conflict.Purpose, newest client.Info, began uint64) error {
	if meta.UnixMode(&newest)&syscall.S_IFMT != syscall.S_IFREG {
		return syscall.EEXIST // Another machine gave the new file's name to something else.
	}
	if n.isNew {
		if err := vs.admitToRival(n, &newest); err != nil {
			return err
		}
	}
	file, _ := vs.client.OpenCached(newest)
	var rebased *draft
	if n.draft != nil {
		vs.pages.endPreview(n)
		defer vs.pages.showDraftSize(n)
		var replaces bool
		var err error
		if rebased, replaces, err = vs.resolve(ctx, n, p, file); replaces || err != nil {
			return err
		}
	}
	// Nothing that is read afterwards may be older. A draft that replaces the version shows none of it, and has no time to take a new view.
	vs.reader.snapshot.Expire()
	vs.mu.Lock()
	defer vs.mu.Unlock()
	oldSize := n.info.Size
	keepsItsPlaces := n.draft == nil || n.draft.positioned && !n.draft.mayBeAppends()
	mayBeMapped := keepsItsPlaces && n.writers > 0 && n.hasPages
	if (n.missed != 0 || mayBeMapped) && n.info.Tree != newest.Tree {
		n.pagesFrom = append(n.pagesFrom, pageSource{version: vs.reader.baseOf(n)})
	}
	if rebased != nil && n.draft.base.Info().Tree != newest.Tree {
		n.redate()
	}
	if rebased != nil {
		vs.pages.noteTakenRoom(n, rebased)
		n.draft.discard()
	} else if n.draft != nil {
		n.dropDraft()
	}
	n.moveTo(file, rebased)
	if n.yielded == nil { // or a write at its old end goes on with the rewrite
		vs.pages.noteGrowth(n, oldSize)
	}
	n.caughtUp(began)
	n.changed = vs.table.next()
	vs.reader.noteSeen(n, n.path(), &newest)
	return nil
}

// A pageSource is an earlier version of a file, from which the kernel may still have pages.
type pageSource struct {
	version *client.File
	reread  []client.Extent // whose pages are from a later one, in order
}

// notePagesRead records that the kernel fills some pages from what n shows now. The caller holds mu.
func (n *node) notePagesRead(pages client.Extent) {
	n.pages.noteFilled(pages)
	for i := range n.pagesFrom {
		n.pagesFrom[i].reread = addExtent(n.pagesFrom[i].reread, pages)
	}
}

// mayShow reports whether the kernel's page for an offset may be from this version.
func (s pageSource) mayShow(offset int64) bool {
	next := sort.Search(len(s.reread), func(i int) bool { return s.reread[i].End > offset })
	return next == len(s.reread) || offset < s.reread[next].Start
}

// baseOf returns the saved version that n shows, under any draft. The caller holds mu.
func (rd *reader) baseOf(n *node) *client.File {
	if n.draft != nil {
		return n.draft.base
	}
	return rd.saved(n)
}

// caughtUp records that n shows what a read found that began at a serial. The caller holds mu.
func (n *node) caughtUp(began uint64) {
	if n.missed <= began {
		n.missed, n.missedWrites = 0, nil
	}
}

// moveTo makes n show another version, under a draft that may be nil. The caller
// holds n's lock and mu.
func (n *node) moveTo(file *client.File, d *draft) {
	newest := file.Info()
	if n.info.Tree != newest.Tree || n.info.Version != newest.Version {
		n.markPagesStale()
	}
	n.noteRights(&newest)
	size := newest.Size
	if d != nil {
		size = d.size
	}
	n.rebase(d)
	n.noteSize(size)
	n.info = newest
	n.info.Size = size
	n.file = file
	n.checked = time.Now()
	if d != nil {
		meta.Apply(&n.info, n.unsaved, time.Now())
	}
}

// noteSize comes before n takes a size behind the kernel's back. The caller holds mu.
func (n *node) noteSize(size int64) {
	if size < n.info.Size {
		n.shrinkage.count++
		n.kernelSize.tooLarge = max(n.kernelSize.tooLarge, n.info.Size)
	}
	if size != n.info.Size {
		n.resizes++
		n.kernelSize.outdated = true
		n.appendsMoved = n.appendsMoved || n.onlyAppends()
	}
}

// followAppends lets an open file grow if another machine has appended to it.
// Until then, any other change leaves it with the version that it has. From then on
// it is a log, whose reader must also see it truncated. A call with a descriptor is
// promised nothing newer, so this neither waits long nor fails. It reports whether n has moved.
func (sv *saver) followAppends(ctx context.Context, n *node) (moved bool) {
	moved = sv.follows(ctx, n, true)
	sv.lockFile(n)
	defer sv.unlockFile(n)
	n.grew = n.grew || n.extended
	return moved
}

// follows is followAppends. Unless a program has asked, only appends are followed, and only for a reader:
// n becomes a log when one has seen them.
func (sv *saver) follows(ctx context.Context, n *node, asked bool) (moved bool) {
	sv.lockFile(n)
	isWanted := func() bool { return asked || n.readers > 0 }
	isBlank := n.isNew && n.info.Size == 0 && !n.refused
	due := n.opens > 0 && isWanted() && (n.draft == nil || isBlank) && !n.gone && time.Since(n.checked) >= followInterval
	if !due {
		sv.unlockFile(n)
		return false
	}
	if asked {
		n.checked = time.Now()
	}
	old := n.info
	isLog := n.grew && asked
	sv.unlockFile(n)

	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	if isBlank {
		return sv.followRival(ctx, n)
	}
	newer := sv.reader.newerVersion(ctx, n, old)
	if newer == nil || !isLog && !sv.reader.historyOf(n).provesGrowth(ctx, newer, old) {
		return false
	}
	_ = n.with(ctx, func() error {
		sv.mu.Lock()
		defer sv.mu.Unlock()
		if isWanted() && n.draft == nil && n.info.Tree == old.Tree && (n.grew || !isLog) {
			n.moveTo(newer, nil)
			sv.pages.noteGrowth(n, old.Size)
			n.extended = true
			moved = true
		}
		return nil
	})
	return moved
}

// followRival is follows for a file that was only created here, and that another machine may have saved meanwhile.
func (sv *saver) followRival(ctx context.Context, n *node) (moved bool) {
	if rival, _ := sv.reader.findRival(ctx, n); rival == nil || rival.Size == 0 || n.lock.lock(ctx) != nil {
		return false
	}
	if d := n.draft; !n.isNew || d == nil || !d.changesNoByte() || d.lostItsLock() || sv.versions.joinRival(ctx, n) != nil || n.isNew {
		n.lock.unlock()
		return false
	}
	sv.mu.Lock()
	n.extended = true
	sv.mu.Unlock()
	_ = n.finish(ctx, func() error { return sv.save(sv.life, n) }) // A failure is for the creator to hear of.
	return true
}

// findRival returns the file that has taken the name of a new one, or nil.
func (rd *reader) findRival(ctx context.Context, n *node) (rival *client.Info, err error) {
	rd.mu.Lock()
	dir, name, isNew := n.parent, n.name, n.isNew && !n.gone
	rd.mu.Unlock()
	if !isNew {
		return nil, nil
	}
	err = rd.enter(ctx, 1, func() (err error) {
		rival, _, err = rd.readIn(ctx, rd.planned, dir, name, false)
		return err
	})
	return rival, err
}

// isFollowedLog reports whether n moves to every new version because of what its readers have seen. A new
// descriptor must not share that, unless it has to share what is written in place. The caller holds mu.
func (nt *nodeTable) isFollowedLog(n *node) bool {
	return (n.grew || n.extended) && n.draft == nil && nt.isUsedAsLog(n)
}

// isUsedAsLog reports whether n has a reader, and no writer but appenders. The caller holds mu.
func (nt *nodeTable) isUsedAsLog(n *node) bool {
	handles := nt.handlesOn(n)
	hasReader := slices.ContainsFunc(handles, func(h handle) bool { return h.reads })
	return hasReader && !slices.ContainsFunc(handles, func(h handle) bool { return h.writes && !h.appends })
}

// noteNewReader comes before n gets a handle that reads. That has seen no growth, so it keeps
// its version, unless it has joined the readers of a log without a lookup. The caller holds mu.
func (nt *nodeTable) noteNewReader(n *node) {
	if (n.grew || n.extended) && !nt.isUsedAsLog(n) {
		n.grew = false
		n.extended = false
	}
}

// newerVersion returns the newest version of n if its content is not that of old, or nil.
func (rd *reader) newerVersion(ctx context.Context, n *node, old client.Info) *client.File {
	var newest client.Info
	err := rd.enter(ctx, 1, func() (err error) {
		newest, err = rd.read(ctx, rd.source, n, false)
		return err
	})
	if err != nil || newest.Tree == old.Tree || newest.Epoch < old.Epoch {
		return nil
	}
	return rd.client.OpenInfo(newest)
}
