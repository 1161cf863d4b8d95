package ledger

import (
	"sync"
	"time"
)

// A memo holds what was last made for some epochs from the disk. After a stall many
// clients want the same at once, and whoever asked first may not have stayed for it.
type memo[V any] struct {
	mu    sync.Mutex
	held  map[uint64]*memoed[V]
	order []uint64 // of those that are finished, oldest first
	bytes int
	used  time.Time
}

type memoed[V any] struct {
	get   func() (V, error)
	bytes int
}

const memoBytes = 64 << 20

// get returns the value for an epoch. Callers who overlap share one call of build,
// which also gives its size.
func (m *memo[V]) get(number uint64, build func() (V, int, error)) (V, error) {
	m.mu.Lock()
	if m.held == nil {
		m.held = map[uint64]*memoed[V]{}
	}
	if m.held[number] == nil {
		m.held[number] = &memoed[V]{get: sync.OnceValues(func() (V, error) {
			v, bytes, err := build()
			m.finish(number, bytes, err)
			return v, err
		})}
	}
	entry := m.held[number]
	m.used = time.Now()
	m.mu.Unlock()
	return entry.get()
}

func (m *memo[V]) finish(number uint64, bytes int, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil {
		delete(m.held, number)
		return
	}
	m.shrink(memoBytes)
	m.held[number].bytes, m.bytes, m.order = bytes, m.bytes+bytes, append(m.order, number)
}

func (m *memo[V]) shrink(bytes int) {
	for ; m.bytes > bytes; m.order = m.order[1:] {
		m.bytes -= m.held[m.order[0]].bytes
		delete(m.held, m.order[0])
	}
}

// age empties a memo that nobody has used for a while.
func (m *memo[V]) age() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.used) > viewLife {
		m.shrink(0)
	}
}
