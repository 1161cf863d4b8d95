package blocks

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/stall"
)

// If the object store fails for one node, it may still work for the others. So that node
// asks them, as a client would. They do not pass such a call on.

// delegatedAtOnce is few enough blocks that a slow store is done with them within workLimit.
const delegatedAtOnce = 8 * requestsAtOnce

func (s *Store) shouldDelegate(err error) bool {
	return errors.Is(err, blockrpc.ErrBackend) && len(s.members.Load().others) > 0
}

func (s *Store) delegatePut(ctx context.Context, blocks [][]byte) error {
	for batch := range slices.Chunk(blocks, delegatedAtOnce) {
		if err := s.fetcher.Put(ctx, batch); err != nil {
			return err
		}
		stall.Progress(ctx)
	}
	return nil
}

// delegateOffload has another node upload blocks from this one's disk. It asks
// only one, at random, since the store may be down for all and the next pass tries again.
func (s *Store) delegateOffload(due []*outgoing) error {
	up := slices.DeleteFunc(slices.Clone(s.members.Load().others), func(n format.Node) bool { return s.pool.Down(&n) })
	if len(up) == 0 {
		return errors.New("no other node answers")
	}
	n := &up[rand.IntN(len(up))]
	for some := range slices.Chunk(due, delegatedAtOnce) {
		for batch := range blockrpc.Batches(some, func(b *outgoing) int { return b.Size }) {
			if err := s.sendThrough(n, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendThrough is send by way of another node.
func (s *Store) sendThrough(n *format.Node, batch []*outgoing) error {
	ctx, cancel := context.WithTimeout(s.ctx, 2*workLimit+slowestBlock)
	defer cancel()
	// This fails at a node without S3, which would put the blocks on disks instead.
	first := blockrpc.Names{{Hash: batch[0].Hash}}
	if err := s.pool.Call(ctx, n, blockrpc.KindHaveRemote, 0, &first, new(blockrpc.Presence)); err != nil {
		return err
	}
	_, latest := s.outbox.look(batch[0].Hash)
	var request blockrpc.Blocks
	var sent []*outgoing
	size := 0
	for _, b := range batch {
		if data, err := s.read(b.Hash, nil); err == nil {
			request = append(request, blockrpc.Block{Data: data})
			sent = append(sent, b)
			size += len(data)
		}
	}
	if err := s.pool.Call(ctx, n, blockrpc.KindPut, size, &request, nil); err != nil {
		return err
	}
	for _, b := range sent {
		b.gone = s.release(b.Info, latest)
	}
	return nil
}

func (s *Store) delegateMissing(ctx context.Context, hs []format.Hash) (missing []format.Hash, err error) {
	for batch := range slices.Chunk(hs, delegatedAtOnce) {
		more, err := s.fetcher.Missing(ctx, batch)
		if err != nil {
			return nil, err
		}
		stall.Progress(ctx)
		missing = append(missing, more...)
	}
	return missing, nil
}
