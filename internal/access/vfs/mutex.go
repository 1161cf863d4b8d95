//go:build linux

package vfs

import (
	"context"
	"sync"
)

// A mutex is a lock that is held while waiting for servers, so whoever wants it
// must be able to give up.
type mutex chan struct{}

func newMutex() mutex { return make(mutex, 1) }

func (m mutex) lock(ctx context.Context) error {
	select {
	case m <- struct{}{}:
		return nil
	default:
	}
	select {
	case m <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m mutex) unlock() { <-m }

// A spinningRWMutex tries for a microsecond or so before it sleeps. A plain one puts a reader to sleep whenever a writer
// is about, and the other way round, though mu is held for far less time than a thread takes to wake.
type spinningRWMutex struct{ sync.RWMutex }

const readerTries, writerTries = 500, 100

func (m *spinningRWMutex) RLock() {
	for range readerTries {
		if m.TryRLock() {
			return
		}
	}
	m.RWMutex.RLock()
}

func (m *spinningRWMutex) Lock() {
	for range writerTries {
		if m.TryLock() {
			return
		}
	}
	m.RWMutex.Lock()
}

// Whoever holds mu may use all nodes and tables. The reads and writes of open files only share it, and take their node's own mu,
// so that those of different files run side by side. Such a caller may
//
//   - read and change its node's fields, but not change the node's path, or its family;
//   - read the tables, and the paths of other nodes, but nothing else of those.
//
// A function whose "caller holds mu", and that keeps to this, can be called either way. See journal/a-lock-for-each-file.md.

func (s *shared) lockFile(n *node) {
	s.mu.RLock()
	n.mu.Lock()
}

func (s *shared) unlockFile(n *node) {
	n.mu.Unlock()
	s.mu.RUnlock()
}

// A hold is on one file, or on all of mu if that is nil.
type hold struct {
	shared *shared
	file   *node
}

// lockFileIf is lockFile if isEnough then reports true, and otherwise takes all of mu.
func (s *shared) lockFileIf(n *node, isEnough func() bool) hold {
	s.lockFile(n)
	if isEnough() {
		return hold{s, n}
	}
	s.unlockFile(n)
	s.mu.Lock()
	return hold{shared: s}
}

func (h hold) unlock() {
	if h.file != nil {
		h.shared.unlockFile(h.file)
	} else {
		h.shared.mu.Unlock()
	}
}
