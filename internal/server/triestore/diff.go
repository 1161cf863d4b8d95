package triestore

import (
	"bytes"

	"forkguard.dev/forkguard/internal/core/format"
)

// A Trie is one that a Differ can compare. The zero value is the empty trie.
type Trie struct{ ref ref }

// A Leaf is one as its record holds it. The zero value stands for none.
type Leaf struct {
	Found, IsDir bool
	Tag          format.Tag
	Value        []byte
	Children     Trie
	ChildrenHash format.Hash
}

// A Differ compares two versions straight from their records, which makes no
// garbage. What it returns is good until End.
type Differ struct {
	chunks
	versions [2]*Version
	leaves   [2][]Leaf
}

// NewDiffer leases a version and a later one.
func NewDiffer(before, after *Version) (*Differ, error) {
	if !before.pin() {
		return nil, ErrGone
	}
	return &Differ{chunks: after.chunks, versions: [2]*Version{before, after}}, nil // they close in order
}

// End ends the lease.
func (d *Differ) End() { d.versions[0].End() }

// Roots returns one of the roots, in both versions.
func (d *Differ) Roots(which int) (tries [2]Trie) {
	for i, v := range d.versions {
		if root := v.Roots[which]; root != nil {
			tries[i].ref = ref(root.Ref())
		}
	}
	return tries
}

// Diff visits, in order, each tag whose leaf differs between two tries. visit
// must not keep the pointers, or call Diff.
func (d *Differ) Diff(tries [2]Trie, visit func(before, after *Leaf)) {
	a, b := tries[0].ref, tries[1].ref
	switch {
	case a == b:
	case a.kind() == kindBranch && (b == 0 || b.kind() == kindBranch), a == 0 && b.kind() == kindBranch:
		left, right := d.below(a), d.below(b)
		for side := range 2 {
			d.Diff([2]Trie{{left[side]}, {right[side]}}, visit)
		}
	default: // one side has only a few leaves
		d.leaves = [2][]Leaf{d.appendLeaves(d.leaves[0][:0], a), d.appendLeaves(d.leaves[1][:0], b)}
		merge(d.leaves[0], d.leaves[1], visit)
	}
}

var none Leaf

func merge(a, b []Leaf, visit func(before, after *Leaf)) {
	for len(a)+len(b) > 0 {
		switch {
		case len(b) == 0 || len(a) > 0 && bytes.Compare(a[0].Tag[:], b[0].Tag[:]) < 0:
			visit(&a[0], &none)
			a = a[1:]
		case len(a) == 0 || a[0].Tag != b[0].Tag:
			visit(&none, &b[0])
			b = b[1:]
		default:
			if a[0].IsDir != b[0].IsDir || a[0].ChildrenHash != b[0].ChildrenHash || !bytes.Equal(a[0].Value, b[0].Value) {
				visit(&a[0], &b[0])
			}
			a, b = a[1:], b[1:]
		}
	}
}

func (c chunks) appendLeaves(leaves []Leaf, r ref) []Leaf {
	if r == 0 {
		return leaves
	}
	record, below := c.record(r), c.below(r)
	switch r.kind() {
	case kindBranch:
		return c.appendLeaves(c.appendLeaves(leaves, below[0]), below[1])
	case kindDir:
		return append(leaves, Leaf{true, true, format.Tag(record[dirTag:]), record[dirValue:], Trie{below[0]}, *linkHash(record)})
	}
	for len(record) > 0 {
		leaf := Leaf{Found: true}
		leaf.Tag, leaf.Value, record = cutLeaf(record)
		leaves = append(leaves, leaf)
	}
	return leaves
}
