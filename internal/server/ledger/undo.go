package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// This file works out the undo log of the epochs between two checkpoints: see package cold. undostore.go stores it.

// Besides the leaves of directories, the log has keys under these IDs, which no entry has.
const (
	vectorDir    format.Stamp = 2 // a slot -> its counter
	removalsDir  format.Stamp = 3 // the hash of a path, as in the index of removals -> nothing
	transientDir format.Stamp = 4 // a number -> a Content that an epoch wrote and dropped again
)

func isTreeDir(dir format.Stamp) bool { return dir == rootDir || dir > transientDir }

func numberedKey(dir format.Stamp, n uint32) cold.Key {
	k := cold.Key{Dir: dir}
	binary.BigEndian.PutUint32(k.Tag[:], n)
	return k
}

// An undoLog is one in the making.
type undoLog struct {
	records []cold.Record
	// emptied has the epoch that took all leaves from a directory which had not changed before. The
	// checkpoint has those leaves, so removing a large tree does not copy it.
	emptied map[format.Stamp]uint64
	touched map[format.Stamp]bool
	buf     []byte
}

func newUndoLog() *undoLog {
	return &undoLog{emptied: map[format.Stamp]uint64{}, touched: map[format.Stamp]bool{}}
}

func (u *undoLog) add(c cold.Change) {
	u.buf = withCapacity(u.buf, c.RecordBytes())
	u.records = append(u.records, c.Record(u.buf))
	u.buf = u.buf[:c.RecordBytes()]
}

func (u *undoLog) sort() {
	slices.SortFunc(u.records, func(a, b cold.Record) int { return bytes.Compare(a.Key, b.Key) })
}

