package layers

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// Edits are what an epoch has done to the tries. They are copied from its walk, while that is in the
// processor's cache. To find them later, by comparing two versions, takes several times as long.
type Edits struct {
	Dirs []EditedDir
	// Loose are the sides of those that it has made, moved, emptied or removed. They may be huge, and are left to be compared.
	Loose []LooseDir
}

// An EditedDir has stayed in its place, and is not empty.
type EditedDir struct {
	ID    format.Stamp
	After triestore.Trie
	Edits []byte // see AppendEdit
}

// A LooseDir is a directory before an epoch, if Side is 0, or after it.
type LooseDir struct {
	ID   format.Stamp
	Side int
	Trie triestore.Trie
}

// AppendEdit appends a tag, and its records before and after. Either may be empty.
func AppendEdit(edits []byte, tag format.Tag, before, after []byte) []byte {
	edits = append(edits, tag[:]...)
	edits = binary.LittleEndian.AppendUint32(edits, uint32(len(before)))
	edits = binary.LittleEndian.AppendUint32(edits, uint32(len(after)))
	return append(append(edits, before...), after...)
}

// An Edit is one that AppendEdit has written.
type Edit []byte

const editHead = len(format.Tag{}) + 8

// CutEdit returns the first of some edits, and the others.
func CutEdit(edits []byte) (first Edit, rest []byte) {
	end := Edit(edits).middle() + int(binary.LittleEndian.Uint32(edits[editHead-4:]))
	return edits[:end:end], edits[end:]
}

func (e Edit) middle() int { return editHead + int(binary.LittleEndian.Uint32(e[editHead-8:])) }

// Tag returns that of the leaf.
func (e Edit) Tag() *format.Tag { return (*format.Tag)(e) }

// Before returns the earlier record, which is empty if there was none.
func (e Edit) Before() []byte { return e[editHead:e.middle()] }

// After returns the later record, which is empty if there is none.
func (e Edit) After() []byte { return e[e.middle():] }

// An editFinder goes through the directories that a walk has edited.
type editFinder struct {
	Edits
	queue   []dirNodes
	buf     []byte // the edits of all Dirs
	records [2][]byte
}

type dirNodes struct {
	id    format.Stamp
	tries [2]*merkle.Node
}

var editFinders = sync.Pool{New: func() any { return new(editFinder) }}

// EditsOf returns those of a walk that began at a version, and whose roots have been committed.
func EditsOf(w *merkle.Walk, before *triestore.Version, after [2]*merkle.Node) *Edits {
	f := editFinders.Get().(*editFinder)
	defer editFinders.Put(f)
	f.Dirs, f.Loose, f.buf, f.queue = f.Dirs[:0], f.Loose[:0], f.buf[:0], f.queue[:0]
	for root, id := range [...]format.Stamp{FilesRoot: RootDir, RegistryRoot: RegistryDir} {
		if old := before.Roots[root]; after[root] != old {
			f.queue = append(f.queue, dirNodes{id, [2]*merkle.Node{cmp.Or(w.Opened(old), old), after[root]}})
		}
	}
	for i := 0; i < len(f.queue); i++ {
		f.compare(f.queue[i])
	}
	clear(f.queue)
	found, all := &Edits{slices.Clone(f.Dirs), slices.Clone(f.Loose)}, bytes.Clone(f.buf)
	for i := range found.Dirs {
		size := len(found.Dirs[i].Edits)
		found.Dirs[i].Edits, all = all[:size], all[size:]
	}
	return found
}

func (f *editFinder) compare(dir dirNodes) {
	if dir.tries[0].Hash() == dir.tries[1].Hash() {
		return
	}
	start, queued, loose := len(f.buf), len(f.queue), len(f.Loose)
	if dir.tries[1] != nil && merkle.Edited(dir.tries[0], dir.tries[1], f.visit) {
		f.Dirs = append(f.Dirs, EditedDir{dir.id, triestore.TrieOf(dir.tries[1]), f.buf[start:]})
		return
	}
	clear(f.queue[queued:])
	f.buf, f.queue, f.Loose = f.buf[:start], f.queue[:queued], f.Loose[:loose]
	for side, trie := range dir.tries {
		f.loosen(dir.id, side, trie)
	}
}

func (f *editFinder) loosen(id format.Stamp, side int, trie *merkle.Node) {
	if trie != nil {
		f.Loose = append(f.Loose, LooseDir{id, side, triestore.TrieOf(trie)})
	}
}

func (f *editFinder) visit(before, after *merkle.Node) {
	var dirs [2]dirNodes
	for side, leaf := range [2]*merkle.Node{before, after} {
		if f.records[side] = f.records[side][:0]; leaf == nil {
			continue
		}
		stored := triestore.Leaf{IsDir: leaf.IsDir(), Value: new(merkle.Walk).Value(leaf)}
		if stored.IsDir {
			stored.ChildrenHash = leaf.Children().Hash()
			dirs[side].id, dirs[side].tries[side] = state.EntryID(stored.Value), leaf.Children()
		}
		f.records[side] = AppendRecord(f.records[side], &stored)
	}
	if bytes.Equal(f.records[0], f.records[1]) {
		return
	}
	f.buf = AppendEdit(f.buf, cmp.Or(before, after).Tag(), f.records[0], f.records[1])
	if id := dirs[0].id; id != 0 && id == dirs[1].id {
		f.queue = append(f.queue, dirNodes{id, [2]*merkle.Node{dirs[0].tries[0], dirs[1].tries[1]}})
		return
	}
	for side, dir := range dirs {
		f.loosen(dir.id, side, dir.tries[side])
	}
}
