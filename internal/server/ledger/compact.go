package ledger

import (
	"bytes"
	"context"
	"fmt"
)

// leastCompacted is how much of one kind may linger in a ledger of any size.
const leastCompacted = 32 << 20

// expired is what Prune has deleted of one kind of key, and may still be on disk.
type expired struct {
	bytes uint64
	end   []byte // all of it is before this key
}

func (l *Ledger) noteExpired(end []byte, size int) {
	e := l.expired[end[0]]
	if e.bytes += uint64(size); bytes.Compare(end, e.end) > 0 {
		e.end = end
	}
	l.expired[end[0]] = e
}

// Compact gives back the disk that Prune has freed, wherever that is a third of the
// tables or more. Pebble by itself can leave gigabytes for later. It may not run
// beside Prune.
func (l *Ledger) Compact(ctx context.Context) error {
	for kind, e := range l.expired {
		held, err := l.db.EstimateDiskUsage(key(kind), e.end)
		if err == nil && e.bytes >= max(held/3, leastCompacted) {
			if err = l.db.Compact(ctx, key(kind), e.end, false); err == nil {
				delete(l.expired, kind)
			}
		}
		if err != nil {
			return fmt.Errorf("compacting the ledger: %w", err)
		}
	}
	return nil
}
