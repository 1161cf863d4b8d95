package store

import (
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// A diff gathers the leaves that differ between two states.
type diff struct {
	*triestore.Differ
	leaves []layers.ChangedLeaf
	// dirs are those whose children differ. One that moved is first seen on
	// one side only.
	dirs  map[format.Stamp][2]triestore.Trie
	after map[format.Stamp]triestore.Trie // of each that was compared
	// emptied are those that were compared with nothing. Their leaves are not
	// listed, so that removing a tree takes no memory for each of its files.
	emptied map[format.Stamp]bool
	buf     []byte // for records
}

func (d *diff) compare(dir format.Stamp, tries [2]triestore.Trie) {
	isEmptied := tries[0] != triestore.Trie{} && tries[1] == triestore.Trie{}
	if isEmptied {
		d.emptied[dir] = true
	} else {
		d.after[dir] = tries[1]
	}
	d.Diff(tries, func(before, after *triestore.Leaf) {
		c := layers.ChangedLeaf{LeafKey: layers.LeafKey{Dir: dir}}
		for side, leaf := range [2]*triestore.Leaf{before, after} {
			if leaf.Found && !isEmptied {
				c.Tag, c.Records[side] = leaf.Tag, d.record(leaf)
			}
			if leaf.Children != (triestore.Trie{}) {
				id := state.EntryID(leaf.Value)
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

func (d *diff) record(leaf *triestore.Leaf) []byte {
	d.buf = layers.WithCapacity(d.buf, layers.DirValueAt+len(leaf.Value))
	d.buf = layers.AppendRecord(d.buf, leaf)
	return slices.Clip(d.buf)
}

// PutDirs adds a layer to each directory that differs between two versions, and
// returns what their tallies then are.
func (b *Batch) PutDirs(from, to *triestore.Version, size uint64, old layers.Usages) (layers.Usages, error) {
	differ, err := triestore.NewDiffer(from, to)
	if err != nil {
		return nil, err
	}
	defer differ.End()
	d := diff{Differ: differ, dirs: map[format.Stamp][2]triestore.Trie{}, after: map[format.Stamp]triestore.Trie{}, emptied: map[format.Stamp]bool{}}
	d.compare(layers.RegistryDir, d.Roots(layers.RegistryRoot))
	d.compare(layers.RootDir, d.Roots(layers.FilesRoot))
	d.compareDirs()
	now := layers.Usages{}
	for leaves := layers.JoinSides(d.leaves); len(leaves) > 0; {
		dir, n := leaves[0].Dir, 0
		t := old[dir]
		for ; n < len(leaves) && leaves[n].Dir == dir; n++ {
			t.Change(leaves[n].Records[0], leaves[n].Records[1])
		}
		hasRoom := b.SpillTo != nil || t.Live == 0 || b.Len()+t.Live <= spillAfter
		w := LayerWriter{Batch: b, Layer: Layer{Dir: dir, Size: size, Full: t.Wasteful() && hasRoom || d.emptied[dir]}}
		if w.Full {
			var record []byte
			t = layers.Usage{}
			d.Diff([2]triestore.Trie{1: d.after[dir]}, func(_, leaf *triestore.Leaf) {
				record = layers.AppendRecord(record[:0], leaf)
				t.Change(nil, record)
				w.Add(leaf.Tag, record)
			})
		} else {
			for _, c := range leaves[:n] {
				w.Add(c.Tag, c.Records[1])
			}
		}
		w.Flush()
		delete(d.emptied, dir)
		now[dir], leaves = t, leaves[n:]
	}
	for dir := range d.emptied {
		b.putLayer(Layer{dir, size, true}, layers.ScanOf(nil))
		now[dir] = layers.Usage{}
	}
	return now, d.Err()
}
