// Package codec is the one binary encoding used for everything that Forkguard
// signs, hashes, sends or stores.
//
// A type describes its layout once, in a Code method that both writes and
// reads, so the two directions cannot drift apart. The encoding is canonical:
// whatever decodes encodes back to the same bytes.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"unsafe"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed data")

// A Value can be written and read. Code must not modify it while writing.
type Value interface{ Code(*Coder) }

// A Coder writes values to, or reads them from, a byte slice. After the first
// error, reading yields zero values.
type Coder struct {
	buf     []byte
	reading bool
	err     error
	room    []byte
	memory  int // that lists may still take
}

// Every operation codes a dozen values, so coders and their room are reused.
var coders = sync.Pool{New: func() any { return new(Coder) }}

func (c *Coder) release() {
	*c = Coder{room: c.room}
	coders.Put(c)
}

// Append appends the encoding of v to buf.
func Append(buf []byte, v Value) []byte {
	c := coders.Get().(*Coder)
	defer c.release()
	c.buf = buf
	v.Code(c)
	return c.buf
}

// Borrow calls use with prefix and the encoding of v, which it must not keep.
func Borrow(prefix []byte, v Value, use func([]byte)) { BorrowFunc(prefix, v.Code, use) }

// BorrowFunc is Borrow for a layout that code writes. Unlike a Value, that can stay on the caller's stack.
func BorrowFunc(prefix []byte, code func(*Coder), use func([]byte)) {
	c := coders.Get().(*Coder)
	defer c.release()
	c.buf = append(c.room[:0], prefix...)
	code(c)
	if use(c.buf); cap(c.buf) <= 1<<20 {
		c.room = c.buf
	}
}

// Encode returns the encoding of v.
func Encode(v Value) (data []byte) {
	Borrow(nil, v, func(b []byte) { data = append(make([]byte, 0, len(b)), b...) })
	return data
}

// Decode fills the zero value v from all of data. Byte slices in v alias data.
func Decode(data []byte, v Value) error {
	_, err := DecodeWithin(data, v, math.MaxInt)
	return err
}

// DecodeWithin is Decode for data from a peer that may not be given much memory.
// An element of a list can take a hundred times its bytes, so it fails once the
// lists take more than limit. It returns what they do take.
func DecodeWithin(data []byte, v Value, limit int) (memory int, err error) {
	c := coders.Get().(*Coder)
	defer c.release()
	c.buf, c.reading, c.memory = data, true, limit
	v.Code(c)
	err = c.Finish()
	return limit - c.memory, err
}

// Func adapts a function to a Value, for layouts that need no type.
type Func func(*Coder)

func (f Func) Code(c *Coder) { f(c) }

// Reading reports whether c decodes.
func (c *Coder) Reading() bool { return c.reading }

// More reports whether an optional last part follows: present while writing, and
// whether any data is left while reading.
func (c *Coder) More(present bool) bool {
	if c.reading {
		return len(c.buf) > 0
	}
	return present
}

// SkipRest ignores whatever is left to read, for an old layout whose last parts are of no more use.
func (c *Coder) SkipRest() {
	if c.reading {
		c.buf = nil
	}
}

// Mark codes whether a new layout follows, where the old one began with an integer or a boolean.
// It is two bytes that begin no integer, or nothing.
func (c *Coder) Mark(isNew *bool) {
	const mark = "\x80\x00"
	if c.reading {
		c.buf, *isNew = bytes.CutPrefix(c.buf, []byte(mark))
	} else if *isNew {
		c.buf = append(c.buf, mark...)
	}
}

// Flags codes a few booleans in one byte, the first in its lowest bit. So a
// layout that had one can get more, and its old data is still read.
func (c *Coder) Flags(flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	Uint(c, &bits)
	if !c.reading {
		return
	}
	if bits>>len(flags) != 0 {
		c.Fail("unknown flags")
	}
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}

// Fail rejects the data being read. It does nothing while writing.
func (c *Coder) Fail(why string) {
	if c.reading && c.err == nil {
		c.err, c.buf = fmt.Errorf("%w: %s", ErrMalformed, why), nil
	}
}

