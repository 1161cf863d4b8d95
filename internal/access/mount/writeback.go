//go:build linux

package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// This file decides which changes Options.Writeback may defer. It defers one only
// under an exclusive lease, and only after checking under that lease that it will
// succeed. Any other change waits for the queue and is then saved at once, so that
// the servers give the answer.

const (
	actionMkdir   = "mkdir"
	actionCreate  = "create"
	actionSymlink = "symlink to "
	actionWrite   = "write"
	actionSetAttr = "set attributes"
	actionRename  = "rename"
	actionRemove  = "remove"
)

// A plan checks a change against the tree as the queue will leave it. It returns
// the change's effects, or nil if it cannot be sure that the change will succeed.
type plan func() []effect

// deferChange queues t if that is allowed, and reports whether it did. The caller
// is inside the gate.
func (f *fileSystem) deferChange(ctx context.Context, t *ticket, check plan) bool {
	if f.queue == nil || len(f.heldLocks()) > 0 {
		return false
	}
	failures, err := f.queue.awaitRoom(ctx)
	if err != nil {
		return false
	}
	for _, at := range t.paths {
		lease := f.client.Owned(at)
		if lease == nil {
			f.leaser.want(path.Dir(at))
			return false
		}
		t.leases = append(t.leases, lease)
	}
	if !f.client.Permits(ctx, t.paths...) {
		return false
	}
	f.leaser.noteUse(t.leases)
	claim := f.queue.claim(t.paths)
	defer f.queue.withdraw(claim)
	effects := check()
	if effects == nil || t.complete(ctx, f.planned(), effects) != nil || f.scratch.checkRoom(t.bytes()) != nil {
		return false
	}
	f.noteMaker(t, authorOf(ctx).thread)
	unfenced := t.changes
	t.changes = slices.Clone(t.changes)
	for _, lease := range t.leases {
		t.changes[0] = t.changes[0].Under(lease)
	}
	if last := effects[len(effects)-1]; last.isTouch {
		t.changes[0] = t.changes[0].At(last.info.ChangeTime) // Programs are shown that from now on.
	}
	if f.queue.add(t, claim, effects, failures) {
		return true
	}
	t.changes = unfenced // The caller saves it at once, which must not need a lease that has ended.
	return false
}

// noteMaker records whose fsync must report it if t is not saved.
func (f *fileSystem) noteMaker(t *ticket, thread uint32) {
	if thread == 0 {
		return
	}
	if process := f.processOf(thread); process != 0 {
		t.processes = appendNew(t.processes, process)
	}
}

// deferFor is deferChange for a change to n, whose fsync reports if it fails.
func (f *fileSystem) deferFor(ctx context.Context, n *node, t *ticket, check plan) bool {
	if !f.deferChange(ctx, t, check) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.ticket = t
	if t.action == actionWrite {
		n.lastSave = t
	}
	return true
}

// deferSave queues the saving of n's draft if that is allowed, and reports whether
// it did. A large file is never deferred: only the servers have all of its blocks, so
// no copy could be kept while they are away. The caller holds n's lock.
func (f *fileSystem) deferSave(ctx context.Context, n *node, content *client.Content, attr client.Attr) bool {
	if f.queue == nil || content.Size() > draftMemory {
		return false
	}
	f.mu.Lock()
	at := n.path()
	isNew, dir := n.isNew, n.parent
	base := n.onto()
	t := newTicket(actionWrite, at, writeOf(at, content, attr, n.info))
	t.content = content
	t.file = f.client.OpenContent(n.info, content)
	if d := n.draft; !d.positioned && !d.byPath && n.unsaved.Mode == nil {
		t.appended = d.size - d.kept
	}
	f.mu.Unlock()
	t.data = make([]byte, n.draft.size)
	if _, err := n.draft.ReadAt(ctx, t.data, 0); err != nil {
		return false
	}
	for _, thread := range n.draft.threads {
		f.noteMaker(t, thread)
	}
	if isNew {
		t.made = n
		t.changes[0] = t.changes[0].IfAbsent()
		info := t.file.Info()
		info.Name = path.Base(at)
		apply(&info, attr, *attr.ChangeTime)
		return f.deferFor(ctx, n, t, f.planIn(ctx, t, f.planCreate(ctx, at, info), dir))
	}
	return f.deferFor(ctx, n, t, func() []effect {
		found := f.entryOf(ctx, n, at)
		if found == nil || found.Tree != base.Tree || !maps.EqualFunc(found.Xattrs, base.Xattrs, bytes.Equal) {
			return nil
		}
		t.changes = append(t.changes, f.conditionsOn(n, at)...)
		info := found.WithContent(content)
		apply(&info, attr, *attr.ChangeTime)
		return []effect{{path: at, info: &info}}
	})
}

