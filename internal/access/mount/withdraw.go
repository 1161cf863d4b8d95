//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// This file keeps the writes of a close that has failed from being saved by another
// descriptor. Its program takes them for lost, and may write them again.

// An appender is a process's use of a handle, which others may have inherited too.
type appender struct {
	handle uint64
	owner  uint64 // the kernel's number for the process, or 0 if it gave none
}

// A piece is a run of bytes that one appender has added.
type piece struct {
	by   appender
	size int64
}

// noteAppend records who has written the draft's last bytes.
func (d *draft) noteAppend(by appender, size int64) {
	if last := len(d.pieces) - 1; last >= 0 && d.pieces[last].by == by {
		d.pieces[last].size += size
		return
	}
	d.pieces = append(d.pieces, piece{by, size})
}

// saveAtClose saves n's draft for a close. A failure is noted before anybody else can try.
func (f *fileSystem) saveAtClose(ctx context.Context, n *node, in *fuse.FlushIn) error {
	defer f.showSaved(ctx, n)
	if err := f.lockToSave(ctx, n); err != nil {
		return err
	}
	if n.draft == nil {
		n.lock.unlock()
		return nil
	}
	request := *in // The save may outlive the kernel's request.
	bystander := !n.isNew && !n.draft.byPath && !slices.Contains(n.draft.handles, in.Fh)
	return f.finish(ctx, n, func() error {
		err := f.save(f.life, n)
		if bystander {
			return nil // All that it wrote is saved, and an error would have it write that again.
		}
		if errors.Is(err, client.ErrLockLost) {
			return nil // checkDropped tells those whose writes it has cost.
		}
		if err != nil && ctx.Err() == nil {
			f.noteFailedClose(n, request.Fh)
			f.withdrawOwnAppends(n, &request)
		}
		return err
	})
}

// noteFailedClose refuses n's draft. It is not withdrawn yet, as the handle may have
// further descriptors: a child that ends closes those that it has inherited.
func (f *fileSystem) noteFailedClose(n *node, handle uint64) {
	f.refuse(n)
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.draft != nil {
		n.failedCloses = appendNew(n.failedCloses, handle)
	}
}

// A closer is a process whose appends through a handle were dropped when its close failed.
type closer struct {
	handle  uint64
	process uint32
}

// withdrawOwnAppends drops what a process has appended through a handle, once its close has
// failed. That cannot wait for the handle's end, as the second try may inherit the handle. A
// descriptor that dup2, exec or exit closes reports nothing, so its appends stay. If the mount
// cannot tell which it is, or whose they are, it breaks the handle. The caller holds n's lock.
func (f *fileSystem) withdrawOwnAppends(n *node, in *fuse.FlushIn) {
	d := n.draft
	isOwn := func(p piece) bool { return p.by == appender{in.Fh, in.LockOwner} }
	mayBeOwn := func(p piece) bool { return p.by == appender{handle: in.Fh} }
	if d == nil || d.positioned || d.doomed || n.inDoubt != nil {
		return
	}
	unowned := slices.ContainsFunc(d.pieces, mayBeOwn)
	if !unowned && !slices.ContainsFunc(d.pieces, isOwn) {
		return
	}
	reported, known := kernel.Thread(in.Pid).HearsOfClose()
	switch {
	case known && !reported:
	case !known || unowned:
		f.dropAppends(n, func(p piece) bool { return p.by.handle == in.Fh })
		f.breakHandle(in.Fh)
	default:
		f.dropAppends(n, isOwn)
		process := f.processOf(in.Pid)
		f.mu.Lock()
		defer f.mu.Unlock()
		n.closers = appendNew(n.closers, closer{in.Fh, process})
	}
}

// dropAppends takes some appends out of n's draft. The caller holds n's lock.
func (f *fileSystem) dropAppends(n *node, drop func(piece) bool) {
	rest, err := n.draft.without(f.life, drop)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		n.dropFenced() // The home has no room for a copy.
		return
	}
	n.replaceDraft(rest)
}

