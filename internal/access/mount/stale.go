//go:build linux

package mount

import "forkguard.dev/forkguard/client"

// A stale view may show old data, but never chooses what is changed or locked. Three rules keep that:
//
//   - A view answers a lookup only with a directory. A lookup does not say what it is for, so any other is read afresh.
//   - A directory that a view has given does not follow another machine's rename, and is removed or
//     renamed only on condition that it still has its name. Otherwise the kernel walks again, with no view.
//   - A fresh read that shows something new ends the view, so that no later read is older.

// needsConfirming reports whether a view's answer to a lookup, which is nil for a miss, must be read afresh.
func needsConfirming(shown *client.Info) bool { return shown == nil || !shown.IsDir() }

// viewedDirs returns the directories among some nodes that a view has given for their names. A node may be nil.
func (f *fileSystem) viewedDirs(nodes ...*node) (dirs []*node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range nodes {
		if n != nil && n.fromView && n.info.IsDir() {
			dirs = append(dirs, n)
		}
	}
	return dirs
}

// expireIfChanged ends the view if a fresh read has found something else than it has shown, so
// that no later read is older. Either may be nil for nothing.
func (f *fileSystem) expireIfChanged(shown, found *client.Info) {
	if shown == nil && found == nil {
		return
	}
	if shown == nil || found == nil || shown.Version != found.Version || shown.Tree != found.Tree || shown.Links != found.Links {
		f.snapshot.expire()
	}
}

// expireIfNewer comes before n learns from a read that may be fresher than the view. The caller is inside the gate.
func (f *fileSystem) expireIfNewer(n *node, found *client.Info) {
	if f.snapshot.isBefore(found.Epoch) {
		f.expireIfChanged(new(f.infoOf(n)), found)
	}
}