// planned is the tree as the queue will leave it. It is never stale.
func (f *fileSystem) planned() source {
	if f.queue == nil {
		return fresh{f.client}
	}
	return withOverlay{queue: f.queue, saved: func() source { return fresh{f.client} }}
}

// planIn is a plan that holds only if the directories of t's paths are dirs. It makes t conditional on that too.
func (f *fileSystem) planIn(ctx context.Context, t *ticket, check plan, dirs ...*node) plan {
	return func() []effect {
		for i, dir := range dirs {
			at := path.Dir(t.paths[i])
			if !dir.isRoot() && f.entryOf(ctx, dir, at) == nil {
				return nil
			}
			t.changes = append(t.changes, f.conditionsOn(dir, at)...)
		}
		return check()
	}
}

// touching adds to effects that the directories of their paths change their times,
// and gain a number of subdirectories.
func (f *fileSystem) touching(ctx context.Context, subdirs int, effects ...effect) []effect {
	now := time.Now()
	for _, e := range effects {
		at := path.Dir(e.path)
		dir, err := f.planned().stat(ctx, at, false)
		if err != nil || !dir.IsDir() {
			return nil
		}
		dir.ModTime = now
		dir.ChangeTime = now
		dir.Links = linkCount(&dir) + subdirs
		effects = append(effects, effect{path: at, info: &dir, isTouch: true})
	}
	return effects
}

// planCreate is the plan for a new entry.
func (f *fileSystem) planCreate(ctx context.Context, at string, info client.Info) plan {
	return func() []effect {
		if _, err := f.planned().stat(ctx, at, false); !errors.Is(err, client.ErrNotExist) {
			return nil
		}
		subdirs := 0
		if info.IsDir() {
			subdirs = 1
		}
		return f.touching(ctx, subdirs, effect{path: at, info: &info})
	}
}

// entryOf returns the entry at a path if it is the one that n stands for, or nil.
// It is nil for a linked file too, whose other names the overlay cannot find.
func (f *fileSystem) entryOf(ctx context.Context, n *node, at string) *client.Info {
	known := f.infoOf(n)
	found, err := f.planned().stat(ctx, at, false)
	if err != nil || found.IsLinked() || !isSameEntry(&found, &known) {
		return nil
	}
	found.Epoch = max(found.Epoch, known.Epoch)
	return &found
}

func (f *fileSystem) planSetAttr(ctx context.Context, t *ticket, n *node, attr client.Attr) plan {
	return func() []effect {
		at := t.paths[0]
		t.changes = append(t.changes, f.conditionsOn(n, at)...)
		info := f.entryOf(ctx, n, at)
		if info == nil {
			return nil
		}
		apply(info, attr, *attr.ChangeTime)
		return []effect{{path: at, info: info}}
	}
}

func (f *fileSystem) planRemove(ctx context.Context, n *node, at string) plan {
	return func() []effect {
		info := f.entryOf(ctx, n, at)
		if info == nil {
			return nil
		}
		if !info.IsDir() {
			return f.touching(ctx, 0, effect{path: at})
		}
		empty := true
		_, err := f.planned().list(ctx, at, func(client.Info) bool {
			empty = false
			return false
		})
		if err != nil || !empty {
			return nil
		}
		return f.touching(ctx, -1, effect{path: at})
	}
}

// planRename defers no move of a directory, since the overlay goes by paths.
func (f *fileSystem) planRename(ctx context.Context, r *renaming, from, to string, now time.Time) plan {
	return func() []effect {
		moved := f.entryOf(ctx, r.node, from)
		if moved == nil || moved.IsDir() {
			return nil
		}
		target, err := f.planned().stat(ctx, to, false)
		mayReplace := err == nil && !target.IsDir() && !target.IsLinked() && !r.noReplace
		if !mayReplace && !errors.Is(err, client.ErrNotExist) {
			return nil
		}
		if r.replaced != nil && f.entryOf(ctx, r.replaced, to) == nil {
			return nil
		}
		moved.Name = r.name
		moved.ChangeTime = now
		moved.Version = 0 // see noteSeen
		return f.touching(ctx, 0, effect{path: from}, effect{path: to, info: moved})
	}
}

