package buildcache

import (
	"context"
	"errors"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// accessLasts is how long a read shows that the device may still read. It is well under the time
// for which a revocation or a change of readers waits before it returns.
const accessLasts = time.Second

// An access guards the answers that need no lookup and rest on no lease: old listings, and promised outputs.
type access struct {
	client *client.Client
	dir    string

	mu    sync.Mutex
	until time.Time
}

// check fails if the device has an alarm, or may no longer read the cache.
func (a *access) check(ctx context.Context) error {
	began := time.Now()
	a.mu.Lock()
	until := a.until
	a.mu.Unlock()
	// Only the wall clock runs while a laptop sleeps.
	if began.Before(until) && began.Round(0).Before(until) && !a.client.InDoubt() {
		return nil
	}
	info, err := a.client.Stat(ctx, a.dir)
	if err != nil && !errors.Is(err, client.ErrNotExist) {
		return err
	}
	lasts := accessLasts
	if info.Lease != nil {
		lasts = min(lasts, info.Lease.Remaining())
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.until = began.Add(lasts)
	return nil
}
