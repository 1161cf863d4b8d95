//go:build linux

package vfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// This file decides which changes Options.Writeback may defer. It defers one only
// under an exclusive lease, and only after checking under that lease that it will
// succeed. Any other change waits for the queue and is then saved at once, so that
// the servers give the answer.

// The updater sends changes under the mount's fences, or defers them.
type updater struct {
	*shared
	table  *nodeTable
	locks  *lockTable
	reader *reader

	group       *group
	losses      *writeback.Losses
	lastProcess atomic.Uint32 // see processOf
}

// deferChange queues t if that is allowed, and reports whether it did. The caller
// is inside the gate.
func (up *updater) deferChange(ctx context.Context, t *writeback.Ticket, check writeback.Plan) bool {
	if up.reader.queue == nil || len(up.locks.heldLocks()) > 0 {
		return false
	}
	up.noteMaker(t, authorOf(ctx).thread)
	return up.reader.queue.Offer(ctx, t, check)
}

// noteMaker records whose fsync must report it if t is not saved.
func (up *updater) noteMaker(t *writeback.Ticket, thread uint32) {
	if thread == 0 {
		return
	}
	if process := up.processOf(thread); process != 0 {
		t.AddMaker(process)
	}
}

// deferFor is deferChange for a change to n, whose fsync reports if it fails.
func (up *updater) deferFor(ctx context.Context, n *node, t *writeback.Ticket, check writeback.Plan) bool {
	if !up.deferChange(ctx, t, check) {
		return false
	}
	up.mu.Lock()
	defer up.mu.Unlock()
	n.ticket = t
	if t.Action == writeback.ActionWrite {
		n.lastSave = t
	}
	return true
}

// deferSave queues the saving of n's draft if that is allowed, and reports whether
// it did. A large file is never deferred: only the servers have all of its blocks, so
// no copy could be kept while they are away. Nor is a part of an append, whose lock on the end would be gone first. The caller holds n's lock.
func (sv *saver) deferSave(ctx context.Context, n *node, content *client.Content, attr client.Attr) bool {
	if sv.reader.queue == nil || content.Size() > draftMemory || n.splitsCall || n.endLock != nil {
		return false
	}
	sv.mu.Lock()
	at := n.path()
	isNew, dir := n.isNew, n.parent
	base := n.onto()
	t := writeback.NewTicket(writeback.ActionWrite, at, meta.WriteOf(at, content, attr, n.info))
	t.Content = content
	t.File = sv.client.OpenContent(n.info, content)
	if d := n.draft; !d.positioned && !d.byPath && n.unsaved.Mode == nil {
		t.Appended = d.size - d.kept
	}
	if t.Appended > 0 && sv.table.needsOffsets(n) {
		sv.mu.Unlock()
		return false
	}
	family := n.family
	family.isDeferringAppend = t.Appended > 0
	sv.mu.Unlock()
	if t.Appended > 0 {
		defer func() {
			sv.mu.Lock()
			defer sv.mu.Unlock()
			family.isDeferringAppend = false
		}()
	}
	t.Data = make([]byte, n.draft.size)
	if _, err := n.draft.ReadAt(ctx, t.Data, 0); err != nil {
		return false
	}
	for _, thread := range n.draft.threads {
		sv.updater.noteMaker(t, thread)
	}
	if isNew {
		t.Created = sv.updater.creationOf(n, at)
		t.Changes[0] = t.Changes[0].IfAbsent()
		info := t.File.Info()
		info.Name = path.Base(at)
		meta.Apply(&info, attr, *attr.ChangeTime)
		return sv.updater.deferFor(ctx, n, t, sv.updater.planIn(ctx, t, sv.updater.planCreate(ctx, at, info), dir))
	}
	return sv.updater.deferFor(ctx, n, t, func() []writeback.Effect {
		found := sv.reader.entryOf(ctx, n, at)
		if found == nil || found.Tree != base.Tree || !maps.EqualFunc(found.Xattrs, base.Xattrs, bytes.Equal) {
			return nil
		}
		t.Changes = append(t.Changes, sv.reader.conditionsOn(n, at)...)
		info := found.WithContent(content)
		meta.Apply(&info, attr, *attr.ChangeTime)
		return []writeback.Effect{{Path: at, Info: &info}}
	})
}

// A deferred append moves if its lease is lost, so no program may rely on where it is. It is deferred only
// while its file is open for nothing else. Any other open, and any truncation, waits until it has been saved.

