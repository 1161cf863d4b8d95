//go:build linux

package vfs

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

// walFiles returns the open nodes of the database, the log and the index that l is on.
// The caller holds mu.
func (lt *lockTable) walFiles(l *fileLock) (nodes []*node) {
	database := strings.TrimSuffix(l.node.path(), walIndexSuffix)
	paths := []string{database, database + walSuffix, database + walIndexSuffix}
	for _, h := range lt.table.handles {
		if slices.Contains(paths, h.node.path()) && !slices.Contains(nodes, h.node) {
			nodes = append(nodes, h.node)
		}
	}
	return nodes
}

// joinsWALElsewhere reports whether r would let a connection use a WAL index without
// sharing pages with the one that has built it. The caller holds mu.
func (lt *lockTable) joinsWALElsewhere(l *fileLock, r client.Range) bool {
	covers := func(held client.Range) bool { return held.Start <= r.Start && r.End <= held.End }
	if r.Exclusive || !isWALUse(l, r) || slices.ContainsFunc(l.ranges, covers) {
		return false
	}
	// Connections that have opened different versions of a file do not share its pages.
	seen := map[string]bool{}
	for _, n := range lt.walFiles(l) {
		if n.gone {
			continue
		}
		if seen[n.path()] {
			return true
		}
		seen[n.path()] = true
	}
	for _, other := range lt.locks {
		if other.node != l.node || other.key.kind != l.key.kind || !slices.ContainsFunc(other.ranges, covers) {
			continue
		}
		if other.local || other.shared.Held() {
			return false
		}
	}
	return true
}

// forfeitDatabase makes a connection that has lost its lock on a WAL index lose that on
// the database too, before it lets go of the first. SQLite closes the index and then
// removes the log, which by now may have another machine's commits.
func (lt *lockTable) forfeitDatabase(l *fileLock) {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	database, isIndex := strings.CutSuffix(l.node.path(), walIndexSuffix)
	if !isIndex || l.key.kind != client.RangeLock || !l.lost() {
		return
	}
	for _, other := range lt.locks {
		sameOwner := other.key.kind == l.key.kind && other.key.owner == l.key.owner
		if sameOwner && other.node.path() == database && len(other.ranges) > 0 {
			other.forfeited.Store(true)
		}
	}
}

// showNewestWAL brings the database and its log up to date for the first connection
// on this mount, which has opened them while another machine could still write.
func (lc *locker) showNewestWAL(ctx context.Context, l *fileLock, r client.Range) error {
	lc.mu.Lock()
	if !r.Exclusive || !isWALUse(l, r) {
		lc.mu.Unlock()
		return nil
	}
	nodes := lc.locks.walFiles(l)
	var locks []*fileLock
	for _, other := range lc.locks.locks {
		if slices.Contains(nodes, other.node) {
			locks = append(locks, other)
		}
	}
	lc.mu.Unlock()
	// Whoever has broken a lock on the database may have removed the log. Writes to
	// that reach no server, so only knowing of the loss can make them fail.
	for _, other := range locks {
		if err := other.shared.Confirm(ctx); err != nil && !other.lost() {
			return err
		}
	}
	for _, n := range nodes {
		if err := lc.showNewest(ctx, n); err != nil {
			return err
		}
	}
	return nil
}
