package blocks

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/stall"
)

// An owner gets this long to tell sizes, before the next is asked.
const (
	sizesPatience        = time.Second
	sizePatiencePerBlock = time.Millisecond
)

// Sizes returns the size of each block, or fails as Get does. It fetches
// only those that neither an owner nor the object store tells it of.
func (s *Store) Sizes(ctx context.Context, hs []format.Hash) ([]uint32, error) {
	sizes := make([]uint32, len(hs))
	for start := 0; start < len(hs); start += blockrpc.MaxBatch {
		end := min(start+blockrpc.MaxBatch, len(hs))
		for i := start; i < end; i++ {
			sizes[i] = s.sizeHere(hs[i])
		}
		for rank := 0; rank < blockrpc.Replicas && s.remote == nil; rank++ {
			s.askSizes(ctx, rank, hs[start:end], sizes[start:end])
		}
		stall.Progress(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for i, h := range hs {
		if sizes[i] == 0 {
			group.Go(func() (err error) {
				sizes[i], err = s.fetchSize(ctx, h)
				return err
			})
		}
	}
	return sizes, group.Wait()
}

// sizeHere returns 0 unless the block is on this node's disk.
func (s *Store) sizeHere(h format.Hash) uint32 {
	size := s.disk.Size(h)
	if size == 0 && s.remote != nil {
		return s.remote.cache.Size(h)
	}
	return size
}

func (s *Store) sizesHere(names blockrpc.Names) *blockrpc.Sizes {
	sizes := make(blockrpc.Sizes, len(names))
	for i, n := range names {
		sizes[i] = s.sizeHere(n.Hash)
	}
	return &sizes
}

// askSizes asks one owner of each block whose size is still 0.
func (s *Store) askSizes(ctx context.Context, rank int, hs []format.Hash, sizes []uint32) {
	members := s.members.Load()
	wanted := map[*format.Node][]int{}
	for i, h := range hs {
		if sizes[i] > 0 {
			continue
		}
		if ranked := members.ranked(h); rank < len(ranked) && !s.isSelf(ranked[rank]) && !s.pool.Down(ranked[rank]) {
			wanted[ranked[rank]] = append(wanted[ranked[rank]], i)
		}
	}
	var asking sync.WaitGroup
	for owner, places := range wanted {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, sizesPatience+time.Duration(len(places))*sizePatiencePerBlock)
			defer cancel()
			names := make(blockrpc.Names, len(places))
			for j, i := range places {
				names[j].Hash = hs[i]
			}
			var told blockrpc.Sizes
			if s.pool.Call(ctx, owner, blockrpc.KindSizes, 0, &names, &told) != nil || len(told) != len(places) {
				return
			}
			for j, i := range places {
				sizes[i] = told[j]
			}
		})
	}
	asking.Wait()
}

func (s *Store) fetchSize(ctx context.Context, h format.Hash) (uint32, error) {
	defer stall.Progress(ctx)
	if s.remote != nil {
		if size, err := s.remote.Size(ctx, h); err == nil {
			return size, nil
		}
	}
	block, err := s.Get(ctx, h)
	return uint32(len(block)), err
}
