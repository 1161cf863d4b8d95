package triestore

import (
	"bytes"
	"cmp"
)

// A Differ compares two versions straight from their records, which makes no
// garbage. What it returns is good until End, and holds only if Err is nil.
type Differ struct {
	versions [2]*Version
	readers  [2]reader
	leaves   [2][]Leaf
}

// NewDiffer leases a version and a later one.
func NewDiffer(before, after *Version) (*Differ, error) {
	if !before.pin() {
		return nil, ErrGone
	}
	readers := [2]reader{{storage: &before.storage}, {storage: &after.storage}}
	return &Differ{versions: [2]*Version{before, after}, readers: readers}, nil // they close in order
}

// End ends the lease.
func (d *Differ) End() { d.versions[0].End() }

// Err returns the first failure to read a page.
func (d *Differ) Err() error { return cmp.Or(d.readers[0].err, d.readers[1].err) }

// Roots returns one of the roots, in both versions.
func (d *Differ) Roots(which int) [2]Trie {
	return [2]Trie{d.versions[0].tops[which], d.versions[1].tops[which]}
}

// Diff visits, in order, each tag whose leaf differs between two tries: one of the earlier
// version, and one of the later. visit must not keep the pointers, or call Diff.
func (d *Differ) Diff(tries [2]Trie, visit func(before, after *Leaf)) {
	d.diff(&tries[0], &tries[1], visit)
}

func (d *Differ) diff(a, b *Trie, visit func(before, after *Leaf)) {
	switch {
	case a.hash == b.hash:
	case a.isBranchOrEmpty() && b.isBranchOrEmpty():
		before, after := d.readers[0].below(a), d.readers[1].below(b)
		for side := range 2 {
			d.diff(&before[side], &after[side], visit)
		}
	default: // one side has only a few leaves
		d.leaves = [2][]Leaf{d.readers[0].appendLeaves(d.leaves[0][:0], a), d.readers[1].appendLeaves(d.leaves[1][:0], b)}
		merge(d.leaves[0], d.leaves[1], visit)
	}
}

func (t *Trie) isBranchOrEmpty() bool { return t.ref == 0 || t.ref.kind() == kindBranch }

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

// EachLeaf visits, in order, the leaves of one of v's tries. visit must not keep them.
func (v *Version) EachLeaf(t Trie, visit func(*Leaf)) error {
	d, err := NewDiffer(v, v)
	if err != nil {
		return err
	}
	defer d.End()
	d.Diff([2]Trie{1: t}, func(_, leaf *Leaf) { visit(leaf) })
	return d.Err()
}
