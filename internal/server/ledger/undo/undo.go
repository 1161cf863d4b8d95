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
	"forkguard.dev/forkguard/internal/server/triestore"
)

// Besides the leaves of directories, the log has keys under these IDs, which no entry has.
const (
	VectorDir    format.Stamp = 2 // a slot -> its counter
	removalsDir  format.Stamp = 3 // the hash of a path, as in the index of removals -> nothing
	TransientDir format.Stamp = 4 // a number -> a Content that an epoch wrote and dropped again
)

func isTreeDir(dir format.Stamp) bool { return dir == layers.RootDir || dir > TransientDir }

// NumberedKey returns a key of VectorDir or TransientDir.
func NumberedKey(dir format.Stamp, n uint32) cold.Key {
	k := cold.Key{Dir: dir}
	binary.BigEndian.PutUint32(k.Tag[:], n)
	return k
}

// An Log is one in the making.
type Log struct {
	Records []cold.Record
	// Emptied has the epoch that took all leaves from a directory which had not changed before. The
	// checkpoint has those leaves, so removing a large tree does not copy it.
	Emptied  map[format.Stamp]uint64
	touched  map[format.Stamp]bool
	buf      []byte
	isSorted bool
}

func newUndoLog() *Log {
	return &Log{Emptied: map[format.Stamp]uint64{}, touched: map[format.Stamp]bool{}}
}

func (u *Log) add(c cold.Change) {
	u.buf = layers.WithCapacity(u.buf, c.RecordBytes())
	u.Records, u.isSorted = append(u.Records, c.Record(u.buf)), false
	u.buf = u.buf[:c.RecordBytes()]
}

// Sort orders the records by their keys.
func (u *Log) Sort() {
	if u.isSorted {
		return
	}
	// The start of a key nearly always decides, and a copy of it spares a miss of the cache for each comparison.
	type start struct {
		dir, tag uint64
		record   int
	}
	starts := make([]start, len(u.Records))
	for i, r := range u.Records {
		starts[i] = start{binary.BigEndian.Uint64(r.Key), binary.BigEndian.Uint64(r.Key[8:]), i}
	}
	slices.SortFunc(starts, func(a, b start) int {
		switch {
		case a.dir != b.dir:
			return cmp.Compare(a.dir, b.dir)
		case a.tag != b.tag:
			return cmp.Compare(a.tag, b.tag)
		}
		return bytes.Compare(u.Records[a.record].Key, u.Records[b.record].Key)
	})
	sorted := make([]cold.Record, len(starts))
	for i, s := range starts {
		sorted[i] = u.Records[s.record]
	}
	u.Records, u.isSorted = sorted, true
}

// InOrder yields the records by their keys.
func (u *Log) InOrder() cold.Records {
	u.Sort()
	return func(yield func(cold.Record, error) bool) {
		for _, r := range u.Records {
			if !yield(r, nil) {
				return
			}
		}
	}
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
	ListsEmptied bool // for a log that is not stored beside its checkpoint: see emptied

	number  uint64
	dirs    map[format.Stamp][2]T // whose children differ, as far as is known
	found   []format.Stamp        // those of them that have got a side since they were last looked at
	leaves  []layers.ChangedLeaf
	scratch []byte
}

func newEpochDiffer[T comparable]() *epochDiffer[T] {
	return &epochDiffer[T]{Log: newUndoLog(), dirs: map[format.Stamp][2]T{}}
}

func (d *epochDiffer[T]) addEpoch(e *epoch.Epoch, vectors [2]format.Vector, files, registry [2]T) {
	d.number = e.Header.Number
	d.leaves = d.leaves[:0]
	d.scratch = d.scratch[:0]
	d.compareDir(layers.RegistryDir, registry)
	d.compareDir(layers.RootDir, files)
	d.compareBelow()
	leaves := layers.JoinSides(d.leaves)
	for _, c := range leaves {
		if !bytes.Equal(c.Records[0], c.Records[1]) {
			d.add(cold.Change{Key: cold.Key{Dir: c.Dir, Tag: c.Tag}, Epoch: d.number, Before: c.Records[0], IsGone: c.Records[1] == nil})
		}
	}
	for slot := range vectors[1].Since(vectors[0]) {
		var room [binary.MaxVarintLen32]byte
		counter := binary.AppendUvarint(room[:0], uint64(vectors[0].At(slot)))
		d.add(cold.Change{Key: NumberedKey(VectorDir, uint32(slot)), Epoch: d.number, Before: counter})
	}
	d.addRemovals(e)
	d.addTransients(e, leaves)
}

