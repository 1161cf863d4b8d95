package blocks

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// excerpt answers KindFetchExcerpt. A block that has no such run is sent whole, which shows that its writer is at fault.
func (s *Store) excerpt(want blockrpc.ExcerptRequest, loan *bufpool.Buffers) (*format.Excerpt, error) {
	if s.IsPurged(want.Hash) {
		return new(format.Excerpt), nil
	}
	excerpt, ok := s.disk.Excerpt(want.Hash, want.Run, loan)
	if !ok && s.remote != nil {
		excerpt, ok = s.remote.cache.Excerpt(want.Hash, want.Run, loan)
	}
	if ok {
		return &excerpt, nil
	}
	block, err := s.fetch(s.ctx, want.Hash, loan)
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	if excerpt, ok = format.ExcerptOf(block, want.Hash, want.Run); !ok {
		excerpt = format.Excerpt{Data: block}
	}
	return &excerpt, err
}
