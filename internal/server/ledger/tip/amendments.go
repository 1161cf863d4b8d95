package tip

import (
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// encodedAmendments keeps the bytes of all amendments. Every newcomer and every job is sent them, and in a large team they take megabytes.
type encodedAmendments struct {
	mu     sync.Mutex
	data   []byte
	starts []int       // of each, and of the next
	last   format.Hash // of the last
}

// EncodedAmendments returns the encodings, one after another, of some that Amendments has returned. The caller must not change them.
func (hist *History) EncodedAmendments(some []format.Amendment) []byte {
	if len(some) == 0 {
		return nil
	}
	from, to := some[0].Number, some[0].Number+uint64(len(some))
	e := &hist.encodedAmendments
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.starts) < 2 || !hist.Tip().State.Policy.HasVersion(uint64(len(e.starts)-2), e.last) {
		e.data = nil
		e.starts = []int{0}
	}
	if more := hist.Amendments(uint64(len(e.starts)-1), to); len(more) > 0 {
		for i := range more {
			e.data = codec.Append(e.data, &more[i])
			e.starts = append(e.starts, len(e.data))
		}
		e.last = more[len(more)-1].Hash()
	}
	return slices.Clip(e.data[e.starts[from]:e.starts[to]])
}
