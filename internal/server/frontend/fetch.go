package frontend

import (
	"context"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

type fetched struct {
	hash format.Hash
	data []byte
}

// prefetches are a session's reads whose blocks are to be fetched while their tickets are being ordered.
// That can take a disk, so it waits until the item with the tickets has gone. It is safe for concurrent use.
type prefetches struct {
	mu    sync.Mutex
	reads []*read
	bytes int // that they take. Their replies may come first, after which they count against no user
}

const maxPrefetchBytes = 2 << 20

// add takes those of some reads that want a block, as far as there is room, and reports whether any waits.
func (p *prefetches) add(reads []read) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range reads {
		if reads[i].request.Fetch && p.bytes+reads[i].size <= maxPrefetchBytes {
			p.bytes += reads[i].size
			p.reads = append(p.reads, &reads[i])
		}
	}
	return len(p.reads) > 0
}

func (p *prefetches) take() (reads []*read) {
	p.mu.Lock()
	defer p.mu.Unlock()
	reads, p.reads, p.bytes = p.reads, nil, 0
	return reads
}

func (s *session) prefetchAll() {
	for _, r := range s.prefetches.take() {
		s.prefetch(r, s.frontend.Ledger.History.Tip())
	}
}

// prefetch gets the block that a read will most likely want.
func (s *session) prefetch(r *read, tip *epoch.Epoch) {
	found := tip.Stat(r.Queries[0].Path)
	if !r.request.Wants(&found) {
		return
	}
	h := found.Content.Root
	if data, ok := s.frontend.Blocks.Peek(h); ok && len(data) <= wire.MaxFetched {
		r.block.Store(&fetched{h, data})
		return
	}
	if s.fetches.Try() {
		s.fetch(h, func(data []byte) { r.block.Store(&fetched{h, data}) })
	}
}

// fetch gets a block in the background, on one of s.fetches that the caller has taken. It gives nil
// if that fails, or if the block is larger than its file claimed.
func (s *session) fetch(h format.Hash, done func([]byte)) {
	s.workers.Go(func() {
		defer s.fetches.Release()
		ctx, cancel := context.WithTimeout(s.ctx, blockTimeout)
		defer cancel()
		var data []byte
		if s.limits.Fetches.Acquire(ctx) == nil {
			data, _ = s.frontend.Blocks.Get(ctx, h)
			s.limits.Fetches.Release()
		}
		if len(data) > wire.MaxFetched {
			data = nil
		}
		done(data)
	})
}
