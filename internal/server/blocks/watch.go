package blocks

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// timing paces the work in the background.
type timing struct {
	ping      time.Duration // between pings; a node has four times as long to answer
	dead      time.Duration // of silence, before a node's blocks are copied elsewhere
	repairGap time.Duration // at least, between rounds of repair
	scrub     time.Duration // between readings of the whole disk
	review    time.Duration // between rounds of repair that ask about every block
	behind    time.Duration // of waiting for the object store, before saves go there directly
	markError time.Duration // see bucket.MarkError
}

var usualTiming = timing{
	ping: 500 * time.Millisecond, dead: time.Minute, repairGap: time.Second, scrub: 24 * time.Hour, review: time.Hour,
	behind: 8 * time.Second, markError: bucket.MarkError,
}

// A watcher pings the other nodes, and calls for repair when one of them falls silent, dies,
// returns or may have lost blocks.
type watcher struct {
	mu     sync.Mutex
	peers  map[format.NodeID]*health
	upsets atomic.Uint64 // see Store.Upsets

	askingFull sync.Mutex // see StillFull
	askedFull  time.Time
}

type health struct {
	seen                       time.Time
	generation                 uint64
	pinging, silent, dead      bool
	cutOff, startedOld, filled bool // see blockrpc.Pong
	nameless                   bool // the log has said that DNS gives no address for it
	space
}

func (s *Store) pingAll() {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for _, n := range s.members.Load().others {
		h := s.watcher.peers[n.ID]
		if h == nil {
			h = &health{seen: time.Now(), space: unknownSpace}
			s.watcher.peers[n.ID] = h
		}
		if !h.pinging {
			h.pinging = true
			s.running.Go(func() { s.ping(&n, h) })
		}
	}
}

func (s *Store) ping(n *format.Node, h *health) {
	ctx, cancel := context.WithTimeout(s.ctx, 4*s.timing.ping)
	defer cancel()
	var pong blockrpc.Pong
	err := s.pool.Call(ctx, n, blockrpc.KindPing, 0, nil, &pong)

	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	h.pinging = false
	if h.silent != (err != nil) || err == nil && h.generation != pong.Generation {
		s.watcher.upsets.Add(1)
		s.wantRepair() // which for a silent node finds the blocks that now lack a copy
	}
	if lookup, ok := errors.AsType[*dial.LookupError](err); ok && !h.nameless {
		h.nameless = true
		s.Logger.Warn("cannot reach a node", "node", n.ID, "error", lookup)
	}
	if err == nil {
		if h.silent {
			s.endRest()
		}
		*h = health{seen: time.Now(), generation: pong.Generation, cutOff: pong.CutOff, startedOld: pong.StartedOld, filled: pong.Filled, space: space{pong.Free, pong.Full}}
	} else if h.silent = true; !h.dead && time.Since(h.seen) > s.timing.dead {
		h.dead = true
		s.Logger.Warn("a node stays silent: copying its blocks elsewhere", "node", n.ID, "error", err)
		s.wantRepair()
	}
}

func (s *Store) dead(n *format.Node) bool {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	h := s.watcher.peers[n.ID]
	return h != nil && h.dead
}

// OutOfWork returns the nodes on which no save can count: they are silent, take no part in the log, or have a full disk.
func (s *Store) OutOfWork() (ids []format.NodeID) {
	if s.space().full {
		ids = append(ids, s.Self)
	}
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for _, n := range s.members.Load().others {
		if h := s.watcher.peers[n.ID]; h != nil && (h.silent || h.cutOff || h.full) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (s *Store) silent(n *format.Node) bool {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	h := s.watcher.peers[n.ID]
	return h != nil && h.silent
}

// IsCutOff reports whether a node answers, and says that it takes no part in the log.
func (s *Store) IsCutOff(id format.NodeID) bool {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	h := s.watcher.peers[id]
	return h != nil && h.cutOff && !h.silent
}

func (s *Store) generationOf(n *format.Node) uint64 {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	if h := s.watcher.peers[n.ID]; h != nil {
		return h.generation
	}
	return 0
}

// justGone counts the silent nodes that may well be restarting, or paused.
func (s *Store) justGone() (count int) {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for _, n := range s.members.Load().others {
		if h := s.watcher.peers[n.ID]; h != nil && h.silent && time.Since(h.seen) < s.timing.dead/4 {
			count++
		}
	}
	return count
}

// every runs work in the background until Close, with a pause before each run.
func (s *Store) every(pause time.Duration, work func()) {
	s.running.Go(func() {
		for s.sleep(pause) {
			work()
		}
	})
}

// sleep returns false if the store is closed first.
func (s *Store) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-s.ctx.Done():
		return false
	}
}
