package device

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// A walker is a caller, such as a mount, that reads one name at a time and waits for each. Under
// a lease, each of its misses brings a subtree along, but for the directories that the cache has.
// That is a bet, so each lease has a credit of entries, which its use earns back.
const (
	firstFetch    = 256 // entries that a new lease asks for before any miss
	leastFetch    = 64
	firstCredit   = 2 * format.MaxPage
	maxCredit     = 4 * format.MaxPage
	creditPerHit  = 4
	creditPerMiss = 32
	// Once a lease has missed in walkAfter directories, a miss also brings the start of those beside its own.
	maxSiblingsFetched = 64
)

// leaseWalk is the part of a lease that only walkers use.
type leaseWalk struct {
	forWalker bool          // one has asked for it
	debt      int           // entries fetched ahead, less those earned
	fetching  []format.Path // directories whose subtrees are on their way
	// fetched counts the fetches of each directory that have left it incomplete, by Path.Key.
	fetched map[uint64]int
	leftOut int  // reads of entries that were active when a partial lease was taken, and are no longer
	trimmed bool // the tree is too large for the cache, so what is fetched early may be gone before its use
}

func (h *Hold) credit() int      { return firstCredit - h.debt }
func (h *Hold) earn(entries int) { h.debt = max(h.debt-entries, firstCredit-maxCredit) }

// awaitsFetch reports whether a fetch under way may bring what is at a path.
func (h *Hold) awaitsFetch(path format.Path) bool {
	return !h.ending && slices.ContainsFunc(h.fetching, path.Within)
}

// readWalking answers a walker: from the cache if it can, and otherwise in a way that fills the cache.
func (ls *leaser) readWalking(ctx context.Context, r ReadRequest) (*ReadResult, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	q := &r.Queries[0]
	reading, h := ls.answerWalker(r.Queries)
	if reading == nil && h != nil && h.awaitsFetch(q.Path) {
		ended := ls.fetchesEnded
		if err := ls.await(ctx, func() bool { return ls.fetchesEnded != ended || h.ending }); err != nil {
			return nil, err
		}
		reading, h = ls.answerWalker(r.Queries)
	}
	if reading != nil {
		ls.leasedReads.Add(1)
		return reading, ls.gate.finishAt(ctx, h.changedForWalker(q, &reading.Found[0].Entry))
	}
	if h == nil {
		ls.mu.Unlock()
		defer ls.mu.Lock()
		return ls.reader.readFresh(ctx, r)
	}
	h.earn(creditPerMiss)
	return ls.fetch(ctx, h, r, h.queriesAfterMiss(q))
}

// answerWalker answers from the cache. If it cannot, it returns any lease whose cache lacks the answer.
func (ls *leaser) answerWalker(queries []format.Query) (*ReadResult, *Hold) {
	q, now := &queries[0], elapsed.Now()
	h := ls.anyLeaseOver(q.Path, now)
	if h == nil {
		return nil, nil
	}
	if !h.isPartial() {
		h.used = now
	}
	isRoot := len(q.Path) == 0 // Its link count is in the registry, which is not cached.
	if isRoot || !ls.gate.isOpen() || ls.mayBeChanging(h, q.Path, ownNames) {
		return nil, nil
	}
	if !h.current || len(h.ancestors) < len(h.Path)-1 {
		return nil, h
	}
	reading := ls.answerFromCache(h, q)
	if reading == nil {
		return nil, h
	}
	if found := &reading.Found[0].Entry; showsLinks(q, found) && ls.mayBeChangingByLink(found) {
		return nil, nil
	}
	if h.isPartial() && !state.CoversPartially(h.files, h.cutoff, q, &reading.Found[0]) {
		return nil, nil
	}
	if len(queries) > 1 {
		dir := ls.cachedDir(h, queries[1].Path)
		if dir == nil {
			return nil, h
		}
		reading.Found = append(reading.Found, dir.Found[0])
	}
	h.used = now
	h.earn(creditPerHit)
	return reading, h
}

// queriesAfterMiss returns what to ask together with a query that h's cache could not answer.
func (h *Hold) queriesAfterMiss(q *format.Query) []format.Query {
	queries := []format.Query{{Kind: format.Subtree, Path: q.Path}}
	if !h.current || h.credit() < leastFetch {
		return queries
	}
	dir, isMissing := h.missingDir(q)
	if !isMissing || slices.ContainsFunc(h.fetching, func(p format.Path) bool { return slices.Equal(p, dir) }) {
		return queries
	}
	if h.fetched == nil || len(h.fetched) >= maxMisses {
		h.fetched = map[uint64]int{}
	}
	h.fetched[dir.Key()]++
	limit := min(h.credit(), format.MaxPage)
	switch {
	case h.fetched[dir.Key()] == 1:
		h.missedDirs++
		queries = append(queries, h.subtreeQuery(dir, limit))
		mayFitWhole := h.fetched[h.Path.Key()] == 0 && !h.trimmed
		if rest := min(h.credit()-limit, format.MaxPage); mayFitWhole && rest >= leastFetch {
			h.fetched[h.Path.Key()]++
			return append(queries, h.subtreeQuery(h.Path, rest))
		}
		return append(queries, h.siblingQueries(dir, h.credit()-limit)...)
	case len(dir) < len(q.Path): // It is larger than a page.
		after := q.Path[len(dir)].File()
		return append(queries, format.Query{Kind: format.List, Path: dir, Limit: uint16(limit), After: &after})
	}
	return queries
}

