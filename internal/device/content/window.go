package content

import (
	"slices"
	"sync"
	"time"
	"weak"

	"forkguard.dev/forkguard/internal/sys/bufpool"
)

const (
	// windowSize is how many bytes of leaves all the Readers of a process hold together.
	windowSize = 128 << 20
	// leastCharge bounds the number of leaves.
	leastCharge = 64 << 10
)

// recent bounds the memory of a process that has many files open.
var recent = window{size: windowSize}

// A window lets Readers keep only the leaves that were fetched last, by any of them.
// It does not keep a Reader alive.
type window struct {
	size uint64

	mu     sync.Mutex
	leaves []heldLeaf // oldest first
	bytes  uint64
}

type heldLeaf struct {
	reader weak.Pointer[Reader]
	piece  weak.Pointer[piece]
	charge uint64
	added  time.Time
}

// add records that r is fetching p, and takes the oldest leaves from their Readers. The caller holds no lock.
func (w *window) add(r *Reader, p *piece) {
	added := heldLeaf{weak.Make(r), weak.Make(p), max(p.Size, leastCharge), time.Now()}
	if p.buffers != nil {
		added.charge = max(added.charge, uint64(bufpool.Footprint(int(p.Size))))
	}
	var expired []heldLeaf
	w.mu.Lock()
	w.leaves = append(w.leaves, added)
	w.bytes += added.charge
	for w.bytes > w.size {
		oldest := w.leaves[0]
		w.leaves = w.leaves[1:]
		w.bytes -= oldest.charge
		expired = append(expired, oldest)
	}
	w.mu.Unlock()
	for _, leaf := range expired {
		if owner := leaf.reader.Value(); owner != nil {
			owner.forget(leaf.piece.Value())
		}
	}
}

// share returns how far a Reader may read ahead, so that it comes to its leaves before those of others push them out.
func (w *window) share() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	since := time.Now().Add(-time.Second)
	busy := map[weak.Pointer[Reader]]bool{}
	for _, leaf := range slices.Backward(w.leaves) {
		if leaf.added.Before(since) {
			break
		}
		if leaf.charge > leastCharge { // A small file is no stream.
			busy[leaf.reader] = true
		}
	}
	return w.size / 2 / uint64(max(len(busy), 1))
}

// forget lets go of a leaf, which may be nil. Calls that are waiting for it still get it.
func (r *Reader) forget(p *piece) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(func(other *piece) bool { return other == p })
}

func (r *Reader) forgetAll() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(func(*piece) bool { return true })
}
