package blocks

import (
	"github.com/maypok86/otter/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// A memoryCache holds the blocks that were read lately. It is an interface because the compiler would otherwise
// build all of otter's generic code again, for seconds, in every package that can reach a Store.
type memoryCache interface {
	GetIfPresent(format.Hash) ([]byte, bool)
	Set(format.Hash, []byte) ([]byte, bool)
	Invalidate(format.Hash) ([]byte, bool)
	InvalidateAll()
	StopAllGoroutines() bool
}

func newMemoryCache() memoryCache {
	return otter.Must(&otter.Options[format.Hash, []byte]{
		MaximumWeight: uint64(heap.Buffer(cacheBytes, 1<<20)),
		Weigher:       func(_ format.Hash, b []byte) uint32 { return uint32(len(b)) + 160 },
	})
}
