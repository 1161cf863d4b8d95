package blocks

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// directUploads is how many saves may use a store that is behind, at once. Most of
// it is left to the blocks that already wait.
const directUploads = requestsAtOnce / 2

// Behind reports whether the object store works, but more slowly than Keep is
// given blocks. Saves should then pass through Detain.
func (s *Store) Behind() bool {
	if s.remote == nil || s.remote.failing.Load() {
		return false
	}
	if oldest := s.outbox.oldest.Load(); oldest != nil && time.Since(*oldest) > s.timing.behind {
		return true
	}
	// A flood must not be let in for that long, so this looks ahead.
	mine := s.disk.Count() / blockrpc.Replicas
	return time.Duration(mine*s.remote.putTime.Load()/requestsAtOnce) > s.timing.behind/4
}

// Throttle holds up blocks that are bound for the log while the store is Behind.
// A few at a time go to the store directly, and it reports whether these did.
// It cannot fail: the log takes them in the end.
func (s *Store) Throttle(ctx context.Context, blocks [][]byte) (stored bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*s.timing.behind)
	defer cancel()
	s.pool.Retry(ctx, func() (bool, error) {
		if !s.Behind() {
			return true, nil
		}
		if !s.remote.directUploads.TryAcquire(1) {
			return false, nil
		}
		defer s.remote.directUploads.Release(1)
		stored = s.Put(ctx, blocks) == nil
		return true, nil
	})
	return stored
}
