package buildcache

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Large entries take turns, so that memory does not grow with the number of requests. Those that are under
	// way in one direction have at most turnBytes, where none counts for more than it can hold at once.
	turnBytes, mostInTurn = 64 << 20, 16 << 20
	// A tool that takes or sends nothing for toolPatience holds up no others: its request goes on out of turn.
	toolPatience = time.Second
)

type turn struct {
	of    *semaphore.Weighted
	bytes int64
}

// takeTurn waits for that of an entry of some size, which is 0 if it is not known. The turn lasts until the request ends.
func (p *progress) takeTurn(ctx context.Context, of *semaphore.Weighted, size int64) error {
	if size <= 0 || size > mostInTurn {
		size = mostInTurn
	}
	p.isLarge.Store(true)
	if of.TryAcquire(size) {
		p.turn.Store(&turn{of, size})
		return nil
	}
	resume := p.pause() // those who have their turns notice silent servers
	err := of.Acquire(ctx, size)
	resume()
	if err != nil {
		return err
	}
	p.turn.Store(&turn{of, size})
	if p.insists {
		return nil
	}
	return p.breaker.tripped()
}

func (p *progress) endTurn() {
	if t := p.turn.Swap(nil); t != nil {
		t.of.Release(t.bytes)
	}
}
