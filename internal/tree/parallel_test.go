package tree

import (
	"testing"

	"forkguard.dev/forkguard/internal/format"
)

func TestHashOnSeveralCoresChangesNothing(t *testing.T) {
	var grow func(depth, width int) *Node
	grow = func(depth, width int) (root *Node) {
		var w Walk
		for i := range width {
			tag := format.Tag{byte(i * 37), byte(i >> 8), byte(depth)}
			leaf := Leaf(tag, []byte{byte(i)})
			if depth > 0 && i%50 == 0 {
				leaf = Dir(tag, []byte{byte(i)}, grow(depth-1, i))
			}
			root = w.Set(root, tag, leaf)
		}
		return root
	}
	for _, width := range []int{0, 1, 3, 400} {
		alone, shared := grow(2, width), grow(2, width)
		HashOn(4, shared, nil)
		if left := newParts([]*Node{shared}, 1<<20); len(left) > 0 {
			t.Errorf("width %d: %d parts were left without a hash", width, len(left))
		}
		if alone.Hash() != shared.Hash() {
			t.Errorf("width %d: the hashes differ", width)
		}
	}
}
