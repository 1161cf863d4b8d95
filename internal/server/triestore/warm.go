package triestore

import (
	"slices"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/sys/crew"
)

// A walk misses the processor's cache at one level after another, and the cache of pages too. A step on each
// of many ways in turn lets the processor wait for them all at once, and so with the disk.

const (
	probes = 16 // that take turns
	// prefetchers is how many reads from disk may be under way for the writer's sake.
	prefetchers = 32
)

// A probe is on its way down a trie. It changes nothing.
type probe struct {
	merkle.Way
	at    ref
	hash  format.Hash // of what is there, if that is in another page than the last record
	depth int
	id    pageID // of page
	page  []byte
}

// OpenAhead opens, for a recording walk that rests meanwhile, what lies along some ways from each of v's roots.
// Some lanes do that. It keeps and reorders the ways.
func (v *Version) OpenAhead(w *merkle.Walk, ways [2][]merkle.Way, lanes int) {
	if !v.pin() {
		return
	}
	defer v.End()
	var errands []merkle.Errand
	for i, root := range v.Roots {
		errands = w.Plan(errands, root, ways[i], probes)
	}
	var tasks [][]merkle.Errand
	for len(errands) > 0 {
		count := 0
		for taken := 0; taken < probes && count < len(errands); count++ {
			taken += len(errands[count].Ways)
		}
		tasks, errands = append(tasks, errands[:count]), errands[count:]
	}
	rooms := w.Rooms(lanes)
	crew.Share(lanes, len(tasks), func(lane, task int) { v.runErrands(tasks[task], rooms[lane]) })
}

func (v *Version) runErrands(errands []merkle.Errand, room *merkle.Arena) {
	var few [2 * probes]probe
	going := few[:0]
	for _, e := range errands {
		for _, way := range e.Ways {
			going = append(going, probe{Way: way, at: ref(e.Stub.Ref()), hash: e.Stub.Hash(), depth: e.Depth})
		}
	}
	for len(going) > 0 {
		cold, _ := v.warm(going)
		if len(cold) > 1 && v.pages.isSlow() {
			v.prefetch(slices.Clone(cold), true)
			break
		}
		going = cold[:0]
		for _, p := range cold {
			if p.read(v.pages) {
				going = append(going, p)
			}
		}
	}
	for i := range errands {
		errands[i].Run(room)
	}
}

// Hint begins to read the pages along some ways from each root, as far as it can without waiting.
func (v *Version) Hint(ways [2][]merkle.Way) {
	if !v.pin() {
		return
	}
	defer v.End()
	var cold []probe
	for i, top := range v.tops {
		for some := range slices.Chunk(ways[i], probes) {
			var few [probes]probe
			for j, way := range some {
				few[j] = probe{Way: way, at: top.ref, hash: top.hash}
			}
			stopped, _ := v.warm(few[:len(some)])
			cold = append(cold, stopped...)
		}
	}
	v.prefetch(cold, false)
}

// warm takes probes to their ends, and returns those that have come to a page which must be read, in their place.
// touched means nothing: it keeps the compiler from dropping the reads.
func (s *storage) warm(going []probe) (cold []probe, touched byte) {
	var records [2 * probes][]byte
	for stopped := 0; ; {
		if stopped == len(going) {
			return going, touched
		}
		for i := stopped; i < len(going); i++ {
			if p := &going[i]; p.at.isPaged() && p.at.page() != p.id {
				p.id, p.page = p.at.page(), s.pages.cache.get(p.at.page())
			}
		}
		for i := stopped; i < len(going); i++ {
			records[i] = s.recordFor(&going[i])
			touched += touch(records[i], going[i].at)
		}
		for i := stopped; i < len(going); {
			switch p, last := &going[i], len(going)-1; {
			case records[i] == nil && p.at != 0:
				going[i], going[stopped] = going[stopped], going[i]
				i, stopped = i+1, stopped+1
			case p.step(records[i]):
				i++
			default:
				going[i], records[i], going = going[last], records[last], going[:last]
			}
		}
	}
}

// recordFor returns nil if the probe is at an empty trie, or lacks its page.
func (s *storage) recordFor(p *probe) []byte {
	switch {
	case p.at == 0, p.at.isPaged() && p.page == nil:
		return nil
	case p.at.isPaged():
		return recordAt(p.page, p.at.placeInPage())
	}
	return s.arenas[p.at.arena()].record(p.at)
}

// touch reads a byte in each line of a record, or in the first few. None is of a ref: see replaceRef.
func touch(record []byte, r ref) (touched byte) {
	const lineBytes, lines = 64, 12
	switch {
	case record == nil:
		return 0
	case r.kind() == kindBranch:
		return record[0] + record[branchBytes-wordBytes-1]
	}
	for at := 0; at < min(len(record), lines*lineBytes); at += lineBytes {
		touched += record[at]
	}
	return touched + record[len(record)-1]
}

// step goes down one level from its record, if there is one.
func (p *probe) step(link []byte) bool {
	switch {
	case p.at.isPack():
		return false
	case p.at.kind() == kindBranch:
		link = link[side(&p.Tag, p.depth)*linkBytes:]
		p.depth++
	case format.Tag(link[dirTag:]) == p.Tag && p.Enter():
		p.depth = 0
	default:
		return false
	}
	if p.at = linkRef(link); p.at.isPaged() && p.at.page() != p.id {
		p.hash = *linkHash(link)
	}
	return p.at != 0
}

// read gets the page that a probe has come to, and reports whether it could.
func (p *probe) read(pages *pageFile) bool {
	var err error
	p.id = p.at.page()
	p.page, err = pages.get(p.id, &p.hash)
	return err == nil
}

// prefetch finishes some probes on as many goroutines as there are places for. A caller that waits is one of them.
func (v *Version) prefetch(cold []probe, waits bool) {
	var taken atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(len(cold))
	work := func() {
		for i := taken.Add(1) - 1; i < int64(len(cold)); i = taken.Add(1) - 1 {
			for going := cold[i : i+1]; len(going) > 0 && going[0].read(v.pages); {
				going, _ = v.warm(going)
			}
			unfinished.Done()
		}
	}
	for started := 0; started < len(cold) && taken.Load() < int64(len(cold)) && v.pages.takePlace(); started++ {
		v.pin()
		v.pages.prefetching.Go(func() {
			defer func() { <-v.pages.prefetchers; v.End() }()
			work()
		})
	}
	if waits {
		work()
		unfinished.Wait()
	}
}

func (p *pageFile) takePlace() bool {
	select {
	case p.prefetchers <- struct{}{}:
		return true
	default:
		return false
	}
}
