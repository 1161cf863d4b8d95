package front

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/reach"
)

// maxFileBlocks bounds the blocks of one update's files: some terabytes.
const maxFileBlocks = 1 << 22

// missingBelow returns the blocks that an update's larger files lack. A root
// that is stored says nothing of the rest: they may have been uploaded long
// before it, or belong to a version that is expiring. Asking for them also
// keeps them from the sweeps that are under way.
func (f *Front) missingBelow(ctx context.Context, changes []format.Change) ([]format.Hash, error) {
	var all []format.Hash
	walker := reach.Walker{Get: f.Blocks.Get, Visit: func(children []format.Hash) error {
		if all = append(all, children...); len(all) > maxFileBlocks {
			return errors.New("the update has too many blocks")
		}
		return nil
	}}
	for i := range changes {
		if err := walker.Below(ctx, changes[i].Content.Root, changes[i].Content.Levels); err != nil {
			return nil, err
		}
	}
	if len(all) == 0 {
		return nil, nil
	}
	return f.Blocks.Lost(ctx, all)
}

// Barrier makes an epoch after all that the node has proposed, and returns the
// size of the history that ends with it.
func (f *Front) Barrier() (uint64, error) {
	at, err := f.barrier(randomHash())
	return at.epoch + 1, err
}