func (c *Coder) take(n uint64) []byte {
	if n > uint64(len(c.buf)) {
		c.Fail("truncated")
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

// Uint codes an unsigned integer as the shortest possible varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T) {
	switch {
	case !c.reading:
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
	case len(c.buf) > 0 && c.buf[0] < 0x80:
		*v, c.buf = T(c.buf[0]), c.buf[1:]
	default:
		x, n := binary.Uvarint(c.buf)
		if n <= 0 || c.buf[n-1] == 0 || uint64(T(x)) != x {
			c.Fail("bad integer")
			return
		}
		*v, c.buf = T(x), c.buf[n:]
	}
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int64](c *Coder, v *T) {
	u := uint64(*v<<1) ^ uint64(*v>>63)
	Uint(c, &u)
	if c.reading {
		*v = T(u>>1) ^ -T(u&1)
	}
}

// Bool codes one byte, 0 or 1.
func (c *Coder) Bool(v *bool) {
	switch {
	case !c.reading && *v:
		c.buf = append(c.buf, 1)
	case !c.reading:
		c.buf = append(c.buf, 0)
	case len(c.buf) > 0 && c.buf[0] <= 1:
		*v, c.buf = c.buf[0] == 1, c.buf[1:]
	default:
		*v = false
		c.Fail("bad boolean")
	}
}

// Fixed codes exactly len(v) bytes.
func (c *Coder) Fixed(v []byte) {
	if c.reading {
		copy(v, c.take(uint64(len(v))))
	} else {
		c.buf = append(c.buf, v...)
	}
}

// Bytes codes a length and that many bytes, at most limit.
func (c *Coder) Bytes(v *[]byte, limit int) {
	n := c.length(len(*v), limit)
	if !c.reading {
		c.buf = append(c.buf, *v...)
	} else if n > 0 {
		*v = c.take(n)
	}
}

// String is Bytes for a string.
func (c *Coder) String(v *string, limit int) {
	n := c.length(len(*v), limit)
	if c.reading {
		*v = string(c.take(n))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// length codes a count of things that take at least a byte each.
func (c *Coder) length(have, limit int) uint64 {
	n := uint64(have)
	Uint(c, &n)
	if c.reading && (n > uint64(limit) || n > uint64(len(c.buf))) {
		c.Fail("length out of range")
		return 0
	}
	return n
}

// Each codes a count, at most limit, and then each element with code.
func Each[T any](c *Coder, v *[]T, limit int, code func(*Coder, *T)) {
	n := c.length(len(*v), limit)
	if !c.reading {
		for i := range *v {
			code(c, &(*v)[i])
		}
		return
	}
	size := int(unsafe.Sizeof(*new(T)))
	c.memory -= int(n) * size
	if c.memory < 0 {
		c.Fail("it would take too much memory")
		return
	}
	if n > 0 {
		// Growing as elements arrive keeps a false count from costing memory.
		plausible := max(64, 2*len(c.buf)/max(size, 1))
		*v = make([]T, 0, min(int(n), plausible))
	}
	for i := uint64(0); i < n && c.err == nil; i++ {
		var zero T
		*v = append(*v, zero)
		code(c, &(*v)[i])
	}
}

// Arrays is List for elements that are Fixed. It moves them all at once.
func Arrays[T ~[16]byte | ~[32]byte](c *Coder, v *[]T, limit int) {
	n, size := int(c.length(len(*v), limit)), int(unsafe.Sizeof(*new(T)))
	if c.reading && n > 0 {
		if c.memory -= n * size; c.memory < 0 {
			c.Fail("it would take too much memory")
		}
		if n*size > len(c.buf) {
			c.Fail("truncated")
			return
		}
		*v = make([]T, n)
	}
	c.Fixed(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*v))), n*size))
}

// Pointer is a pointer to a T that is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// List is Each for elements that code themselves.
func List[T any, P Pointer[T]](c *Coder, v *[]T, limit int) {
	Each(c, v, limit, func(c *Coder, e *T) { P(e).Code(c) })
}

// Option codes whether *v is set, and then its value.
func Option[T any, P Pointer[T]](c *Coder, v **T) {
	set := *v != nil
	c.Bool(&set)
	if !set {
		return
	}
	if c.reading {
		*v = new(T)
	}
	P(*v).Code(c)
}
