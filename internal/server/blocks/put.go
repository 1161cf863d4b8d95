package blocks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/bufpool"
	"forkguard.dev/forkguard/internal/sys/stall"
)

// spareAfter is how long a put waits before it also tries a spare node. One
// silent owner costs nothing, as the other two are enough.
const spareAfter = 500 * time.Millisecond

// Put returns once every block is durable: see isDurable. The third
// copies follow. With S3, it returns once they are in the object store. It
// fails with bulk.ErrFull or bulk.ErrBackend, or when ctx ends.
func (s *Store) Put(ctx context.Context, blocks [][]byte) error {
	named, now := make([]pack.Block, len(blocks)), time.Now()
	for i, data := range blocks {
		if err := blockrpc.CheckSize(data); err != nil {
			return err
		}
		named[i] = pack.Block{Hash: format.BlockHash(data), Data: data, Used: now}
		s.cacheInMemory(named[i].Hash, data)
	}
	err := s.put(ctx, named, nil)
	if s.shouldDelegate(err) {
		return s.delegatePut(ctx, blocks)
	}
	return err
}

// put shares loan, which the blocks may be part of, with whatever outlives the call.
func (s *Store) put(ctx context.Context, blocks []pack.Block, loan *bufpool.Buffers) error {
	if s.remote != nil {
		return s.putRemote(ctx, blocks)
	}
	for batch := range blockrpc.Batches(blocks, func(b pack.Block) int { return len(b.Data) }) {
		err := s.pool.Retry(ctx, func() (bool, error) {
			err := s.replicateBatch(ctx, batch, loan)
			return err == nil || errors.Is(err, blockrpc.ErrFull), err
		})
		if err != nil {
			return err
		}
		stall.Progress(ctx)
	}
	return nil
}

// replication is one attempt to replicate a batch.
type replication struct {
	store    *Store
	buffers  *bufpool.Buffers
	members  *membership
	failure  error // the latest
	blocks   []*replicatedBlock
	short    int // blocks that still lack copies
	pending  int // calls
	receipts chan putResult
	over     chan struct{}
}

type replicatedBlock struct {
	pack.Block
	untried, failed []*format.Node // a full node is in none of the lists
	homes           []*format.Node // have it, or are being sent it
	copies          spread
}

type putResult struct {
	node   *format.Node
	blocks []*replicatedBlock
	err    error
}

func (s *Store) replicateBatch(ctx context.Context, batch []pack.Block, loan *bufpool.Buffers) error {
	v := s.members.Load()
	if v.active == 0 {
		return errors.New("no active node is known")
	}
	sp := &replication{store: s, buffers: loan, members: v, short: len(batch), receipts: make(chan putResult), over: make(chan struct{})}
	defer close(sp.over)
	for _, b := range batch {
		sp.blocks = append(sp.blocks, &replicatedBlock{Block: b, untried: blockrpc.Prefer(v.ranked(b.Hash), s.pool.Down)})
	}
	sp.send(sp.blocks, blockrpc.Replicas)
	patience := spareAfter
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for sp.short > 0 {
		if sp.pending == 0 { // all that were up may have been in one zone
			sp.send(sp.blocks, 1)
		}
		if sp.pending == 0 {
			return cmp.Or(sp.failure, errors.New("too few nodes have taken the blocks"))
		}
		select {
		case r := <-sp.receipts:
			if !sp.count(r) {
				return blockrpc.ErrFull
			}
		case <-timer.C:
			for _, b := range sp.blocks { // those that failed may be back
				b.untried, b.failed = append(b.untried, b.failed...), nil
			}
			sp.send(sp.blocks, 1)
			patience *= 2
			timer.Reset(patience)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// send gives each block that lacks copies to its next n nodes, in one call for
// each node.
func (sp *replication) send(blocks []*replicatedBlock, n int) {
	shares := map[*format.Node][]*replicatedBlock{}
	for _, b := range blocks {
		for range n {
			if home := sp.nextHome(b); home != nil {
				shares[home] = append(shares[home], b)
			}
		}
	}
	for node, share := range shares {
		sp.pending++
		sp.buffers.Retain()
		go sp.deliver(node, share)
	}
}

// nextHome picks a node for one more copy, if the block needs one. Nodes that are down come last.
func (sp *replication) nextHome(b *replicatedBlock) *format.Node {
	if sp.members.isDurable(b.copies) {
		return nil
	}
	if b.copies.nodes > 0 && sp.members.isInOneZone(b.copies) {
		b.untried = slices.DeleteFunc(b.untried, func(n *format.Node) bool { return n.FailureZone == b.copies.zone })
	}
	if len(b.untried) == 0 {
		return nil
	}
	i := blockrpc.NextHome(b.untried, b.homes)
	if sp.store.pool.Down(b.untried[i]) {
		i = 0
	}
	home := b.untried[i]
	b.untried = slices.Delete(b.untried, i, i+1)
	b.homes = append(b.homes, home)
	return home
}

// deliver outlives the replication when it makes a third copy.
func (sp *replication) deliver(n *format.Node, share []*replicatedBlock) {
	blocks := make([]pack.Block, len(share))
	for i, b := range share {
		blocks[i] = b.Block
	}
	err := sp.store.holdAt(n, blocks)
	sp.buffers.Release()
	if err != nil && !sp.store.pool.Down(n) {
		sp.store.repairEverywhere() // no ping will tell the others that it lacks these
	}
	select {
	case sp.receipts <- putResult{n, share, err}:
	case <-sp.over:
	}
}

// count takes note of a receipt. It returns false if full disks leave no hope.
func (sp *replication) count(r putResult) bool {
	sp.pending--
	for _, b := range r.blocks {
		if sp.members.isDurable(b.copies) {
			continue
		}
		if r.err == nil {
			b.copies = b.copies.with(r.node)
			if sp.members.isDurable(b.copies) {
				sp.short--
			}
			continue
		}
		b.homes = without(b.homes, r.node)
		if !errors.Is(r.err, blockrpc.ErrFull) {
			b.failed = append(b.failed, r.node)
		} else if !sp.members.isDurable(spread{}.withAll(slices.Concat(b.homes, b.untried, b.failed))) {
			return false
		}
	}
	if r.err != nil {
		sp.failure = r.err
		sp.send(r.blocks, 1)
	}
	return true
}

func without(nodes []*format.Node, n *format.Node) []*format.Node {
	return slices.DeleteFunc(nodes, func(other *format.Node) bool { return other == n })
}

// holdAt puts blocks on one node's disk.
func (s *Store) holdAt(n *format.Node, blocks []pack.Block) error {
	if s.isSelf(n) {
		size := int64(sizeOf(blocks))
		defer s.pendingHere.Add(-size)
		if pending := s.pendingHere.Add(size); pending > max(pendingBytes, size) {
			return blockrpc.ErrBusy
		}
		return s.hold(blocks)
	}
	batch := make(blockrpc.Blocks, len(blocks))
	for i, b := range blocks {
		batch[i] = blockrpc.Block{Data: b.Data, Age: blockrpc.AgeOf(b.Used)}
	}
	return s.pool.Call(context.Background(), n, blockrpc.KindStoreLocal, batch.Size(), &batch, nil)
}
