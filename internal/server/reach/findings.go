package reach

import (
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

const (
	// FindingsLast is the longest that a block is not looked for again. It is also under a tenth of a round of collection.
	FindingsLast = 10 * time.Second
	// MaxFindings bounds one user's. Half of that is kept for whole subtrees.
	MaxFindings = 1 << 14
)

// A Subtree is a block and all below it. With one level, that is the block alone, whatever it holds.
type Subtree struct {
	Root   format.Hash
	Levels uint8
}

// Findings are what the checks of one user's updates have found stored, and so used, since the history had some size.
// They spare each small edit of a large file a search for all of its blocks. An update whose check relies on them
// counts as checked at that size, so the sweep's fence voids it if any of them can have been freed since.
type Findings struct {
	HistorySize uint64
	policy      uint64 // the number of the one that forbade none of them

	mu    sync.Mutex
	found map[Subtree]struct{}
}

// Has reports whether all of t was found.
func (f *Findings) Has(t Subtree) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, isFound := f.found[t]
	return isFound
}

// Add notes what has been found or stored since f was made, as far as there is room.
func (f *Findings) Add(all ...Subtree) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, t := range all {
		if len(f.found) < MaxFindings/2 || t.Levels > 1 && len(f.found) < MaxFindings {
			f.found[t] = struct{}{}
		}
	}
}

// RecentFindings holds a user's findings for a short while.
type RecentFindings struct {
	mu      sync.Mutex
	current *Findings
}

// Get is called before a check stores or looks for any block, with the size that the history has had by then.
func (r *RecentFindings) Get(historySize uint64, policy *state.Policy) *Findings {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current != nil && r.current.policy == policy.Number {
		return r.current
	}
	fresh := &Findings{HistorySize: historySize, policy: policy.Number, found: map[Subtree]struct{}{}}
	r.current = fresh
	time.AfterFunc(min(FindingsLast, policy.CollectionPeriod()/10), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.current == fresh {
			r.current = nil
		}
	})
	return fresh
}
