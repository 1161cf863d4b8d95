package undo

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
)

// Besides the leaves of directories, the log has keys under these IDs, which no entry has.
const (
	VectorDir    format.Stamp = 2 // a slot -> its counter
	removalsDir  format.Stamp = 3 // the hash of a path, as in the index of removals -> nothing
	TransientDir format.Stamp = 4 // a number -> a Content that an epoch wrote and dropped again
)

// HasLeaves reports whether an ID is that of a directory, or of the registry.
func HasLeaves(dir format.Stamp) bool { return dir == layers.RegistryDir || isTreeDir(dir) }

func isTreeDir(dir format.Stamp) bool { return dir == layers.RootDir || dir > TransientDir }

// NumberedKey returns a key of VectorDir or TransientDir.
func NumberedKey(dir format.Stamp, n uint32) cold.Key {
	k := cold.Key{Dir: dir}
	binary.BigEndian.PutUint32(k.Tag[:], n)
	return k
}

// A leafSide is a leaf before or after an epoch. T is a trie, and its zero value the empty one.
type leafSide[T comparable] struct {
	record   []byte // empty if there is no leaf
	children T
}

// A trieComparer visits each tag whose leaf differs between two tries. visit must not keep the records.
type trieComparer[T comparable] func(tries [2]T, visit func(format.Tag, *[2]leafSide[T]))

// An epochDiffer adds one epoch after another to a log.
type epochDiffer[T comparable] struct {
	*Log
	compare      trieComparer[T]
	noteLast     func(*Dir, T) // may be nil
	ListsEmptied bool          // for a log that is not stored beside its checkpoint: see Dir.Emptied

	number  uint64
	first   int                   // of the epoch's groups
	pending map[format.Stamp][2]T // whose children differ, as far as is known
	found   []format.Stamp        // those of them that have got a side since they were last looked at
	sought  map[format.Stamp]bool // those whose earlier side seekOrigins has found
	movers  map[format.Stamp]bool // see moversIn; nil until it is needed
	leaves  []layers.ChangedLeaf
	scratch []byte
}

func newEpochDiffer[T comparable]() *epochDiffer[T] {
	return &epochDiffer[T]{Log: &Log{places: map[format.Stamp]int{}}, pending: map[format.Stamp][2]T{}, sought: map[format.Stamp]bool{}}
}

func (d *epochDiffer[T]) begin(e *epoch.Epoch) {
	d.number, d.first = e.Header.Number, len(d.groups)
	d.movers = nil
	clear(d.sought)
	d.leaves = d.leaves[:0]
	d.scratch = d.scratch[:0]
}

// find notes one side of a directory whose children may differ.
func (d *epochDiffer[T]) find(dir format.Stamp, side int, trie T) {
	if side == 0 && d.sought[dir] {
		return
	}
	tries := d.pending[dir]
	tries[side] = trie
	d.pending[dir] = tries
	d.found = append(d.found, dir)
}

// end compares all that has been found, and adds what follows from the epoch's structures.
func (d *epochDiffer[T]) end(e *epoch.Epoch) {
	d.compareBelow(e)
	for _, c := range layers.JoinSides(d.leaves) {
		if !bytes.Equal(c.Records[0], c.Records[1]) {
			d.add(cold.Key{Dir: c.Dir, Tag: c.Tag}, d.number, c.Records[0], c.Records[1])
		}
	}
	d.addTransients(e, d.groups[d.first:])
	d.addRemovals(e)
}

func (d *epochDiffer[T]) addCounter(slot format.Slot, before uint32) {
	var room [binary.MaxVarintLen32]byte
	d.note(NumberedKey(VectorDir, uint32(slot)), d.number, binary.AppendUvarint(room[:0], uint64(before)))
}

