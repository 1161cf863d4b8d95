package triestore

import (
	"cmp"
	"slices"
	"sync/atomic"
	"syscall"
)

// A Flush moves one version into pages, beside the writer and the readers.
//
//  1. Freeze gives the writer a new arena. Nothing in the frozen one is changed or reused again.
//  2. Write copies the version into free blocks, notes where each record has gone, and makes that the image.
//  3. From then on Commit forwards every ref that it stores, and Write forwards, in place, those that
//     the newest version has already. A reader may follow either ref: both lead to the same trie.
//  4. So the version of the next Commit has no old ref. The frozen arena, and the pages that only
//     the image before had, are given up once all versions before that one have closed.
type Flush struct {
	store  *Store
	from   storage
	frozen int // the arena
	bytes  int // in it
	roots  [2]Trie
	linked blockSet // see pageWriter: the pages that loading has linked to

	isForwarded atomic.Bool // step 3 has ended
}

// retiredBlocks are those of an earlier image, with the last version that may read them.
type retiredBlocks struct {
	blocks blockSet
	last   *Version
}

// WantsFlush reports whether the newest version holds more outside of pages than it should. Only the writer may call it.
func (f *Store) WantsFlush() bool {
	return f.pages != nil && (f.spill != nil || f.used-f.superseded > f.arenaLimit())
}

// Flushable returns how much of Used flushes would free, or 0 if that is not worth one. Only the writer may call it.
func (f *Store) Flushable() int {
	if f.pages == nil || f.inArenas() <= f.arenaLimit() {
		return 0
	}
	return f.inArenas()
}

// Freeze begins a flush of the newest version. It returns nil while the last one has not
// reached its last step. Only the writer may call it, and not during an edit.
func (f *Store) Freeze() *Flush {
	if f.flush != nil {
		return nil
	}
	f.settle()
	f.flush = &Flush{store: f, from: f.tip.storage, frozen: f.number, bytes: f.used, roots: f.tip.tops}
	if f.spill != nil {
		f.flush.linked = f.spill.linked
		f.spill = nil
	}
	f.arena = arena{number: 1 - f.number}
	for i := range f.past {
		f.past[i] = oldVersion{Version: f.past[i].Version, written: f.past[i].written}
	}
	f.waiting = 0
	f.superseded = 0
	f.unreachable = nil
	f.retired = slices.DeleteFunc(f.retired, func(r retiredBlocks) bool { return r.last.isClosed() })
	f.retired = append(f.retired, retiredBlocks{blocks: f.image.blocks})
	return f.flush
}

// endFlush is step 4. The writer has just stored the roots of the version after the tip.
func (f *Store) endFlush() {
	f.retired[len(f.retired)-1].last = f.tip
	f.staleUpTo = f.tip.number + 1
	f.flush = nil
	f.forwarding = nil
}

// A Pace is called after every paceBytes of a flush. It may sync those and wait, or stop the flush with an error.
type Pace func(sync func() error) error

const paceBytes = 1 << 20

// Write takes the steps that need the disk. Any one goroutine may call it, and again if it fails.
// Open will return the note.
func (fl *Flush) Write(note []byte, pace Pace) error {
	f := fl.store
	if err := f.pages.open(); err != nil {
		return err
	}
	forwarding := newForwarding(fl.frozen, len(fl.from.arenas[fl.frozen]))
	w := &pageWriter{reader: reader{storage: &fl.from}, linked: slices.Clone(fl.linked), moved: forwarding.add}
	for _, r := range f.retired {
		w.taken = union(w.taken, r.blocks)
	}
	unpacedBytes := 0
	w.made = func(id pageID, page []byte) error {
		if unpacedBytes == 0 && !f.pages.hasDiskSpace() {
			return syscall.ENOSPC
		}
		f.pages.cache.set(id, page)
		unpacedBytes += blocksFor(len(page)) * blockBytes
		if unpacedBytes < paceBytes {
			return nil
		}
		unpacedBytes = 0
		return pace(f.pages.file.SyncData)
	}
	changed := fl.changedPages()
	w.ahead = readAhead{file: f.pages, pages: changed}
	next := image{layout: imageLayout, note: note}
	for i, root := range fl.roots {
		next.roots[i] = Trie{root.hash, w.write(root)}
	}
	w.writeRun()
	next.blocks = union(f.image.blocks, w.written)
	var dropped []pageID
	w.ahead = readAhead{file: f.pages, pages: changed}
	for i := range f.image.roots {
		w.eachUnlinked(&f.image.roots[i], func(id pageID, blocks int) {
			next.blocks.remove(id.block(), blocks)
			dropped = append(dropped, id)
		})
	}
	if err := cmp.Or(w.err, f.pages.file.SyncData(), f.Err()); err != nil {
		return err
	}
	if err := f.pages.writeImage(&next); err != nil {
		return err
	}
	f.setImage(next)
	fl.forward(forwarding)
	for _, id := range dropped {
		f.pages.cache.drop(id)
	}
	return nil
}

// eachUnlinked visits the pages of an old trie that the copies do not lead to.
func (w *pageWriter) eachUnlinked(t *Trie, visit func(id pageID, blocks int)) {
	if t.ref.isPageRoot() {
		if w.err != nil || w.linked.has(t.ref.page().block()) {
			return
		}
		w.ahead.reach(t.ref.page())
		if w.record(t.ref, &t.hash) == nil {
			return
		}
		visit(t.ref.page(), blocksFor(len(w.page)))
	}
	below := w.below(t)
	for i := range t.ref.links() {
		w.eachUnlinked(&below[i], visit)
	}
}

// forward is step 3.
func (fl *Flush) forward(to *forwarding) {
	f := fl.store
	f.storing.Lock()
	f.forwarding = to
	tip := f.tip
	tip.pin()
	f.storing.Unlock()
	defer tip.End()
	for _, root := range tip.tops {
		to.applyBelow(tip.arenas[1-fl.frozen], root.ref)
	}
	fl.isForwarded.Store(true)
}

// A forwarding says where a flush has put each record that it has copied.
type forwarding struct {
	frozen    int
	fromArena []ref // by their places, of which no two are closer than leastBlock
	fromPages map[pageID][]move
}

type move struct{ from, to ref }

func newForwarding(frozen, chunks int) *forwarding {
	return &forwarding{frozen, make([]ref, chunks*chunkBytes/leastBlock), map[pageID][]move{}}
}

func (fw *forwarding) add(from, to ref) {
	if from.isPaged() {
		fw.fromPages[from.page()] = append(fw.fromPages[from.page()], move{from, to})
	} else {
		fw.fromArena[from.offset()/leastBlock] = to
	}
}

// of returns where a record is now.
func (fw *forwarding) of(r ref) ref {
	if r.isIn(fw.frozen) {
		return fw.fromArena[r.offset()/leastBlock]
	}
	if r.isPaged() {
		for _, m := range fw.fromPages[r.page()] {
			if m.from == r {
				return m.to
			}
		}
	}
	return r
}

// applyBelow forwards the refs in the part of a trie that is in the writer's arena.
func (fw *forwarding) applyBelow(c chunks, r ref) {
	if !r.isIn(1 - fw.frozen) {
		return
	}
	for i := range r.links() {
		link := c.record(r)[i*linkBytes:]
		old := linkRef(link)
		if now := fw.of(old); now != old {
			replaceRef(link, now)
		} else {
			fw.applyBelow(c, old)
		}
	}
}
