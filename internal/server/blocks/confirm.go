package blocks

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// unconfirmed holds the blocks from the log that belong on other nodes. Those
// may be cut off, full or not yet started, and later skip that part of the log.
// So no node lets the log be cut before it has heard that they hold a block, or
// else has written the block itself.
type unconfirmed struct {
	mu     sync.RWMutex
	blocks map[format.Hash]*carried
	bytes  int
}

// A carried block came in an entry of the log.
type carried struct {
	pack.Block
	entry uint64
}

func (u *unconfirmed) add(entry uint64, b pack.Block) {
	b.Data = bytes.Clone(b.Data) // it may be a slice of a much larger message
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.blocks == nil {
		u.blocks = map[format.Hash]*carried{}
	}
	if u.blocks[b.Hash] == nil {
		u.bytes += len(b.Data)
	}
	u.blocks[b.Hash] = &carried{b, entry}
}

func (u *unconfirmed) get(h format.Hash) ([]byte, bool) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	if b := u.blocks[h]; b != nil {
		return b.Data, true
	}
	return nil, false
}

func (u *unconfirmed) size() int {
	u.mu.RLock()
	defer u.mu.RUnlock()
	return u.bytes
}

func (u *unconfirmed) all() []*carried {
	u.mu.RLock()
	defer u.mu.RUnlock()
	return slices.Collect(maps.Values(u.blocks))
}

// forget lets go of blocks, but for those that a later entry has brought again.
func (u *unconfirmed) forget(blocks []*carried) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, b := range blocks {
		if u.blocks[b.Hash] == b {
			u.bytes -= len(b.Data)
			delete(u.blocks, b.Hash)
		}
	}
}

// settleUnconfirmed gives the owners a moment to confirm their copies, and writes
// the other blocks here. Repair hands those over later.
func (s *Store) settleUnconfirmed() {
	all := s.unconfirmed.all()
	if len(all) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.timing.ping)
	defer cancel()
	open := all
	s.pool.Retry(ctx, func() (bool, error) {
		open = s.askOwners(ctx, open)
		return len(open) == 0, nil
	})
	for _, b := range open {
		s.writeKept(b.entry, []pack.Block{b.Block})
	}
	if len(open) > 0 {
		s.wantRepair()
	}
	s.unconfirmed.forget(all)
}

// A confirmation is one node's answer about some carried blocks.
type confirmation struct {
	node     *format.Node
	onDisk   []*carried
	uploaded []*carried // to the object store, since their entries were committed
}

// askOwners returns the blocks that are not known to be durable elsewhere. It
// waits for no node whose answer could not matter.
func (s *Store) askOwners(ctx context.Context, blocks []*carried) []*carried {
	v := s.members.Load()
	lacking := make(map[*carried]spread, len(blocks)) // with the copies that are confirmed so far
	shares := map[*format.Node][]*carried{}
	for _, b := range blocks {
		lacking[b] = spread{}
		others := slices.DeleteFunc(v.ranked(b.Hash), s.isSelf)
		others = slices.DeleteFunc(others, s.pool.Down)
		for _, n := range s.likelyHolders(others) {
			shares[n] = append(shares[n], b)
		}
	}
	answers := make(chan confirmation, len(shares))
	for n, share := range shares {
		go func() { answers <- s.confirmAt(n, share) }()
	}
	for waiting := len(shares); waiting > 0 && len(lacking) > 0 && ctx.Err() == nil; waiting-- {
		var answer confirmation
		select {
		case answer = <-answers:
		case <-ctx.Done():
		}
		for _, b := range answer.onDisk {
			if copies, lacks := lacking[b]; lacks && !v.isDurable(copies.with(answer.node)) {
				lacking[b] = copies.with(answer.node)
			} else {
				delete(lacking, b)
			}
		}
		for _, b := range answer.uploaded {
			delete(lacking, b)
		}
	}
	return slices.Collect(maps.Keys(lacking))
}

// likelyHolders picks the nodes that Keep would have write a block, and full ones if those are too few.
func (s *Store) likelyHolders(ranked []*format.Node) []*format.Node {
	holders := blockrpc.Owners(slices.DeleteFunc(slices.Clone(ranked), s.saidFull))
	for len(holders) < min(blockrpc.Replicas, len(ranked)) {
		holders = append(holders, ranked[blockrpc.NextHome(ranked, holders)])
	}
	return holders
}

// confirmAt asks one node. A call that fails confirms nothing.
func (s *Store) confirmAt(n *format.Node, share []*carried) (c confirmation) {
	c.node = n
	for batch := range slices.Chunk(share, blockrpc.MaxBatch) {
		names := make(blockrpc.Names, len(batch))
		for i, b := range batch {
			names[i].Hash = b.Hash
		}
		answer, err := s.haveAt(n, names)
		if err != nil {
			return c
		}
		for i, held := range answer.Held {
			if held {
				c.onDisk = append(c.onDisk, batch[i])
			}
		}
		if s.remote == nil {
			continue
		}
		for i, upload := range s.uploadsAt(n, names) {
			if upload.After > 0 && upload.After >= batch[i].entry {
				c.uploaded = append(c.uploaded, batch[i])
			}
		}
	}
	return c
}
