package pack

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
)

// Ranges is the number of equal parts into which names fall. Two stores must agree on it to compare their sums.
const Ranges = 3 << 17

// A Range is one of those parts.
type Range uint32

// RangeOf returns the one that a name is in.
func RangeOf(h format.Hash) Range {
	r, _ := bits.Mul64(binary.BigEndian.Uint64(h[:]), Ranges)
	return Range(r)
}

// Name returns one that is in the middle of r.
func (r Range) Name() (h format.Hash) {
	start, _ := bits.Div64(uint64(r), 1<<63, Ranges)
	binary.BigEndian.PutUint64(h[:], start)
	return h
}

// A Sum stands for the names in a range, and is 0 for none. Sums are equal by chance only once in 2^56.
// But they have no key, so somebody who chooses many blocks, and which stores lack them, can make two equal.
type Sum uint64

// Blocks returns how many the sum is of. It errs low from 256 on.
func (s Sum) Blocks() int { return max(int(uint8(s)), int(min(s, 1))) }

// sums are kept up as blocks come and go.
type sums [Ranges]atomic.Uint64

// add takes a sign of 1 or -1. The lowest bits count the blocks.
func (s *sums) add(h format.Hash, sign int64) {
	s[RangeOf(h)].Add(uint64(sign) * (binary.BigEndian.Uint64(h[8:])<<8 | 1))
}

// Sum returns that of the blocks that Has reports in a range.
func (s *Store) Sum(r Range) Sum { return Sum(s.sums[r].Load()) }

// ClaimsAll reports whether Claim would now confirm every block that was here before the call, and still is.
func (s *Store) ClaimsAll() bool {
	for range s.unreadable.Range {
		return false
	}
	for _, f := range s.allFiles() {
		if f.sync(f.length()) != nil {
			return false
		}
	}
	return true
}
