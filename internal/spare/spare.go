// Package spare lends large buffers. A node passes on hundreds of megabytes a
// second, and if each block took new memory, the page faults and collections
// would stall every small request beside it.
package spare

import (
	"math/bits"
	"sync"
)

// Sizes are powers of two. Anything smaller or larger is left to the collector.
const leastBits, mostBits = 17, 23

var pools [mostBits + 1]sync.Pool

// A Loan is the buffers that one task has taken. The zero value is ready for
// use, and a nil one hands out memory that is never taken back.
type Loan struct {
	mu      sync.Mutex
	taken   []*[]byte
	sharers int // beside the first
}

// Lends reports whether a buffer of this size would be used again.
func Lends(size int) bool { return size > 1<<(leastBits-1) && size <= 1<<mostBits }

func class(size int) int { return bits.Len(uint(size - 1)) }

// Take returns size bytes, which may still hold what their last user left.
func (l *Loan) Take(size int) []byte {
	if l == nil || !Lends(size) {
		return make([]byte, size)
	}
	b, _ := pools[class(size)].Get().(*[]byte)
	if b == nil {
		b = new(make([]byte, 1<<class(size)))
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
	}
	for _, b := range l.taken {
		clear((*b)[:256]) // so that whoever held on to it finds out in the first test
		pools[class(len(*b))].Put(b)
	}
	l.taken = nil
}
