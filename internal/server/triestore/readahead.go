package triestore

// readAheadPages is how many reads a flush has under way. With one at a time it could not keep up with the writer.
const readAheadPages = 64

// A readAhead has the kernel fetch some pages a little before they are read. It is only a hint.
type readAhead struct {
	file    *pageFile
	pages   []pageID // in about the order in which they will be
	reached blockSet
	count   int // of those
	asked   int
}

// reach is told of each page that is about to be read.
func (a *readAhead) reach(id pageID) {
	if a.asked == len(a.pages) || a.reached.has(id.block()) {
		return
	}
	a.reached.add(id.block(), 1)
	for a.count++; a.asked < min(a.count+readAheadPages, len(a.pages)); a.asked++ {
		next := a.pages[a.asked]
		if a.file.cache.get(next) == nil {
			a.file.file.Prefetch(int64(next.block())*blockBytes, blockBytes)
		}
	}
}

// changedPages returns, in order, those of which the frozen version holds only a part.
func (fl *Flush) changedPages() (pages []pageID) {
	var seen blockSet
	var visit func(ref)
	visit = func(r ref) {
		switch {
		case r.isIn(fl.frozen):
			for _, next := range fl.from.arenas[fl.frozen].below(r) {
				visit(next)
			}
		case r.isPaged() && !r.isPageRoot() && !seen.has(r.page().block()):
			seen.add(r.page().block(), 1)
			pages = append(pages, r.page())
		}
	}
	for _, root := range fl.roots {
		visit(root.ref)
	}
	return pages
}
