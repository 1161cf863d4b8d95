package demand

import (
	"iter"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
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
	// maxFetched bounds the directories whose fetches are counted.
	maxFetched = 4096
	walkAfter  = 3
	// Once a lease has missed in walkAfter directories, a miss also brings the start of those beside its own.
	maxSiblingsFetched = 64
)

// A Cache says which parts of the tree a device has under one lease.
type Cache interface {
	// MissingDir returns the first directory in which it lacks something that a query needs.
	MissingDir(q *format.Query) (dir format.Path, found bool)
	// WholeDirs returns the starts of the hashes of some directories below one, of which it has all.
	WholeDirs(dir format.Path) []uint64
	// UnknownDirs yields the subdirectories of which it has nothing.
	UnknownDirs(dir format.Path) iter.Seq[format.Tag]
}

// A Prefetch chooses what to fetch ahead under one lease. It is not safe for concurrent use.
type Prefetch struct {
	debt     int           // entries fetched ahead, less those earned
	fetching []format.Path // directories whose subtrees are on their way
	// fetched counts the fetches of each directory that have left it incomplete, by Path.Key.
	fetched    map[uint64]int
	missedDirs int
	trimmed    bool // the tree is too large for the cache, so what is fetched early may be gone before its use
}

func (p *Prefetch) credit() int      { return firstCredit - p.debt }
func (p *Prefetch) earn(entries int) { p.debt = max(p.debt-entries, firstCredit-maxCredit) }

// NoteHit and NoteMiss are told of a walker's reads.
func (p *Prefetch) NoteHit()  { p.earn(creditPerHit) }
func (p *Prefetch) NoteMiss() { p.earn(creditPerMiss) }

// NoteMissedDir counts a directory's first miss, and reports whether somebody seems to be walking the tree.
func (p *Prefetch) NoteMissedDir() (isWalk bool) {
	p.missedDirs++
	return p.missedDirs >= walkAfter
}

// NoteTrim is called when the device's caches have been pruned, and says whether this one lost anything.
func (p *Prefetch) NoteTrim(hasLost bool) {
	p.trimmed = p.trimmed || hasLost
	p.fetched = nil
}

// Awaits reports whether a fetch under way may bring what is at a path.
func (p *Prefetch) Awaits(path format.Path) bool { return slices.ContainsFunc(p.fetching, path.Within) }

// FirstQuery returns what a new lease on top asks for before any miss.
func FirstQuery(c Cache, top format.Path) format.Query { return subtreeQuery(c, top, firstFetch) }

// AfterMiss returns what to ask together with a query that the cache of the lease on top could not answer.
func (p *Prefetch) AfterMiss(c Cache, top format.Path, q *format.Query) (queries []format.Query) {
	if p.credit() < leastFetch {
		return nil
	}
	dir, isMissing := c.MissingDir(q)
	if !isMissing || slices.ContainsFunc(p.fetching, func(other format.Path) bool { return slices.Equal(other, dir) }) {
		return nil
	}
	if p.fetched == nil || len(p.fetched) >= maxFetched {
		p.fetched = map[uint64]int{}
	}
	p.fetched[dir.Key()]++
	limit := min(p.credit(), format.MaxPage)
	switch {
	case p.fetched[dir.Key()] == 1:
		p.NoteMissedDir()
		queries = append(queries, subtreeQuery(c, dir, limit))
		mayFitWhole := p.fetched[top.Key()] == 0 && !p.trimmed
		if rest := min(p.credit()-limit, format.MaxPage); mayFitWhole && rest >= leastFetch {
			p.fetched[top.Key()]++
			return append(queries, subtreeQuery(c, top, rest))
		}
		return append(queries, p.siblingQueries(c, top, dir, p.credit()-limit)...)
	case len(dir) < len(q.Path): // It is larger than a page.
		after := q.Path[len(dir)].File()
		return append(queries, format.Query{Kind: format.List, Path: dir, Limit: uint16(limit), After: &after})
	}
	return queries
}

func subtreeQuery(c Cache, dir format.Path, limit int) format.Query {
	return format.Query{Kind: format.Subtree, Path: dir, Limit: uint16(limit), Known: c.WholeDirs(dir)}
}

// siblingQueries asks for up to so many entries of the unknown directories beside one.
func (p *Prefetch) siblingQueries(c Cache, top, dir format.Path, entries int) (queries []format.Query) {
	count := min(entries/leastFetch, maxSiblingsFetched)
	isWalk := p.missedDirs >= walkAfter && len(dir) > len(top)
	mayPay := count > 0 && !p.trimmed && len(p.fetching) == 0
	if !isWalk || !mayPay {
		return nil
	}
	parent := slices.Clip(dir[:len(dir)-1])
	for tag := range c.UnknownDirs(parent) {
		if tag != dir[len(parent)] {
			queries = append(queries, subtreeQuery(c, append(parent, tag), leastFetch))
		}
		if len(queries) == count {
			break
		}
	}
	return queries
}

// Begin comes before some queries are sent.
func (p *Prefetch) Begin(ahead []format.Query) {
	for _, q := range ahead {
		if q.Limit > 0 {
			p.fetching = append(p.fetching, q.Path)
			p.debt += int(q.Limit)
		}
	}
}

// End follows Begin, with the answers if they came. It reports whether anybody may have awaited them.
func (p *Prefetch) End(ahead []format.Query, brought []state.Answer) (wereAwaited bool) {
	for i, found := range brought {
		p.debt += found.Visited + len(found.Children)
		if ahead[i].Kind == format.Subtree && ahead[i].Limit > 0 && !found.More {
			delete(p.fetched, ahead[i].Path.Key())
		}
	}
	for _, q := range ahead {
		if q.Limit > 0 {
			i := slices.IndexFunc(p.fetching, func(dir format.Path) bool { return slices.Equal(dir, q.Path) })
			p.fetching = slices.Delete(p.fetching, i, i+1)
			p.debt -= int(q.Limit)
			wereAwaited = true
		}
	}
	return wereAwaited
}
