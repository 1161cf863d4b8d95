package blocks

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/bulk"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/blocks/pack"
	"forkguard.dev/forkguard/internal/spare"
)

// spareAfter is how long a put waits before it also tries a spare node. One
// silent owner costs nothing, as the other two are enough.
const spareAfter = 500 * time.Millisecond

// Put returns once every block is on two disks, or on the only one. The third
// copies follow. With S3, it returns once they are in the object store. It
// fails with bulk.ErrFull or bulk.ErrBackend, or when ctx ends.
func (s *Store) Put(ctx context.Context, blocks [][]byte) error {
	named, now := make([]pack.Block, len(blocks)), time.Now()
	for i, data := range blocks {
		if err := bulk.CheckSize(data); err != nil {
			return err
		}
		named[i] = pack.Block{Hash: format.BlockHash(data), Data: data, Used: now}
		s.remember(named[i].Hash, data)
	}
	err := s.put(ctx, named, nil)
	if s.shouldDelegate(err) {
		return s.delegatePut(ctx, blocks)
	}
	return err
}

// put shares loan, which the blocks may be part of, with whatever outlives the call.
func (s *Store) put(ctx context.Context, blocks []pack.Block, loan *spare.Loan) error {
	if s.remote != nil {
		return s.putRemote(ctx, blocks)
	}
	for batch := range bulk.Batches(blocks, func(b pack.Block) int { return len(b.Data) }) {
		err := s.pool.Retry(ctx, func() (bool, error) {
			err := s.spread(ctx, batch, loan)
			return err == nil || errors.Is(err, bulk.ErrFull), err
		})
		if err != nil {
			return err
		}
		noteProgress(ctx)
	}
	return nil
}

// A spread is one attempt to replicate a batch.
type spread struct {
	store        *Store
	loan         *spare.Loan
	need, active int
	failure      error // the latest
	blocks       []*spreading
	short        int // blocks that still lack copies
	pending      int // calls
	receipts     chan receipt
	over         chan struct{}
}

type spreading struct {
	pack.Block
	untried, failed []*format.Node
	copies, full    int
}

type receipt struct {
	node   *format.Node
	blocks []*spreading
	err    error
}

func (s *Store) spread(ctx context.Context, batch []pack.Block, loan *spare.Loan) error {
	v := s.view.Load()
	if v.active == 0 {
		return errors.New("no active node is known")
	}
	sp := &spread{store: s, loan: loan, need: v.need(), active: v.active, short: len(batch), receipts: make(chan receipt), over: make(chan struct{})}
	defer close(sp.over)
	for _, b := range batch {
		sp.blocks = append(sp.blocks, &spreading{Block: b, untried: bulk.Prefer(v.homes(b.Hash), s.pool.Down)})
	}
	sp.send(sp.blocks, bulk.Replicas)
	patience := spareAfter
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for sp.short > 0 {
		if sp.pending == 0 {
			return sp.failure
		}
		select {
		case r := <-sp.receipts:
			if !sp.count(r) {
				return bulk.ErrFull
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
func (sp *spread) send(blocks []*spreading, n int) {
	shares := map[*format.Node][]*spreading{}
	for _, b := range blocks {
		for i := 0; i < n && b.copies < sp.need && len(b.untried) > 0; i++ {
			shares[b.untried[0]] = append(shares[b.untried[0]], b)
			b.untried = b.untried[1:]
		}
	}
	for node, share := range shares {
		sp.pending++
		sp.loan.Share()
		go sp.deliver(node, share)
	}
}

// deliver outlives the spread when it makes a third copy.
func (sp *spread) deliver(n *format.Node, share []*spreading) {
	blocks := make([]pack.Block, len(share))
	for i, b := range share {
		blocks[i] = b.Block
	}
	err := sp.store.holdAt(n, blocks)
	sp.loan.Return()
	if err != nil && !sp.store.pool.Down(n) {
		sp.store.repairEverywhere() // no ping will tell the others that it lacks these
	}
	select {
	case sp.receipts <- receipt{n, share, err}:
	case <-sp.over:
	}
}

// count takes note of a receipt. It returns false if full disks leave no hope.
func (sp *spread) count(r receipt) bool {
	sp.pending--
	for _, b := range r.blocks {
		switch {
		case r.err == nil:
			if b.copies++; b.copies == sp.need {
				sp.short--
			}
		case errors.Is(r.err, bulk.ErrFull):
			if b.full++; sp.active-b.full < sp.need {
				return false
			}
		default:
			b.failed = append(b.failed, r.node)
		}
	}
	if r.err != nil {
		sp.failure = r.err
		sp.send(r.blocks, 1)
	}
	return true
}

// holdAt puts blocks on one node's disk.
func (s *Store) holdAt(n *format.Node, blocks []pack.Block) error {
	if s.isSelf(n) {
		return s.hold(blocks)
	}
	batch := make(bulk.Blocks, len(blocks))
	for i, b := range blocks {
		batch[i] = bulk.Block{Data: b.Data, Age: bulk.AgeOf(b.Used)}
	}
	return s.pool.Call(context.Background(), n, bulk.KindHold, batch.Size(), &batch, nil)
}
