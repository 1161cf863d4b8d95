//go:build linux

package mount

import (
	"context"
	"slices"
	"syscall"
	"time"
)

// A shrinkage says whether the kernel may have too large a size for a file, and so pad reads with zeros.
// Only an answer lowers that size. The kernel ignores one if it takes in another, or a notice, after it has asked.
type shrinkage struct {
	inDoubt    bool
	answered   time.Time // when the kernel was last told a size
	reads      []int64   // the offsets of the reads of pages that are under way meanwhile
	disturbed  time.Time // when it was last told a larger one, or sent a notice
	writes     int       // that are under way
	written    time.Time // when the last has ended
	quietUntil time.Time // no write begins before this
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

// quietTime is enough for a request to arrive, or for an answer to be taken in.
const quietTime = 25 * time.Millisecond

// orderShortRead comes before a read of pages at an offset is answered, and done after that. The kernel also lowers
// a size to where a short read ends, but ignores all others that were under way then. So the lowest must come back first.
// It also ignores one after a write or a notice. Such a read fails, and the kernel tries again if it was reading ahead.
func (f *fileSystem) orderShortRead(ctx context.Context, n *node, offset int64) (done func(), err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := &n.shrinkage
	if !s.inDoubt {
		return func() {}, nil
	}
	s.reads = append(s.reads, offset)
	asked := time.Now()
	for quietSince := asked; offset >= n.info.Size && time.Since(quietSince) < quietTime && ctx.Err() == nil; {
		s.quietUntil = time.Now().Add(quietTime) // which covers a second try too
		f.mu.Unlock()
		time.Sleep(time.Millisecond)
		f.mu.Lock()
		if slices.Min(s.reads) < offset {
			quietSince = time.Now()
		}
	}
	displaced := s.writes > 0 || s.written.After(asked.Add(-quietTime)) || s.disturbed.After(asked)
	if displaced && offset >= n.info.Size {
		err = syscall.EIO
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		i := slices.Index(s.reads, offset)
		s.reads = slices.Delete(s.reads, i, i+1)
	}, err
}

// yieldToShortReads comes before a write to the node with a number, and done after it: see orderShortRead.
func (f *fileSystem) yieldToShortReads(id uint64) (done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.nodes[id]
	if n == nil {
		return func() {}
	}
	s := &n.shrinkage
	for giveUp := time.Now().Add(briefWait); time.Now().Before(s.quietUntil) && time.Now().Before(giveUp); {
		f.mu.Unlock()
		time.Sleep(time.Millisecond)
		f.mu.Lock()
	}
	s.writes++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		s.writes--
		s.written = time.Now()
	}
}
