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

// packedLeaves returns the leaves of a pack, and false if it is malformed.
func packedLeaves(data []byte, count int) ([]*Node, bool) {
	nodes, leaves := make([]Node, count), make([]*Node, count)
	for i := range nodes {
		if len(data) < len(format.Tag{}) {
			return nil, false
		}
		value, rest, ok := cutValue(data[len(format.Tag{}):])
		if !ok {
			return nil, false
		}
		nodes[i] = Node{kind: kindLeaf, tag: format.Tag(data), data: value, weight: 1}
		leaves[i], data = &nodes[i], rest
	}
	return leaves, len(data) == 0
}

// leaves returns those of a pack that this process made.
func (n *Node) leaves() []*Node {
	leaves, _ := packedLeaves(n.data, int(n.weight))
	return leaves
}
