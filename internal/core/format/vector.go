package format

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
)

// A Vector holds the length of each protected directory's chain, the number of
// declarations, and then the counter of each device's latest counted structure.
// Missing slots are zero, and the last slot never is.
type Vector []uint32

// A Slot is a place in the vector.
type Slot uint32

// Slot returns the device's place in the vector.
func (d DeviceID) Slot() Slot { return DeclarationsSlot + 1 + Slot(d) }

// Slot returns a protected directory's place in the vector.
func (r *Rule) Slot() Slot { return Slot(r.Chain - 1) }

// At returns the counter in a slot.
func (v Vector) At(s Slot) uint32 {
	if int(s) < len(v) {
		return v[s]
	}
	return 0
}

// Add raises a counter by n, which is not zero, in place.
func (v *Vector) Add(s Slot, n uint32) {
	if short := int(s) + 1 - len(*v); short > 0 {
		*v = append(*v, make(Vector, short)...)
	}
	(*v)[s] += n
}

// Covers reports whether no counter of old is higher than in v.
func (v Vector) Covers(old Vector) bool {
	for s, n := range old {
		if n > v.At(Slot(s)) {
			return false
		}
	}
	return true
}

// Hash returns the hash that a header holds.
func (v Vector) Hash() Hash {
	h := sha256.New()
	h.Write([]byte{byte(DomainVector)})
	var buf [1024]byte
	for part := range slices.Chunk(v, len(buf)/4) {
		for i, n := range part {
			binary.LittleEndian.PutUint32(buf[4*i:], n)
		}
		h.Write(buf[:4*len(part)])
	}
	return Hash(h.Sum(nil))
}

// VectorDelta says how much each counter rose. For each one that did, it holds
// two Elias gamma codes: the distance from the last such slot, and the rise.
// That is two or three bits a device when all are busy, and nothing for one
// that was idle. Bits fill each byte from the low end; the last is padded
// with zeros.
type VectorDelta []byte

// MaxDelta bounds the size of a Delta.
const MaxDelta = 9 * MaxDevices

// VectorDelta returns what leads from the zero vector to v.
func (v Vector) Delta() VectorDelta {
	var (
		out     VectorDelta
		pending uint64
		used    int
	)
	put := func(value uint64, width int) {
		pending, used = pending|value<<used, used+width
		for ; used >= 8; used -= 8 {
			out, pending = append(out, byte(pending)), pending>>8
		}
	}
	gamma := func(n uint32) {
		width := bits.Len32(n) - 1
		put(1<<width, width+1)
		put(uint64(n)&^(1<<width), width)
	}
	last := -1
	for s, n := range v {
		if n > 0 {
			gamma(uint32(s - last))
			gamma(n)
			last = s
		}
	}
	put(0, 7)
	return out
}

var errDelta = errors.New("malformed vector delta")

// Plus returns a new vector: v with each counter raised as d says.
func (v Vector) Plus(d VectorDelta) (Vector, error) {
	v = slices.Clone(v)
	r := bitReader{rest: d}
	for slot := int64(-1); !r.done(); {
		gap, rise := r.gamma(), r.gamma()
		slot += int64(gap)
		if gap == 0 || rise == 0 || slot >= int64(DeviceID(MaxDevices).Slot()) || v.At(Slot(slot)) > math.MaxUint32-rise {
			return nil, errDelta
		}
		v.Add(Slot(slot), rise)
	}
	return v, nil
}

// Rise returns how much one counter rose. It reads no further than that slot.
func (d VectorDelta) Rise(s Slot) uint32 {
	r := bitReader{rest: d}
	for slot := int64(-1); !r.done() && slot < int64(s); {
		gap := r.gamma()
		rise := r.gamma()
		slot += int64(gap)
		if gap == 0 {
			break
		}
		if slot == int64(s) {
			return rise
		}
	}
	return 0
}

type bitReader struct {
	rest []byte
	bits uint64
	have int
}

func (r *bitReader) fill() {
	for ; r.have <= 56 && len(r.rest) > 0; r.have += 8 {
		r.bits, r.rest = r.bits|uint64(r.rest[0])<<r.have, r.rest[1:]
	}
}

// done reports whether only padding is left.
func (r *bitReader) done() bool { return len(r.rest) == 0 && r.have < 8 && r.bits == 0 }

// gamma returns the next number, or 0 if there is none.
func (r *bitReader) gamma() uint32 {
	r.fill()
	width := bits.TrailingZeros64(r.bits)
	if width > 31 {
		return 0
	}
	r.bits, r.have = r.bits>>(width+1), r.have-width-1
	if r.have < width {
		if r.fill(); r.have < width {
			return 0
		}
	}
	n := uint32(1<<width | r.bits&(1<<width-1))
	r.bits, r.have = r.bits>>width, r.have-width
	return n
}
