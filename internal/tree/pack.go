package tree

import (
	"encoding/binary"

	"forkguard.dev/forkguard/internal/format"
)

// A node for every leaf and branch would cost more memory than the entries
// themselves, and give the garbage collector tens of millions of pointers to
// follow. So a branch with fewer than heavy plain leaves below it keeps its
// hash and their bytes, in order, and is rebuilt when someone looks inside.
const heavy = 13

func weigh(n *Node) uint8 {
	if n == nil {
		return 0
	}
	return n.weight
}

func (n *Node) pack() {
	var buf [4096]byte
	packed := n.appendLeaves(buf[:0])
	n.data = append(make([]byte, 0, len(packed)), packed...)
	n.kind, n.child = kindPack, [2]*Node{}
}

func (n *Node) appendLeaves(b []byte) []byte {
	switch {
	case n == nil:
		return b
	case n.kind == kindPack:
		return append(b, n.data...)
	case n.kind == kindBranch:
		return n.child[1].appendLeaves(n.child[0].appendLeaves(b))
	}
	return appendValue(append(b, n.tag[:]...), n.data)
}

func appendValue(b, value []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

// cutValue undoes appendValue.
func cutValue(b []byte) (value, rest []byte, ok bool) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return b[n:end:end], b[end:], true
}

// cutLeaf fills leaf from the front of a pack, and returns the rest.
func cutLeaf(data []byte, leaf *Node) (rest []byte, ok bool) {
	if len(data) < len(leaf.tag) {
		return nil, false
	}
	leaf.kind, leaf.weight, leaf.tag = kindLeaf, 1, format.Tag(data)
	leaf.data, rest, ok = cutValue(data[len(leaf.tag):])
	return rest, ok
}

// unpack rebuilds a pack that this process made, at its depth.
func (n *Node) unpack(depth int, nodes *slab) *Node {
	var leaves [heavy]*Node
	for i, data := 0, n.data; len(data) > 0; i++ {
		leaves[i] = nodes.new()
		data, _ = cutLeaf(data, leaves[i])
	}
	return nodes.build(leaves[:n.weight], depth)
}

// packed returns the leaf with a tag from a pack, or nil.
func (n *Node) packed(tag format.Tag) *Node {
	leaf := new(Node)
	for data := n.data; len(data) > 0; {
		if data, _ = cutLeaf(data, leaf); leaf.tag == tag {
			return leaf
		}
	}
	return nil
}

// A slab hands out nodes that will all die together.
type slab []Node

func (s *slab) new() *Node {
	if len(*s) == cap(*s) {
		if cap(*s) < 256 {
			return new(Node)
		}
		*s = make([]Node, 0, 256)
	}
	*s = (*s)[:len(*s)+1]
	return &(*s)[len(*s)-1]
}
