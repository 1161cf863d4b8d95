package bucket

import (
	"sync"
	"time"
)

// refusals follows the writes that a store answers by asking for patience. MinIO does so for good once it has lost too many drives.
type refusals struct {
	mu          sync.Mutex
	first, last time.Time // since the last write that worked
}

func (r *refusals) note(outcome error, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case outcome == nil:
		r.first, r.last = time.Time{}, time.Time{}
	case isThrottled(outcome):
		if r.last = now; r.first.IsZero() {
			r.first = now
		}
	}
}

// RefusesWrites reports whether the store has lately answered every write by asking for patience.
func (b *Bucket) RefusesWrites() bool {
	r := &b.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last.Sub(r.first) >= silenceLimit
}
