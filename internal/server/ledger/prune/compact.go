package prune

import (
	"bytes"
	"context"
	"fmt"

	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// leastCompacted is how much of one kind may linger in a ledger of any size.
const leastCompacted = 32 << 20

// expired is what Prune has deleted of one kind of key, and may still be on disk.
type expired struct {
	bytes uint64
	end   []byte // all of it is before this key
}

func (p *pruning) noteExpired(end []byte, size int) {
	e := p.expired[end[0]]
	if e.bytes += uint64(size); bytes.Compare(end, e.end) > 0 {
		e.end = end
	}
	p.expired[end[0]] = e
}

// Compact gives back the disk that Prune has freed, wherever that is a third of the
// tables or more. Pebble by itself can leave gigabytes for later. It may not run
// beside Prune.
func (pr *Pruner) Compact(ctx context.Context) error {
	for kind, e := range pr.expired {
		held, err := pr.db.Pebble.EstimateDiskUsage(store.Key(kind), e.end)
		if err == nil && e.bytes >= max(held/3, leastCompacted) {
			if err = pr.db.Pebble.Compact(ctx, store.Key(kind), e.end, false); err == nil {
				delete(pr.expired, kind)
			}
		}
		if err != nil {
			return fmt.Errorf("compacting the ledger: %w", err)
		}
	}
	return nil
}
