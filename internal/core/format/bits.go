package format

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Deltas are strings of bits that fill each byte from the low end. The last is padded with zeros.

// maxWidth is the most bits that are written or read at once.
const maxWidth = 56

type bitWriter struct {
	out  []byte
	bits uint64
	have int
}

func (w *bitWriter) grow(bits int) { w.out = slices.Grow(w.out, bits/8) }

func (w *bitWriter) put(value uint64, width int) {
	value &= 1<<width - 1
	w.bits |= value << w.have
	w.have += width
	if w.have >= 64 {
		w.out = binary.LittleEndian.AppendUint64(w.out, w.bits)
		w.have -= 64
		w.bits = value >> (width - w.have)
	}
}

// gamma writes the Elias gamma code of a number that is not 0, and has at most maxWidth+1 bits.
func (w *bitWriter) gamma(n uint64) {
	width := bits.Len64(n) - 1
	if 2*width < maxWidth {
		w.put((n<<1|1)<<width, 2*width+1)
		return
	}
	w.put(1<<width, width+1)
	w.put(n, width)
}

func (w *bitWriter) bytes() []byte {
	for ; w.have > 0; w.have -= min(w.have, 8) {
		w.out = append(w.out, byte(w.bits))
		w.bits >>= 8
	}
	return w.out
}

type bitReader struct {
	rest   []byte
	bits   uint64
	have   int
	failed bool
}

func (r *bitReader) fill() {
	for ; r.have <= maxWidth && len(r.rest) > 0; r.have += 8 {
		r.bits |= uint64(r.rest[0]) << r.have
		r.rest = r.rest[1:]
	}
}

// done reports whether only padding is left, or a number was cut short.
func (r *bitReader) done() bool { return r.failed || len(r.rest) == 0 && r.have < 8 && r.bits == 0 }

func (r *bitReader) take(width int) uint64 {
	if r.have < width {
		r.fill()
	}
	if r.have < width {
		r.failed = true
		return 0
	}
	value := r.bits & (1<<width - 1)
	r.bits >>= width
	r.have -= width
	return value
}

func (r *bitReader) gamma() uint64 {
	if width := bits.TrailingZeros64(r.bits); 2*width < r.have { // all of it is at hand
		low := r.bits >> (width + 1) & (1<<width - 1)
		r.bits >>= 2*width + 1
		r.have -= 2*width + 1
		return 1<<width | low
	}
	r.fill()
	width := bits.TrailingZeros64(r.bits)
	if width > maxWidth {
		r.failed = true
		return 0
	}
	r.take(width + 1)
	return 1<<width | r.take(width)
}

// A risingWriter writes numbers in rising order, with any other bits between them.
type risingWriter struct {
	bitWriter
	least uint64
}

func (w *risingWriter) next(n uint64) {
	w.gamma(n - w.least + 1)
	w.least = n + 1
}

type risingReader struct {
	bitReader
	least uint64
}

func newRisingReader(data []byte) *risingReader {
	return &risingReader{bitReader: bitReader{rest: data}}
}

func (r *risingReader) next() uint64 {
	if r.least += r.gamma(); r.failed || r.least > MaxHistory {
		r.failed = true
		return 0
	}
	return r.least - 1
}
