// Package forest holds a node's tries, in their recent versions, as records in
// large blocks of bytes. The garbage collector's work does not grow with them.
//
// Package tree does all the reading and editing: a version is a stub that opens
// into a walk's own short-lived nodes. Commit writes the nodes that an edit made
// as new records, and notes the records that they replace. Those are reused once
// every version that holds them is closed, and no version closes while a walk
// has a lease on it. So a reader sees a version whole, or gets ErrGone.
package forest

import (
	"sync"

	"forkguard.dev/forkguard/internal/tree"
)

// A Forest has one writer: only Plant may be called concurrently.
type Forest struct {
	arena
	planting sync.Mutex
	pack     []byte // under construction
	replaced []ref  // by the commit under way

	tip     *Version
	past    []past // the earlier versions that are still open, oldest first
	expired int    // how many of those have been given up
	waiting int    // the bytes that wait for these to close
	felled  []ref  // tries that nothing holds, to be freed bit by bit
}

// A past version goes with what the next one no longer holds.
type past struct {
	*Version
	records []ref
	tries   []ref // with all that is below them
	bytes   int   // in records
}

// Plant stores a hashed trie, and returns a stub that may go into a later call of
// Plant, once, or into Start.
func (f *Forest) Plant(n *tree.Node) *tree.Node {
	f.planting.Lock()
	defer f.planting.Unlock()
	var link [linkBytes]byte
	f.store(n, link[:])
	return tree.Stub(n.Hash(), nil, uint64(linkRef(link[:])))
}

// Used returns the bytes that all open versions take. Only the writer may call it.
func (f *Forest) Used() int { return f.used }

// Start returns the first version, which holds two planted tries.
func (f *Forest) Start(roots [2]*tree.Node) *Version { return f.publish(roots, 0) }

// Commit returns the next version, which holds what a recording walk has made of
// the last one's roots. It hashes that too. Afterwards the walk is only good for
// Release.
func (f *Forest) Commit(w *tree.Walk, roots [2]*tree.Node) *Version {
	old := past{Version: f.tip}
	var before [2]*tree.Node
	for i, root := range old.Roots {
		// Storing takes refs out of nodes, and the old roots are shared.
		if before[i] = w.Opened(root); before[i] == nil && root != nil {
			before[i] = tree.Stub(root.Hash(), nil, root.Ref())
		}
		if roots[i] == root {
			roots[i] = before[i]
		}
	}
	f.publish(roots, old.number+1)
	f.replaced = f.replaced[:0]
	for _, n := range before {
		f.sweep(n, &old)
	}
	old.records = append(old.records, f.replaced...)
	f.past = append(f.past, old)
	return f.tip
}

func (f *Forest) publish(roots [2]*tree.Node, number uint64) *Version {
	v := &Version{number: number}
	for i, n := range roots {
		var link [linkBytes]byte
		f.store(n, link[:])
		v.Roots[i] = v.follow(nil, link[:])
	}
	v.chunks, f.tip = f.chunks, v
	return v
}

// sweep notes the records of an old trie that store did not keep.
func (f *Forest) sweep(n *tree.Node, old *past) {
	if n == nil || n.Ref() == 0 {
		return
	}
	r := ref(n.Ref())
	if n.IsStub() && !r.isPack() {
		old.tries = append(old.tries, r)
		return
	}
	f.replaced, old.bytes = append(f.replaced, r), old.bytes+r.length()
	if !r.isPack() {
		left, right := n.Sides()
		f.sweep(left, old)
		f.sweep(right, old) // of a directory, this one has no ref
	}
}

const (
	// Versions that have been given up stay open for a while: a reader may be
	// about to lease one, or be listing a directory page by page. They are closed
	// twice as fast as new ones come, by their number or their bytes.
	graceVersions = 64
	graceShare    = 32 // of the bytes in use
	fellPerCall   = 4096
)

// Reclaim gives up the versions before oldest. Call it after each Commit.
func (f *Forest) Reclaim(oldest *Version) {
	for ; f.expired < len(f.past) && f.past[f.expired].number < oldest.number; f.expired++ {
		f.waiting += f.past[f.expired].bytes
	}
	if len(f.past) > 0 {
		f.closeSome(2, 2*f.past[len(f.past)-1].bytes)
	}
	f.fell()
}

// closeSome closes old versions, if it may, until it has passed both counts.
func (f *Forest) closeSome(versions, bytes int) {
	for (versions > 0 || bytes > 0) && f.expired > graceVersions && f.waiting > f.used/graceShare {
		for _, p := range f.past[:graceVersions/2] {
			if !p.Fading() {
				p.fading.Store(true)
			}
		}
		if !f.past[0].close() {
			return
		}
		versions, bytes = versions-1, bytes-f.past[0].bytes
		f.free(f.past[0])
		f.past[0], f.past, f.expired = past{}, f.past[1:], f.expired-1
	}
}

// fell frees some of the records of tries that were removed whole.
func (f *Forest) fell() {
	for i := 0; i < fellPerCall && len(f.felled) > 0; i++ {
		r := f.felled[len(f.felled)-1]
		f.felled = f.felled[:len(f.felled)-1]
		for _, next := range f.below(r) {
			if next != 0 {
				f.felled = append(f.felled, next)
			}
		}
		f.release(r)
	}
}

func (f *Forest) free(p past) {
	for _, r := range p.records {
		f.release(r)
	}
	f.felled, f.waiting = append(f.felled, p.tries...), f.waiting-p.bytes
}