// compareBelow takes the directories that have both sides first, and those that seem to be gone last.
// A directory that has moved is seen on one side at first. A new directory may hide its later side, and one that is gone its earlier.
func (d *epochDiffer[T]) compareBelow(e *epoch.Epoch) {
	var empty T
	var made, arrived, gone []format.Stamp
	for len(d.found)+len(made)+len(arrived)+len(gone) > 0 {
		queue := &gone
		switch {
		case len(d.found) > 0:
			queue = &d.found
		case len(made) > 0:
			queue = &made
		case len(arrived) > 0:
			d.seekOrigins(arrived, gone)
			made, arrived = arrived, nil
			continue
		}
		dir := (*queue)[0]
		*queue = (*queue)[1:]
		switch tries, isDue := d.pending[dir]; {
		case !isDue:
		case queue == &d.found && tries[0] == empty && d.isOld(e, dir):
			arrived = append(arrived, dir)
		case queue == &d.found && tries[0] == empty:
			made = append(made, dir)
		case queue == &d.found && tries[1] == empty:
			gone = append(gone, dir)
		default:
			delete(d.pending, dir)
			d.compareDir(dir, tries)
		}
	}
}

// isOld reports whether a directory was made before an epoch that has moved anything. A wrong answer costs only time or memory.
func (d *epochDiffer[T]) isOld(e *epoch.Epoch, dir format.Stamp) bool {
	if d.movers == nil {
		d.movers = moversIn(e)
	}
	return len(d.movers) > 0 && !d.movers[format.NewStamp(dir.Device(), dir.Counter(), 0)]
}

// moversIn returns the stamps of all of an epoch's updates, or none unless one of them renames.
func moversIn(e *epoch.Epoch) map[format.Stamp]bool {
	stamps := map[format.Stamp]bool{}
	renames := func(n format.Counted) bool {
		return slices.ContainsFunc(n.Structure.Update.Changes, func(c format.Change) bool { return c.Action.HasTo() })
	}
	if slices.ContainsFunc(e.Counted, renames) {
		for i := range e.Counted {
			stamps[epoch.StampOf(&e.Counted[i].Structure)] = true
		}
	}
	return stamps
}

// seekOrigins looks below the directories that seem to be gone for the earlier sides of some others. Without that
// side, all the leaves of a directory that has only moved would count as changed.
func (d *epochDiffer[T]) seekOrigins(arrived, gone []format.Stamp) {
	var empty T
	wanted := map[format.Stamp]bool{}
	for _, dir := range arrived {
		wanted[dir] = true
	}
	var tries []T
	for _, dir := range gone {
		if sides := d.pending[dir]; sides[0] != empty && sides[1] == empty {
			tries = append(tries, sides[0])
		}
	}
	for ; len(tries) > 0 && len(wanted) > 0; tries = tries[1:] {
		d.compare([2]T{tries[0], empty}, func(_ format.Tag, sides *[2]leafSide[T]) {
			if sides[0].children == empty {
				return
			}
			if dir := state.EntryID(sides[0].record[layers.DirValueAt:]); wanted[dir] {
				delete(wanted, dir)
				d.find(dir, 0, sides[0].children)
				d.sought[dir] = true
			} else if !d.sought[dir] {
				tries = append(tries, sides[0].children)
			}
		})
	}
}

func (d *epochDiffer[T]) compareDir(dir format.Stamp, tries [2]T) {
	var empty T
	if tries[0] == tries[1] {
		return
	}
	place := d.place(dir)
	isEmptied := tries[1] == empty && d.dirs[place].Emptied == 0 && d.dirs[place].compared != d.number && !d.ListsEmptied
	switch d.dirs[place].compared = d.number; {
	case isEmptied:
		d.dirs[place].Emptied = d.number
	case tries[1] != empty && d.noteLast != nil:
		d.noteLast(&d.dirs[place], tries[1])
	}
	d.compare(tries, func(tag format.Tag, sides *[2]leafSide[T]) {
		c := layers.ChangedLeaf{LeafKey: layers.LeafKey{Dir: dir, Tag: tag}}
		for side, leaf := range sides {
			if len(leaf.record) > 0 && !isEmptied {
				d.scratch = append(d.scratch, leaf.record...) // the earlier records stay where they are
				c.Records[side] = d.scratch[len(d.scratch)-len(leaf.record):]
			}
			if leaf.children != empty {
				d.find(state.EntryID(leaf.record[layers.DirValueAt:]), side, leaf.children)
			}
		}
		if !isEmptied {
			d.leaves = append(d.leaves, c)
		}
	})
}

