package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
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

// copyCold fetches the blocks of cold history, and reports whether it has them all, and their base.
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
	err = l.Lister.ColdBlocks(func(h format.Hash, _ uint8) error {
		group.Go(func() error { return unlessMissing(c.copy(ctx, h, true)) })
		return ctx.Err()
	})
	err = cmp.Or(group.Wait(), unlessMissing(err))
	return !isLacking.Load() && hasColdBase(l), err
}

// coldBlocksIn reads cold history from a backup alone.
func coldBlocksIn(source *pack.Store) store.BlockFunc {
	return func(h format.Hash) ([]byte, error) {
		block, err := source.Get(h)
		if err != nil {
			return nil, cold.ErrLost
		}
		return block, nil
	}
}

// hasColdIn reports whether a backup has every block of a ledger's cold history, and their base.
func hasColdIn(store *pack.Store, l *ledger.Ledger) bool {
	err := l.Lister.ColdBlocks(func(h format.Hash, _ uint8) error {
		if !store.Claim(h, time.Time{}) {
			return cold.ErrLost
		}
		return nil
	})
	return err == nil && hasColdBase(l)
}

// hasColdBase reports whether a ledger has the state from which all its cold ones are undone.
func hasColdBase(l *ledger.Ledger) bool {
	return !slices.Contains(l.History.Lack().Bases, l.History.Chain().End())
}

// wholeLedger is the folder of the last ledger that had all of its cold history. Old states are undone from later
// ones, so a newer ledger that lacks a block may be unable to show any state that this one can.
const wholeLedger = "ledger.whole"

func (j *Job) keepWhole(dir string) error {
	if kept := filepath.Join(j.Dir, wholeLedger); dir != kept {
		return replace(kept, dir)
	}
	return nil
}

// wholeAdvice ends the error of an incomplete backup.
func (j *Job) wholeAdvice() string {
	if _, err := os.Stat(filepath.Join(j.Dir, wholeLedger)); err != nil {
		return ""
	}
	return fmt.Sprintf("; the last backup from before that loss is kept too, and a restore takes it if you move %s aside", filepath.Join(j.Dir, "ledger"))
}
