package triestore

import (
	"maps"
	"sync"
)

// editedPages keeps those that recent commits have replaced a part of. A Differ will soon need each of them,
// one after another, and the cache does not keep a page that has been used only once.
type editedPages struct {
	mu    sync.RWMutex
	pages map[pageID]editedPage
	room  int // in bytes
}

type editedPage struct {
	page []byte
	by   uint64 // the version's number
}

func (e *editedPages) get(id pageID) []byte {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.pages[id].page
}

// keepEdited is told of a page that the commit of a version has just read.
func (p *pageFile) keepEdited(id pageID, by uint64) {
	cached, ok := p.cache.GetEntryQuietly(id)
	e := &p.edited
	e.mu.Lock()
	defer e.mu.Unlock()
	if ok && e.room >= cap(cached.Value) && e.pages[id].page == nil {
		e.pages[id] = editedPage{cached.Value, by}
		e.room -= cap(cached.Value)
	}
}

// forget is for an ID that a new page has got.
func (e *editedPages) forget(id pageID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.room += cap(e.pages[id].page)
	delete(e.pages, id)
}

// Compared says that no Differ will need the versions before one. Anyone may call it.
func (f *Store) Compared(upTo *Version) {
	if f.pages == nil {
		return
	}
	e := &f.pages.edited
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.pages, func(_ pageID, p editedPage) bool {
		if p.by <= upTo.number {
			e.room += cap(p.page)
		}
		return p.by <= upTo.number
	})
}