// missingDir returns the first directory in which the cache lacks something that a query needs.
func (h *Hold) missingDir(q *format.Query) (dir format.Path, found bool) {
	var w merkle.Walk
	trie := h.files
	for i, name := range q.Path {
		leaf := w.Get(trie, name.File())
		if leaf == nil {
			leaf = w.Get(trie, name)
		}
		if leaf != nil {
			w.Value(leaf)
		}
		if leaf == nil || w.Err() != nil {
			return q.Path[:i], w.Err() != nil && i >= len(h.Path)
		}
		trie = leaf.Children()
	}
	return q.Path, q.Kind == format.List && q.After == nil
}

// cachedTrie returns a directory's trie in any version that h keeps, or nil.
func (h *Hold) cachedTrie(dir format.Path) *merkle.Node {
	n := merkle.Older(h.files, dir)
	if len(dir) == 0 || n == nil {
		return n
	}
	return n.Children()
}

func (h *Hold) subtreeQuery(dir format.Path, limit int) format.Query {
	q := format.Query{Kind: format.Subtree, Path: dir, Limit: uint16(limit)}
	for _, hash := range merkle.WholeDirs(h.cachedTrie(dir), format.MaxKnown) {
		q.Known = append(q.Known, format.HashStart(hash))
	}
	return q
}

// siblingQueries asks for up to so many entries of the unknown directories beside one.
func (h *Hold) siblingQueries(dir format.Path, entries int) (queries []format.Query) {
	count := min(entries/leastFetch, maxSiblingsFetched)
	isWalk := h.missedDirs >= walkAfter && len(dir) > len(h.Path)
	mayPay := count > 0 && !h.trimmed && len(h.fetching) == 0
	if !isWalk || !mayPay {
		return nil
	}
	parent := slices.Clip(dir[:len(dir)-1])
	new(merkle.Walk).Range(h.cachedTrie(parent), nil, func(leaf *merkle.Node, _ []byte) bool {
		inside := leaf.Children()
		if inside != nil && inside.IsStub() && leaf.Tag() != dir[len(parent)] {
			queries = append(queries, h.subtreeQuery(append(parent, leaf.Tag()), leastFetch))
		}
		return leaf.IsDir() && len(queries) < count
	})
	return queries
}

// fetch makes a read with further queries, whose witness fills h's cache. The mutex is held before and after.
func (ls *leaser) fetch(ctx context.Context, h *Hold, r ReadRequest, ahead []format.Query) (*ReadResult, error) {
	var dirs []format.Path
	reserved := 0
	for _, q := range ahead {
		if q.Limit > 0 {
			dirs = append(dirs, q.Path)
			reserved += int(q.Limit)
		}
	}
	h.fetching = append(h.fetching, dirs...)
	h.debt += reserved
	r.fills = h

	ls.mu.Unlock()
	reading, brought, err := ls.readWith(ctx, r, ahead)
	ls.mu.Lock()

	h.debt -= reserved
	for i, found := range brought {
		h.debt += found.Visited + len(found.Children)
		if ahead[i].Kind == format.Subtree && ahead[i].Limit > 0 && !found.More {
			delete(h.fetched, ahead[i].Path.Key())
		}
	}
	for _, dir := range dirs {
		i := slices.IndexFunc(h.fetching, func(p format.Path) bool { return slices.Equal(p, dir) })
		h.fetching = slices.Delete(h.fetching, i, i+1)
		ls.fetchesEnded++
	}
	ls.wakeWaiters()
	return reading, err
}

// readWith makes a read together with queries that its caller did not ask, and returns their answers apart.
func (ls *leaser) readWith(ctx context.Context, r ReadRequest, more []format.Query) (*ReadResult, []state.Answer, error) {
	asked := r.Queries
	r.Queries = slices.Concat(asked, more)
	reading, err := ls.reader.readFresh(ctx, r)
	if errors.Is(err, state.ErrTooLarge) && len(more) > 0 {
		r.Queries = asked
		reading, err = ls.reader.readFresh(ctx, r)
	}
	if reading == nil {
		return nil, nil, err
	}
	others := reading.Found[len(asked):]
	reading.Found = reading.Found[:len(asked)]
	return reading, others, err
}

// fillNewLease learns what a walker's lease covers, before the walker has to ask. The mutex is held.
func (ls *leaser) fillNewLease(h *Hold) {
	if h.ending {
		return
	}
	r := ReadRequest{Queries: []format.Query{{Kind: format.Stat, Path: h.Path}}}
	// Whoever needs the answer will hear of any error.
	_, _ = ls.fetch(ls.ctx, h, r, []format.Query{h.subtreeQuery(h.Path, firstFetch)})
}

// IsLeased reports whether a lease that serves walkers covers a path now.
func (d *Device) IsLeased(path format.Path) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.leaser.anyLeaseOver(path, elapsed.Now()) != nil
}

// maxDump bounds what one run leaves to the next, which is about 50,000 entries.
const maxDump = 12 << 20

// DumpWalked encodes what ended leases knew. It returns nil if that is nothing.
func (d *Device) DumpWalked() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.leaser.retired == nil {
		return nil
	}
	return merkle.Dump(d.leaser.retired, maxDump)
}

// LoadWalked takes what an earlier run has dumped. No part of that is used until a witness shows its hash.
func (d *Device) LoadWalked(dump []byte) {
	var size int
	known := merkle.Load(dump, &size)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.leaser.retired == nil {
		d.leaser.retired = known
		d.leaser.cacheBytes += size
	}
}
