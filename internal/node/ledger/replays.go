package ledger

import (
	"sync"

	"forkguard.dev/forkguard/internal/proof"
)

const maxOldReplays = 16 << 20 // bytes

// oldReplays are the last that were made from old views. Several vouchers need the
// same ones, and whoever asked first may not have stayed for them.
type oldReplays struct {
	mu    sync.RWMutex
	held  map[uint64]*proof.Epoch
	order []uint64 // oldest first
	bytes int
}

func (o *oldReplays) get(number uint64) *proof.Epoch {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.held[number]
}

func (o *oldReplays) put(e *proof.Epoch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.held == nil {
		o.held = map[uint64]*proof.Epoch{}
	} else if o.held[e.Header.Number] != nil {
		return
	}
	for o.bytes > maxOldReplays {
		o.bytes -= replaySize(o.held[o.order[0]])
		delete(o.held, o.order[0])
		o.order = o.order[1:]
	}
	o.held[e.Header.Number], o.order = e, append(o.order, e.Header.Number)
	o.bytes += replaySize(e)
}

func replaySize(e *proof.Epoch) int { return len(e.Files) + len(e.Registry) + sizeOf(e.Counted) }
