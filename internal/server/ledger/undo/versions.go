package undo

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// OfVersions returns the log of epochs that are in the tries, as is the one before them. It takes
// their edits if they still have them, and otherwise compares their versions.
func OfVersions(before *epoch.Epoch, epochs []*epoch.Epoch) (*Log, error) {
	d := &versionDiffer{epochDiffer: newEpochDiffer[triestore.Trie](), counters: map[format.Slot]uint32{}, start: before.State.Vector}
	d.compare = d.compareRecords
	d.noteLast = func(dir *Dir, trie triestore.Trie) { dir.Last, dir.Version = trie, d.version }
	for _, e := range epochs {
		if len(e.Counted) > 0 {
			if err := d.addEpoch(before, e); err != nil {
				return nil, err
			}
		}
		before = e
	}
	return d.Log, nil
}

type versionDiffer struct {
	*epochDiffer[triestore.Trie]
	records *triestore.Differ
	version *triestore.Version // after the epoch
	sides   [2]leafSide[triestore.Trie]

	start    format.Vector
	counters map[format.Slot]uint32 // that have risen since
	raised   []format.Slot
}

func (d *versionDiffer) addEpoch(before, e *epoch.Epoch) (err error) {
	if d.records, err = triestore.NewDiffer(before.Version, e.Version); err != nil {
		return err
	}
	defer d.records.End()
	d.version = e.Version
	d.begin(e)
	var edits *layers.Edits
	if e.TakeEdits != nil {
		edits = e.TakeEdits()
	}
	if edits != nil {
		d.addEdits(edits)
	} else {
		d.compareDir(layers.RegistryDir, d.records.Roots(layers.RegistryRoot))
		d.compareDir(layers.RootDir, d.records.Roots(layers.FilesRoot))
	}
	d.end(e)
	d.addCounters(e.Raised)
	return d.records.Err()
}

func (d *versionDiffer) addEdits(edits *layers.Edits) {
	for _, dir := range edits.Dirs {
		place := d.place(dir.ID)
		d.noteLast(&d.dirs[place], dir.After)
		d.addGroup(place, d.number, dir.Edits)
	}
	for _, dir := range edits.Loose {
		d.find(dir.ID, dir.Side, dir.Trie)
	}
}

// addCounters is given each rise of the vector.
func (d *versionDiffer) addCounters(raised []format.Slot) {
	d.raised = append(d.raised[:0], raised...)
	slices.Sort(d.raised)
	for i, slot := range d.raised {
		counter, hasRisen := d.counters[slot]
		if !hasRisen {
			counter = d.start.At(slot)
		}
		if d.counters[slot] = counter + 1; i == 0 || d.raised[i-1] != slot {
			d.addCounter(slot, counter)
		}
	}
}

func (d *versionDiffer) compareRecords(tries [2]triestore.Trie, visit func(format.Tag, *[2]leafSide[triestore.Trie])) {
	d.records.Diff(tries, func(before, after *triestore.Leaf) {
		var tag format.Tag
		for i, leaf := range [2]*triestore.Leaf{before, after} {
			side := &d.sides[i]
			if *side = (leafSide[triestore.Trie]{side.record[:0], leaf.Children}); leaf.Found {
				tag = leaf.Tag
				side.record = layers.AppendRecord(side.record, leaf)
			}
		}
		visit(tag, &d.sides)
	})
}
