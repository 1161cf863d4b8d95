package gc

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
)

// candidates are the blocks on this node that nobody has used lately. Marking
// those, and not listing all that is live anywhere, takes about 5 bytes for each
// local block. Hashes that share their first six bytes are all kept if one is live.
type candidates struct {
	// By a hash's first two bytes. One list would need a large new piece of the
	// heap each time it grew.
	lists [1 << 16]struct {
		next  []uint32 // the four bytes after those
		first int      // its place among all
	}
	count int
	live  []atomic.Uint32 // a bit for each place
}

func split(h format.Hash) (list uint16, next uint32) {
	return binary.BigEndian.Uint16(h[:]), binary.BigEndian.Uint32(h[2:])
}

func (s *candidates) add(h format.Hash) {
	i, next := split(h)
	l := &s.lists[i]
	if len(l.next) == cap(l.next) { // append would double it
		l.next = append(make([]uint32, 0, len(l.next)+len(l.next)/4+2), l.next...)
	}
	l.next = append(l.next, next)
}

// close ends the adding. The other methods may then be called concurrently.
func (s *candidates) close() {
	for i := range s.lists {
		l := &s.lists[i]
		slices.Sort(l.next)
		l.next, l.first = slices.Compact(l.next), s.count
		s.count += len(l.next)
	}
	s.live = make([]atomic.Uint32, s.count/32+1)
}

func (s *candidates) place(h format.Hash) (int, bool) {
	i, next := split(h)
	at, found := slices.BinarySearch(s.lists[i].next, next)
	return s.lists[i].first + at, found
}

func (s *candidates) mark(hs []format.Hash) error {
	for _, h := range hs {
		if at, found := s.place(h); found {
			s.live[at/32].Or(1 << (at % 32))
		}
	}
	return nil
}

// isLive reports whether h was marked, or was never a suspect.
func (s *candidates) isLive(h format.Hash) bool {
	at, found := s.place(h)
	return !found || s.live[at/32].Load()&(1<<(at%32)) != 0
}

func (s *candidates) unmarked() int {
	n := s.count
	for i := range s.live {
		n -= bits.OnesCount32(s.live[i].Load())
	}
	return n
}
