// Package spare lends large buffers. A node passes on hundreds of megabytes a
// second, and if each block took new memory, the page faults and collections
// would stall every small request beside it.
package spare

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

// A Loan is the buffers that one task has taken. The zero value is ready for
// use, and a nil one hands out memory that is never taken back.
type Loan struct {
	mu      sync.Mutex
	taken   []*[]byte
	sharers int // beside the first
}

// Lends reports whether a buffer of this size would be used again.
func Lends(size int) bool { return size > 1<<(leastBits-1) && size <= 1<<mostBits+slack }

// Footprint returns the memory that taking size bytes may hold.
func Footprint(size int) int {
	if !Lends(size) {
		return size
	}
	return 1<<class(size) + slack
}

func class(size int) int { return max(bits.Len(uint(size-slack-1)), leastBits) }

// Take returns size bytes, which may still hold what their last user left.
func (l *Loan) Take(size int) []byte {
	if l == nil || !Lends(size) {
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

// Share makes the loan last until one more call of Return.
func (l *Loan) Share() {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sharers++
	}
}

// Return says that the caller has finished with all the buffers. It need not be
// called: a loan that is never returned is only garbage.
func (l *Loan) Return() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sharers--; l.sharers >= 0 {
		return
	} else if l.sharers < -1 {
		panic("a loan was returned more often than it was shared")
	}
	for _, b := range l.taken {
		clear((*b)[:256]) // so that whoever held on to it finds out in the first test
		pools[class(len(*b))].Put(b)
	}
	l.taken = nil
}
