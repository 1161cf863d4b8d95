//go:build linux

package writeback

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A lease keeps other devices from changing what a deferred change was checked against.
// This file does the same for the device itself: for other changes that are being deferred,
// for the mount's changes that are not, and for commands on the same home.

// A claim is a change to some paths that neither the overlay nor the saved tree shows yet.
type claim struct {
	paths []string
	// contested is set if another claim has overlapped it. It is guarded by queue.mu.
	contested bool
}

// claim announces a change. One that is contested may not be deferred.
func (q *Queue) claim(paths []string) *claim {
	q.mu.Lock()
	defer q.mu.Unlock()
	c := &claim{paths: paths}
	for other := range q.claims {
		if overlap(other.paths, paths) {
			other.contested = true
			c.contested = true
		}
	}
	q.claims[c] = struct{}{}
	return c
}

func (q *Queue) withdraw(c *claim) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.claims, c)
}

// fromQueueKey marks the context of the queue's own updates.
type fromQueueKey struct{}

// BeforeUpdate makes an update come after all that is queued, and keeps changes to its
// paths from being deferred until it has ended.
func (q *Queue) BeforeUpdate(ctx context.Context, paths []string) (done func(), err error) {
	if ctx.Value(fromQueueKey{}) != nil {
		return func() {}, nil
	}
	isProtected := func(at string) bool {
		chain, _ := q.client.ChainOf(ctx, at) // If that fails, so does the update.
		return chain != 0
	}
	if slices.ContainsFunc(paths, isProtected) {
		paths = []string{"/"} // It may wait seconds for its turn, and all that was deferred meanwhile would wait behind it.
	}
	c := q.claim(paths)
	if err := q.Drain(ctx); err != nil {
		q.withdraw(c)
		return nil, err
	}
	began := time.Now()
	return func() {
		q.withdraw(c)
		q.mu.Lock()
		defer q.mu.Unlock()
		q.speed.noteUpdate(time.Since(began))
	}, nil
}

// overlap reports whether a path of one list is at, above or below a path of the other.
func overlap(as, bs []string) bool {
	return slices.ContainsFunc(as, func(a string) bool {
		return slices.ContainsFunc(bs, func(b string) bool { return meta.IsWithin(a, b) || meta.IsWithin(b, a) })
	})
}
