package merkle

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// Witness returns the parts of the hashed trie n that w has looked at since
// Record, with hashes for the rest. Each node is its kind and then:
//
//	stub     its hash
//	branch   its two children
//	leaf     its tag; the value's hash if closed, or else a length and the
//	         value; and its trie if it is a directory
//
// It is empty if w has not looked at n at all.
func (w *Walk) Witness(n *Node) []byte {
	buf := buffers.Get().(*[]byte)
	*buf = w.AppendWitness((*buf)[:0], n)
	if cap(*buf) > maxPooled {
		return *buf
	}
	defer buffers.Put(buf)
	return append([]byte(nil), *buf...)
}

// maxPooled is the largest buffer that is used again. There can be one for each core.
const maxPooled = 2 << 20

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// AppendWitness appends what Witness returns to b.
func (w *Walk) AppendWitness(b []byte, n *Node) []byte {
	if n = w.Opened(n); n == nil || !n.seen && !n.isFollowed() {
		return b
	}
	return n.appendSeen(b)
}

func (n *Node) appendSeen(b []byte) []byte {
	switch {
	case n != nil && n.isFollowed():
		return n.appendRun(b)
	case n == nil || !n.seen:
		return appendShut(b, n.sum())
	case n.kind == kindBranch:
		return n.child[1].appendSeen(n.child[0].appendSeen(append(b, byte(kindBranch))))
	case n.valued().whole:
		b = append(append(b, byte(n.kind)), n.tag[:]...)
		b = append(binary.AppendUvarint(b, uint64(len(n.data))), n.data...)
	default:
		value := n.ValueHash()
		b = append(append(append(b, byte(n.kind|flagClosed)), n.tag[:]...), value[:]...)
	}
	if n.IsDir() {
		b = n.child[0].appendSeen(b)
	}
	return b
}

func appendShut(b []byte, h *format.Hash) []byte {
	if isEmpty(h) {
		return append(b, byte(kindEmpty))
	}
	return append(append(b, byte(kindStub)), h[:]...)
}

// ErrWitness means that a witness is malformed, or is of another trie.
var ErrWitness = errors.New("the proof does not match the hash tree")

// maxNodes bounds the memory that one witness can take.
const maxNodes = 1 << 21

// maxValue is more than any entry takes. It bounds what answers copy out.
const maxValue = 16 << 10

// A Parser turns witnesses into tries, in memory that it reuses.
type Parser struct {
	arena *Arena
	count int
	rest  []byte
	bad   bool
}

// NewParser returns a parser. Its tries are good until Release.
func NewParser() *Parser { return &Parser{arena: Borrow()} }

// Release ends the life of every node that p, or a walk of p's, returned.
func (p *Parser) Release() { p.arena.Release() }

// Walk returns a walk whose edits take the parser's memory too.
func (p *Parser) Walk() *Walk { return &Walk{arena: p.arena} }

// Parse returns the trie in a witness, provided that its hash is root. An empty
// witness shows nothing. Values alias the witness.
func (p *Parser) Parse(witness []byte, root format.Hash) (*Node, error) {
	if len(witness) == 0 {
		return p.arena.Stub(&root, nil, 0), nil
	}
	p.rest, p.bad = witness, false
	n := p.parse(format.Tag{}, 0, 0)
	if p.bad || len(p.rest) > 0 || n.Hash() != root {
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
	size, n := binary.Uvarint(p.rest)
	if n <= 0 || size > uint64(min(len(p.rest)-n, maxValue)) {
		p.bad = true
		return nil
	}
	p.rest = p.rest[n:]
	return p.take(int(size))
}

// parse reads the node that the first depth bits of way lead to. It refuses any shape that
// a true trie cannot have, or a listing could show what no lookup finds.
func (p *Parser) parse(way format.Tag, depth, nesting int) *Node {
	k := kind(p.take(1)[0])
	if p.count++; p.count > maxNodes || nesting > format.MaxDepth+1 {
		p.bad = true
	}
	if p.bad || k == kindEmpty {
		return nil
	}
	n := p.arena.new()
	n.kind = k
	switch {
	case k == kindStub:
		// Zeros stand for the empty trie, and a stub must not pass for that.
		n.hash, n.hashed = format.Hash(p.take(len(n.hash))), true
		p.bad = p.bad || isEmpty(&n.hash)
	case k == kindBranch && depth < tagBits:
		n.child[0] = p.parse(way, depth+1, nesting)
		way[depth/8] |= 0x80 >> (depth % 8)
		n.child[1] = p.parse(way, depth+1, nesting)
		p.bad = p.bad || n.isNeedless()
	case k&^(flagDir|flagClosed) == kindLeaf:
		n.tag = format.Tag(p.take(len(n.tag)))
		p.bad = p.bad || !shareBits(&n.tag, &way, depth)
		if k&flagClosed != 0 {
			n.data = p.take(len(n.hash))
		} else {
			n.data = p.value()
		}
		if n.IsDir() {
			n.child[0] = p.parse(format.Tag{}, 0, nesting+1)
		}
	default:
		p.bad = true
	}
	if !p.bad {
		n.sum() // while it is in the processor's cache
	}
	return n
}

// isNeedless reports whether a branch is seen to hold fewer than two leaves.
func (n *Node) isNeedless() bool {
	if n.child[0] != nil && n.child[1] != nil {
		return false
	}
	only := cmp.Or(n.child[0], n.child[1])
	return only == nil || only.IsLeaf()
}

// shareBits reports whether two tags begin with the same count bits.
func shareBits(a, b *format.Tag, count int) bool {
	whole := count / 8
	if !bytes.Equal(a[:whole], b[:whole]) {
		return false
	}
	return count%8 == 0 || (a[whole]^b[whole])>>(8-count%8) == 0
}
