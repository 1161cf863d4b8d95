package triestore

import (
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
)

// A probe is on its way down a path.
type probe struct {
	at      ref
	hash    *format.Hash
	path    format.Path
	isExact bool // its last tag is not a name, which is most likely a file's
	depth   int
}

const (
	probes = 16
	// prefetchers is how many reads from disk may be under way for the writer's sake.
	prefetchers = 32
)

// Ways lead down from one of the roots: by the names in Paths, or to the leaves with Tags.
type Ways struct {
	Root  int
	Paths []format.Path
	Tags  []format.Tag
}

// next takes the first way, and reports false if there is none.
func (ways *Ways) next(v *Version, p *probe) bool {
	top := &v.tops[ways.Root]
	switch {
	case top.ref == 0:
		return false
	case len(ways.Paths) > 0:
		*p, ways.Paths = probe{at: top.ref, hash: &top.hash, path: ways.Paths[0]}, ways.Paths[1:]
	case len(ways.Tags) > 0:
		*p, ways.Tags = probe{at: top.ref, hash: &top.hash, path: ways.Tags[:1], isExact: true}, ways.Tags[1:]
	default:
		return false
	}
	return true
}

// Warm reads the records along some ways, and changes
// nothing. A walk misses the cache at one level after another; taking a step on
// each of many paths in turn lets the processor wait for them all at once. The
// result means nothing: it keeps the compiler from dropping the reads.
//
// It does the same for the disk, and waits only until each read has begun.
func (v *Version) Warm(ways ...Ways) (touched byte) { return v.warm(ways, true) }

// Hint is Warm that leaves out the reads from disk that it would have to wait for.
func (v *Version) Hint(ways ...Ways) (touched byte) { return v.warm(ways, false) }

func (v *Version) warm(ways []Ways, waits bool) (touched byte) {
	if !v.pin() {
		return 0
	}
	defer v.End()
	var room [probes]probe
	var cold []probe
	for going := room[:0]; len(going)+len(ways) > 0; {
		for len(going) < probes && len(ways) > 0 {
			if ways[0].next(v, &room[len(going)]) {
				going = room[:len(going)+1]
			} else {
				ways = ways[1:]
			}
		}
		for i := range going {
			touched += v.touch(going[i].at)
		}
		for i := len(going) - 1; i >= 0; i-- {
			p := &going[i]
			if !p.at.isPaged() && p.step(v.arenas[p.at.arena()].record(p.at)) {
				continue
			}
			if p.at.isPaged() && !p.finishInCache(v.pages) {
				cold = append(cold, *p)
			}
			going[i] = going[len(going)-1]
			going = going[:len(going)-1]
		}
	}
	if len(cold) > 0 {
		v.prefetch(cold, waits)
	}
	return touched
}

// touch reads a byte in each line of a record that is in an arena, or in the first few. None is of a ref: see replaceRef.
func (s *storage) touch(r ref) (touched byte) {
	const lineBytes, lines = 64, 8
	if r == 0 || r.isPaged() {
		return 0
	}
	record := s.arenas[r.arena()].record(r)
	for at := 0; at < min(len(record), lines*lineBytes); at += lineBytes {
		touched += record[at]
	}
	if r.kind() == kindBranch {
		return touched + record[branchBytes-wordBytes-1]
	}
	return touched + record[len(record)-1]
}

// step goes down one level from its record, if there is one.
func (p *probe) step(link []byte) bool {
	if p.at.isPack() || len(p.path) == 0 {
		return false
	}
	if p.at.kind() == kindDir {
		p.path, p.depth = p.path[1:], 0
	} else {
		tag := p.path[0]
		if len(p.path) == 1 && !p.isExact {
			tag = tag.File()
		}
		link = link[side(&tag, p.depth)*linkBytes:]
		p.depth++
	}
	p.at = linkRef(link)
	p.hash = linkHash(link)
	return p.at != 0
}

// finishInCache reports false if the probe has come to a page that must be read.
func (p *probe) finishInCache(pages *pageFile) bool {
	for {
		id := p.at.page()
		page, ok := pages.cache.GetIfPresent(id)
		if !ok {
			return false
		}
		for p.at.page() == id {
			if !p.step(recordAt(page, p.at.placeInPage())) {
				return true
			}
		}
	}
}

// prefetch finishes some probes in the background.
func (v *Version) prefetch(cold []probe, waits bool) {
	var taken atomic.Int64
	work := func() {
		defer func() { <-v.pages.prefetchers; v.End() }()
		rd := reader{storage: &v.storage}
		for i := taken.Add(1) - 1; i < int64(len(cold)) && rd.err == nil; i = taken.Add(1) - 1 {
			p := &cold[i]
			for record := rd.record(p.at, p.hash); record != nil && p.step(record); {
				record = rd.record(p.at, p.hash)
			}
		}
	}
	for started := 0; started < len(cold) && taken.Load() < int64(len(cold)); started++ {
		select {
		case v.pages.prefetchers <- struct{}{}:
		default:
			if started > 0 || !waits {
				return
			}
			v.pages.prefetchers <- struct{}{}
		}
		v.pin()
		v.pages.prefetching.Go(work)
	}
}
