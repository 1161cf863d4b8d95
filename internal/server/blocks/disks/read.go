package disks

import (
	"errors"
	"iter"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// Get returns a block from any disk that has a good copy.
func (s *Set) Get(h format.Hash) ([]byte, error) { return s.GetIn(h, nil) }

// GetIn is Get that takes the memory from loan.
func (s *Set) GetIn(h format.Hash, loan *bufpool.Buffers) ([]byte, error) {
	worst := pack.ErrAbsent
	for _, m := range s.working() {
		block, err := m.GetIn(h, loan)
		if err == nil {
			return block, nil
		}
		if err != pack.ErrAbsent && (worst == pack.ErrAbsent || errors.Is(worst, pack.ErrDamaged)) {
			worst = err
		}
	}
	return nil, worst
}

// Excerpt reads a run of a block's segments, if some disk has them right.
func (s *Set) Excerpt(h format.Hash, run format.SegmentRun, loan *bufpool.Buffers) (format.Excerpt, bool) {
	for _, m := range s.working() {
		if excerpt, ok := m.Excerpt(h, run, loan); ok {
			return excerpt, true
		}
	}
	return format.Excerpt{}, false
}

// Size returns that of a block, or 0 if no disk can tell.
func (s *Set) Size(h format.Hash) uint32 {
	for _, m := range s.working() {
		if size := m.Size(h); size > 0 {
			return size
		}
	}
	return 0
}

// Has reports whether h is here, though perhaps not yet durably.
func (s *Set) Has(h format.Hash) bool {
	for _, m := range s.working() {
		if m.Has(h) {
			return true
		}
	}
	return false
}

// Claim reports whether h is durably here, and notes the use on every copy.
func (s *Set) Claim(h format.Hash, used time.Time) (isHere bool) {
	for _, m := range s.working() {
		isHere = m.Claim(h, used) || isHere
	}
	return isHere
}

// ClaimsAll reports whether Claim would now confirm every block that was here before the call, and still is.
func (s *Set) ClaimsAll() bool {
	for _, m := range s.working() {
		if !m.ClaimsAll() {
			return false
		}
	}
	return true
}

// Sum returns that of a range. A block that is on two disks counts twice, which only costs questions until Tidy.
func (s *Set) Sum(r pack.Range) (sum pack.Sum) {
	for _, m := range s.working() {
		sum += m.Sum(r)
	}
	return sum
}

// All lists each disk's blocks in turn.
func (s *Set) All() iter.Seq[pack.Info] { return s.Some(func(format.Hash) bool { return true }) }

// Some is All for the names that are wanted. It also asks about some that are no longer here.
func (s *Set) Some(isWanted func(format.Hash) bool) iter.Seq[pack.Info] {
	return func(yield func(pack.Info) bool) {
		for _, m := range s.working() {
			for info := range m.Some(isWanted) {
				if m.isLost() {
					break
				}
				if !yield(info) {
					return
				}
			}
		}
	}
}
