package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/forest"
	"forkguard.dev/forkguard/internal/tree"
)

// On disk a trie is only its leaves, each under its directory's ID, so a change
// costs one record and not a path of nodes, and a renamed directory's children
// stay where they are. The record that a checkpoint replaces moves to a second
// key space, from which any earlier checkpoint can be put together.

// No entry has these IDs.
const (
	rootDir     format.Stamp = 0
	registryDir format.Stamp = 1
)

// The places of the two tries in a version.
const filesRoot, registryRoot = 0, 1

// idOf returns the ID in an entry, which is its second field.
func idOf(value []byte) format.Stamp {
	id, _ := binary.Uvarint(value[min(len(value), 1):]) // if it is damaged, the directory's hash will tell
	return format.Stamp(id)
}

// A record is 0 and a value, or 1, the hash of a directory's children and a value.
func appendRecord(b []byte, leaf *forest.Leaf) []byte {
	switch {
	case !leaf.Found:
		return b
	case leaf.IsDir:
		b = append(append(b, 1), leaf.ChildrenHash[:]...)
	default:
		b = append(b, 0)
	}
	return append(b, leaf.Value...)
}

// parseRecord returns the leaf in a record, which it keeps. A directory's
// children are a stub whose ref is its ID.
func parseRecord(room *tree.Room, tag format.Tag, record []byte, from tree.Source) *tree.Node {
	if len(record) <= 33 || record[0] == 0 {
		return room.Leaf(tag, record[min(len(record), 1):])
	}
	value := record[33:]
	return tree.Dir(tag, value, tree.Stub(format.Hash(record[1:]), from, uint64(idOf(value))))
}

type slot struct {
	dir format.Stamp
	tag format.Tag
}

// A diff gathers the leaves that differ between two states.
type diff struct {
	*forest.Differ
	leaves []changed
	// dirs are those whose children differ. One that moved is first seen on
	// one side only.
	dirs map[format.Stamp][2]forest.Trie
}

// A changed leaf is one side of a difference, or both.
type changed struct {
	slot
	records [2][]byte
}

func (d *diff) compare(dir format.Stamp, tries [2]forest.Trie) {
	d.Diff(tries, func(before, after *forest.Leaf) {
		c := changed{slot: slot{dir: dir}}
		for side, leaf := range [2]*forest.Leaf{before, after} {
			if leaf.Found {
				c.tag, c.records[side] = leaf.Tag, appendRecord(make([]byte, 0, 33+len(leaf.Value)), leaf)
			}
			if leaf.Children != (forest.Trie{}) {
				id := idOf(leaf.Value)
				pair := d.dirs[id]
				pair[side] = leaf.Children
				d.dirs[id] = pair
			}
		}
		d.leaves = append(d.leaves, c)
	})
}

// compareDirs takes those that have both sides first, which spares listing all
// of one that only moved. The outcome is the same in any order.
func (d *diff) compareDirs() {
	for needBoth := true; len(d.dirs) > 0; {
		progress := false
		for _, id := range slices.Collect(maps.Keys(d.dirs)) {
			if pair := d.dirs[id]; !needBoth || !slices.Contains(pair[:], forest.Trie{}) {
				delete(d.dirs, id)
				d.compare(id, pair)
				progress = true
			}
		}
		needBoth = progress
	}
}

