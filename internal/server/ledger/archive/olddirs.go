package archive

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// All of a directory must be read to hash its trie, and replaying two seconds
// passes thousands of the largest. So only their outlines stay in memory: the
// upper branches, with stubs for small parts that are read again when needed.
const (
	partLeaves   = 48
	hugeDirBytes = 256 << 10 // more is not read again for each part: see huge.go
)

var (
	maxOutlined = heap.Buffer(8_000_000, 400_000) // leaves that one checkpoint's outlines stand for
	maxListed   = heap.Buffer(16<<20, 2<<20)      // bytes in the listings that it read last
)

func (past *Past) hugeDirBytes() int { return cmp.Or(past.db.Options.HugeDirBytes, hugeDirBytes) }

// oldDirs is the source of directories as they were at a size.
type oldDirs struct {
	past      *Past
	size      uint64
	isRewound bool // that is no checkpoint: see rewind.go

	opening  sync.Mutex
	outlines boundedMap[*merkle.Node]
	listings boundedMap[[]layers.Item]
	// isHuge says that it has outlined huge directories of more than maxListed bytes in all.
	isHuge        atomic.Bool
	outlinedBytes int

	mu            sync.Mutex
	lastRead      map[*hugePart][]layers.Item
	lastReadBytes int
	// openedBytes is about what has been opened of huge directories, but for walks that only borrow it.
	openedBytes atomic.Int64
}

// boundedMap map is emptied when its values weigh too much. None counts for more than
// a quarter of that, so a few huge directories do not keep pushing each other out.
type boundedMap[V any] struct {
	held   map[format.Stamp]V
	weight int
}

func (b *boundedMap[V]) put(dir format.Stamp, v V, weight, most int) {
	weight = min(weight, most/4)
	if b.weight += weight; b.held == nil || b.weight > most {
		b.held, b.weight = map[format.Stamp]V{}, weight
	}
	b.held[dir] = v
}

// viewOf completes a state that has only its vector and tally.
func (past *Past) viewOf(h format.Header, s *state.State, disk *oldDirs) (_ *epoch.View, err error) {
	s.Files = merkle.Stub(h.Files, disk, uint64(layers.RootDir))
	s.Registry = merkle.Stub(h.Registry, disk, uint64(layers.RegistryDir))
	s.Policy, err = past.history.Policy(&h)
	return &epoch.View{Header: h, State: s, IsHuge: &disk.isHuge, OpenedBytes: &disk.openedBytes}, err
}

// reading calls use with what leads to the state.
func (o *oldDirs) reading(use func(*Rewind) error) error {
	if o.isRewound {
		return o.past.Rewinding(o.size, use)
	}
	return use(&Rewind{past: o.past, size: o.size, Checkpoint: o.size})
}

func (o *oldDirs) items(dir format.Stamp) ([]layers.Item, error) {
	if items, ok := o.listings.held[dir]; ok {
		return items, nil
	}
	var s layers.Listing
	err := o.reading(func(r *Rewind) (err error) {
		s, err = o.past.db.ReadDirUpTo(dir, r.Checkpoint, o.past.hugeDirBytes())
		if err != nil || !o.isRewound {
			return err
		}
		later := s.Items
		undo, err := r.LayerUpTo(dir, o.past.hugeDirBytes())
		s.Merge(undo, later)
		return err
	})
	if err == nil {
		o.listings.put(dir, s.Items, s.Stored+8<<10, maxListed)
	}
	return s.Items, err
}

func (o *oldDirs) Open(walk *merkle.Arena, stub *merkle.Node, _ int) error {
	o.opening.Lock()
	defer o.opening.Unlock()
	dir := format.Stamp(stub.Ref())
	if o.outlines.held[dir] == nil {
		items, err := o.items(dir)
		if errors.Is(err, store.ErrHugeDir) {
			return o.openHuge(walk, stub, dir)
		}
		if err != nil {
			return err
		}
		if len(items) <= partLeaves {
			return o.open(stub, dir, items, 0)
		}
		room := merkle.Borrow()
		defer room.Release()
		n, err := layers.BuildDir(room, dir, layers.LeavesOf(room, items, nil), 0, stub.Hash())
		if err != nil {
			return o.explain(err)
		}
		o.outlines.put(dir, o.outline(n, oldPart{o, dir, 0, len(items)}, items, 0), len(items), maxOutlined)
	}
	stub.Become(o.outlines.held[dir])
	return nil
}

// outline copies the upper branches of n, which is the trie of part p of a directory's
// items, and puts stubs in place of the rest.
func (o *oldDirs) outline(n *merkle.Node, p oldPart, items []layers.Item, depth int) *merkle.Node {
	if p.to-p.from <= partLeaves {
		return merkle.Stub(n.Hash(), p, 0)
	}
	split, _ := slices.BinarySearchFunc(items[p.from:p.to], 1, func(i layers.Item, one int) int { return layers.TagBit(&i.Tag, depth) - one })
	left, right := n.Child()
	low, high := p, p
	low.to, high.from = p.from+split, p.from+split
	branch := merkle.Stub(n.Hash(), nil, 0)
	branch.FillBranch(o.outline(left, low, items, depth+1), o.outline(right, high, items, depth+1))
	return branch
}

// An oldPart is the source of one stub in an outline: a range of the items.
type oldPart struct {
	*oldDirs
	dir      format.Stamp
	from, to int
}

func (p oldPart) Open(_ *merkle.Arena, stub *merkle.Node, depth int) error {
	p.opening.Lock()
	defer p.opening.Unlock()
	items, err := p.items(p.dir)
	if err != nil {
		return err
	}
	return p.open(stub, p.dir, items[min(p.from, len(items)):min(p.to, len(items))], depth)
}

// open makes a stub the trie of some items, if that has its hash.
func (o *oldDirs) open(stub *merkle.Node, dir format.Stamp, items []layers.Item, depth int) error {
	items = slices.Clone(items)
	for i := range items { // or they would keep all of their pages
		items[i].Record = bytes.Clone(items[i].Record)
	}
	n, err := layers.BuildDir(nil, dir, layers.LeavesOf(nil, items, o), depth, stub.Hash())
	if err != nil {
		return o.explain(err)
	}
	stub.Become(n)
	return nil
}

// explain says why a directory does not match its hash.
func (o *oldDirs) explain(err error) error {
	if o.isRewound {
		return o.past.db.Mismatch(err)
	}
	if checkpoint, _, _ := o.past.db.VectorBefore(o.size); checkpoint != o.size {
		o.past.views.clear()
		return ErrPruned
	}
	return o.past.db.Fail(err)
}