func (u *undoLog) inOrder() cold.Records {
	u.sort()
	return func(yield func(cold.Record, error) bool) {
		for _, r := range u.records {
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
	*undoLog
	compare      trieComparer[T]
	listsEmptied bool // for a log that is not stored beside its checkpoint: see emptied

	number  uint64
	dirs    map[format.Stamp][2]T // whose children differ, as far as is known
	found   []format.Stamp        // those of them that have got a side since they were last looked at
	leaves  []changedLeaf
	scratch []byte
}

func newEpochDiffer[T comparable]() *epochDiffer[T] {
	return &epochDiffer[T]{undoLog: newUndoLog(), dirs: map[format.Stamp][2]T{}}
}

func (d *epochDiffer[T]) addEpoch(e *Epoch, vectors [2]format.Vector, files, registry [2]T) {
	d.number = e.Header.Number
	d.leaves = d.leaves[:0]
	d.scratch = d.scratch[:0]
	d.compareDir(registryDir, registry)
	d.compareDir(rootDir, files)
	d.compareBelow()
	leaves := joinSides(d.leaves)
	for _, c := range leaves {
		if !bytes.Equal(c.records[0], c.records[1]) {
			d.add(cold.Change{Key: cold.Key{Dir: c.dir, Tag: c.tag}, Epoch: d.number, Before: c.records[0], IsGone: c.records[1] == nil})
		}
	}
	for slot := range vectors[1].Since(vectors[0]) {
		counter := binary.AppendUvarint(nil, uint64(vectors[0].At(slot)))
		d.add(cold.Change{Key: numberedKey(vectorDir, uint32(slot)), Epoch: d.number, Before: counter})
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
	isEmptied := tries[1] == empty && !d.touched[dir] && !d.listsEmptied
	d.touched[dir] = true
	if isEmptied {
		d.emptied[dir] = d.number
	}
	d.compare(tries, func(tag format.Tag, sides *[2]leafSide[T]) {
		c := changedLeaf{leafKey: leafKey{dir, tag}}
		for side, leaf := range sides {
			if len(leaf.record) > 0 && !isEmptied {
				d.scratch = append(withCapacity(d.scratch, len(leaf.record)), leaf.record...)
				c.records[side] = d.scratch
			}
			if leaf.children != empty {
				id := idOf(leaf.record[dirValueAt:])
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

func removalOf(path format.Path) cold.Key {
	return cold.Key{Dir: removalsDir, Tag: removalTag(path)}
}

func (u *undoLog) addRemovals(e *Epoch) {
	seen := map[cold.Key]bool{}
	for i := range e.Counted {
		for path := range removals(&e.Counted[i]) {
			if k := removalOf(path); !seen[k] {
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

func rootOf(n *format.Content) fileRoot { return fileRoot{n.Root, n.Levels, n.Scratch} }

func (f fileRoot) content() *format.Content {
	return &format.Content{Root: f.root, Levels: f.levels, Scratch: f.scratch}
}

// fileIn returns the content of the file in a directory's record, or one without blocks.
func fileIn(dir format.Stamp, record []byte) (*format.Content, error) {
	var e format.Entry
	if !isTreeDir(dir) || len(record) == 0 || record[0] != plainRecord {
		return &e.Content, nil
	}
	return &e.Content, codec.Decode(record[1:], &e)
}

// addTransients adds the versions that are in no state. A log still shows them, so they keep their blocks.
func (u *undoLog) addTransients(e *Epoch, leaves []changedLeaf) {
	written := slices.Collect(writtenIn(e.Counted))
	if len(written) == 0 {
		return
	}
	known := make(map[fileRoot]bool, len(written))
	for _, c := range leaves {
		if n, err := fileIn(c.dir, c.records[1]); err == nil {
			known[rootOf(n)] = true
		}
	}
	for i, n := range written {
		if f := rootOf(n); !known[f] {
			known[f] = true
			u.add(cold.Change{Key: numberedKey(transientDir, uint32(i)), Epoch: e.Header.Number, Before: codec.Encode(f.content())})
		}
	}
}

// undoOfVersions returns the log of epochs that are in the tries, as is the one before them.
func undoOfVersions(before *Epoch, epochs []*Epoch) (*undoLog, error) {
	d := newEpochDiffer[triestore.Trie]()
	var differ *triestore.Differ
	var sides [2]leafSide[triestore.Trie]
	d.compare = func(tries [2]triestore.Trie, visit func(format.Tag, *[2]leafSide[triestore.Trie])) {
		differ.Diff(tries, func(before, after *triestore.Leaf) {
			var tag format.Tag
			for i, leaf := range [2]*triestore.Leaf{before, after} {
				sides[i] = leafSide[triestore.Trie]{sides[i].record[:0], leaf.Children}
				if leaf.Found {
					tag = leaf.Tag
					sides[i].record = appendRecord(sides[i].record, leaf)
				}
			}
			visit(tag, &sides)
		})
	}
	for _, e := range epochs {
		if len(e.Counted) > 0 {
			var err error
			if differ, err = triestore.NewDiffer(before.version, e.version); err != nil {
				return nil, err
			}
			d.addEpoch(e, [2]format.Vector{before.State.Vector, e.State.Vector}, differ.Roots(filesRoot), differ.Roots(registryRoot))
			differ.End()
			if err := differ.Err(); err != nil {
				return nil, err
			}
		}
		before = e
	}
	return d.undoLog, nil
}

// A viewDiffer is an epochDiffer for states that are not in the tries.
type viewDiffer struct {
	*epochDiffer[*merkle.Node]
	failure error
}

func newViewDiffer() *viewDiffer {
	d := &viewDiffer{epochDiffer: newEpochDiffer[*merkle.Node]()}
	d.compare = func(tries [2]*merkle.Node, visit func(format.Tag, *[2]leafSide[*merkle.Node])) {
		var w merkle.Walk
		merkle.Compare([2]*merkle.Walk{&w, &w}, tries, nil, func(before, after *merkle.Node) bool {
			var sides [2]leafSide[*merkle.Node]
			for i, leaf := range [2]*merkle.Node{before, after} {
				if leaf == nil {
					continue
				}
				sides[i].record = recordOf(leaf, w.Value(leaf))
				if leaf.IsDir() && leaf.Children().Hash() != (format.Hash{}) {
					sides[i].children = leaf.Children()
				}
			}
			visit(cmp.Or(before, after).Tag(), &sides)
			return true
		})
		d.failure = cmp.Or(d.failure, w.Err())
	}
	return d
}

func (d *viewDiffer) addViews(e *Epoch, before, after *View) {
	d.addEpoch(e, [2]format.Vector{before.Vector, after.Vector}, [2]*merkle.Node{before.Files, after.Files}, [2]*merkle.Node{before.Registry, after.Registry})
}

// undoByReplay returns the log of stored epochs that follow a checkpoint. It is far slower.
func (past *Past) undoByReplay(s Span) (*undoLog, error) {
	d := newViewDiffer()
	before, err := past.checkpointBefore(s.From)
	if err != nil || before.Header.Size() != s.From {
		return nil, cmp.Or(err, errPruned)
	}
	for number := s.From; number < s.To && d.failure == nil; number++ {
		e, err := past.db.readEpoch(number)
		if err != nil {
			return nil, err
		}
		after, err := past.step(before, e)
		if err != nil {
			return nil, err
		}
		d.addViews(e, before, after)
		before = after
	}
	return d.undoLog, d.failure
}

var errPruned = errors.New("the checkpoint has just been pruned")

// recordOf returns that of a leaf with a value.
func recordOf(leaf *merkle.Node, value []byte) []byte {
	return appendRecord(nil, &triestore.Leaf{IsDir: leaf.IsDir(), Value: value, ChildrenHash: leaf.Children().Hash()})
}
