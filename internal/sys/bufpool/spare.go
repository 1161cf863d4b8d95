// Package bufpool lends large buffers. A node passes on hundreds of megabytes a
// second, and if each block took new memory, the page faults and collections
// would stall every small request beside it.
package bufpool

import (
	"math/bits"
	"sync"
)

const (
	// Sizes are powers of two. Anything smaller or larger is left to the collector.
	leastBits, mostBits = 17, 23
	// slack lets a block of a round size fit together with its wrapping.
	slack = 8 << 10
)

var pools [mostBits + 1]sync.Pool

// Buffers is the buffers that one task has taken. The zero value is ready for
// use, and a nil one hands out memory that is never taken back.
type Buffers struct {
	mu        sync.Mutex
	taken     []*[]byte
	extraRefs int // beside the first
}

// IsPooled reports whether a buffer of this size would be used again.
func IsPooled(size int) bool { return size > 1<<(leastBits-1) && size <= 1<<mostBits+slack }

// Footprint returns the memory that taking size bytes may hold.
func Footprint(size int) int {
	if !IsPooled(size) {
		return size
	}
	return 1<<class(size) + slack
}

func class(size int) int { return max(bits.Len(uint(size-slack-1)), leastBits) }

// Get returns size bytes, which may still hold what their last user left.
func (l *Buffers) Get(size int) []byte {
	if l == nil || !IsPooled(size) {
		return make([]byte, size)
	}
	b, _ := pools[class(size)].Get().(*[]byte)
	if b == nil {
		b = new(make([]byte, Footprint(size)))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.taken = append(l.taken, b)
	return (*b)[:size:size]
}

// Take makes the buffers of another loan, which may be nil and has no other user, part of l.
func (l *Buffers) Take(other *Buffers) {
	if l != nil && other != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.taken, other.taken = append(l.taken, other.taken...), nil
	}
}

// Retain makes the loan last until one more call of Return.
func (l *Buffers) Retain() {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.extraRefs++
	}
}

// Release says that the caller has finished with all the buffers. It need not be
// called: a loan that is never returned is only garbage.
func (l *Buffers) Release() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.extraRefs--; l.extraRefs >= 0 {
		return
	} else if l.extraRefs < -1 {
		panic("a loan was returned more often than it was shared")
	}
	for _, b := range l.taken {
		clear((*b)[:256]) // so that whoever held on to it finds out in the first test
		pools[class(len(*b))].Put(b)
	}
	l.taken = nil
}
