package format

import "math/bits"

// Deltas are strings of bits that fill each byte from the low end. The last is padded with zeros.

// maxWidth is the most bits that are written or read at once.
const maxWidth = 56

type bitWriter struct {
	out  []byte
	bits uint64
	have int
}

func (w *bitWriter) put(value uint64, width int) {
	w.bits |= value & (1<<width - 1) << w.have
	for w.have += width; w.have >= 8; w.have -= 8 {
		w.out = append(w.out, byte(w.bits))
		w.bits >>= 8
	}
}

// gamma writes the Elias gamma code of a number that is not 0, and has at most maxWidth+1 bits.
func (w *bitWriter) gamma(n uint64) {
	width := bits.Len64(n) - 1
	w.put(1<<width, width+1)
	w.put(n, width)
}

func (w *bitWriter) bytes() []byte {
	w.put(0, 7)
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
	if r.fill(); r.have < width {
		r.failed = true
		return 0
	}
	value := r.bits & (1<<width - 1)
	r.bits >>= width
	r.have -= width
	return value
}

func (r *bitReader) gamma() uint64 {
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
