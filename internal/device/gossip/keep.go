package gossip

import (
	"context"
	"fmt"
	"maps"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// keepEvery is how often a listener that is behind writes down what waits. One that keeps up writes nothing.
const keepEvery = time.Second

// takeKept takes the receipts that an earlier process has left, and returns them.
func (c *checker) takeKept() map[format.Head]*format.Receipt {
	receipts, err := c.device.Unproved()
	if err != nil {
		c.device.Warn(err)
	}
	kept := make(map[format.Head]*format.Receipt)
	for _, r := range receipts {
		kept[r.Head()] = &r
		c.takeDatagram(&r)
	}
	return kept
}

// keepWaiting keeps late receipts on disk until ctx ends, and then all that wait. kept is what is there now.
// Otherwise servers could hide a fork by stalling a listener until it is restarted.
func (c *checker) keepWaiting(ctx context.Context, kept map[format.Head]*format.Receipt) {
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			isLast = true
		case <-time.After(keepEvery):
		}
		c.mu.Lock()
		isDue := isLast || c.isLate() || len(kept) > 0
		c.mu.Unlock()
		waiting := c.batch()
		if !isDue || maps.Equal(waiting, kept) {
			continue
		}
		var receipts []format.Receipt
		for _, r := range waiting {
			receipts = append(receipts, *r)
		}
		if err := c.device.SetUnproved(receipts); err != nil {
			c.device.Warn(fmt.Errorf("a restart would forget colleagues' receipts: %w", err))
			continue
		}
		kept = waiting
	}
}
