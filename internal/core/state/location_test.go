//go:build slow

// This is the only test inside the package. With it, go test compiles the ledger a second time for the others.

package state

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Users who vouch can make up any record of the registry. The file f has a second
// name g in the protected directory p, and what they make of its list must not count.
func TestAMadeUpListOfNamesIsInvalid(t *testing.T) {
	const file, dirP, dirQ, loop, lost = 10, 11, 12, 13, 14
	p, q := format.Tag{2}.Name(), format.Tag{4}.Name()
	f, g, h, d := format.Tag{6}.Name(), format.Tag{8}.Name(), format.Tag{10}.Name(), format.Tag{12}.Name()
	var w merkle.Walk
	entry := format.Entry{ID: file, Names: 2}
	leaf := func(tag format.Tag, names uint16) *merkle.Node {
		return merkle.Leaf(tag.File(), codec.Encode(&format.Entry{ID: file, Names: names}))
	}
	trie := func(leaves ...*merkle.Node) (n *merkle.Node) {
		for _, l := range leaves {
			n = w.Set(n, l.Tag(), l)
		}
		return n
	}
	dir := func(tag format.Tag, id format.Stamp, leaves ...*merkle.Node) *merkle.Node {
		return merkle.Dir(tag, codec.Encode(&format.Entry{Kind: format.Dir, ID: id}), trie(leaves...))
	}
	posingDir := merkle.Dir(d, codec.Encode(&entry), nil)
	ed := editor{
		walk:   &w,
		policy: &Policy{Keys: []format.ZoneKey{{}}, Rules: []format.Rule{{Readers: new(format.UserSet)}, {ID: 1, Path: format.Path{p}, Chain: 1}}},
		root:   trie(dir(p, dirP, leaf(f, 2), leaf(g, 2), leaf(h, 3), posingDir), dir(q, dirQ, leaf(g, 2))),
		limit:  MaxCost,
	}
	if err := ed.policy.index(); err != nil {
		t.Fatal(err)
	}
	ed.records.set(&w, locationTag(dirP), &location{tag: p})
	ed.records.set(&w, locationTag(dirQ), &location{tag: q})
	ed.records.set(&w, locationTag(loop), &location{loop, p})
	for what, c := range map[string]struct {
		second location
		want   format.Status
	}{
		"the true name":             {location{dirP, g}, format.OK},
		"the first name again":      {location{dirP, f}, format.Invalid},
		"a copy with another count": {location{dirP, h}, format.Invalid},
		"a directory":               {location{dirP, d}, format.Invalid},
		"a copy off the chain":      {location{dirQ, g}, format.Invalid},
		"a tag that no name has":    {location{dirP, g.File()}, format.Invalid},
		"a loop":                    {location{loop, g}, format.Invalid},
		"a directory with no place": {location{lost, g}, format.Invalid},
	} {
		ed.records.setLocations(&w, file, locations{{dirP, f}, c.second})
		before := w.Cost()
		if _, status := ed.names(format.Path{p, f}, &entry); status != c.want || w.Cost()-before > 1<<20 {
			t.Errorf("%s: %q, at a cost of %d", what, status, w.Cost()-before)
		}
	}
}
