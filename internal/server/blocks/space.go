package blocks

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
)

// space is how the disk with the log stands. It takes the blocks for which no other has room.
type space struct {
	free uint64
	full bool // it is down to its reserve, or its index has all the memory that it may have
}

var unknownSpace = space{free: math.MaxUint64}

func (s *Store) space() space {
	usage, err := s.fs.GetDiskUsage(s.Dir)
	if err != nil {
		return space{unknownSpace.free, s.indexFull()}
	}
	return space{usage.AvailBytes, usage.AvailBytes < uint64(disks.Reserve(int64(usage.TotalBytes))) || s.indexFull()}
}

// indexBytes is about the memory that a block takes in an index, however small the block is.
const indexBytes = 24

// indexFull reports whether the node must take no more blocks than it has promised to keep.
func (s *Store) indexFull() bool { return s.atIndexLimit(s.disk) }

func (s *Store) atIndexLimit(store interface{ Count() int64 }) bool {
	return s.IndexMemory > 0 && store.Count()*indexBytes >= int64(s.IndexMemory)
}

func (s *Store) diskFull() bool { return s.space().full }

// Full reports whether full disks leave too few nodes to take a block, or too few
// voters to take an entry of the log without using their reserves.
func (s *Store) Full() bool {
	v := s.members.Load()
	mine := s.space()
	if !mine.full && !s.anyOtherFull(v) {
		if s.reserve.Load() != nil {
			s.reserve.Store(nil)
		}
		return false
	}
	spaces := s.spaces(v, mine)
	var takers spread
	for _, n := range v.nodes {
		if known, alive := spaces[n.ID]; alive && !known.full && n.State == format.NodeActive {
			takers = takers.with(&n)
		}
	}
	log := s.logSpace(spaces)
	if v.isDurable(takers) && !log.full {
		s.reserve.Store(nil)
		return false
	}
	s.reserve.Store(&log.free)
	return true
}

// StillFull is Full for a caller who would refuse a save. If this node has room, it
// first asks the others again, since they may have been given room since their last ping.
func (s *Store) StillFull() bool {
	called := time.Now()
	if !s.Full() || s.diskFull() {
		return s.Full()
	}
	s.watcher.askingFull.Lock()
	defer s.watcher.askingFull.Unlock()
	if s.watcher.askedFull.Before(called) { // Those who have waited share one round.
		s.watcher.askedFull = time.Now()
		s.askFullNodes()
	}
	return s.Full()
}

func (s *Store) askFullNodes() {
	ctx, cancel := context.WithTimeout(s.ctx, 4*s.timing.ping)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for _, n := range s.members.Load().others {
		h := s.watcher.peers[n.ID]
		if h == nil || !h.full || h.silent {
			continue
		}
		asking.Go(func() {
			var pong blockrpc.Pong
			if s.pool.Call(ctx, &n, blockrpc.KindPing, 0, nil, &pong) == nil {
				s.watcher.mu.Lock()
				defer s.watcher.mu.Unlock()
				h.space = space{pong.Free, pong.Full}
			}
		})
	}
}

// Reserve says whether the store was Full a moment ago, with no more than a reserve left
// for the log, and if so how many bytes that can still count on.
func (s *Store) Reserve() (left uint64, inUse bool) {
	if left := s.reserve.Load(); left != nil && *left <= disks.MaxReserve {
		return *left, true
	}
	return 0, false
}

// saidFull reports whether another node was full at its last ping.
func (s *Store) saidFull(n *format.Node) bool {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	h := s.watcher.peers[n.ID]
	return h != nil && h.full
}

func (s *Store) anyOtherFull(v *membership) bool {
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for i := range v.others {
		if h := s.watcher.peers[v.others[i].ID]; h != nil && h.full && !h.dead {
			return true
		}
	}
	return false
}

// spaces returns what is known of the disks of the nodes that are not dead.
func (s *Store) spaces(v *membership, mine space) map[format.NodeID]space {
	spaces := map[format.NodeID]space{s.Self: mine}
	s.watcher.mu.Lock()
	defer s.watcher.mu.Unlock()
	for _, n := range v.others {
		switch h := s.watcher.peers[n.ID]; {
		case h == nil:
			spaces[n.ID] = unknownSpace
		case !h.dead:
			spaces[n.ID] = h.space
		}
	}
	return spaces
}

// logSpace returns the space that a majority of the voters have.
func (s *Store) logSpace(spaces map[format.NodeID]space) space {
	var voters []format.NodeID
	if s.Voters != nil {
		voters = s.Voters()
	}
	if len(voters) == 0 {
		return space{free: spaces[s.Self].free}
	}
	var free []uint64
	roomy := 0
	for _, id := range voters {
		known, alive := spaces[id]
		free = append(free, known.free)
		if alive && !known.full {
			roomy++
		}
	}
	slices.Sort(free)
	majority := len(voters)/2 + 1
	return space{free[len(voters)-majority], roomy < majority}
}