// noteSaved is called with the deferred changes that an update has saved.
func (f *fileSystem) noteSaved(batch []*ticket) {
	f.snapshot.noteUpdate()
	for _, t := range batch {
		if t.made != nil {
			f.learnEnclosure(f.life, t.made, t.paths[0])
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, t := range batch {
		if t.made != nil {
			f.identified = f.next()
			for _, n := range appendNew(f.nodesOf(&t.made.info), t.made) {
				n.info.ID = cmp.Or(n.info.ID, t.id)
				if n.seen.Epoch == 0 { // A lookup may have found it under a later name already.
					n.seen.Path = t.paths[0]
				}
				f.enrol(n)
			}
		}
	}
}

func (f *fileSystem) newLeaser() *leaser {
	return &leaser{client: f.client, life: f.life, firstUse: f.snapshot.expire}
}

// startWriteback begins to save deferred changes. The function that it returns
// waits until the mount's life has ended.
func (f *fileSystem) startWriteback() (wait func(), err error) {
	f.queue = newQueue(f.client, f.Options, f.noteSaved)
	f.queue.losses = f.losses
	f.queue.keepBusy = f.conn.KeepBusy
	stopLog, err := f.queue.startLog(f.life)
	if err != nil {
		return nil, err
	}
	f.leaser = f.newLeaser()
	f.client.OrderUpdates(f.queue)
	stopWatching := f.client.OnLeaseEnd(func(l *client.Lease, _ bool) {
		if l.Exclusive() {
			_ = f.queue.drainPatiently(f.life) // The lease is released when this returns.
		}
		f.outwaitNames()
	})
	var running sync.WaitGroup
	running.Go(func() { f.queue.run(f.life) })
	return func() {
		running.Wait()
		stopWatching()
		stopLog()
		f.client.OrderUpdates(nil)
	}, nil
}

const (
	// leasePause is how long a directory is left alone after asking for its lease.
	leasePause = 3 * time.Second
	// widenAfter is how many leases are asked for below a directory, within
	// leasePause, before that of the directory is asked for instead.
	widenAfter = 3
	maxAsked   = 1024
)

// A leaser asks for exclusive leases where the mount makes changes, one at a time
// and in the background. A nil leaser asks for none.
type leaser struct {
	client   *client.Client
	life     context.Context
	firstUse func() // is called before anything is deferred under a lease

	mu     sync.Mutex
	asking bool
	asked  map[string]time.Time
	used   []*client.Lease
}

// noteUse comes before a change is deferred under some leases. A stale view must not be
// older than they are, or a name that is claimed as a lock would guard old data.
func (l *leaser) noteUse(leases []*client.Lease) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lease := range leases {
		if !slices.Contains(l.used, lease) {
			l.firstUse()
			l.used = slices.DeleteFunc(l.used, func(old *client.Lease) bool { return old.Remaining() == 0 })
			l.used = append(l.used, lease)
		}
	}
}

// want asks for the lease of dir, or of a directory above it.
func (l *leaser) want(dir string) {
	if l == nil || dir == "/" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.asking {
		return
	}
	l.forgetOld()
	if _, recent := l.asked[dir]; recent || len(l.asked) >= maxAsked {
		return
	}
	dir = l.widen(dir)
	l.asked[dir] = time.Now()
	l.asking = true
	go l.ask(dir)
}

func (l *leaser) forgetOld() {
	if l.asked == nil {
		l.asked = map[string]time.Time{}
	}
	for dir, when := range l.asked {
		if time.Since(when) > leasePause {
			delete(l.asked, dir)
		}
	}
}

// widen returns the nearest directory above dir in which changes are spreading, or dir.
func (l *leaser) widen(dir string) string {
	for above := path.Dir(dir); above != "/"; above = path.Dir(above) {
		if _, refused := l.asked[above]; refused {
			break
		}
		below := 0
		for other := range l.asked {
			if isWithin(other, above) {
				below++
			}
		}
		if below >= widenAfter {
			return above
		}
	}
	return dir
}

func (l *leaser) ask(dir string) {
	ctx, cancel := context.WithTimeout(l.life, leasePause)
	defer cancel()
	_, _ = l.client.Own(ctx, dir) // If it is refused, changes there go on being saved at once.
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asking = false
}
