package format

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A table of a point's multiples turns a product into a few dozen additions. The libraries' own tables are made for
// secrets: they read every entry for each product, and so are kept narrow. These look up only what they add. Their
// time depends on the scalar, so they are for checking signatures and must never be given a secret.
// journal/doing-less.md has the numbers.

// multiples holds, for each byte i of a scalar, 1 to 2^(width-1) times 256^i times a point.
type multiples struct {
	width   int // of a digit: 4 or 8 bits
	addends []addend
}

// An addend is a point in the form that is cheapest to add.
type addend struct{ yPlusX, yMinusX, xy2d field.Element }

const scalarBytes = 32

// baseMultiples takes 480 KB, for the whole process.
var baseMultiples = sync.OnceValue(func() *multiples { return newMultiples(edwards25519.NewGeneratorPoint(), 8) })

// twiceD is twice the curve's constant, which is -121665/121666.
var twiceD = sync.OnceValue(func() *field.Element {
	d := new(field.Element).One()
	d.Invert(d.Mult32(d, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
})

func newMultiples(p *edwards25519.Point, width int) *multiples {
	perByte := 1 << (width - 1)
	m := &multiples{width, make([]addend, scalarBytes*perByte)}
	zs := make([]field.Element, len(m.addends))
	first := *p
	for i := range scalarBytes {
		multiple := first
		for j := i * perByte; j < (i+1)*perByte; j++ {
			if j > i*perByte {
				multiple.Add(&multiple, &first)
			}
			x, y, z, t := multiple.ExtendedCoordinates()
			m.addends[j].yPlusX.Add(y, x)
			m.addends[j].yMinusX.Subtract(y, x)
			m.addends[j].xy2d.Multiply(t, twiceD())
			zs[j] = *z
		}
		first = multiple
		for range 8 - (width - 1) {
			first.Double(&first)
		}
	}
	invertAll(zs)
	for j := range m.addends {
		a := &m.addends[j]
		a.yPlusX.Multiply(&a.yPlusX, &zs[j])
		a.yMinusX.Multiply(&a.yMinusX, &zs[j])
		a.xy2d.Multiply(&a.xy2d, &zs[j])
	}
	return m
}

// invertAll inverts elements, of which none is zero, at the cost of one inversion.
func invertAll(elements []field.Element) {
	before := make([]field.Element, 0, 4) // the product of those before each
	product := new(field.Element).One()
	for i := range elements {
		before = append(before, *product)
		product.Multiply(product, &elements[i])
	}
	product.Invert(product)
	for i := len(elements) - 1; i >= 0; i-- {
		element := elements[i]
		elements[i].Multiply(product, &before[i])
		product.Multiply(product, &element)
	}
}

// A pointSum is a point in extended coordinates.
type pointSum struct{ x, y, z, t field.Element }

// difference returns [s]B - [k]A, where key has the multiples of A for digits of four bits.
func difference(s, k *edwards25519.Scalar, key *multiples) (p pointSum) {
	p.y.One()
	p.z.One()
	digits := signedDigits(k, key.width)
	for i := range scalarBytes {
		p.add(key, i, -digits[2*i+1])
	}
	for range key.width {
		p.double()
	}
	for i := range scalarBytes {
		p.add(key, i, -digits[2*i])
	}
	base := baseMultiples()
	digits = signedDigits(s, base.width)
	for i := range scalarBytes {
		p.add(base, i, digits[i])
	}
	return p
}

// signedDigits returns those of a scalar, lowest first, each from -2^(width-1) to 2^(width-1) - 1.
// Nothing is carried out of the last, since a scalar is below 2^253.
func signedDigits(s *edwards25519.Scalar, width int) (digits [2 * scalarBytes]int) {
	bytes, carry := s.Bytes(), 0
	for i := range 8 * scalarBytes / width {
		digit := int(bytes[i*width/8])>>(i*width%8)&(1<<width-1) + carry
		carry = (digit + 1<<(width-1)) >> width
		digits[i] = digit - carry<<width
	}
	return digits
}

// add adds digit times 256^i times a table's point, as in RFC 8032, section 5.1.4. That holds for any two points.
func (p *pointSum) add(m *multiples, i, digit int) {
	if digit == 0 {
		return
	}
	q := &m.addends[i<<(m.width-1)+max(digit, -digit)-1]
	yPlusX, yMinusX := &q.yPlusX, &q.yMinusX
	if digit < 0 {
		yPlusX, yMinusX = yMinusX, yPlusX
	}
	var a, b, c, d, e, f, g, h field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), yMinusX)
	b.Multiply(b.Add(&p.y, &p.x), yPlusX)
	c.Multiply(&p.t, &q.xy2d)
	d.Add(&p.z, &p.z)
	e.Subtract(&b, &a)
	f.Subtract(&d, &c)
	g.Add(&d, &c)
	h.Add(&b, &a)
	if digit < 0 {
		p.complete(&e, &g, &f, &h)
	} else {
		p.complete(&e, &f, &g, &h)
	}
}

// double is from the same section.
func (p *pointSum) double() {
	var a, b, c, e, f, g, h field.Element
	a.Square(&p.x)
	b.Square(&p.y)
	c.Square(&p.z)
	c.Add(&c, &c)
	h.Add(&a, &b)
	e.Square(e.Add(&p.x, &p.y))
	e.Subtract(&h, &e)
	g.Subtract(&a, &b)
	f.Add(&c, &g)
	p.complete(&e, &f, &g, &h)
}

func (p *pointSum) complete(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.t.Multiply(e, h)
	p.z.Multiply(f, g)
}

// encode is given the inverse of p.z.
func (p *pointSum) encode(inverse *field.Element) [32]byte {
	var x, y field.Element
	encoded := [32]byte(y.Multiply(&p.y, inverse).Bytes())
	encoded[31] |= byte(x.Multiply(&p.x, inverse).IsNegative() << 7)
	return encoded
}
