package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// leafKey is where a leaf is.
type leafKey struct {
	dir format.Stamp
	tag format.Tag
}

// A diff gathers the leaves that differ between two states.
type diff struct {
	*triestore.Differ
	leaves []changedLeaf
	// dirs are those whose children differ. One that moved is first seen on
	// one side only.
	dirs  map[format.Stamp][2]triestore.Trie
	after map[format.Stamp]triestore.Trie // of each that was compared
	// emptied are those that were compared with nothing. Their leaves are not
	// listed, so that removing a tree takes no memory for each of its files.
	emptied map[format.Stamp]bool
	buf     []byte // for records
}

// changedLeaf leaf is one side of a difference, or both.
type changedLeaf struct {
	leafKey
	records [2][]byte // before and after
}

func (d *diff) compare(dir format.Stamp, tries [2]triestore.Trie) {
	isEmptied := tries[0] != triestore.Trie{} && tries[1] == triestore.Trie{}
	if isEmptied {
		d.emptied[dir] = true
	} else {
		d.after[dir] = tries[1]
	}
	d.Diff(tries, func(before, after *triestore.Leaf) {
		c := changedLeaf{leafKey: leafKey{dir: dir}}
		for side, leaf := range [2]*triestore.Leaf{before, after} {
			if leaf.Found && !isEmptied {
				c.tag, c.records[side] = leaf.Tag, d.record(leaf)
			}
			if leaf.Children != (triestore.Trie{}) {
				id := idOf(leaf.Value)
				pair := d.dirs[id]
				pair[side] = leaf.Children
				d.dirs[id] = pair
			}
		}
		if !isEmptied {
			d.leaves = append(d.leaves, c)
		}
	})
}

// compareDirs takes those that have both sides first, which spares listing all
// of one that only moved. The outcome is the same in any order.
func (d *diff) compareDirs() {
	for needBoth := true; len(d.dirs) > 0; {
		progress := false
		for _, id := range slices.Collect(maps.Keys(d.dirs)) {
			if pair := d.dirs[id]; !needBoth || !slices.Contains(pair[:], triestore.Trie{}) {
				delete(d.dirs, id)
				d.compare(id, pair)
				progress = true
			}
		}
		needBoth = progress
	}
}

// joinSides sorts leaves, and joins the sides that were seen apart.
func joinSides(leaves []changedLeaf) []changedLeaf {
	slices.SortFunc(leaves, func(a, b changedLeaf) int {
		if a.dir != b.dir {
			return cmp.Compare(a.dir, b.dir)
		}
		return bytes.Compare(a.tag[:], b.tag[:])
	})
	joined := leaves[:0]
	for _, c := range leaves {
		if len(joined) == 0 || joined[len(joined)-1].leafKey != c.leafKey {
			joined = append(joined, c)
			continue
		}
		for side, record := range c.records {
			if record != nil {
				joined[len(joined)-1].records[side] = record
			}
		}
	}
	return joined
}

func (d *diff) record(leaf *triestore.Leaf) []byte {
	d.buf = withCapacity(d.buf, dirValueAt+len(leaf.Value))
	d.buf = appendRecord(d.buf, leaf)
	return slices.Clip(d.buf)
}

// withCapacity returns an empty slice with room for n bytes, after those of buf if it can.
func withCapacity(buf []byte, n int) []byte {
	if rest := buf[len(buf):]; cap(rest) >= n {
		return rest
	}
	return make([]byte, 0, max(n, 8<<10))
}

// putDirs adds a layer to each directory that differs between two versions, and
// returns what their tallies then are.
func (b *batch) putDirs(from, to *triestore.Version, size uint64, old dirUsages) (dirUsages, error) {
	differ, err := triestore.NewDiffer(from, to)
	if err != nil {
		return nil, err
	}
	defer differ.End()
	d := diff{Differ: differ, dirs: map[format.Stamp][2]triestore.Trie{}, after: map[format.Stamp]triestore.Trie{}, emptied: map[format.Stamp]bool{}}
	d.compare(registryDir, d.Roots(registryRoot))
	d.compare(rootDir, d.Roots(filesRoot))
	d.compareDirs()
	now := dirUsages{}
	for leaves := joinSides(d.leaves); len(leaves) > 0; {
		dir, n := leaves[0].dir, 0
		t := old[dir]
		for ; n < len(leaves) && leaves[n].dir == dir; n++ {
			t.change(leaves[n].records[0], leaves[n].records[1])
		}
		hasRoom := b.spillTo != nil || t.live == 0 || b.Len()+t.live <= spillAfter
		w := layerWriter{batch: b, layer: layer{dir: dir, size: size, full: t.wasteful() && hasRoom || d.emptied[dir]}}
		if w.full {
			var record []byte
			t = dirUsage{}
			d.Diff([2]triestore.Trie{1: d.after[dir]}, func(_, leaf *triestore.Leaf) {
				record = appendRecord(record[:0], leaf)
				t.change(nil, record)
				w.add(leaf.Tag, record)
			})
		} else {
			for _, c := range leaves[:n] {
				w.add(c.tag, c.records[1])
			}
		}
		w.flush()
		delete(d.emptied, dir)
		now[dir], leaves = t, leaves[n:]
	}
	for dir := range d.emptied {
		b.putLayer(layer{dir, size, true}, scanOf(nil))
		now[dir] = dirUsage{}
	}
	return now, d.Err()
}
