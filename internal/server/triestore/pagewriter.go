package triestore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/internal/core/format"
)

// A pageWriter copies tries into new pages, from the leaves up. It links to any page that a
// trie holds whole, and copies what the trie still holds of the others.
type pageWriter struct {
	reader
	ahead   readAhead
	taken   blockSet // those that it must not write to
	written blockSet
	linked  blockSet // the first blocks of the pages that it has linked to, and not written
	next    int      // no block before this one is free

	run      []byte // blocks in a row that have yet to be written,
	runStart int    // and the first one's number
	spare    []*piece

	// These may be nil.
	moved func(from, to ref)
	made  func(id pageID, page []byte) error
}

// A piece is a record, with those below it that are in no page yet.
type piece struct {
	from   ref
	record []byte
	below  [2]*piece
	paged  [2]ref // in place of a piece
	bytes  int    // of all its records in a page
	height int    // how many new pages lie below it in its directory
}

const (
	// leastPage is the size below which a piece goes into its parent's page if it can.
	leastPage = pageRoom / 4
	maxRun    = 256 << 10
)

// write returns the ref of a trie's copy, which is the root of a page.
func (w *pageWriter) write(t Trie) ref {
	p, r := w.copy(t.ref, &t.hash)
	if p == nil {
		return r
	}
	return w.makePage(p, &t.hash)
}

// copy returns a piece that fits a page, or else a ref.
func (w *pageWriter) copy(r ref, h *format.Hash) (*piece, ref) {
	if r.isPageRoot() {
		w.linked.add(r.page().block(), 1)
		return nil, r
	}
	if r == 0 || w.err != nil {
		return nil, 0
	}
	if r.isPaged() {
		w.ahead.reach(r.page())
	}
	record := w.record(r, h)
	if record == nil {
		return nil, 0
	}
	p := w.newPiece()
	*p = piece{from: r, record: record, bytes: footprint(len(record))}
	for i := range r.links() {
		link := record[i*linkBytes:]
		p.below[i], p.paged[i] = w.copy(linkRef(link), linkHash(link))
		if child := p.below[i]; child != nil {
			p.bytes += child.bytes
			p.height = max(p.height, child.height)
		} else if p.paged[i] != 0 {
			p.height = max(p.height, 1)
		}
	}
	w.split(p)
	if r.kind() == kindDir {
		p.height = 0
	}
	return p, 0
}

// split gives pages of their own to the pieces below p, if it is too large. As in a B-tree,
// leaves also stay out of the upper pages, so that few of those lie on any path.
func (w *pageWriter) split(p *piece) {
	overflows, height := p.bytes > pageRoom, p.height
	for i, child := range p.below {
		if child != nil && child.bytes >= leastPage && (overflows || child.height < height) {
			w.detach(p, i)
		}
	}
	for i, child := range p.below {
		if child != nil && p.bytes > pageRoom {
			w.detach(p, i)
		}
	}
}

func (w *pageWriter) detach(p *piece, link int) {
	child := p.below[link]
	p.bytes -= child.bytes
	p.height = max(p.height, child.height+1)
	p.below[link] = nil
	p.paged[link] = w.makePage(child, linkHash(p.record[link*linkBytes:]))
}

func (w *pageWriter) newPiece() *piece {
	if len(w.spare) == 0 {
		return new(piece)
	}
	p := w.spare[len(w.spare)-1]
	w.spare = w.spare[:len(w.spare)-1]
	return p
}

func (w *pageWriter) makePage(p *piece, h *format.Hash) ref {
	page := slices.Grow([]byte(nil), rootPlace+p.bytes)[:rootPlace+p.bytes] // so that the cache learns what it takes
	blocks := blocksFor(len(page))
	first := w.taken.firstGap(w.next, blocks)
	w.next = first + blocks
	if w.next > blockMask {
		w.err = cmp.Or(w.err, error(syscall.EFBIG))
	}
	if w.err != nil {
		return 0
	}
	w.written.add(first, blocks)
	id := newPageID(first, rand.Uint64())
	root, _ := w.place(p, id, page, rootPlace)
	putHeader(page, id, h)

	if first != w.runStart+len(w.run)/blockBytes || len(w.run) >= maxRun {
		w.writeRun()
		w.runStart = first
	}
	w.run = append(append(w.run, page...), make([]byte, blocks*blockBytes-len(page))...)
	if w.made != nil {
		w.err = cmp.Or(w.err, w.made(id, page))
	}
	return root
}

// place puts a piece's records into a page, and returns the first one's ref and the place after the last.
func (w *pageWriter) place(p *piece, id pageID, page []byte, at int) (r ref, end int) {
	record := putRecord(page, at, p.record)
	r = id.ref(p.from.kind(), at)
	end = at + footprint(len(record))
	for i := range r.links() {
		if p.below[i] != nil {
			p.paged[i], end = w.place(p.below[i], id, page, end)
		}
		putRef(record[i*linkBytes:], p.paged[i])
	}
	if w.moved != nil {
		w.moved(p.from, r)
	}
	w.spare = append(w.spare, p)
	return r, end
}

func (w *pageWriter) writeRun() {
	if len(w.run) > 0 && w.err == nil {
		_, w.err = w.pages.file.WriteAt(w.run, int64(w.runStart)*blockBytes)
	}
	w.run = w.run[:0]
}
