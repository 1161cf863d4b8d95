package blocks

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// A localTrash is the bucket.Trash on this node's disk. It is apart from the blocks that wait
// for their upload, since those are dropped on the word of an upload that a sweep may undo.
type localTrash struct {
	*pack.Store
	sweeping sync.Mutex // whatever is here while nobody holds this was left by a sweep that failed
	leaving  func() bool
}

// Add fails on a node that is leaving, which may already have said that it is drained.
func (t *localTrash) Add(h format.Hash, block []byte) error {
	if err := t.Put([]pack.Block{{Hash: h, Data: block}}); err != nil {
		return diskError(err)
	}
	if t.leaving() { // only now, so that Store.drained sees any block that is accepted
		return errors.Join(errLeaving, t.Remove(context.Background(), h))
	}
	return nil
}

func (t *localTrash) Remove(ctx context.Context, h format.Hash) error {
	return removeForGood(ctx, t.Store, h)
}

// removeForGood compacts at once, or a restart would bring the block back.
func removeForGood(ctx context.Context, from *pack.Store, h format.Hash) error {
	from.Drop(h, time.Now().Add(pack.TickLength))
	return from.Compact(ctx, func(context.Context, int) error { return nil })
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
			err = s.putBack(pack.Block{Hash: left.Hash, Data: block, Used: time.Now()})
		}
		if err == nil {
			err = trash.Remove(s.ctx, left.Hash)
		}
		if err != nil && s.ctx.Err() == nil {
			s.Logger.Warn("could not put a block back in the object store", "block", left.Hash, "error", err)
		}
	}
}

// putBack uploads a block from the trash. If that fails it gives the other owners copies,
// which they upload in their turn, so that the block does not depend on this disk.
func (s *Store) putBack(b pack.Block) error {
	err := s.recordFirst(s.ctx)
	if err == nil {
		err = s.remote.Put(s.ctx, b.Hash, b.Data, 0)
	}
	if err == nil || s.ctx.Err() != nil {
		return err
	}
	for _, n := range blockrpc.Owners(slices.DeleteFunc(s.members.Load().ranked(b.Hash), s.pool.Down)) {
		if !s.isSelf(n) {
			err = errors.Join(err, s.holdAt(n, []pack.Block{b}))
		}
	}
	return err
}
