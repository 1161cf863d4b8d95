package triestore

import (
	"cmp"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A Trie is one that is read straight from its records. The zero value is the empty trie.
type Trie struct {
	hash format.Hash
	ref  ref
}

// TrieOf returns the trie of a node that is the root of a directory, in the version that a walk has opened or that Commit has made of it.
func TrieOf(n *merkle.Node) Trie {
	if n == nil {
		return Trie{}
	}
	return Trie{n.Hash(), ref(n.Ref())}
}

// Hash returns the trie's.
func (t Trie) Hash() format.Hash { return t.hash }

// trieAt returns the one that a record's first or second link leads to.
func trieAt(record []byte, link int) Trie {
	record = record[link*linkBytes:]
	return Trie{*linkHash(record), linkRef(record)}
}

// A Leaf is one as its record holds it. The zero value stands for none.
type Leaf struct {
	Found, IsDir bool
	Tag          format.Tag
	Value        []byte
	Children     Trie
	ChildrenHash format.Hash
}

// storage is all that refs can point into.
type storage struct {
	arenas [2]chunks
	pages  *pageFile
}

// A reader finds records for one goroutine. Nothing that it has returned holds unless err is nil.
type reader struct {
	*storage
	id   pageID // of the page that it looked at last
	page []byte
	err  error
}

// record returns that of the trie with a ref and a hash, or nil if it cannot be read.
func (rd *reader) record(r ref, h *format.Hash) []byte {
	if !r.isPaged() {
		return rd.arenas[r.arena()].record(r)
	}
	if r.page() != rd.id {
		page, err := rd.pages.get(r.page(), h)
		if err != nil {
			rd.err = cmp.Or(rd.err, err)
			return nil
		}
		rd.id = r.page()
		rd.page = page
	}
	return recordAt(rd.page, r.placeInPage())
}

// below returns the tries that a trie's record links to.
func (rd *reader) below(t *Trie) (tries [2]Trie) {
	if t.ref.isPack() {
		return tries
	}
	record := rd.record(t.ref, &t.hash)
	for i := 0; i < t.ref.links() && record != nil; i++ {
		tries[i] = trieAt(record, i)
	}
	return tries
}

func (rd *reader) appendLeaves(leaves []Leaf, t *Trie) []Leaf {
	if t.ref == 0 {
		return leaves
	}
	if t.ref.kind() == kindBranch {
		halves := rd.below(t)
		return rd.appendLeaves(rd.appendLeaves(leaves, &halves[0]), &halves[1])
	}
	record := rd.record(t.ref, &t.hash)
	if record != nil && t.ref.kind() == kindDir {
		return append(leaves, Leaf{true, true, format.Tag(record[dirTag:]), record[dirValue:], trieAt(record, 0), *linkHash(record)})
	}
	for len(record) > 0 {
		leaf := Leaf{Found: true}
		leaf.Tag, leaf.Value, record = cutLeaf(record)
		leaves = append(leaves, leaf)
	}
	return leaves
}