// sorted joins the sides that were seen apart. Pebble takes keys fastest in order.
func (d *diff) sorted() []changed {
	slices.SortFunc(d.leaves, func(a, b changed) int {
		if a.dir != b.dir {
			return cmp.Compare(a.dir, b.dir)
		}
		return bytes.Compare(a.tag[:], b.tag[:])
	})
	joined := d.leaves[:0]
	for _, c := range d.leaves {
		if len(joined) == 0 || joined[len(joined)-1].slot != c.slot {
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

func (b *batch) putLeaves(from, to *forest.Version, size uint64) error {
	differ, err := forest.NewDiffer(from, to)
	if err != nil {
		return err
	}
	defer differ.End()
	d := diff{Differ: differ, dirs: map[format.Stamp][2]forest.Trie{}}
	d.compare(registryDir, d.Roots(registryRoot))
	d.compare(rootDir, d.Roots(filesRoot))
	d.compareDirs()
	leaves := d.sorted()
	keyOf := func(kind byte, at slot) []byte {
		b.buf = append(binary.BigEndian.AppendUint64(append(b.buf[:0], kind), uint64(at.dir)), at.tag[:]...)
		return b.buf
	}
	for _, c := range leaves {
		if k := keyOf(keyLeaf, c.slot); c.records[1] == nil {
			b.Delete(k, nil)
		} else {
			b.Set(k, c.records[1], nil)
		}
	}
	for _, c := range leaves {
		b.Set(binary.BigEndian.AppendUint64(keyOf(keyOldLeaf, c.slot), size), c.records[0], nil)
	}
	return nil
}

// readLeaves returns a directory's current leaves, in order.
func (l *Ledger) readLeaves(r pebble.Reader, dir format.Stamp, room *tree.Room, from tree.Source) (leaves []*tree.Node, err error) {
	var buf []byte
	err = l.scan(r, key(keyLeaf, uint64(dir)), func(tag, record []byte) error {
		if len(buf)+len(record) > cap(buf) {
			buf = make([]byte, 0, min(2*cap(buf)+1024, 16<<10)+len(record))
		}
		buf = append(buf, record...)
		leaves = append(leaves, parseRecord(room, format.Tag(tag), slices.Clip(buf[len(buf)-len(record):]), from))
		return nil
	})
	return leaves, err
}

func buildDir(room *tree.Room, dir format.Stamp, leaves []*tree.Node, want format.Hash) (*tree.Node, error) {
	n := room.Build(leaves, 0)
	if n.Hash() != want {
		return nil, fmt.Errorf("directory %d does not match its hash", dir)
	}
	return n, nil
}

// A loader plants the whole current tree, on every core.
type loader struct {
	ledger *Ledger
	spare  chan struct{}
}

func newLoader(l *Ledger) loader { return loader{l, make(chan struct{}, runtime.GOMAXPROCS(0))} }

func (ld loader) dir(dir format.Stamp, want format.Hash) (*tree.Node, error) {
	room := tree.Borrow()
	defer room.Release()
	leaves, err := ld.ledger.readLeaves(ld.ledger.db, dir, room, nil)
	var (
		running sync.WaitGroup
		failed  sync.Mutex
	)
	for i, leaf := range leaves {
		if leaf.Children() == nil {
			continue
		}
		load := func() {
			value := new(tree.Walk).Value(leaf)
			children, childErr := ld.dir(idOf(value), leaf.Children().Hash())
			leaves[i] = tree.Dir(leaf.Tag(), value, children)
			failed.Lock()
			defer failed.Unlock()
			err = cmp.Or(err, childErr)
		}
		select {
		case ld.spare <- struct{}{}:
			running.Go(func() { load(); <-ld.spare })
		default:
			load()
		}
	}
	if running.Wait(); err != nil {
		return nil, err
	}
	n, err := buildDir(room, dir, leaves, want)
	if err != nil {
		return nil, err
	}
	return ld.ledger.forest.Plant(n), nil
}

// maxOldLeaves bounds what one view of the past keeps of the directories it read.
const maxOldLeaves = 250_000

// oldDirs is the source of directories as they were at a checkpoint.
type oldDirs struct {
	*Ledger
	size uint64

	loading sync.Mutex
	loaded  map[format.Stamp]*tree.Node
	held    int
}

func (o *oldDirs) Open(_ *tree.Room, stub *tree.Node, _ int) error {
	o.loading.Lock()
	defer o.loading.Unlock()
	dir := format.Stamp(stub.Ref())
	if o.loaded[dir] == nil {
		if err := o.load(dir, stub.Hash()); err != nil {
			return err
		}
	}
	stub.Become(o.loaded[dir])
	return nil
}

func (o *oldDirs) load(dir format.Stamp, want format.Hash) error {
	leaves, err := o.read(dir)
	if err != nil {
		return err
	}
	n, err := buildDir(nil, dir, leaves, want)
	if err != nil {
		if checkpoint, _, _ := o.vectorBefore(o.size); checkpoint != o.size {
			o.views.clear()
			return errors.New("the checkpoint has just been pruned")
		}
		return o.failure.set(err)
	}
	if o.held += min(len(leaves), maxOldLeaves/4); o.loaded == nil || o.held > maxOldLeaves {
		o.loaded, o.held = map[format.Stamp]*tree.Node{}, 0
	}
	o.loaded[dir] = n
	return nil
}

func (o *oldDirs) read(dir format.Stamp) ([]*tree.Node, error) {
	snapshot := o.db.NewSnapshot()
	defer snapshot.Close()
	leaves, err := o.readLeaves(snapshot, dir, nil, o)
	if err != nil {
		return nil, err
	}
	prefix := key(keyOldLeaf, uint64(dir))
	it, err := snapshot.NewIter(prefixed(prefix))
	if err != nil {
		return nil, err
	}
	// What a tag held then is in the first record that was replaced afterwards.
	replaced := map[format.Tag]bool{}
	var old []*tree.Node
	for it.First(); it.Valid(); {
		tag := format.Tag(it.Key()[len(prefix):])
		at := slices.Clip(append(bytes.Clone(prefix), tag[:]...))
		if it.SeekGE(binary.BigEndian.AppendUint64(at, o.size+1)) && bytes.HasPrefix(it.Key(), at) {
			if replaced[tag] = true; len(it.Value()) > 0 {
				old = append(old, parseRecord(nil, tag, bytes.Clone(it.Value()), o))
			}
			it.SeekGE(binary.BigEndian.AppendUint64(at, math.MaxUint64))
		}
	}
	leaves = append(slices.DeleteFunc(leaves, func(n *tree.Node) bool { return replaced[n.Tag()] }), old...)
	slices.SortFunc(leaves, func(a, b *tree.Node) int {
		x, y := a.Tag(), b.Tag()
		return bytes.Compare(x[:], y[:])
	})
	return leaves, it.Close()
}
