package blocks

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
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
		noteProgress(ctx)
	}
	return nil
}

func (s *Store) delegateMissing(ctx context.Context, hs []format.Hash) (missing []format.Hash, err error) {
	for batch := range slices.Chunk(hs, delegatedAtOnce) {
		more, err := s.fetcher.Missing(ctx, batch)
		if err != nil {
			return nil, err
		}
		noteProgress(ctx)
		missing = append(missing, more...)
	}
	return missing, nil
}
