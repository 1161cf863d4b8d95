package backup

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// coldLack is for Summary.Lacks.
const coldLack = "some blocks of old history"

// errMayBeFreed says that what the backup lacks may have expired, or been merged, after its ledger was sent.
var errMayBeFreed = errors.New(coldLack)

// coldBlock reads one for the backup's ledger, and so copies it.
func (c *copier) coldBlock(ctx context.Context, h format.Hash) ([]byte, error) {
	block, err := c.get(ctx, h, true)
	if errors.Is(err, blockrpc.ErrMissing) {
		return nil, cold.ErrLost
	}
	return block, err
}

// copyCold fetches the blocks of cold history, and reports whether it got them all.
func (c *copier) copyCold(ctx context.Context, l *ledger.Ledger) (isWhole bool, err error) {
	var isLacking atomic.Bool
	unlessMissing := func(err error) error {
		if errors.Is(err, blockrpc.ErrMissing) || errors.Is(err, cold.ErrLost) {
			isLacking.Store(true)
			return nil
		}
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchers)
	err = l.ColdBlocks(func(h format.Hash, _ uint8) error {
		group.Go(func() error { return unlessMissing(c.copy(ctx, h, true)) })
		return ctx.Err()
	})
	err = cmp.Or(group.Wait(), unlessMissing(err))
	return !isLacking.Load(), err
}

// coldBlocksIn reads cold history from a backup alone.
func coldBlocksIn(source *pack.Store) ledger.BlockFunc {
	return func(h format.Hash) ([]byte, error) {
		block, err := source.Get(h)
		if err != nil {
			return nil, cold.ErrLost
		}
		return block, nil
	}
}
