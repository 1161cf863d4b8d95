//go:build linux

package vfs

import (
	"context"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A stale view may show old data, but never chooses what is changed or locked. Three rules keep that:
//
//   - A view alone answers a lookup only with a directory, and only to a thread that is known to be reading.
//     The kernel refuses some changes on such an answer, and asks nothing more.
//   - A directory that a view has given is opened, entered, changed, removed
//     or renamed only if it still has that name. Otherwise the kernel walks again, with no view.
//   - A fresh read that shows something new ends the view, so that no later read is older.

// needsConfirming reports whether a view's answer to a lookup must be read afresh.
func (rd *reader) needsConfirming(shown *finding) bool {
	if shown.info == nil || !shown.info.IsDir() {
		return true
	}
	if now, leased := rd.client.Ancestor(shown.path); leased {
		return !isSameDir(shown.info, &now)
	}
	return !shown.thread.IsOnlyReading()
}

// isSameDir reports whether two reads, of which either may have found nothing, show one directory with the same attributes.
func isSameDir(a, b *client.Info) bool {
	return a != nil && b != nil && a.IsDir() && a.ID == b.ID && a.Version == b.Version
}

// viewedDirs returns the directories among some nodes that a view has given for their names. A node may be nil.
func (rd *reader) viewedDirs(nodes ...*node) (dirs []*node) {
	rd.mu.Lock()
	defer rd.mu.Unlock()
	for _, n := range nodes {
		if n != nil && n.fromView && n.info.IsDir() {
			dirs = append(dirs, n)
		}
	}
	return dirs
}

// confirmViewed comes before a program gets a lasting reference to n: a descriptor or a working directory.
func (rd *reader) confirmViewed(ctx context.Context, n *node) error {
	if len(rd.viewedDirs(n)) == 0 {
		return nil
	}
	if found, leased := rd.client.Ancestor(rd.table.pathOf(n)); leased && found.ID == rd.table.infoOf(n).ID {
		return nil
	}
	err := rd.enter(ctx, 1, func() error {
		_, err := rd.read(ctx, rd.planned, n, false)
		return err
	})
	if meta.IsMissing(err) {
		return nil
	}
	return err
}

// expireIfChanged ends the view if a fresh read has found something else than it has shown, so
// that no later read is older. Either may be nil for nothing.
func (rd *reader) expireIfChanged(shown, found *client.Info) {
	if shown == nil && found == nil {
		return
	}
	if shown == nil || found == nil || shown.Version != found.Version || shown.Tree != found.Tree || shown.Links != found.Links {
		rd.snapshot.Expire()
	}
}

// expireIfNewer comes before n learns from a read that may be fresher than the view. The caller is inside the gate.
func (rd *reader) expireIfNewer(n *node, found *client.Info) {
	if rd.snapshot.IsBefore(found.Epoch) {
		rd.expireIfChanged(new(rd.table.infoOf(n)), found)
	}
}
