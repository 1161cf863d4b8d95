package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// An old directory of more than hugeDirBytes is never in memory as a whole. Its leaves are
// hashed as its pages go by, for one range of tags at a time, on several cores. Each part of its outline says where
// its items are, so that opening it reads only their pages.

const (
	// leavesPerPass bounds the items in one such range. That many hashedItems take 120 MB. A small node takes fewer.
	leavesPerPass = 1 << 21
	// A goroutine takes this many bytes of pages, or at least this many leaves.
	hashedAtOnce, outlinedAtOnce = 1 << 20, 1 << 16
	// An outline takes about outlineLeafBytes for each leaf.
	outlineLeafBytes = 16
)

// A hugeDir is such a directory.
type hugeDir struct {
	*oldDirs
	dir        format.Stamp
	checkpoint uint64
	undo       *spool   // the first pages, which lie over the layers at the checkpoint
	stored     [][]byte // the keys of the others, in the order of EachPage
	bytes      int      // in all of them

	adding    sync.Mutex
	parts     []*hugePart
	pageBytes atomic.Int64 // that have been read for its parts
	packing   sync.Once
	packed    atomic.Pointer[spool] // see pack
}

// An itemPlace is an index into the pages of a hugeDir, and an offset in that page.
type itemPlace struct{ page, offset uint32 }

// A hashedItem is an item without its record. Its hash is that of its leaf, or zeros if it removes its tag.
type hashedItem struct {
	tag  format.Tag
	hash format.Hash
	itemPlace
}

func (i hashedItem) isRemoval() bool { return i.hash == format.Hash{} }

