//go:build linux

package mount

import (
	"context"
	"slices"
	"strings"

	"forkguard.dev/forkguard/client"
)

// This file keeps an SQLite database in WAL mode on one machine at a time. Its
// connections talk through a mapping of the file NAME-shm, which two machines cannot
// share, and would silently overwrite each other's commits. Each holds a shared lock
// on one byte of that file, and the first takes it exclusively to rebuild the file.
// So it is enough to refuse the shared lock to whoever would join another machine.

const (
	walIndexSuffix = "-shm"
	walSuffix      = "-wal"
	// walUseByte is the byte that SQLite's description of its WAL format calls the dead-man switch.
	walUseByte = 128
)

// isWALUse reports whether a request is for the lock of a connection in WAL mode.
// The caller holds mu.
func isWALUse(l *fileLock, r client.Range) bool {
	isThatByte := r.Start == walUseByte && r.End == walUseByte+1
	return isThatByte && l.key.kind == client.RangeLock && strings.HasSuffix(l.node.name, walIndexSuffix)
}

// joinsWALElsewhere reports whether r would let a connection use a WAL index that
// no connection on this mount has built. The caller holds mu.
func (f *fileSystem) joinsWALElsewhere(l *fileLock, r client.Range) bool {
	if r.Exclusive || !isWALUse(l, r) || l.node.gone {
		return false
	}
	covers := func(held client.Range) bool { return held.Start <= r.Start && r.End <= held.End }
	for _, other := range f.locks {
		sameFile := other.key.file == l.key.file && other.key.kind == l.key.kind
		if sameFile && slices.ContainsFunc(other.ranges, covers) && slices.ContainsFunc(other.shared.Ranges(), covers) {
			return false
		}
	}
	return true
}

// showNewestWAL brings the database and its log up to date for the first connection
// on this mount, which has opened them while another machine could still write.
func (f *fileSystem) showNewestWAL(ctx context.Context, l *fileLock, r client.Range) error {
	opened := map[*node]bool{}
	f.mu.Lock()
	if r.Exclusive && isWALUse(l, r) {
		database := strings.TrimSuffix(l.node.path(), walIndexSuffix)
		for _, h := range f.handles {
			if at := h.node.path(); at == database || at == database+walSuffix {
				opened[h.node] = true
			}
		}
	}
	f.mu.Unlock()
	for n := range opened {
		if err := f.showNewest(ctx, n); err != nil {
			return err
		}
	}
	return nil
}
