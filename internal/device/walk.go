package device

import (
	"context"
	"errors"
	"iter"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/demand"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// A walker is a caller, such as a mount, that reads one name at a time and waits for each. Under a lease, each of its
// misses brings more entries along, which demand.Prefetch chooses.

// readWalking answers a walker: from the cache if it can, and otherwise in a way that fills the cache.
func (ls *leaser) readWalking(ctx context.Context, r ReadRequest) (*ReadResult, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	q := &r.Queries[0]
	reading, h := ls.answerWalker(r.Queries)
	if reading == nil && h != nil && !h.ending && h.prefetch.Awaits(q.Path) {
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
	h.prefetch.NoteMiss()
	ahead := []format.Query{{Kind: format.Subtree, Path: q.Path}}
	if h.current {
		ahead = append(ahead, h.prefetch.AfterMiss(h.tree(), h.Path, q)...)
	}
	return ls.fetch(ctx, h, r, ahead)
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
	isRoot := len(q.Path) == 0                                          // Its link count is in the registry, which is not cached.
	asksAbove := len(queries) > 1 && len(queries[1].Path) < len(h.Path) // Others may change the link count of an ancestor.
	if isRoot || asksAbove || !ls.gate.isOpen() || ls.mayBeChanging(h, q.Path, ownNames) {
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
	h.prefetch.NoteHit()
	return reading, h
}

// A cachedTree is a lease's demand.Cache.
type cachedTree struct {
	files *merkle.Node
	depth int // of the leased directory
}

func (h *Hold) tree() cachedTree { return cachedTree{h.files, len(h.Path)} }

func (t cachedTree) MissingDir(q *format.Query) (dir format.Path, found bool) {
	var w merkle.Walk
	trie := t.files
	for i, name := range q.Path {
		leaf := w.Get(trie, name.File())
		if leaf == nil {
			leaf = w.Get(trie, name)
		}
		if leaf != nil {
			w.Value(leaf)
		}
		if leaf == nil || w.Err() != nil {
			return q.Path[:i], w.Err() != nil && i >= t.depth
		}
		trie = leaf.Children()
	}
	return q.Path, q.Kind == format.List && q.After == nil
}

func (t cachedTree) WholeDirs(dir format.Path) (starts []uint64) {
	for _, hash := range merkle.WholeDirs(t.trie(dir), format.MaxKnown) {
		starts = append(starts, format.HashStart(hash))
	}
	return starts
}

func (t cachedTree) UnknownDirs(dir format.Path) iter.Seq[format.Tag] {
	return func(yield func(format.Tag) bool) {
		new(merkle.Walk).Range(t.trie(dir), nil, func(leaf *merkle.Node, _ []byte) bool {
			inside := leaf.Children()
			return leaf.IsDir() && (inside == nil || !inside.IsStub() || yield(leaf.Tag()))
		})
	}
}

// trie returns a directory's in any version that is kept, or nil.
func (t cachedTree) trie(dir format.Path) *merkle.Node {
	n := merkle.Older(t.files, dir)
	if len(dir) == 0 || n == nil {
		return n
	}
	return n.Children()
}

// fetch makes a read with further queries, whose witness fills h's cache. The mutex is held before and after.
func (ls *leaser) fetch(ctx context.Context, h *Hold, r ReadRequest, ahead []format.Query) (*ReadResult, error) {
	h.prefetch.Begin(ahead)
	r.fills = h

	ls.mu.Unlock()
	reading, brought, err := ls.readWith(ctx, r, ahead)
	ls.mu.Lock()

	if h.prefetch.End(ahead, brought) {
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
	_, _ = ls.fetch(ls.ctx, h, r, []format.Query{demand.FirstQuery(h.tree(), h.Path)})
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
