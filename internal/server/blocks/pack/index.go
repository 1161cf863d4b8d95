package pack

import (
	"hash/maphash"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// A place is where a record starts. Packs are numbered from 1, so the zero
// place means nowhere.
type place struct{ pack, offset uint32 }

// An entry takes 20 bytes and holds no pointer.
type entry struct {
	high, low uint32 // of the fingerprint
	at        place
	used      tick
}

func (e *entry) fingerprint() uint64 { return uint64(e.high)<<32 | uint64(e.low) }

// An index maps names to places. It keeps 80 bits of each name, 16 to choose a
// bucket and 64 to sort it, under secret seeds so that nobody can aim at a
// collision. One by chance costs one copy of one block: reads check the name.
type index struct {
	seeds   [2]maphash.Seed
	locks   [256]sync.Mutex
	buckets [1 << 16][]entry
}

func newIndex() *index {
	return &index{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
}

// update calls change with the entry for h, which is nowhere if there is none,
// and keeps what change makes of it. It returns the entry as it was.
func (x *index) update(h format.Hash, change func(*place, *tick)) entry {
	n, key := uint16(maphash.Bytes(x.seeds[0], h[:])), maphash.Bytes(x.seeds[1], h[:])
	lock := &x.locks[uint8(n)]
	lock.Lock()
	defer lock.Unlock()

	bucket := x.buckets[n]
	i := search(bucket, key)
	if i < len(bucket) && bucket[i].fingerprint() == key {
		was := bucket[i]
		if change(&bucket[i].at, &bucket[i].used); bucket[i].at == (place{}) {
			x.buckets[n] = slices.Delete(bucket, i, i+1)
		}
		return was
	}
	e := entry{high: uint32(key >> 32), low: uint32(key)}
	if change(&e.at, &e.used); e.at != (place{}) {
		if len(bucket) == cap(bucket) { // append would double it
			bucket = append(make([]entry, 0, len(bucket)+len(bucket)/8+4), bucket...)
		}
		x.buckets[n] = slices.Insert(bucket, i, e)
	}
	return entry{}
}

// search returns where a fingerprint is or belongs. They are spread evenly, so that is a few entries from
// where its value says. A binary search would miss the processor's cache at each step.
func search(bucket []entry, key uint64) int {
	i := int(key >> 32 * uint64(len(bucket)) >> 32)
	for i < len(bucket) && bucket[i].fingerprint() < key {
		i++
	}
	for i > 0 && bucket[i-1].fingerprint() >= key {
		i--
	}
	return i
}

func (x *index) get(h format.Hash) entry { return x.update(h, func(*place, *tick) {}) }
