package format

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
)

// A Vector holds the length of each protected directory's chain, the number of declarations, and then the
// counter of each device's latest counted structure. Missing slots are zero. A copy is a snapshot.
type Vector struct{ tree *page[uint32] }

// VectorOf returns the vector whose first slots hold some counters.
func VectorOf(counters ...uint32) Vector {
	all := newSweep[uint32](nil)
	for s, n := range counters {
		if n > 0 {
			*all.cell(uint64(s)) = n
		}
	}
	return Vector{all.finish()}
}

// A Slot is a place in the vector.
type Slot uint32

// Slot returns the device's place in the vector.
func (d DeviceID) Slot() Slot { return DeclarationsSlot + 1 + Slot(d) }

// Slot returns a protected directory's place in the vector.
func (r *Rule) Slot() Slot { return Slot(r.Chain - 1) }

// At returns the counter in a slot.
func (v Vector) At(s Slot) uint32 { return v.tree.at(uint64(s)) }

// Add raises a counter. Copies of v stay as they are.
func (v *Vector) Add(s Slot, n uint32) { v.tree = v.tree.set(nil, uint64(s), v.At(s)+n) }

// All yields the counters that are not zero, in order.
func (v Vector) All() iter.Seq2[Slot, uint32] { return v.Since(Vector{}) }

// Since yields the counters that are neither zero nor as in old, in order.
func (v Vector) Since(old Vector) iter.Seq2[Slot, uint32] {
	return func(yield func(Slot, uint32) bool) {
		v.tree.walk(old.tree, func(s uint64, n uint32) bool { return yield(Slot(s), n) })
	}
}

// Len returns one more than the last slot that is not zero.
func (v Vector) Len() (n int) {
	for s := range v.All() {
		n = int(s) + 1
	}
	return n
}

// Covers reports whether no counter of old is higher than in v.
func (v Vector) Covers(old Vector) bool {
	for s, n := range old.Since(v) {
		if n > v.At(s) {
			return false
		}
	}
	return true
}

// Hash returns the hash that a header with pins holds. Header.HasVector knows both forms.
func (v Vector) Hash() Hash { return v.tree.hash() }

// FlatHash returns the hash that a header from before pins holds.
func (v Vector) FlatHash() Hash {
	data := make([]byte, 4*v.Len())
	for s, n := range v.All() {
		binary.LittleEndian.PutUint32(data[4*s:], n)
	}
	return Sum(DomainVector, data)
}

// VectorDelta says how much each counter rose. For each one that did, it holds
// two Elias gamma codes: the distance from the last such slot, and the rise.
// That is two or three bits a device when all are busy, and nothing for one that was idle.
type VectorDelta []byte

// MaxDelta bounds the size of a Delta.
const MaxDelta = 9 * MaxDevices

// Delta returns what leads from the zero vector to v.
func (v Vector) Delta() VectorDelta { return v.DeltaFrom(Vector{}) }

// DeltaFrom returns what leads to v from a vector that it covers.
func (v Vector) DeltaFrom(old Vector) VectorDelta {
	var w risingWriter
	v.tree.walk(old.tree, func(slot uint64, n uint32) bool {
		w.next(slot)
		w.gamma(uint64(n - old.tree.at(slot)))
		return true
	})
	return w.bytes()
}

var errDelta = errors.New("malformed vector delta")

// Plus returns a new vector: v with each counter raised as d says.
func (v Vector) Plus(d VectorDelta) (Vector, error) {
	if len(d) == 0 {
		return v, nil
	}
	all := newSweep(v.tree)
	for r := newRisingReader(d); !r.done(); {
		slot := r.next()
		counter := all.cell(slot)
		n := uint64(*counter) + r.gamma()
		if r.failed || slot >= uint64(DeviceID(MaxDevices).Slot()) || n > math.MaxUint32 {
			return Vector{}, errDelta
		}
		*counter = uint32(n)
	}
	return Vector{all.finish()}, nil
}

// Rise returns how much one counter rose. It reads no further than that slot.
func (d VectorDelta) Rise(s Slot) uint32 {
	for r := newRisingReader(d); !r.done() && r.least <= uint64(s); {
		if slot, rise := r.next(), r.gamma(); slot == uint64(s) && !r.failed {
			return uint32(rise)
		}
	}
	return 0
}
