package device

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// Under a lease, the device keeps the parts of the Merkle tree that replies have
// shown it, and answers queries from them with the code that verifies a reply. It
// makes its own updates on that tree too, so even the hashes stay exact.

const (
	// The first miss in a directory brings this many of its entries along. If there are
	// more, the pageAfter-th miss brings a whole page, and so does every pageEvery-th.
	listAhead = 256
	pageAfter = 3
	pageEvery = 16
	// While somebody is walking the tree, such a first miss also lists a few of the directories beside its own.
	siblingsAhead = 7
	listSibling   = 64
	maxMisses     = 4096 // directories whose misses are counted
)

var placeholderDir = codec.Encode(&format.Entry{Kind: format.Dir})

// underPlaceholders returns a tree of files that holds only a directory's leaf, at a path.
func underPlaceholders(path format.Path, leaf *merkle.Node) *merkle.Node {
	return merkle.Overlay(nil, path, leaf, placeholderDir)
}

// readLeased answers a read of one query: from the cache if it can, and
// otherwise in a way that fills the cache.
func (ls *leaser) readLeased(ctx context.Context, r ReadRequest) (*ReadResult, error) {
	ls.mu.Lock()
	reading, more := ls.lookUpLeased(&r.Queries[0])
	if reading != nil {
		defer ls.mu.Unlock()
		ls.leasedReads.Add(1)
		// The lease's term has passed the gate, but what has come into the cache since may not have.
		return reading, ls.gate.finishAt(ctx, reading.Lease.changed)
	}
	ls.mu.Unlock()
	reading, _, err := ls.readWith(ctx, r, more)
	return reading, err
}

// lookUpLeased answers a query from the cache. If it cannot, it may say what else to ask.
func (ls *leaser) lookUpLeased(q *format.Query) (reading *ReadResult, more []format.Query) {
	now := elapsed.Now()
	h := ls.leaseOver(q.Path, now)
	if h == nil {
		return nil, nil
	}
	h.used = now
	ls.ahead.Earn(time.Now())
	if !h.current {
		return nil, h.queriesAbove(q.Path)
	}
	if !ls.gate.isOpen() || ls.mayBeChanging(h, q.Path, wholeTree) {
		return nil, nil
	}
	if len(q.Path) == 0 { // the root's link count is in the registry, which is not cached
		return nil, nil
	}
	if reading := ls.answerFromCache(h, q); reading != nil {
		if ls.mayBeChangingByLink(&reading.Found[0].Entry) {
			return nil, nil
		}
		return reading, nil
	}
	if q.Kind != format.Stat || len(q.Path) == len(h.Path) || !ls.ahead.Allows() {
		return nil, nil
	}
	dir := h.deepestKnown(q.Path[:len(q.Path)-1])
	switch misses := ls.countMiss(dir); {
	case misses == 1:
		return nil, ls.queriesAhead(h, dir)
	case misses == pageAfter:
		return nil, []format.Query{{Kind: format.List, Path: dir, Limit: format.MaxPage}}
	case misses%pageEvery == 0:
		after := q.Path[len(dir)].File()
		return nil, []format.Query{{Kind: format.List, Path: dir, Limit: format.MaxPage, After: &after}}
	}
	return nil, nil
}

// answerFromCache answers from a current lease's tree, or returns nil.
func (ls *leaser) answerFromCache(h *Hold, q *format.Query) *ReadResult {
	var w merkle.Walk
	s := state.State{Files: h.files, Policy: ls.verifier.Policy}
	found := s.Query(&w, q)
	// Like any other read, this one leaves the device unsealed.
	if w.Err() != nil || ls.gate.markFinished() != nil {
		return nil
	}
	h.hits++
	return &ReadResult{Size: ls.verifier.Shown(), Policy: ls.verifier.Policy, Found: []state.Answer{found}, Lease: h}
}

// queriesAhead lists a directory that has had its first miss, and perhaps its siblings.
func (ls *leaser) queriesAhead(h *Hold, dir format.Path) []format.Query {
	queries := []format.Query{{Kind: format.List, Path: dir, Limit: listAhead}}
	if isWalk := h.prefetch.NoteMissedDir(); !isWalk || len(dir) == len(h.Path) {
		return queries
	}
	parent, name := dir[:len(dir)-1], dir[len(dir)-1]
	siblings := merkle.Older(h.files, parent)
	if len(parent) > 0 && siblings != nil {
		siblings = siblings.Children()
	}
	var w merkle.Walk
	looked := 0
	w.Range(siblings, &name, func(leaf *merkle.Node, _ []byte) bool {
		if inside := leaf.Children(); inside != nil && inside.IsStub() {
			queries = append(queries, format.Query{Kind: format.List, Path: append(slices.Clip(parent), leaf.Tag()), Limit: listSibling})
		}
		looked++
		return leaf.IsDir() && len(queries) <= siblingsAhead && looked < listAhead
	})
	if w.Err() != nil && ls.countMiss(parent) == 1 { // so that the next miss knows the siblings
		queries = append(queries, format.Query{Kind: format.List, Path: parent, Limit: listAhead})
	}
	return queries
}

// deepestKnown returns dir, or its nearest ancestor if the cache shows that dir is missing.
func (h *Hold) deepestKnown(dir format.Path) format.Path {
	var w merkle.Walk
	n := h.files
	for i, tag := range dir {
		leaf := w.Get(n, tag)
		if w.Err() != nil {
			break
		}
		if leaf == nil {
			return dir[:max(i, len(h.Path))]
		}
		n = leaf.Children()
	}
	return dir
}

