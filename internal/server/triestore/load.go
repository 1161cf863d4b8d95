package triestore

import (
	"bytes"
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A store is loaded from the leaves up, by Insert and Patch, which may be called concurrently. Start ends that.

// Open gives an empty store files to page to. If an earlier store has left an image in
// them, it returns the roots and the note of that.
func (f *Store) Open(c Paging) (roots [2]Trie, note []byte, err error) {
	f.pages = &pageFile{Paging: c, prefetchers: make(chan struct{}, prefetchers)}
	f.pages.cache.room = c.Memory / cacheShare
	m := c.readImage()
	if m.layout != imageLayout {
		return roots, nil, c.Remove()
	}
	f.setImage(m)
	return m.roots, m.note, f.pages.open()
}

func (f *Store) setImage(m image) {
	m.note = nil
	f.image = m
	f.pagedBytes.Store(int64(m.blocks.count()) * blockBytes)
}

// Find returns the leaf with a tag in one of the image's tries.
func (f *Store) Find(t Trie, tag format.Tag) (Leaf, error) {
	rd := reader{storage: &storage{pages: f.pages}}
	for depth := 0; t.ref.kind() == kindBranch; depth++ {
		t = rd.below(&t)[side(&tag, depth)]
	}
	var room [packLeaves]Leaf
	for _, leaf := range rd.appendLeaves(room[:0], &t) {
		if leaf.Tag == tag {
			return leaf, nil
		}
	}
	return Leaf{}, rd.err
}

// A Change puts a leaf under a tag, or removes the tag if the leaf is nil.
type Change struct {
	Tag  format.Tag
	Leaf *merkle.Node
}

// Patch returns, for Insert, one of the image's tries with some changes, which are sorted by tag and distinct.
func (f *Store) Patch(room *merkle.Arena, t Trie, changes []Change) (*merkle.Node, error) {
	rd := reader{storage: &storage{pages: f.pages}}
	n := rd.patch(room, t, changes, 0)
	return n, rd.err
}

func (rd *reader) patch(room *merkle.Arena, t Trie, changes []Change, depth int) *merkle.Node {
	if len(changes) == 0 {
		return room.Stub(&t.hash, nil, uint64(t.ref))
	}
	if t.ref.kind() != kindBranch {
		return room.Build(patchLeaves(room, rd.appendLeaves(nil, &t), changes), depth)
	}
	split, _ := slices.BinarySearchFunc(changes, 1, func(c Change, one int) int { return side(&c.Tag, depth) - one })
	halves := rd.below(&t)
	left := rd.patch(room, halves[0], changes[:split], depth+1)
	right := rd.patch(room, halves[1], changes[split:], depth+1)
	if only := cmp.Or(left, right); (left == nil || right == nil) && isAtMostOneLeaf(only) {
		return only
	}
	return merkle.Branch(left, right)
}

func isAtMostOneLeaf(n *merkle.Node) bool {
	if n == nil || n.IsLeaf() {
		return true
	}
	kind := ref(n.Ref()).kind()
	return kind == 1 || kind == kindDir
}

func patchLeaves(room *merkle.Arena, old []Leaf, changes []Change) []*merkle.Node {
	leaves := make([]*merkle.Node, 0, len(old)+len(changes))
	for _, c := range changes {
		for ; len(old) > 0 && bytes.Compare(old[0].Tag[:], c.Tag[:]) <= 0; old = old[1:] {
			if old[0].Tag != c.Tag {
				leaves = append(leaves, old[0].node(room))
			}
		}
		if c.Leaf != nil {
			leaves = append(leaves, c.Leaf)
		}
	}
	for i := range old {
		leaves = append(leaves, old[i].node(room))
	}
	return leaves
}

func (l *Leaf) node(room *merkle.Arena) *merkle.Node {
	if l.IsDir {
		return merkle.Dir(l.Tag, l.Value, room.Stub(&l.Children.hash, nil, uint64(l.Children.ref)))
	}
	return room.Leaf(l.Tag, l.Value)
}

// Insert stores a hashed trie, and returns a stub that may go into a later call of
// Insert, once, or into Start. Once the arena is full, tries go straight on into pages.
func (f *Store) Insert(n *merkle.Node) *merkle.Node {
	f.storing.Lock()
	defer f.storing.Unlock()
	t := Trie{n.Hash(), f.store(n)}
	mustSpill := f.pages != nil && f.used > f.arenaLimit()
	if mustSpill && f.bytesBelow(t.ref, pageRoom) >= pageRoom && f.pages.hasDiskSpace() {
		t.ref = f.spillTrie(t)
	}
	return merkle.Stub(t.hash, nil, uint64(t.ref))
}

// bytesBelow counts those of a trie that are in the arena, until it has found enough.
func (f *Store) bytesBelow(r ref, enough int) int {
	if !r.isIn(f.number) || enough <= 0 {
		return 0
	}
	found := r.length()
	for _, next := range f.below(r) {
		found += f.bytesBelow(next, enough-found)
	}
	return found
}

func (f *Store) spillTrie(t Trie) ref {
	if f.spill == nil {
		f.spill = &pageWriter{reader: reader{storage: &storage{pages: f.pages}, err: f.pages.open()}, taken: f.image.blocks}
	}
	f.spill.arenas[f.number] = f.chunks
	paged := f.spill.write(t)
	if f.spill.err != nil { // which Start reports
		return t.ref
	}
	for f.unreachable = append(f.unreachable, t.ref); len(f.unreachable) > 0; {
		f.freeUnreachable()
	}
	return paged
}

// Start returns the first version, which holds two inserted tries. If the store then
// WantsFlush, that must begin before the first Commit.
func (f *Store) Start(roots [2]*merkle.Node) (*Version, error) {
	if f.spill != nil {
		f.spill.writeRun()
		if f.spill.err != nil {
			return nil, f.spill.err
		}
		f.image.blocks = union(f.image.blocks, f.spill.written)
	}
	return f.publish(roots, 0, nil, nil), nil
}
