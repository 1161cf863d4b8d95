package blocks

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// Sweep frees this node's share of the garbage: the blocks that are not live,
// and that nobody has put, kept or been told are present since unusedSince.
// No file of the packs then has their bytes. Every node must run it. A restart forgets all uses but the writing of a block.
//
// live must hold for every block that an update refers to, unless that block
// passed through Put, Keep or Missing after unusedSince, and after Open. It may
// be called concurrently, and again for the same block.
func (s *Store) Sweep(ctx context.Context, live func(format.Hash) bool, unusedSince time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	defer s.cache.InvalidateAll() // which may hold the garbage of other nodes
	s.leftGarbage.Store(false)
	s.oldestSpared.take()
	defer func() {
		if !s.disk.WholeSince(unusedSince.Add(-1)) {
			s.leftGarbage.Store(true)
		}
	}()
	if s.remote != nil {
		return s.sweepRemote(ctx, live, unusedSince)
	}
	defer s.beginFreeing()()
	found := sweepResult{unusedSince: unusedSince}
	err := s.eachUnused(ctx, unusedSince, func(h format.Hash) {
		if !live(h) {
			found.starts = append(found.starts, startOf(h))
		}
	})
	if err == nil && len(found.starts) > 0 {
		slices.Sort(found.starts)
		s.freed.add(found) // first, or repair could bring back what has just gone
		err = s.eachUnused(ctx, unusedSince, func(h format.Hash) {
			// Free looks at the time again, atomically with any use.
			if found.isGarbage(h) && !live(h) && s.disk.Free(h, unusedSince.Add(-1)) {
				s.cache.Invalidate(h)
				s.counts.swept.Add(1)
			}
		})
	}
	if err != nil {
		return err
	}
	return diskError(s.disk.Scour(ctx, s.giveWay))
}

// LeftGarbage reports whether the last Sweep has had to leave some in a trash, on its way to the bucket, or on a disk that was out.
func (s *Store) LeftGarbage() bool { return s.leftGarbage.Load() }

// TakeOldestArrival returns the earliest last use of the blocks that have been put on the disk since its last call, or zero.
// A node that has yet to sweep can send garbage.
func (s *Store) TakeOldestArrival() time.Time { return s.oldestArrival.take() }

func (s *Store) noteArrival(blocks []pack.Block) {
	for _, b := range blocks {
		s.oldestArrival.note(b.Used)
	}
}

// TakeOldestSpared returns the earliest last use of the garbage that the last Sweep may have spared for its late upload, or zero.
func (s *Store) TakeOldestSpared() time.Time { return s.oldestSpared.take() }

// SweepMargin is how long before unusedSince a use may be, and yet make Sweep spare its block.
func (s *Store) SweepMargin() time.Duration {
	if s.remote != nil {
		return s.timing.markError + pack.TickLength
	}
	return pack.TickLength
}

func (s *Store) eachUnused(ctx context.Context, since time.Time, visit func(format.Hash)) error {
	seen := 0
	for info := range s.disk.All() {
		if seen++; seen%repairBatch == 0 {
			if err := s.giveWay(ctx, repairBatch*lookCost/4); err != nil {
				return err
			}
		}
		if info.Used.Before(since) {
			visit(info.Hash)
		}
	}
	return nil
}

// sweepResult is what one sweep found to be garbage, unless used since a time.
// That holds for every copy of those blocks, on whichever node.
type sweepResult struct {
	unusedSince time.Time
	starts      []uint64 // of the names, sorted
}

func startOf(h format.Hash) uint64 { return binary.BigEndian.Uint64(h[:]) }

func (v *sweepResult) isGarbage(h format.Hash) bool {
	_, found := slices.BinarySearch(v.starts, startOf(h))
	return found
}

// sweepResultsKept is how many rounds another node may be behind before its repair
// hands this one its garbage back.
const sweepResultsKept = 4

// freed holds the latest verdicts, newest first.
type freed struct {
	mu      sync.RWMutex
	results []sweepResult
}

func (f *freed) add(v sweepResult) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.results = append([]sweepResult{v}, f.results[:min(len(f.results), sweepResultsKept-1)]...)
}

// among says which blocks were found to be garbage after their last use.
func (f *freed) among(names blockrpc.Names) *blockrpc.Presence {
	f.mu.RLock()
	defer f.mu.RUnlock()
	garbage := make([]bool, len(names))
	for i, n := range names {
		garbage[i] = slices.ContainsFunc(f.results, func(v sweepResult) bool { return n.Age.Time().Before(v.unusedSince) && v.isGarbage(n.Hash) })
	}
	return &blockrpc.Presence{Held: garbage}
}
