package blocks

import (
	"context"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/blocks/pack"
)

// A localTrash is the bucket.Trash on this node's disk. It is apart from the blocks that wait
// for their upload, since those are dropped on the word of an upload that a sweep may undo.
type localTrash struct {
	*pack.Store
	sweeping sync.Mutex // whatever is here while nobody holds this was left by a sweep that failed
}

func (t *localTrash) Add(h format.Hash, block []byte) error {
	return diskError(t.Put([]pack.Block{{Hash: h, Data: block}}))
}

// Remove compacts at once, or a restart would bring the block back.
func (t *localTrash) Remove(ctx context.Context, h format.Hash) error {
	t.Drop(h, time.Now().Add(pack.TickLength))
	return t.Compact(ctx, func(context.Context, int) error { return nil })
}

// restoreTrash puts what a sweep has left in the local trash back in the object store.
func (s *Store) restoreTrash() {
	trash := &s.remote.trash
	if trash.Count() == 0 || !trash.sweeping.TryLock() {
		return
	}
	defer trash.sweeping.Unlock()
	for _, left := range slices.Collect(trash.All()) {
		block, err := trash.Get(left.Hash)
		if err == nil {
			err = s.putObject(s.ctx, left.Hash, block, 0)
		}
		if err == nil {
			err = trash.Remove(s.ctx, left.Hash)
		}
		if err != nil && s.ctx.Err() == nil {
			s.Logger.Warn("could not put a block back in the object store", "block", left.Hash, "error", err)
		}
	}
}