// needsOffsets reports whether a program has n's file open for more than appending, or is opening it so. The caller holds mu.
func (nt *nodeTable) needsOffsets(n *node) bool {
	needs := func(n *node) bool {
		return slices.ContainsFunc(nt.handlesOn(n), func(h handle) bool { return h.reads || !h.appends })
	}
	return n.family.opening > 0 || slices.ContainsFunc(append(nt.siblings(n), n), needs)
}

// awaitAppends returns once no append to n's file is deferred.
func (rd *reader) awaitAppends(ctx context.Context, n *node) error {
	if !rd.queue.HasAppends(meta.Inode(new(rd.table.infoOf(n)))) {
		return nil
	}
	return rd.queue.Drain(ctx)
}

// fixOffsets comes before an open of n with some flags. That counts for needsOffsets until done is called.
func (ed *editor) fixOffsets(ctx context.Context, n *node, flags uint32) (done func(), err error) {
	if ed.reader.queue == nil || flags&(syscall.O_ACCMODE|syscall.O_APPEND|syscall.O_TRUNC) == syscall.O_WRONLY|syscall.O_APPEND {
		return func() {}, nil
	}
	ed.mu.Lock()
	family := n.family
	family.opening++
	isDeferring := family.isDeferringAppend
	ed.mu.Unlock()
	if isDeferring {
		if err = family.saving.lock(ctx); err == nil {
			family.saving.unlock()
		}
	}
	if err == nil {
		err = ed.reader.awaitAppends(ctx, n)
	}
	return func() {
		ed.mu.Lock()
		defer ed.mu.Unlock()
		family.opening--
	}, err
}

// planned is the tree as the queue will leave it. It is never stale.
func (rd *reader) planned() source.Tree {
	if rd.queue == nil {
		return source.Fresh(rd.client)
	}
	return rd.queue.Planned()
}

// planIn is a plan that holds only if the directories of t's paths are dirs. It makes t conditional on that too.
func (up *updater) planIn(ctx context.Context, t *writeback.Ticket, check writeback.Plan, dirs ...*node) writeback.Plan {
	return func() []writeback.Effect {
		for i, dir := range dirs {
			at := path.Dir(t.Paths[i])
			if !dir.isRoot() && up.reader.entryOf(ctx, dir, at) == nil {
				return nil
			}
			t.Changes = append(t.Changes, up.reader.conditionsOn(dir, at)...)
		}
		return check()
	}
}

// touching adds to effects that the directories of their paths change their times,
// and gain a number of subdirectories.
func (up *updater) touching(ctx context.Context, subdirs int, effects ...writeback.Effect) []writeback.Effect {
	now := time.Now()
	for _, e := range effects {
		at := path.Dir(e.Path)
		dir, err := up.reader.planned().Stat(ctx, at, false)
		if err != nil || !dir.IsDir() {
			return nil
		}
		dir.ModTime = now
		dir.ChangeTime = now
		dir.Links = meta.LinkCount(&dir) + subdirs
		effects = append(effects, writeback.Effect{Path: at, Info: &dir, IsTouch: true})
	}
	return effects
}

// planCreate is the plan for a new entry.
func (up *updater) planCreate(ctx context.Context, at string, info client.Info) writeback.Plan {
	return func() []writeback.Effect {
		if _, err := up.reader.planned().Stat(ctx, at, false); !errors.Is(err, client.ErrNotExist) {
			return nil
		}
		subdirs := 0
		if info.IsDir() {
			subdirs = 1
		}
		return up.touching(ctx, subdirs, writeback.Effect{Path: at, Info: &info})
	}
}

// entryOf returns the entry at a path if it is the one that n stands for, or nil.
// It is nil for a linked file too, whose other names the overlay cannot find.
func (rd *reader) entryOf(ctx context.Context, n *node, at string) *client.Info {
	known := rd.table.infoOf(n)
	found, err := rd.planned().Stat(ctx, at, false)
	if err != nil || found.IsLinked() || !meta.IsSameEntry(&found, &known) {
		return nil
	}
	found.Epoch = max(found.Epoch, known.Epoch)
	return &found
}

func (up *updater) planSetAttr(ctx context.Context, t *writeback.Ticket, n *node, attr client.Attr) writeback.Plan {
	return func() []writeback.Effect {
		at := t.Paths[0]
		t.Changes = append(t.Changes, up.reader.conditionsOn(n, at)...)
		info := up.reader.entryOf(ctx, n, at)
		if info == nil {
			return nil
		}
		meta.Apply(info, attr, *attr.ChangeTime)
		return []writeback.Effect{{Path: at, Info: info}}
	}
}

