package tree

import (
	"bytes"
	"errors"
	"sync"

	"forkguard.dev/forkguard/internal/format"
)

// Witness returns the parts of the hashed trie n that w has looked at since
// Record, with hashes for the rest. Each node is its kind and then:
//
//	stub     its hash
//	branch   its two children
//	pack     a count, a length, and for each leaf a tag, a length and a value
//	leaf     its tag; the value's hash if closed, or else a length and the
//	         value; and its trie if it is a directory
//
// It is empty if w has not looked at n at all.
func (w *Walk) Witness(n *Node) []byte {
	if n == nil || w.seen.get(n).node == nil {
		return nil
	}
	room := witnessRoom.Get().(*[]byte)
	defer witnessRoom.Put(room)
	*room = w.appendWitness((*room)[:0], n)
	return bytes.Clone(*room)
}

var witnessRoom = sync.Pool{New: func() any { return new([]byte) }}

func (w *Walk) appendWitness(b []byte, n *Node) []byte {
	if n == nil {
		return append(b, byte(kindEmpty))
	}
	v := w.seen.get(n)
	switch {
	case n.kind == kindPack && v.whole:
		return appendValue(append(b, byte(kindPack), n.weight), n.data)
	case v.inside == nil:
		return append(append(b, byte(kindStub)), n.hash[:]...)
	case v.inside != n:
		return w.appendWitness(b, v.inside)
	case n.kind == kindBranch:
		return w.appendWitness(w.appendWitness(append(b, byte(kindBranch)), n.child[0]), n.child[1])
	case w.seen.get(n.valued()).whole:
		b = appendValue(append(append(b, byte(n.kind)), n.tag[:]...), n.data)
	default:
		value := n.valueHash()
		b = append(append(append(b, byte(n.kind|flagClosed)), n.tag[:]...), value[:]...)
	}
	if n.IsDir() {
		b = w.appendWitness(b, n.child[0])
	}
	return b
}

// ErrWitness means that a witness is malformed, or is of another trie.
var ErrWitness = errors.New("the proof does not match the hash tree")

// maxNodes bounds the memory that one witness can take.
const maxNodes = 1 << 21

// A Parser turns witnesses into tries, in memory that it reuses.
type Parser struct {
	nodes slab
	first []Node // the slab that is kept
	count int
	rest  []byte
	bad   bool
}

var parsers = sync.Pool{New: func() any {
	first := make([]Node, 0, 4096)
	return &Parser{nodes: first, first: first}
}}

// NewParser returns a parser. Its tries are good until Release.
func NewParser() *Parser { return parsers.Get().(*Parser) }

// Release ends the life of every node that p returned.
func (p *Parser) Release() {
	if cap(p.nodes) == cap(p.first) {
		clear(p.nodes)
	} else {
		clear(p.first[:cap(p.first)])
	}
	*p = Parser{nodes: p.first, first: p.first}
	parsers.Put(p)
}

// Parse returns the trie in a witness, provided that its hash is root. An empty
// witness shows nothing. Values alias the witness.
func (p *Parser) Parse(witness []byte, root format.Hash) (*Node, error) {
	if len(witness) == 0 {
		return Stub(root, nil), nil
	}
	p.rest, p.bad = witness, false
	n := p.parse(0, 0)
	if p.bad || len(p.rest) > 0 || *n.sum(false) != root {
		return nil, ErrWitness
	}
	return n, nil
}

func (p *Parser) take(size int) []byte {
	if len(p.rest) < size {
		p.bad = true
		return make([]byte, size)
	}
	b := p.rest[:size:size]
	p.rest = p.rest[size:]
	return b
}

func (p *Parser) value() []byte {
	value, rest, ok := cutValue(p.rest)
	p.rest, p.bad = rest, p.bad || !ok
	return value
}

func (p *Parser) parse(depth, nesting int) *Node {
	k := kind(p.take(1)[0])
	if p.count++; p.count > maxNodes || nesting > format.MaxDepth+1 {
		p.bad = true
	}
	if p.bad || k == kindEmpty {
		return nil
	}
	if k == kindPack {
		return p.parsePack(depth)
	}
	n := p.nodes.new()
	n.kind, n.weight = k, heavy
	switch {
	case k == kindStub:
		// Zeros stand for the empty trie, and a stub must not pass for that.
		n.hash, n.hashed = format.Hash(p.take(len(n.hash))), true
		p.bad = p.bad || n.hash == emptyHash
	case k == kindBranch && depth < tagBits:
		n.child[0] = p.parse(depth+1, nesting)
		n.child[1] = p.parse(depth+1, nesting)
	case k&^(flagDir|flagClosed) == kindLeaf:
		n.tag = format.Tag(p.take(len(n.tag)))
		if k&flagClosed != 0 {
			n.data = p.take(len(n.hash))
		} else {
			n.data = p.value()
		}
		if n.IsDir() {
			n.child[0] = p.parse(0, nesting+1)
		}
	default:
		p.bad = true
	}
	return n
}

func (p *Parser) parsePack(depth int) *Node {
	count, data := int(p.take(1)[0]), p.value()
	var leaves [heavy]*Node
	ok := count >= 2 && count < heavy
	for i := 0; ok && i < count; i++ {
		leaves[i] = p.nodes.new()
		data, ok = cutLeaf(data, leaves[i])
	}
	ok = ok && len(data) == 0
	for i := 1; ok && i < count; i++ {
		// Sorted, and alike down to this depth, or build could not part them.
		a, b := &leaves[i-1].tag, &leaves[i].tag
		ok = bytes.Compare(a[:], b[:]) < 0 && sharedBits(a, b) >= depth
		p.count += sharedBits(a, b) - depth + 2
	}
	if p.bad = p.bad || !ok; p.bad {
		return nil
	}
	return p.nodes.build(leaves[:count], depth)
}

func sharedBits(a, b *format.Tag) (n int) {
	for n < tagBits && a[n/8] == b[n/8] {
		n += 8
	}
	for n < tagBits && bit(a, n) == bit(b, n) {
		n++
	}
	return n
}
