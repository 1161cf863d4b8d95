//go:build linux

package vfs

import (
	"context"
	"errors"
	"path"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// A node is an entry's ID, and its path is only a hint. This file has the reads and the changes
// that go by that hint. Each checks the ID in the same request, and follows the entry if another
// machine has moved it. So none reaches whatever has taken the name. All are called inside the gate.

// errNotCreated says that an entry's deferred creation was not saved.
var errNotCreated = errors.New("its creation was not saved")

// The reader finds entries by their IDs, in the tree as the mount is to show it.
type reader struct {
	*shared
	table *nodeTable

	snapshot *source.Snapshot // nil unless Stale or At
	queue    *writeback.Queue // nil unless Writeback
	// gate is shared by whoever uses a path. It is shut to rename a directory
	// and to move to a newer head.
	gate       *semaphore.Weighted
	prefetches *semaphore.Weighted // bounds the reads that nobody has asked for yet
	prefetcher prefetcher
	// unopened counts the lookups of files since one was last opened.
	unopened atomic.Int64
	// These count the updates whose calls were interrupted, and those of them that are known to have ended.
	abandoned, settled atomic.Uint64
}

// recognize reports whether what was read at a path is n's entry, and if so notes that it was there.
func (rd *reader) recognize(n *node, at string, found *client.Info) bool {
	rd.mu.Lock()
	defer rd.mu.Unlock()
	if n.isRoot() {
		return true
	}
	if n.gone || !meta.IsSameEntry(&n.info, found) {
		return false
	}
	rd.noteSeen(n, at, found)
	return true
}

// noteSeen records that n's entry was read at a path. The caller holds mu.
func (rd *reader) noteSeen(n *node, at string, found *client.Info) {
	if found.ID == 0 {
		return
	}
	n.info.ID = found.ID
	if n.info.Chain != found.Chain { // Its directory has lost its protection.
		for _, member := range append(rd.table.siblings(n), n) {
			member.info.Chain = found.Chain
		}
	}
	rd.table.enrol(n)
	// What the overlay shows at a path need not have been there at its epoch. The queue may have emptied since the read.
	wasThere := found.Version != 0 && rd.queue.IsEmpty()
	if n.seen.Path == "" || found.Epoch > n.seen.Epoch && wasThere {
		n.seen = found.SightingAt(at)
	}
}

// read returns n's entry, wherever it is by now. It fails with ErrNotExist if that was removed.
func (rd *reader) read(ctx context.Context, tree func() source.Tree, n *node, fetch bool) (client.Info, error) {
	for {
		at := rd.table.pathOf(n)
		info, err := tree().Stat(ctx, at, fetch)
		if err != nil && !meta.IsMissing(err) {
			return client.Info{}, err
		}
		if err == nil && rd.recognize(n, at, &info) {
			rd.adopt(&info)
			return info, nil
		}
		if err := rd.relocateByPath(ctx, n, at); err != nil {
			return client.Info{}, err
		}
	}
}

// readIn returns what has a name in dir, or nil, and the path at which it was read.
func (rd *reader) readIn(ctx context.Context, tree func() source.Tree, dir *node, name string, fetch bool) (*client.Info, string, error) {
	for {
		dirPath := rd.table.pathOf(dir)
		at := path.Join(dirPath, name)
		parent, info, err := tree().StatIn(ctx, at, fetch)
		if err != nil && !meta.IsMissing(err) {
			return nil, "", err
		}
		if parent.IsDir() && rd.recognize(dir, dirPath, &parent) {
			if err != nil {
				return nil, at, nil
			}
			rd.adopt(&info)
			return &info, at, nil
		}
		if err := rd.relocateByPath(ctx, dir, dirPath); meta.IsMissing(err) {
			return nil, at, nil
		} else if err != nil {
			return nil, "", err
		}
	}
}

// An update is some changes, with the entries that they were meant for.
type update struct {
	// on has the directories whose names it changes, and any entry that it changes or links.
	on []*node
	// changes is given their paths. It may be called several times.
	changes func(paths []string) []client.Change
	// byDescriptor says that the call took no path: see relocateByPath.
	byDescriptor bool
	// send is nil for an update that shares nothing with others. It returns the version that the last change made.
	send func(context.Context, []client.Change) (version, epoch uint64, err error)
}

// change saves an update on condition that its entries are at the paths that it uses. It fails with
// ErrNotExist if one of them was removed. The outcome is that of the last change.
func (up *updater) change(ctx context.Context, u update) (outcome, error) {
	send, relocate := u.send, up.reader.relocateByPath
	if send == nil {
		send = up.sendAlone
	}
	if u.byDescriptor {
		relocate = up.reader.relocate
	}
	for {
		var paths []string
		var checks []client.Change
		var checked []int
		for i, n := range u.on {
			if err := up.reader.learnID(ctx, n); err != nil {
				return outcome{}, err
			}
			paths = append(paths, up.table.pathOf(n))
			for _, check := range up.reader.conditionsOn(n, paths[i]) {
				checks = append(checks, check)
				checked = append(checked, i)
			}
		}
		version, epoch, err := send(ctx, append(checks, u.changes(paths)...))
		refusal, _ := errors.AsType[*client.Error](err)
		if !meta.IsElsewhere(err) || refusal == nil || refusal.Change >= len(checks) {
			return outcome{version: version, epoch: epoch}, err
		}
		moved := checked[refusal.Change]
		if err := relocate(ctx, u.on[moved], paths[moved]); err != nil {
			return outcome{}, err
		}
	}
}

// conditionsOn returns what refuses an update unless n is at a path. The root needs nothing. Nor does
// an entry whose creation is still deferred, as the lease that guards it fences all that is deferred after it.
func (rd *reader) conditionsOn(n *node, at string) []client.Change {
	id := rd.table.infoOf(n).ID
	if n.isRoot() || id == 0 {
		return nil
	}
	return []client.Change{client.Check(at).IfID(id)}
}

func (up *updater) sendAlone(ctx context.Context, changes []client.Change) (version, epoch uint64, err error) {
	saved, err := up.apply(ctx, changes...)
	return saved.Version(len(changes) - 1), saved.Epoch, err
}

// learnID gives an ID to an entry whose creation was deferred. If that was not saved, its name may be another
// machine's by now, and nothing may be done by that name. It fails with ErrNotExist if n was removed.
func (rd *reader) learnID(ctx context.Context, n *node) error {
	rd.mu.Lock()
	gone, known := n.gone, n.info.ID != 0 || n.isNew
	rd.mu.Unlock()
	if gone {
		return client.ErrNotExist
	}
	if known {
		return nil
	}
	if err := rd.queue.Drain(ctx); err != nil || rd.table.infoOf(n).ID != 0 {
		return err
	}
	at := rd.table.pathOf(n)
	found, _, err := rd.client.Probe(ctx, at, false)
	if err != nil && !meta.IsMissing(err) {
		return err
	}
	if err != nil || !rd.recognize(n, at, &found) {
		return errNotCreated
	}
	rd.learnEnclosure(ctx, n, at)
	return nil
}

// relocateByPath is relocate for a call that may have taken a path. If a stale view has led that to n, the
// move may have come before the call. ESTALE then has the kernel walk the path again, with no view.
func (rd *reader) relocateByPath(ctx context.Context, n *node, left string) error {
	rd.mu.Lock()
	hasEntry := !n.gone && n.info.ID != 0
	misled := n.fromView && hasEntry && !n.isOpen()
	rd.mu.Unlock()
	if misled {
		rd.snapshot.Distrust()
		return syscall.ESTALE
	}
	return rd.relocate(ctx, n, left)
}

// relocate finds an entry that has left a path. It fails with ErrNotExist
// if the entry is proved to be removed, and with ErrUntraced if nothing is proved.
func (rd *reader) relocate(ctx context.Context, n *node, left string) error {
	rd.mu.Lock()
	began := rd.table.serial
	rd.mu.Unlock()
	// This mount may rename it there and back, and the servers may have only the first of those.
	hasMoved := func() bool { return n.path() != left || n.wasMovedHereSince(began) }
	if err := rd.queue.Drain(ctx); err != nil {
		return err
	}
	if err := rd.learnID(ctx, n); err != nil {
		return err
	}
	rd.mu.Lock()
	seen := n.seen
	seen.ID, seen.Chain, seen.Zone = n.info.ID, n.info.Chain, n.info.Zone
	foundMeanwhile := hasMoved()
	rd.mu.Unlock()
	if foundMeanwhile {
		return nil
	}
	at, found, err := rd.client.Find(ctx, seen)
	rd.snapshot.Expire() // Nothing that is read afterwards may be older.
	rd.mu.Lock()
	defer rd.mu.Unlock()
	if errors.Is(err, client.ErrNotExist) {
		rd.table.buryAll(n)
	}
	if err != nil || hasMoved() {
		return err
	}
	rd.noteSeen(n, at, &found)
	if at != left {
		n.dropName(n.parent, n.name)
		n.movedTo = at
	}
	return nil
}

func (rd *reader) historyOf(n *node) history { return history{rd.client, rd.table.pathOf(n)} }
