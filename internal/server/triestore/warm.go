package triestore

import (
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
)

// A probe is on its way down a path.
type probe struct {
	at    ref
	hash  *format.Hash
	path  format.Path
	depth int
}

const (
	probes = 16
	// prefetchers is how many reads from disk may be under way for the writer's sake.
	prefetchers = 32
)

// Warm reads the records along some paths, and changes
// nothing. A walk misses the cache at one level after another; taking a step on
// each of many paths in turn lets the processor wait for them all at once. The
// result means nothing: it keeps the compiler from dropping the reads.
//
// It does the same for the disk, but does not wait for that.
func (v *Version) Warm(root int, paths []format.Path) (touched byte) {
	if v.Roots[root] == nil || !v.pin() {
		return 0
	}
	defer v.End()
	var room [probes]probe
	var cold []probe
	top := &v.tops[root]
	for going := room[:0]; len(going)+len(paths) > 0; {
		for ; len(going) < probes && len(paths) > 0; paths = paths[1:] {
			going = append(going, probe{at: top.ref, hash: &top.hash, path: paths[0]})
		}
		for i := range going {
			if at := going[i].at; !at.isPaged() {
				record := v.arenas[at.arena()].record(at)
				touched += record[0] + record[min(len(record)-1, branchBytes-wordBytes-1)] // not a ref: see replaceRef
				if at.isPack() {
					touched += record[len(record)/2] + record[len(record)-1]
				}
			}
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
		v.prefetch(cold)
	}
	return touched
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
		if len(p.path) == 1 { // most likely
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
func (v *Version) prefetch(cold []probe) {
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
	for range cold {
		select {
		case v.pages.prefetchers <- struct{}{}:
			v.pin()
			v.pages.prefetching.Go(work)
		default:
			return
		}
	}
}
