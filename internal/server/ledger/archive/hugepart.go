package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"weak"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/sys/heap"
)

var (
	// keptPartBytes is for the parts that were read last.
	keptPartBytes = heap.Buffer(16<<20, 2<<20)
	// keptPageBytes is enough for a page of each layer, which is what a walk in the order of the tags needs.
	keptPageBytes = heap.Buffer(32<<20, 8<<20)
)

const (
	// A state that is changed keeps all that was opened beside the changed paths. So a part
	// opens only by sliceLevels at a time, until no more than sliceLeaves are left.
	sliceLevels, sliceLeaves = 2, 4
	nodeBytes                = 144
)

// A hugePart is the source of one stub in a hugeDir's outline.
type hugePart struct {
	*hugeDir
	places []itemPlace // in the order of their tags
	start  uint64      // of the first tag
	number int         // of its page, once the directory is packed
}

func (d *hugeDir) partOf(items []hashedItem) *hugePart {
	part := &hugePart{hugeDir: d, places: make([]itemPlace, len(items))}
	for i := range items {
		part.places[i] = items[i].itemPlace
	}
	if len(items) > 0 {
		part.start = binary.BigEndian.Uint64(items[0].tag[:])
		d.adding.Lock()
		defer d.adding.Unlock()
		d.parts = append(d.parts, part)
	}
	return part
}

func (p *hugePart) Open(walk *merkle.Arena, stub *merkle.Node, depth int) error {
	return p.openRange(walk, stub, depth, 0, len(p.places))
}

// partSlices is the source of the stubs inside a part. Their refs give the ranges of their items.
type partSlices struct{ *hugePart }

func (s partSlices) Open(walk *merkle.Arena, stub *merkle.Node, depth int) error {
	return s.openRange(walk, stub, depth, int(stub.Ref()>>32), int(uint32(stub.Ref())))
}

func (p *hugePart) openRange(walk *merkle.Arena, stub *merkle.Node, depth, from, to int) error {
	items, err := p.items()
	if err != nil {
		return err
	}
	opened := 0
	defer func() {
		if walk == nil || !walk.Borrowed() {
			p.openedBytes.Add(int64(opened))
		}
	}()
	if to-from <= sliceLeaves {
		for _, item := range items[from:to] {
			opened += 2*nodeBytes + len(item.Record)
		}
		return p.open(stub, p.dir, items[from:to], depth)
	}
	room := merkle.Borrow()
	defer room.Release()
	whole, err := layers.BuildDir(room, p.dir, layers.LeavesOf(room, items[from:to], nil), depth, stub.Hash())
	if err != nil {
		return p.explain(err)
	}
	opened = nodeBytes << (sliceLevels + 1)
	stub.Become(p.upperLevels(whole, items, from, to, depth, depth+sliceLevels))
	return nil
}

// upperLevels copies the branches of n, which is the trie of some items, down to a depth, and puts stubs in place of the rest.
func (p *hugePart) upperLevels(n *merkle.Node, items []layers.Item, from, to, depth, until int) *merkle.Node {
	if depth == until || to-from <= 1 {
		return merkle.Stub(n.Hash(), partSlices{p}, uint64(from)<<32|uint64(to))
	}
	split, _ := slices.BinarySearchFunc(items[from:to], 1, func(i layers.Item, one int) int { return layers.TagBit(&i.Tag, depth) - one })
	left, right := n.Child()
	branch := merkle.Stub(n.Hash(), nil, 0)
	branch.FillBranch(p.upperLevels(left, items, from, from+split, depth+1, until), p.upperLevels(right, items, from+split, to, depth+1, until))
	return branch
}

func (p *hugePart) items() (items []layers.Item, err error) {
	p.mu.Lock()
	items = p.lastRead[p]
	p.mu.Unlock()
	if items != nil || len(p.places) == 0 {
		return items, nil
	}
	if p.pageBytes.Load() > int64(2*p.bytes+p.pageRoom()) {
		p.packing.Do(p.pack)
	}
	if packed := p.packed.Load(); packed != nil {
		var page []byte
		if page, err = packed.page(p.number); err == nil {
			items, err = layers.AppendItems(make([]layers.Item, 0, len(p.places)), page)
		}
		if err == nil && len(items) != len(p.places) {
			err = layers.ErrMalformed
		}
	} else {
		items, err = p.gather()
	}
	if err == nil {
		p.keep(items)
	}
	return items, err
}

func (p *hugePart) keep(items []layers.Item) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lastRead == nil || p.lastReadBytes > keptPartBytes {
		p.lastReadBytes = 0
		p.lastRead = map[*hugePart][]layers.Item{}
	}
	p.lastRead[p] = items
	for _, i := range items {
		p.lastReadBytes += layers.ItemBytes(i.Record)
	}
}

// pack writes each part's items side by side, for a directory whose pages are being read again and again. A part then
// costs one small read, and not a page of each layer. If that fails, as on a full disk, the pages still serve.
func (d *hugeDir) pack() {
	slices.SortFunc(d.parts, func(a, b *hugePart) int { return cmp.Compare(a.start, b.start) })
	packed := new(spool)
	var page []byte
	for number, part := range d.parts {
		items, err := part.gather()
		page = page[:0]
		for _, item := range items {
			page = layers.AppendItem(page, item.Tag, item.Record)
		}
		if err != nil || packed.add(page, 0, d.past.db.Options) != nil {
			return
		}
		part.number = number
	}
	d.packed.Store(packed)
}

// gather takes the items from the directory's pages.
func (p *hugePart) gather() ([]layers.Item, error) {
	items := make([]layers.Item, len(p.places))
	for i, at := range p.places {
		if items[i].Record != nil {
			continue
		}
		page, err := p.page(at.page)
		if err != nil {
			return nil, err
		}
		p.takeItems(items, at.page, page)
	}
	if !slices.ContainsFunc(items, func(i layers.Item) bool { return len(i.Record) == 0 }) {
		return items, nil
	}
	if err := p.past.checkKept(p.checkpoint); err != nil && p.isRewound {
		p.past.views.clear()
		return nil, err
	}
	return nil, p.explain(layers.ErrMalformed)
}

// takeItems fills in those that are in a page.
func (p *hugePart) takeItems(items []layers.Item, number uint32, page []byte) {
	for i, at := range p.places {
		if at.page == number {
			item, _, _ := layers.CutItem(page[min(int(at.offset), len(page)):])
			items[i] = item.Clone()
		}
	}
}

// A pageName tells one directory's page from all others.
type pageName struct {
	dir    weak.Pointer[hugeDir] // or a page would keep all outlines of its state
	number uint32
}

func (d *hugeDir) pageRoom() int { return cmp.Or(d.past.db.Options.HugeDirBytes, keptPageBytes) }

// page returns nothing if that is gone, as it is once its checkpoint has been pruned.
func (d *hugeDir) page(number uint32) ([]byte, error) {
	return d.past.shared.hugePages.GetWithin(d.pageRoom(), pageName{weak.Make(d), number}, func() (page []byte, _ int, err error) {
		switch stored := int(number) - d.undo.len(); {
		case stored < 0:
			page, err = d.undo.page(int(number))
		case stored < len(d.stored):
			page, err = d.storedPage(d.stored[stored])
		}
		d.pageBytes.Add(int64(len(page)))
		return page, max(len(page), 1<<10), err
	})
}

func (d *hugeDir) storedPage(k []byte) ([]byte, error) {
	page, closer, err := d.past.db.Pebble.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(page), closer.Close()
}