// openHuge is Open for such a directory.
func (o *oldDirs) openHuge(walk *merkle.Arena, stub *merkle.Node, dir format.Stamp) error {
	o.past.views.outlining.Lock()
	defer o.past.views.outlining.Unlock()
	var d *hugeDir
	var whole outline
	err := o.reading(func(r *Rewind) (err error) {
		d = &hugeDir{oldDirs: o, dir: dir, checkpoint: r.Checkpoint}
		if d.undo, err = newSpool(r.Layer(dir), o.past.hugeDirBytes(), o.past.db.Options); err == nil {
			whole, err = d.outlineRange(format.Tag{}, 0, 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	if whole.branch == nil { // nearly all of its items have been replaced
		return d.partOf(whole.few).Open(walk, stub, 0)
	}
	if whole.branch.Hash() != stub.Hash() {
		return o.explain(fmt.Errorf("directory %d does not match its hash", dir))
	}
	o.outlines.put(dir, whole.branch, whole.leaves+d.undo.bytesInMemory()/outlineLeafBytes, maxOutlined)
	o.outlinedBytes += d.bytes
	o.isHuge.Store(o.outlinedBytes > cmp.Or(o.past.db.Options.HugeDirBytes, maxListed))
	stub.Become(whole.branch)
	return nil
}

// An outline stands for the leaves whose tags have one prefix.
type outline struct {
	leaves int
	branch *merkle.Node // if they are more than partLeaves
	few    []hashedItem // if not
}

// outlineRange returns that of the tags which begin with depth bits of a prefix. It expects about some items, if that is known.
func (d *hugeDir) outlineRange(prefix format.Tag, depth, expected int) (outline, error) {
	room := cmp.Or(d.past.db.Options.LeavesPerPass, heap.Buffer(leavesPerPass, leavesPerPass/8))
	if depth == layers.MaxPassDepth {
		room = 1 << 30
	}
	if expected <= room {
		p := &pass{prefix: prefix, depth: depth, room: room}
		if err := p.run(d); err != nil {
			return outline{}, err
		}
		if p.count <= room {
			return d.outlineItems(p.items(), depth), nil
		}
		expected = p.count
	}
	left, err := d.outlineRange(prefix, depth+1, expected/2)
	if err != nil {
		return outline{}, err
	}
	prefix[depth/8] |= 0x80 >> (depth % 8)
	right, err := d.outlineRange(prefix, depth+1, expected/2)
	return d.join(left, right, depth), err
}

// outlineItems returns that of all items with a prefix of depth bits, which may be in any order.
func (d *hugeDir) outlineItems(items []hashedItem, depth int) outline {
	if len(items) <= partLeaves || depth == 8*len(format.Tag{}) {
		// Of each tag, the item that counts is the one that EachPage visits first.
		slices.SortFunc(items, func(i, j hashedItem) int {
			return cmp.Or(layers.CompareTags(&i.tag, &j.tag), cmp.Compare(i.page, j.page))
		})
		items = slices.CompactFunc(items, func(i, j hashedItem) bool { return i.tag == j.tag })
		items = slices.DeleteFunc(items, hashedItem.isRemoval)
		return outline{leaves: len(items), few: items}
	}
	split := 0
	for i := range items {
		if layers.TagBit(&items[i].tag, depth) == 0 {
			items[split], items[i] = items[i], items[split]
			split++
		}
	}
	if len(items) < 2*outlinedAtOnce {
		return d.join(d.outlineItems(items[:split], depth+1), d.outlineItems(items[split:], depth+1), depth)
	}
	left := make(chan outline)
	go func(items []hashedItem) { left <- d.outlineItems(items, depth+1) }(items[:split])
	right := d.outlineItems(items[split:], depth+1)
	return d.join(<-left, right, depth)
}

// join returns the outline at a depth that has two halves.
func (d *hugeDir) join(left, right outline, depth int) outline {
	both := outline{leaves: left.leaves + right.leaves}
	if both.leaves <= partLeaves {
		both.few = slices.Concat(left.few, right.few)
		return both
	}
	both.branch = merkle.Branch(d.nodeOf(left, depth+1), d.nodeOf(right, depth+1))
	both.branch.Hash() // while this is still spread over the cores
	return both
}

func (d *hugeDir) nodeOf(o outline, depth int) *merkle.Node {
	if o.branch != nil {
		return o.branch
	}
	room := merkle.Borrow()
	defer room.Release()
	var leaves [partLeaves]*merkle.Node
	for i, next := range o.few {
		leaves[i] = room.LeafStub(next.tag, next.hash)
	}
	return merkle.Stub(room.Build(leaves[:len(o.few)], depth).Hash(), d.partOf(o.few), 0)
}

// A pass reads all pages, and hashes the items in a range of tags. Once those are more than it has room for, it only counts them.
type pass struct {
	prefix      format.Tag
	depth, room int

	mu    sync.Mutex
	found [][]hashedItem
	count int
}

func (p *pass) run(d *hugeDir) error {
	var hashing errgroup.Group
	hashing.SetLimit(runtime.GOMAXPROCS(0))
	var waiting [][]byte
	first, size := 0, 0
	start := func() {
		pages, at := waiting, first
		hashing.Go(func() error { return p.hash(pages, at) })
		first += len(waiting)
		waiting = nil
		size = 0
	}
	add := func(page []byte) {
		waiting = append(waiting, page)
		size += len(page)
		d.bytes += len(page)
		if size >= hashedAtOnce {
			start()
		}
	}
	d.stored = nil
	d.bytes = 0
	for number := range d.undo.len() {
		page, err := d.undo.page(number)
		if err != nil {
			return cmp.Or(err, hashing.Wait())
		}
		add(page)
	}
	err := d.past.db.EachPage(d.dir, d.checkpoint, func(_ store.Layer, k, page []byte) error {
		d.stored = append(d.stored, bytes.Clone(k))
		add(bytes.Clone(page))
		return nil
	})
	start()
	return cmp.Or(err, hashing.Wait())
}

func (p *pass) hash(pages [][]byte, first int) error {
	var found []hashedItem
	for i, page := range pages {
		room := merkle.Borrow()
		for rest := page; len(rest) > 0; {
			place := itemPlace{uint32(first + i), uint32(len(page) - len(rest))}
			item, after, err := layers.CutItem(rest)
			if err != nil {
				return err
			}
			if layers.HasPrefix(item.Tag, p.prefix, p.depth) {
				found = append(found, hashedItem{item.Tag, leafHash(room, item), place})
			}
			rest = after
		}
		room.Release()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.found = append(p.found, found)
	p.count += len(found)
	if p.count > p.room {
		p.found = nil
	}
	return nil
}

func (p *pass) items() []hashedItem {
	defer clear(p.found)
	return slices.Concat(p.found...)
}

func leafHash(room *merkle.Arena, i layers.Item) format.Hash {
	if len(i.Record) == 0 {
		return format.Hash{}
	}
	return layers.ParseRecord(room, i.Tag, i.Record, nil).Hash()
}