// breakHandle fails every later write, fsync and close through a handle whose appends were
// dropped. Its program may not have heard of that, and a success would confirm them.
func (f *fileSystem) breakHandle(id uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h, open := f.handles[id]; open {
		h.broken = true
		f.handles[id] = h
	}
}

// checkWithdrawn fails if an earlier close has dropped what the author's process had appended
// through its handle, and the process has not written since. It always fails for a broken handle.
func (f *fileSystem) checkWithdrawn(n *node, by author) error {
	if _, found := f.closerOf(n, by); found || f.handle(by.handle).broken {
		return errDropped
	}
	return nil
}

// startAgain records that an author has written, and so has heard of any close that failed.
func (f *fileSystem) startAgain(n *node, by author) {
	c, found := f.closerOf(n, by)
	if !found {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.closers = deleteItem(n.closers, c)
}

func (f *fileSystem) closerOf(n *node, by author) (c closer, found bool) {
	f.mu.Lock()
	closers := n.closers
	f.mu.Unlock()
	if len(closers) == 0 {
		return closer{}, false
	}
	c = closer{by.handle, f.processOf(by.thread)}
	return c, slices.Contains(closers, c)
}

// replaceDraft gives n a draft with fewer appends. The caller holds n's lock and mu.
func (n *node) replaceDraft(rest *draft) {
	n.draft.discard()
	n.draft = rest
	n.info.Size = rest.size
	n.markPagesStale()
}

// withdraw takes out of n's draft what was written through a handle, if its last close has
// failed. Other handles' appends stay. Their other writes cannot be told apart, so those are
// dropped, and their fsync and close fail. The caller holds n's lock.
func (f *fileSystem) withdraw(n *node, handle uint64) {
	d := n.draft
	f.mu.Lock()
	failed := slices.Contains(n.failedCloses, handle) && !n.gone
	n.failedCloses = deleteItem(n.failedCloses, handle)
	n.closers = slices.DeleteFunc(slices.Clone(n.closers), func(c closer) bool { return c.handle == handle })
	f.mu.Unlock()
	if !failed || d.doomed {
		return
	}
	shared := len(deleteItem(d.handles, handle)) > 0
	var rest *draft
	switch {
	case !shared || n.inDoubt != nil:
	case !slices.Contains(d.handles, handle):
		rest = d
	case !d.positioned:
		rest, _ = d.without(f.life, func(p piece) bool { return p.by.handle == handle }) // If the home has no room for a copy, all is dropped.
	}
	if rest != nil && !rest.positioned {
		defer f.saveAfter(n, appendDelay)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case rest == d:
		n.refused = len(n.failedCloses) > 0
	case rest != nil:
		rest.handles = deleteItem(d.handles, handle)
		n.replaceDraft(rest)
		n.refused = len(n.failedCloses) > 0
	case shared:
		n.dropFenced()
	default:
		n.dropWrites() // The close has reported this, so no unlock has to.
	}
}

// without returns a draft of nothing but appends, without some of them.
func (d *draft) without(ctx context.Context, drop func(piece) bool) (*draft, error) {
	rest := &draft{base: d.base, kept: d.kept, size: d.kept, tempDir: d.tempDir, authorship: d.authorship}
	rest.pieces = nil
	at := d.kept
	for _, p := range d.pieces {
		if !drop(p) {
			if err := d.copyTo(ctx, rest, at, at+p.size, rest.size); err != nil {
				rest.discard()
				return nil, err
			}
			rest.noteAppend(p.by, p.size)
		}
		at += p.size
	}
	return rest, nil
}

// dropRefused gives up a refused draft that would undo a later change to its file.
// Appends undo nothing. The caller holds no lock.
func (f *fileSystem) dropRefused(ctx context.Context, n *node) error {
	return n.with(ctx, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if n.refused && n.draft != nil && n.draft.positioned {
			n.dropFenced()
		}
		return nil
	})
}