// queriesAbove asks for the entries of the directories on the way to a path, which a
// witness leaves out. Those inside the lease are needed to follow an update there.
func (h *Hold) queriesAbove(path format.Path) (queries []format.Query) {
	for depth := len(h.ancestors) + 1; depth < len(path) && len(queries) < 2*format.MaxLeaseDepth; depth++ {
		queries = append(queries, format.Query{Kind: format.Stat, Path: path[:depth]})
	}
	return queries
}

func (ls *leaser) countMiss(dir format.Path) int {
	if ls.misses == nil || len(ls.misses) >= maxMisses {
		ls.misses = map[uint64]int{}
	}
	key := dir.Key()
	ls.misses[key]++
	return ls.misses[key]
}

// cacheWitness adds the witness of an accepted reply to the leases that its reads were in.
func (ls *leaser) cacheWitness(accepted *verify.Accepted) {
	if ls.leases.Load() == 0 {
		return
	}
	var leases []*Hold
	now := elapsed.Now()
	for _, result := range accepted.Reads {
		call := ls.reader.reads[result.ID]
		h := ls.leaseOver(call.queries[0].Path, now)
		if h == nil && call.fills != nil && !call.fills.ending {
			h = call.fills // Its term may not have begun yet.
		}
		if h == nil || result.TooLarge || accepted.At.Size() < h.grantedAt {
			continue
		}
		if !h.isPartial() {
			call.lease = h
		}
		ls.cacheListings(h, call.queries, result.Answers)
		if !slices.Contains(leases, h) {
			leases = append(leases, h)
		}
	}
	if len(leases) == 0 {
		return
	}
	for _, h := range leases {
		ls.graft(h, accepted.Files, accepted.At.Size())
	}
	ls.trimCache()
}

// cacheListings notes the ancestors that a read has shown, and the directories that
// it has listed to their end.
func (ls *leaser) cacheListings(h *Hold, queries []format.Query, found []state.Answer) {
	for i := range queries {
		q, f := &queries[i], &found[i]
		depth := len(h.ancestors) + 1
		ls.ahead.Spend(len(f.Children))
		switch {
		case f.Status != format.OK:
		case q.Kind == format.List && q.After == nil && !f.More:
			delete(ls.misses, q.Path.Key())
		case depth < len(h.Path) && slices.Equal(q.Path, h.Path[:depth]):
			h.ancestors = append(h.ancestors, f.Entry)
		}
	}
}

func (ls *leaser) graft(h *Hold, files *merkle.Node, size uint64) {
	shown := merkle.Older(files, h.Path)
	if len(h.Path) > 0 && (shown == nil || !shown.IsDir()) {
		h.current = false
		return
	}
	known := merkle.Older(h.files, h.Path)
	if !h.current || shown.Hash() != known.Hash() {
		h.changed = size
	}
	h.files = underPlaceholders(h.Path, merkle.Graft(shown, known, &ls.cacheBytes))
	if above := len(h.Path) - 1; len(h.ancestors) < above {
		if entries := state.DirsOnTheWay(files, h.Path[:above]); entries != nil {
			h.ancestors = entries
		}
	}
	h.size = size
	h.current = true
}

// endLeases ends them all.
func (ls *leaser) endLeases() {
	for _, h := range ls.holder.holds {
		if !h.Kind.IsLock() {
			ls.holder.end(h)
		}
	}
}

// trimCache forgets a part of the cache at random, once it may have grown too large.
func (ls *leaser) trimCache() {
	if ls.cacheBytes <= ls.config.LeaseBytes {
		return
	}
	allowed := ls.config.LeaseBytes / 4 * 3
	budget := allowed
	holds := slices.Clone(ls.holder.holds)
	slices.SortFunc(holds, func(a, b *Hold) int { return int((b.used - a.used) / time.Millisecond) })
	for _, h := range holds {
		h.files = merkle.Prune(h.files, &budget)
		h.prefetch.NoteTrim(budget <= 0)
	}
	ls.retired = merkle.Prune(ls.retired, &budget)
	ls.cacheBytes = allowed - budget
	ls.misses = nil
}

// CachedDir answers for a directory above or inside a lease, without a server, or
// returns nil. The entry's times may be old, and Found.Tree is left out.
func (d *Device) CachedDir(path format.Path) *ReadResult {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := elapsed.Now()
	for _, h := range d.holder.holds {
		related := path.Within(h.Path) || h.Path.Within(path)
		if !related || !h.serving(now) || !d.gate.isOpen() {
			continue
		}
		if !d.gate.isSecured(h.changedFor(path, ownNames)) || d.leaser.mayBeChanging(h, path, ownEntry) {
			continue
		}
		if reading := d.leaser.cachedDir(h, path); reading != nil {
			d.reader.asked.Add(1)
			d.leaser.leasedReads.Add(1)
			return reading
		}
	}
	return nil
}

func (ls *leaser) cachedDir(h *Hold, path format.Path) *ReadResult {
	entry := format.Entry{Kind: format.Dir}
	switch {
	case len(path) == 0:
	case len(path) <= len(h.ancestors):
		entry = h.ancestors[len(path)-1]
	case len(path) < len(h.Path) || !h.current:
		return nil
	default:
		var isKnown bool
		entry, isKnown = state.DirAt(h.files, path)
		if !isKnown {
			return nil
		}
		h.hits++
	}
	if entry.Kind != format.Dir || ls.gate.markFinished() != nil {
		return nil
	}
	return &ReadResult{Size: ls.verifier.Shown(), Policy: ls.verifier.Policy, Found: []state.Answer{{Entry: entry}}, Lease: h}
}
