package blocks

import (
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// ErrShort means that some block has not got all of its copies in time.
var ErrShort = errors.New("too few nodes have taken a copy")

// PutWhole is Put for data whose other copies are about to be deleted. It returns nil only once a count has found every block Whole.
func (s *Store) PutWhole(ctx context.Context, blocks [][]byte) error {
	if err := s.Put(ctx, blocks); err != nil || len(blocks) == 0 {
		return err
	}
	hashes := make([]format.Hash, len(blocks))
	for i, b := range blocks {
		hashes[i] = format.BlockHash(b)
	}
	for pause := 5 * time.Millisecond; ; pause *= 2 {
		counter, err := s.newCounter(ctx)
		if err != nil {
			return err
		}
		health, err := counter.Count(ctx, hashes)
		if err != nil || slices.Min(health) == Whole {
			return err
		}
		select {
		case <-time.After(min(pause, time.Second)):
		case <-ctx.Done():
			return ErrShort
		}
	}
}
