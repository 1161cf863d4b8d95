package archive

import (
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/sys/heap"
)

// Cache holds what was last made from the disk, or fetched. After a stall many
// clients want the same at once, and whoever asked first may not have stayed for it.
type Cache[K comparable, V any] struct {
	mu     sync.Mutex
	values map[K]*sharedValue[V]
	order  []K // of those that are finished, oldest first
	bytes  int
	used   time.Time
}

type sharedValue[V any] struct {
	get   func() (V, error)
	bytes int
}

var sharedCacheBytes = heap.Buffer(64<<20, 4<<20)

// get returns the value for a key. Callers who overlap share one call of build,
// which also gives its size.
func (m *Cache[K, V]) get(k K, build func() (V, int, error)) (V, error) {
	return m.GetWithin(sharedCacheBytes, k, build)
}

// GetWithin is get for a cache with a limit of its own.
func (m *Cache[K, V]) GetWithin(limit int, k K, build func() (V, int, error)) (V, error) {
	m.mu.Lock()
	if m.values == nil {
		m.values = map[K]*sharedValue[V]{}
	}
	if m.values[k] == nil {
		m.values[k] = &sharedValue[V]{get: sync.OnceValues(func() (V, error) {
			v, bytes, err := build()
			m.finish(k, bytes, limit, err)
			return v, err
		})}
	}
	entry := m.values[k]
	m.used = time.Now()
	m.mu.Unlock()
	return entry.get()
}

func (m *Cache[K, V]) finish(k K, bytes, limit int, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil {
		delete(m.values, k)
		return
	}
	m.shrink(limit)
	m.values[k].bytes, m.bytes, m.order = bytes, m.bytes+bytes, append(m.order, k)
}

func (m *Cache[K, V]) shrink(bytes int) {
	for ; m.bytes > bytes; m.order = m.order[1:] {
		m.bytes -= m.values[m.order[0]].bytes
		delete(m.values, m.order[0])
	}
}

func (m *Cache[K, V]) clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shrink(0)
}

// age empties a memo that nobody has used for a while.
func (m *Cache[K, V]) age() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.used) > viewLife {
		m.shrink(0)
	}
}
