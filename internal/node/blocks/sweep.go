package blocks

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/format"
)

// Sweep frees this node's share of the garbage: the blocks that are not live,
// and that nobody has put, kept or been told are present since unusedSince.
// Every node must run it. A restart forgets all uses but the writing of a block.
//
// live must hold for every block that an update refers to, unless that block
// passed through Put, Keep or Missing after unusedSince, and after Open. It may
// be called concurrently.
func (s *Store) Sweep(ctx context.Context, live func(format.Hash) bool, unusedSince time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	if s.remote != nil {
		return s.sweepRemote(ctx, live, unusedSince)
	}
	s.walking.Lock()
	defer s.walking.Unlock()
	seen := 0
	for info := range s.disk.All() {
		if seen++; seen%repairBatch == 0 {
			if err := s.pace(ctx, repairBatch*lookCost/4); err != nil {
				return err
			}
		}
		// Drop looks at the time again, atomically with any use.
		if info.Used.Before(unusedSince) && !live(info.Hash) && s.disk.Drop(info.Hash, unusedSince.Add(-1)) {
			s.cache.Invalidate(info.Hash)
			s.counts.swept.Add(1)
		}
	}
	return diskError(s.disk.Compact(ctx, s.pace))
}
