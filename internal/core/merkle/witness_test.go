package merkle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

func witnessOf(n *Node) []byte {
	var w Walk
	var open func(n *Node, depth int)
	open = func(n *Node, depth int) {
		if n = w.open(n, depth); n.IsLeaf() {
			w.Value(n)
			open(n.child[0], 0)
		} else if n != nil {
			open(n.child[0], depth+1)
			open(n.child[1], depth+1)
		}
	}
	n.Hash()
	w.Record()
	open(n, 0)
	return w.Witness(n)
}

func leavesOf(tags ...format.Tag) (leaves []*Node) {
	for _, tag := range tags {
		leaves = append(leaves, Leaf(tag, nil))
	}
	return leaves
}

func branchOf(left, right *Node) *Node { return (*Arena)(nil).branch(left, right) }

// Each witness comes with the root that a parser without the check would find.
func TestMalformedWitnesses(t *testing.T) {
	two := leavesOf(format.Tag{0x00}, format.Tag{0x80})
	leaf := witnessOf(two[0])
	deep, nested := Stub(two[0].Hash(), nil, 0), two[0]
	for range tagBits + 1 {
		deep = branchOf(deep, nil)
	}
	for range format.MaxDepth + 2 {
		nested = Dir(format.Tag{}, nil, nested)
	}
	bushy := Stub(two[0].Hash(), nil, 0)
	dense := appendShut(nil, bushy.sum())
	for range 21 {
		bushy.Hash()
		bushy, dense = branchOf(bushy, bushy), slices.Concat([]byte{byte(kindBranch)}, dense, dense)
	}
	swapped := branchOf(two[1], two[0])
	astray := branchOf(branchOf(two[0], Leaf(format.Tag{0xc0}, nil)), two[1])
	lone := branchOf(two[0], nil)
	hollow := branchOf(branchOf(nil, nil), two[1])
	for name, c := range map[string]struct {
		witness []byte
		root    *Node
	}{
		"another trie":             {leaf, two[1]},
		"a trailing byte":          {append(slices.Clone(leaf), 0), two[0]},
		"no tag":                   {[]byte{byte(kindLeaf), 0}, two[0]},
		"no value":                 {leaf[:len(leaf)-1], two[0]},
		"a value cut short":        {append(slices.Clone(leaf[:len(leaf)-1]), 1), two[0]},
		"a value beyond all sizes": {binary.AppendUvarint(slices.Clone(leaf[:len(leaf)-1]), 1<<63), two[0]},
		"a child left out":         {append([]byte{byte(kindBranch)}, leaf...), branchOf(two[0], nil)},
		"a stub of zeros":          {append([]byte{byte(kindStub)}, make([]byte, 32)...), nil},
		"an unknown kind":          {append([]byte{12}, leaf[1:]...), two[0]},
		"too deep":                 {witnessOf(deep), deep},
		"too nested":               {witnessOf(nested), nested},
		"too many nodes":           {dense, bushy},
		"leaves out of order":      {witnessOf(swapped), swapped},
		"a leaf off the way to it": {witnessOf(astray), astray},
		"a branch over one leaf":   {witnessOf(lone), lone},
		"a branch over nothing":    {witnessOf(hollow), hollow},
		"a kind that is not used":  {[]byte{3}, two[0]},
	} {
		p := NewParser()
		if _, err := p.Parse(c.witness, c.root.Hash()); err == nil || p.count > maxNodes+1000 {
			t.Errorf("%s: %v, after %d nodes", name, err, p.count)
		}
	}
}

func TestLargeWitness(t *testing.T) {
	var leaves []*Node
	for i := range 5000 {
		leaves = append(leaves, Leaf(format.Tag{byte(i >> 8), byte(i)}, nil))
	}
	n, p := build(leaves), NewParser()
	if _, err := p.Parse(witnessOf(n), n.Hash()); err != nil {
		t.Error(err)
	}
	p.Release()
	if slices.ContainsFunc(p.arena.blocks, func(b *[blockNodes]Node) bool {
		return slices.ContainsFunc(b[:], func(n Node) bool { return n.hashed })
	}) {
		t.Error("the next witness would get these hashes")
	}
}

// Users who collude can vouch for a trie that no edit would have made.
func TestLeafOutOfPlaceDoesNotPanic(t *testing.T) {
	n := Leaf(format.Tag{0x80}, nil)
	for range tagBits {
		n = branchOf(n, nil)
	}
	var w Walk
	if w.Set(n, format.Tag{}, Leaf(format.Tag{}, nil)); w.Err() == nil {
		t.Error("no error")
	}
}

// Whatever parses under a trie's hash says only what that trie says.
func FuzzWitness(f *testing.F) {
	var leaves []*Node
	for i := range byte(20) {
		leaves = append(leaves, Leaf(format.Tag{i * 12}, []byte{i}))
	}
	leaves[19] = Dir(leaves[19].tag, nil, build(leavesOf(format.Tag{1}, format.Tag{2})))
	n := build(leaves)
	root := n.Hash()
	for i := range byte(4) {
		var w Walk
		w.Record()
		w.Get(n, format.Tag{i * 60})
		list(&w, n, &format.Tag{i * 70})
		f.Add(w.Witness(n))
	}
	f.Fuzz(func(t *testing.T, witness []byte) {
		p := NewParser()
		defer p.Release()
		shown, err := p.Parse(witness, root)
		for i := byte(0); err == nil && i < 240; i += 6 {
			var w, whole Walk
			got, want := w.Get(shown, format.Tag{i}), whole.Get(n, format.Tag{i})
			same := got == nil && want == nil || got != nil && want != nil && bytes.Equal(w.Value(got), want.data) && got.IsDir() == want.IsDir()
			if !same && w.Err() == nil {
				t.Fatalf("tag %d differs", i)
			}
		}
	})
}

// Other goroutines may be reading them.
func TestWalksMarkNoSharedNode(t *testing.T) {
	leaf := Leaf(format.Tag{}, nil)
	leaf.Hash()
	var plain, recording Walk
	recording.Record()
	defer recording.Release()
	for _, w := range []*Walk{&plain, &recording} {
		w.Value(w.Get(leaf, leaf.tag))
		if w.Value(leaf); leaf.seen || leaf.whole {
			t.Errorf("recording %v: the leaf was marked", w.recording)
		}
	}
}

type failing struct{}

func (failing) Open(*Arena, *Node, int) error { return errors.New("gone") }

func TestStubThatStaysShutIsAnError(t *testing.T) {
	for _, from := range []Source{nil, failing{}} {
		var w Walk
		if w.Get(Stub(format.Hash{1}, from, 1), format.Tag{}); w.Err() == nil {
			t.Error("a stub passes for the empty trie")
		}
	}
}

// Each of a reply's thousand reads gets its own copy of a value.
func TestAValueIsNoLargerThanAnEntry(t *testing.T) {
	largest := format.MaxEncryptedName + format.MaxXattrs + format.MaxSecret + 256
	for size, want := range map[int]error{largest: nil, 1 << 20: ErrWitness} {
		leaf := Leaf(format.Tag{}, make([]byte, size))
		root := leaf.Hash()
		var w Walk
		w.Record()
		w.Value(w.Get(leaf, format.Tag{}))
		if _, err := NewParser().Parse(w.Witness(leaf), root); err != want {
			t.Errorf("%d bytes: %v", size, err)
		}
		w.Release()
	}
}
