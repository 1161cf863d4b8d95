//go:build linux

package mount

import (
	"context"
	"slices"
	"time"
)

// A shrinkage says whether the kernel may have too large a size for a file, and so pad reads with zeros.
// Only an answer lowers that size. The kernel ignores one if it takes in another, or a notice, after it has asked.
type shrinkage struct {
	inDoubt   bool
	answered  time.Time // when the kernel was last told a size
	reads     []int64   // the offsets of the reads of pages that are under way meanwhile
	disturbed time.Time // when it was last told a larger one, or sent a notice
}

func (s *shrinkage) begin() {
	s.inDoubt = true
	if s.answered.After(s.disturbed) {
		s.disturbed = s.answered
	}
}

// noteLookup ends the doubt if the kernel has asked for a lookup long after all that could displace its answer.
func (s *shrinkage) noteLookup(asked time.Time) {
	const longestDelay = time.Second
	s.inDoubt = s.inDoubt && asked.Sub(s.disturbed) < longestDelay
}

// orderShortRead comes before a read of pages at an offset is answered, and done after that. The kernel also lowers
// a size to where a short read ends, but ignores all others that were under way then. So the lowest must come back first.
func (f *fileSystem) orderShortRead(ctx context.Context, n *node, offset int64) (done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := &n.shrinkage
	if !s.inDoubt {
		return func() {}
	}
	s.reads = append(s.reads, offset)
	const quietTime = 25 * time.Millisecond // for a lower one to arrive, or for its answer to be taken in
	for quietSince := time.Now(); offset >= n.info.Size && time.Since(quietSince) < quietTime && ctx.Err() == nil; {
		f.mu.Unlock()
		time.Sleep(time.Millisecond)
		f.mu.Lock()
		if slices.Min(s.reads) < offset {
			quietSince = time.Now()
		}
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		i := slices.Index(s.reads, offset)
		s.reads = slices.Delete(s.reads, i, i+1)
	}
}