// compareBelow takes the directories that have both sides first, and those that seem to be gone last.
// A directory that has moved is seen on one side at first, and only a new directory can hide its other side.
func (d *epochDiffer[T]) compareBelow() {
	var empty T
	var made, gone []format.Stamp
	for len(d.found)+len(made)+len(gone) > 0 {
		queue := &gone
		if len(d.found) > 0 {
			queue = &d.found
		} else if len(made) > 0 {
			queue = &made
		}
		dir := (*queue)[0]
		*queue = (*queue)[1:]
		switch tries, isDue := d.dirs[dir]; {
		case !isDue:
		case queue == &d.found && tries[0] == empty:
			made = append(made, dir)
		case queue == &d.found && tries[1] == empty:
			gone = append(gone, dir)
		default:
			delete(d.dirs, dir)
			d.compareDir(dir, tries)
		}
	}
}

func (d *epochDiffer[T]) compareDir(dir format.Stamp, tries [2]T) {
	var empty T
	if tries[0] == tries[1] {
		return
	}
	isEmptied := tries[1] == empty && !d.touched[dir] && !d.ListsEmptied
	d.touched[dir] = true
	if isEmptied {
		d.Emptied[dir] = d.number
	}
	d.compare(tries, func(tag format.Tag, sides *[2]leafSide[T]) {
		c := layers.ChangedLeaf{LeafKey: layers.LeafKey{Dir: dir, Tag: tag}}
		for side, leaf := range sides {
			if len(leaf.record) > 0 && !isEmptied {
				d.scratch = append(d.scratch, leaf.record...) // the earlier records stay where they are
				c.Records[side] = d.scratch[len(d.scratch)-len(leaf.record):]
			}
			if leaf.children != empty {
				id := state.EntryID(leaf.record[layers.DirValueAt:])
				below := d.dirs[id]
				below[side] = leaf.children
				d.dirs[id] = below
				d.found = append(d.found, id)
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
				u.add(cold.Change{Key: k, Epoch: e.Header.Number})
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
func (u *Log) addTransients(e *epoch.Epoch, leaves []layers.ChangedLeaf) {
	written := slices.Collect(epoch.WrittenIn(e.Counted))
	if len(written) == 0 {
		return
	}
	known := make(map[fileRoot]bool, len(written))
	for _, c := range leaves {
		if n, err := FileIn(c.Dir, c.Records[1]); err == nil {
			known[RootOf(&n)] = true
		}
	}
	for i, n := range written {
		if f := RootOf(n); !known[f] {
			known[f] = true
			u.add(cold.Change{Key: NumberedKey(TransientDir, uint32(i)), Epoch: e.Header.Number, Before: codec.Encode(f.Content())})
		}
	}
}

// OfVersions returns the log of epochs that are in the tries, as is the one before them.
func OfVersions(before *epoch.Epoch, epochs []*epoch.Epoch) (*Log, error) {
	d := newEpochDiffer[triestore.Trie]()
	const usualRecords = 8 // for a structure
	structures := 0
	for _, e := range epochs {
		structures += len(e.Counted)
	}
	d.Records = make([]cold.Record, 0, usualRecords*structures)
	var differ *triestore.Differ
	var sides [2]leafSide[triestore.Trie]
	d.compare = func(tries [2]triestore.Trie, visit func(format.Tag, *[2]leafSide[triestore.Trie])) {
		differ.Diff(tries, func(before, after *triestore.Leaf) {
			var tag format.Tag
			for i, leaf := range [2]*triestore.Leaf{before, after} {
				sides[i] = leafSide[triestore.Trie]{sides[i].record[:0], leaf.Children}
				if leaf.Found {
					tag = leaf.Tag
					sides[i].record = layers.AppendRecord(sides[i].record, leaf)
				}
			}
			visit(tag, &sides)
		})
	}
	for _, e := range epochs {
		if len(e.Counted) > 0 {
			var err error
			if differ, err = triestore.NewDiffer(before.Version, e.Version); err != nil {
				return nil, err
			}
			d.addEpoch(e, [2]format.Vector{before.State.Vector, e.State.Vector}, differ.Roots(layers.FilesRoot), differ.Roots(layers.RegistryRoot))
			differ.End()
			if err := differ.Err(); err != nil {
				return nil, err
			}
		}
		before = e
	}
	return d.Log, nil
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
	d.addEpoch(e, [2]format.Vector{before.Vector, after.Vector}, [2]*merkle.Node{before.Files, after.Files}, [2]*merkle.Node{before.Registry, after.Registry})
}