// RemovalOf returns the key under which the log has the removals of a path.
func RemovalOf(path format.Path) cold.Key {
	return cold.Key{Dir: removalsDir, Tag: epoch.RemovalTag(path)}
}

func (u *Log) addRemovals(e *epoch.Epoch) {
	seen := map[cold.Key]bool{}
	for i := range e.Counted {
		for path := range epoch.Removals(&e.Counted[i]) {
			if k := RemovalOf(path); !seen[k] {
				seen[k] = true
				u.note(k, e.Header.Number, nil)
			}
		}
	}
}

// A fileRoot is all of a Content that a sweep needs.
type fileRoot struct {
	root    format.Hash
	levels  uint8
	scratch bool
}

// RootOf returns what a sweep needs of a content.
func RootOf(n *format.Content) fileRoot { return fileRoot{n.Root, n.Levels, n.Scratch} }

func (f fileRoot) Content() *format.Content {
	return &format.Content{Root: f.root, Levels: f.levels, Scratch: f.scratch}
}

// FileIn returns the content of the file in a directory's record, or one without blocks.
func FileIn(dir format.Stamp, record []byte) (format.Content, error) {
	if !isTreeDir(dir) || len(record) == 0 || record[0] != layers.PlainRecord {
		return format.Content{}, nil
	}
	var e format.Entry
	c := codec.Reader(record[1:])
	e.Code(&c)
	return e.Content, c.Finish()
}

// addTransients adds the versions that are in no state. A log still shows them, so they keep their blocks.
func (u *Log) addTransients(e *epoch.Epoch, groups []group) {
	written := slices.Collect(epoch.WrittenIn(e.Counted))
	if len(written) == 0 {
		return
	}
	known := make(map[fileRoot]bool, len(written))
	for _, g := range groups {
		for dir, rest := u.dirs[g.dir].ID, g.edits; len(rest) > 0; {
			var edit layers.Edit
			edit, rest = layers.CutEdit(rest)
			if n, err := FileIn(dir, edit.After()); err == nil {
				known[RootOf(&n)] = true
			}
		}
	}
	for i, n := range written {
		if f := RootOf(n); !known[f] {
			known[f] = true
			u.note(NumberedKey(TransientDir, uint32(i)), e.Header.Number, codec.Encode(f.Content()))
		}
	}
}

// A ViewDiffer is an epochDiffer for states that are not in the tries.
type ViewDiffer struct {
	*epochDiffer[*merkle.Node]
	Failure error
}

// NewViewDiffer returns one with an empty log.
func NewViewDiffer() *ViewDiffer {
	d := &ViewDiffer{epochDiffer: newEpochDiffer[*merkle.Node]()}
	d.compare = func(tries [2]*merkle.Node, visit func(format.Tag, *[2]leafSide[*merkle.Node])) {
		var w merkle.Walk
		merkle.Compare([2]*merkle.Walk{&w, &w}, tries, nil, func(before, after *merkle.Node) bool {
			var sides [2]leafSide[*merkle.Node]
			for i, leaf := range [2]*merkle.Node{before, after} {
				if leaf == nil {
					continue
				}
				sides[i].record = layers.RecordOf(leaf, w.Value(leaf))
				if leaf.IsDir() && leaf.Children().Hash() != (format.Hash{}) {
					sides[i].children = leaf.Children()
				}
			}
			visit(cmp.Or(before, after).Tag(), &sides)
			return true
		})
		d.Failure = cmp.Or(d.Failure, w.Err())
	}
	return d
}

// AddViews adds an epoch, given the states around it.
func (d *ViewDiffer) AddViews(e *epoch.Epoch, before, after *epoch.View) {
	d.begin(e)
	d.compareDir(layers.RegistryDir, [2]*merkle.Node{before.Registry, after.Registry})
	d.compareDir(layers.RootDir, [2]*merkle.Node{before.Files, after.Files})
	d.end(e)
	for slot := range after.Vector.Since(before.Vector) {
		d.addCounter(slot, before.Vector.At(slot))
	}
}