func (up *updater) planRemove(ctx context.Context, n *node, at string) writeback.Plan {
	return func() []writeback.Effect {
		info := up.reader.entryOf(ctx, n, at)
		if info == nil {
			return nil
		}
		if !info.IsDir() {
			return up.touching(ctx, 0, writeback.Effect{Path: at})
		}
		empty := true
		_, err := up.reader.planned().List(ctx, at, func(client.Info) bool {
			empty = false
			return false
		})
		if err != nil || !empty {
			return nil
		}
		return up.touching(ctx, -1, writeback.Effect{Path: at})
	}
}

// planRename defers no move of a directory, since the overlay goes by paths.
func (up *updater) planRename(ctx context.Context, r *renaming, from, to string, now time.Time) writeback.Plan {
	return func() []writeback.Effect {
		moved := up.reader.entryOf(ctx, r.node, from)
		if moved == nil || moved.IsDir() {
			return nil
		}
		target, err := up.reader.planned().Stat(ctx, to, false)
		mayReplace := err == nil && !target.IsDir() && !target.IsLinked() && !r.noReplace
		if !mayReplace && !errors.Is(err, client.ErrNotExist) {
			return nil
		}
		if r.replaced != nil && up.reader.entryOf(ctx, r.replaced, to) == nil {
			return nil
		}
		moved.Name = r.name
		moved.ChangeTime = now
		moved.Version = 0 // see noteSeen
		return up.touching(ctx, 0, writeback.Effect{Path: from}, writeback.Effect{Path: to, Info: moved})
	}
}

// creationOf returns what is called once the deferred creation of n at a path has been saved.
func (up *updater) creationOf(n *node, at string) func(id uint64) {
	return func(id uint64) {
		up.reader.learnEnclosure(up.life, n, at)
		up.mu.Lock()
		defer up.mu.Unlock()
		up.table.identified = up.table.next()
		for _, n := range appendNew(up.table.nodesOf(&n.info), n) {
			n.info.ID = cmp.Or(n.info.ID, id)
			if n.seen.Epoch == 0 { // A lookup may have found it under a later name already.
				n.seen.Path = at
			}
			up.table.enrol(n)
		}
	}
}

// openQueue lets the mount defer changes, which wait until the queue is started.
func (up *updater) openQueue() (err error) {
	up.reader.queue, err = writeback.Open(up.life, writeback.Config{
		Client: up.client, Home: up.TempDir, Logger: up.Logger, Losses: up.losses, View: up.reader.snapshot,
		KeepBusy: up.conn.KeepBusy, CheckRoom: up.scratch.checkRoom,
	})
	return err
}

// checkEarlier comes before a removal, a rename or a link that is not deferred. It waits
// for the queue, and fails if the call could rest on changes that were not saved: if one
// fails meanwhile, or if no fsync has reported an earlier failure to those concerned.
func (up *updater) checkEarlier(ctx context.Context) error {
	return cmp.Or(up.reader.queue.DrainOrFail(ctx), up.losses.Unheard())
}

// syncDeferred is the part of an fsync that waits for the queue. It also reports, once,
// if the last deferred change to n was not saved.
func (vs *versions) syncDeferred(ctx context.Context, n *node, thread uint32) error {
	if vs.reader.queue == nil && vs.updater.losses.IsEmpty() {
		return nil
	}
	vs.mu.Lock()
	last, lastSave := n.ticket, n.lastSave
	at := n.path()
	vs.mu.Unlock()
	if err := vs.reader.queue.Drain(ctx); err != nil {
		return err
	}
	err := cmp.Or(vs.updater.losses.Report(at, vs.updater.processOf(thread)), vs.takeBackLostSave(ctx, n, lastSave))
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if last == nil {
		return err
	}
	if n.ticket == last {
		n.ticket = nil
	}
	return cmp.Or(err, last.Err)
}

// takeBackLostSave fails if a deferred save of n, which may be nil, was lost. From then on n shows
// the version that is saved. A file that was never created has none, so each of its fsyncs fails.
func (vs *versions) takeBackLostSave(ctx context.Context, n *node, save *writeback.Ticket) error {
	if save == nil || save.Err == nil {
		return nil
	}
	defer vs.showSaved(ctx, n)
	if vs.table.infoOf(n).ID != 0 && n.with(ctx, func() error { return vs.catchUp(ctx, n) }) == nil {
		vs.mu.Lock()
		defer vs.mu.Unlock()
		if n.lastSave == save {
			n.lastSave = nil
		}
	}
	return save.Err
}

// processOf returns a thread's process, or 0 if that cannot be seen.
func (up *updater) processOf(thread uint32) uint32 {
	if last := up.lastProcess.Load(); proc.Thread(thread).IsIn(last) {
		return last
	}
	process := proc.Thread(thread).Process()
	up.lastProcess.Store(process)
	return process
}
