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

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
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

func dirRef(dir format.Stamp) []byte { return binary.BigEndian.AppendUint64(nil, uint64(dir)) }

func idOf(value []byte) format.Stamp {
	var e format.Entry
	_ = codec.Decode(value, &e) // if it is damaged, the directory's hash will tell
	return e.ID
}

// A record is 0 and a value, or 1, the hash of a directory's children and a value.
func appendRecord(b []byte, leaf *tree.Node) []byte {
	switch {
	case leaf == nil:
		return b
	case leaf.IsDir():
		h := leaf.Children().Hash()
		b = append(append(b, 1), h[:]...)
	default:
		b = append(b, 0)
	}
	return append(b, new(tree.Walk).Value(leaf)...)
}

// parseRecord returns the leaf in a record, which it keeps. A directory's
// children are a stub.
func parseRecord(tag format.Tag, record []byte) *tree.Node {
	if len(record) <= 33 || record[0] == 0 {
		return tree.Leaf(tag, record[min(len(record), 1):])
	}
	value := record[33:]
	return tree.Dir(tag, value, tree.Stub(format.Hash(record[1:]), dirRef(idOf(value))))
}

type slot struct {
	dir format.Stamp
	tag format.Tag
}

// A diff gathers the leaves that differ between two states.
type diff struct {
	leaves map[slot][2]*tree.Node
	// dirs are those whose children differ. One that moved is first seen on
	// one side only.
	dirs map[format.Stamp][2]*tree.Node
}

func (d *diff) compare(dir format.Stamp, before, after *tree.Node) {
	var w tree.Walk
	w.Diff(before, after, func(before, after *tree.Node) {
		for side, leaf := range [2]*tree.Node{before, after} {
			if leaf == nil {
				continue
			}
			at := slot{dir, leaf.Tag()}
			pair := d.leaves[at]
			pair[side] = leaf
			d.leaves[at] = pair
			if leaf.Children() != nil {
				id := idOf(w.Value(leaf))
				pair := d.dirs[id]
				pair[side] = leaf.Children()
				d.dirs[id] = pair
			}
		}
	})
}

// compareDirs takes those that have both sides first, which spares listing all
// of one that only moved. The outcome is the same in any order.
func (d *diff) compareDirs() {
	for needBoth := true; len(d.dirs) > 0; {
		progress := false
		for _, id := range slices.Collect(maps.Keys(d.dirs)) {
			if pair := d.dirs[id]; !needBoth || pair[0] != nil && pair[1] != nil {
				delete(d.dirs, id)
				d.compare(id, pair[0], pair[1])
				progress = true
			}
		}
		needBoth = progress
	}
}

func (b *batch) putLeaves(from, to *state.State, size uint64) {
	d := diff{map[slot][2]*tree.Node{}, map[format.Stamp][2]*tree.Node{}}
	d.compare(registryDir, from.Registry, to.Registry)
	d.compare(rootDir, from.Files, to.Files)
	d.compareDirs()
	for at, pair := range d.leaves {
		k := append(key(keyLeaf, uint64(at.dir)), at.tag[:]...)
		if b.buf = appendRecord(b.buf[:0], pair[1]); pair[1] == nil {
			b.Delete(k, nil)
		} else {
			b.Set(k, b.buf, nil)
		}
		k[0], b.buf = keyOldLeaf, appendRecord(b.buf[:0], pair[0])
		b.Set(binary.BigEndian.AppendUint64(k, size), b.buf, nil)
	}
}

// readLeaves returns a directory's current leaves, in order.
func (l *Ledger) readLeaves(r pebble.Reader, dir format.Stamp) (leaves []*tree.Node, err error) {
	err = l.scan(r, key(keyLeaf, uint64(dir)), func(tag, record []byte) error {
		leaves = append(leaves, parseRecord(format.Tag(tag), bytes.Clone(record)))
		return nil
	})
	return leaves, err
}

func buildDir(dir format.Stamp, leaves []*tree.Node, want format.Hash) (*tree.Node, error) {
	n := tree.Build(leaves)
	if n.Hash() != want {
		return nil, fmt.Errorf("directory %d does not match its hash", dir)
	}
	return n, nil
}

// A loader reads the whole current tree, on every core.
type loader struct {
	ledger *Ledger
	spare  chan struct{}
}

func newLoader(l *Ledger) loader { return loader{l, make(chan struct{}, runtime.GOMAXPROCS(0))} }

func (ld loader) dir(dir format.Stamp, want format.Hash) (*tree.Node, error) {
	leaves, err := ld.ledger.readLeaves(ld.ledger.db, dir)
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
	return buildDir(dir, leaves, want)
}

// maxOldLeaves bounds what one view of the past keeps of the directories it read.
const maxOldLeaves = 500_000

// oldDirs returns a loader of directories as they were at a checkpoint.
func (l *Ledger) oldDirs(size uint64) tree.Loader {
	var (
		mu     sync.Mutex
		loaded = map[format.Stamp]*tree.Node{}
		held   int
	)
	return func(ref []byte, want format.Hash) (*tree.Node, error) {
		dir := format.Stamp(binary.BigEndian.Uint64(ref))
		mu.Lock()
		defer mu.Unlock()
		if n := loaded[dir]; n != nil {
			return n, nil
		}
		leaves, err := l.readOldLeaves(dir, size)
		if err != nil {
			return nil, err
		}
		n, err := buildDir(dir, leaves, want)
		if err != nil {
			if checkpoint, _, _ := l.vectorBefore(size); checkpoint != size {
				l.views.clear()
				return nil, errors.New("the checkpoint has just been pruned")
			}
			return nil, l.failure.set(err)
		}
		if held += min(len(leaves), maxOldLeaves/4); held > maxOldLeaves {
			loaded, held = map[format.Stamp]*tree.Node{}, 0
		}
		loaded[dir] = n
		return n, nil
	}
}

func (l *Ledger) readOldLeaves(dir format.Stamp, size uint64) ([]*tree.Node, error) {
	snapshot := l.db.NewSnapshot()
	defer snapshot.Close()
	leaves, err := l.readLeaves(snapshot, dir)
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
		if it.SeekGE(binary.BigEndian.AppendUint64(at, size+1)) && bytes.HasPrefix(it.Key(), at) {
			if replaced[tag] = true; len(it.Value()) > 0 {
				old = append(old, parseRecord(tag, bytes.Clone(it.Value())))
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
