package ledger

import (
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/sys/heap"
)

// sharedCache holds what was last made for some epochs from the disk. After a stall many
// clients want the same at once, and whoever asked first may not have stayed for it.
type sharedCache[V any] struct {
	mu     sync.Mutex
	values map[uint64]*sharedValue[V]
	order  []uint64 // of those that are finished, oldest first
	bytes  int
	used   time.Time
}

type sharedValue[V any] struct {
	get   func() (V, error)
	bytes int
}

var sharedCacheBytes = heap.Buffer(64<<20, 4<<20)

// get returns the value for an epoch. Callers who overlap share one call of build,
// which also gives its size.
func (m *sharedCache[V]) get(number uint64, build func() (V, int, error)) (V, error) {
	m.mu.Lock()
	if m.values == nil {
		m.values = map[uint64]*sharedValue[V]{}
	}
	if m.values[number] == nil {
		m.values[number] = &sharedValue[V]{get: sync.OnceValues(func() (V, error) {
			v, bytes, err := build()
			m.finish(number, bytes, err)
			return v, err
		})}
	}
	entry := m.values[number]
	m.used = time.Now()
	m.mu.Unlock()
	return entry.get()
}

func (m *sharedCache[V]) finish(number uint64, bytes int, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil {
		delete(m.values, number)
		return
	}
	m.shrink(sharedCacheBytes)
	m.values[number].bytes, m.bytes, m.order = bytes, m.bytes+bytes, append(m.order, number)
}

func (m *sharedCache[V]) shrink(bytes int) {
	for ; m.bytes > bytes; m.order = m.order[1:] {
		m.bytes -= m.values[m.order[0]].bytes
		delete(m.values, m.order[0])
	}
}

// age empties a memo that nobody has used for a while.
func (m *sharedCache[V]) age() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.used) > viewLife {
		m.shrink(0)
	}
}
