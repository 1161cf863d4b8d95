package disks

import (
	"errors"
	"iter"
	"slices"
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

// All lists the blocks, those of newer packs first. It may miss some that Tidy moves meanwhile.
func (s *Set) All() iter.Seq[pack.Info] { return pack.Chain(s.Lists()) }

// Lists is All with a list for each pack. The disks take turns.
func (s *Set) Lists() (all []pack.List) {
	type aged struct {
		pack.List
		age int
	}
	var lists []aged
	for _, m := range s.working() {
		for age, list := range m.Lists() {
			lists = append(lists, aged{m.untilLost(list), age})
		}
	}
	slices.SortStableFunc(lists, func(a, b aged) int { return a.age - b.age })
	for _, list := range lists {
		all = append(all, list.List)
	}
	return all
}

func (m *member) untilLost(list pack.List) pack.List {
	return func(isWanted func(format.Hash) bool) iter.Seq[pack.Info] {
		if m.isLost() {
			return func(func(pack.Info) bool) {}
		}
		return list(isWanted)
	}
}
