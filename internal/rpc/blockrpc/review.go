package blockrpc

import (
	"sync"
	"time"
)

// Nodes that fail a call may not be down: they may have been replaced, or refuse the caller for good.
// So a call that has failed for reviewAfter has Client.Review run, with at least reviewGap between two runs.
const (
	reviewAfter = 500 * time.Millisecond
	reviewGap   = 2 * time.Second
)

type reviews struct {
	mu      sync.Mutex
	running bool
	ended   time.Time // the last one
	err     error     // of that
}

// review is called after each failed round of a call. It never waits, and returns the error of a recent review.
func (c *Client) review(began time.Time) error {
	if c.Review == nil || time.Since(began) < reviewAfter {
		return nil
	}
	r := &c.reviews
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.ended) < reviewGap {
		return r.err
	}
	if !r.running {
		r.running = true
		go func() {
			err := c.Review(c.pool.ctx)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.running = false
			r.ended = time.Now()
			r.err = err
		}()
	}
	return nil
}
