package archive

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// ViewCache caches the old views that were used last. A client that replays or lists asks for the
// same one, or the next, many times.
type ViewCache struct {
	mu   sync.Mutex
	used []cachedView // the latest last
	// building bounds the states that are being rebuilt for sessions, each of which can
	// take a few hundred megabytes. Those who wait mostly find theirs nearly made.
	building chan struct{}
	// outlining lets one huge directory be hashed at a time.
	outlining sync.Mutex
}

type cachedView struct {
	*epoch.View
	since time.Time
}

const (
	keptViews    = 8
	viewLife     = time.Minute
	viewBuilders = 2
)

// Each unit of work holds about a kilobyte.
var (
	maxViewWork = heap.Buffer(400_000, 48_000) // in one view
	sharedWork  = heap.Buffer(20_000, 2_000)   // in all but the latest two
)

// Nearest returns the view after an epoch, or else the latest before it that
// epochs can be applied to, or nil.
func (vs *ViewCache) Nearest(number uint64) (best *epoch.View) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	for _, v := range vs.used {
		if v.Version != nil && (v.Header.Number != number || v.Version.Closing()) {
			continue
		}
		if v.Header.Number <= number && (best == nil || v.Header.Number > best.Header.Number) {
			best = v.View
		}
	}
	return best
}

// Keep remembers v in place of the view that it grew from.
func (vs *ViewCache) Keep(v, from *epoch.View) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.used = slices.DeleteFunc(vs.used, func(u cachedView) bool { return u.View == from || u.Header.Number == v.Header.Number })
	if v.Work < maxViewWork {
		vs.used = append(vs.used, cachedView{v, time.Now()})
	}
	for i, work := len(vs.used)-3, 0; i >= 0; i-- {
		if work+vs.used[i].Work > sharedWork || vs.used[i].HoldsHugeDir() {
			vs.used = slices.Delete(vs.used, i, i+1)
		} else {
			work += vs.used[i].Work
		}
	}
	vs.used = slices.Delete(vs.used, 0, max(len(vs.used)-keptViews, 0))
}

// Age forgets those that nobody has used for a while.
func (vs *ViewCache) Age() {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.used = slices.DeleteFunc(vs.used, func(u cachedView) bool { return time.Since(u.since) > viewLife })
}

func (vs *ViewCache) clear() {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.used = nil
}

// View returns the state at a size of the history, from 1 up to the tip's.
func (past *Past) View(size uint64) (*epoch.View, error) {
	if v := past.cachedOrRecent(size); v != nil {
		return v, nil
	}
	start, err := past.startFor(size)
	if err == nil && start.Header.Number+1 < size {
		past.views.building <- struct{}{}
		defer func() { <-past.views.building }()
		start, err = past.startFor(size)
	}
	if err != nil {
		return nil, err
	}
	return past.rebuild(start, size, nil)
}

// cachedOrRecent returns the state at a size if it is recent or kept, or else nil.
func (past *Past) cachedOrRecent(size uint64) *epoch.View {
	e := past.history.RecentEpoch(size - 1)
	if e != nil && e.State != nil {
		return e.View()
	}
	v := past.views.Nearest(size - 1)
	if v == nil || v.Header.Number != size-1 {
		return nil
	}
	past.views.Keep(v, nil)
	return v
}

// rebuild applies epochs to start, up to a size. If pace stops it, the next to ask
// goes on from there.
func (past *Past) rebuild(start *epoch.View, size uint64, pace Pace) (*epoch.View, error) {
	v := start
	for v.Header.Number+1 < size {
		if err := pace.Wait(); err != nil {
			past.views.Keep(v, start)
			return nil, err
		}
		e, err := past.Epoch(v.Header.Number + 1)
		if err == nil {
			v, err = past.step(v, e)
		}
		if err != nil {
			return nil, err
		}
	}
	past.views.Keep(v, start)
	return v, nil
}

// startFor returns the view from which the least work leads to a size.
func (past *Past) startFor(size uint64) (*epoch.View, error) {
	start := past.views.Nearest(size - 1)
	if start != nil && past.areFewAndEmpty(epoch.Span{From: start.Header.Number + 1, To: size}) {
		return start, nil
	}
	checkpoint, err := past.storedBefore(size)
	if err != nil || start == nil || start.Header.Number < checkpoint.Header.Number {
		return checkpoint, err
	}
	return start, nil
}

// areFewAndEmpty reports whether some epochs can be read, and change no directory. A replay skips those, and
// must then go on from its last view: a stored one would hash each directory on the way anew.
func (past *Past) areFewAndEmpty(epochs epoch.Span) bool {
	const few = 1024
	if epochs.To-epochs.From > few {
		return false
	}
	for number := epochs.From; number < epochs.To; number++ {
		if e, err := past.Epoch(number); err != nil || len(e.Counted) > 0 {
			return false
		}
	}
	return true
}

// storedBefore returns the latest state of at most a size that needs no replay.
func (past *Past) storedBefore(size uint64) (*epoch.View, error) {
	if _, isCold := past.ColdAt(size); isCold {
		return past.coldStart(size, nil)
	}
	if past.hasUndoThrough(size) {
		return past.rewoundView(size)
	}
	v, err := past.CheckpointBefore(size)
	if _, isCold := past.ColdAt(size); isCold { // so that checkpoint may have been pruned just now
		return past.rewoundView(size)
	}
	return v, err
}

// KeepView has a state stay at hand for a while.
func (past *Past) KeepView(v *epoch.View) { past.views.Keep(v, nil) }

// ForgetViews is called once checkpoints have been deleted.
func (past *Past) ForgetViews() {
	past.views.clear()
	past.shared.hugePages.clear()
}

// CachedViews counts the old states that are at hand.
func (past *Past) CachedViews() int {
	past.views.mu.Lock()
	defer past.views.mu.Unlock()
	return len(past.views.used)
}

// ViewFromDisk is View for a long walk. It does not rest on the tree in memory, which moves on, and is not cached.
// It goes on from an earlier one of its results, unless that is nil or a checkpoint lies between.
func (past *Past) ViewFromDisk(size uint64, earlier *epoch.View, pace func() error) (*epoch.View, error) {
	v, err := past.startOnDisk(size, earlier, pace)
	if err != nil {
		return nil, err
	}
	for v.Header.Number+1 < size {
		e, err := past.Epoch(v.Header.Number + 1)
		if err == nil {
			v, err = past.step(v, e)
		}
		if err = cmp.Or(err, pace()); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (past *Past) startOnDisk(size uint64, earlier *epoch.View, pace Pace) (*epoch.View, error) {
	if earlier != nil && earlier.Work < maxViewWork && earlier.Header.Size() <= size {
		checkpoint, _, err := past.db.VectorBefore(size)
		copies := copyFinder{past: past, pace: pace, whole: epoch.Span{From: checkpoint, To: earlier.Header.Size()}}
		if err == nil && checkpoint <= earlier.Header.Size() {
			if has, err := copies.has(size); has || err != nil {
				return earlier, err
			}
		}
	}
	if _, isCold := past.ColdAt(size); isCold {
		return past.coldStart(size, pace)
	}
	return past.CheckpointBefore(size)
}

// CheckpointBefore returns a view of the last checkpoint of at most a size.
func (past *Past) CheckpointBefore(size uint64) (*epoch.View, error) {
	if past.db.Wanted().Unreplayed.PassThrough(size) {
		return nil, past.db.ErrWanted()
	}
	size, vector, err := past.db.VectorBefore(size)
	if err != nil {
		return nil, err
	}
	h, err := past.Header(size - 1)
	if err != nil {
		return nil, err
	}
	tally, err := past.db.StoredTally(&h)
	if err != nil {
		return nil, err
	}
	return past.viewOf(h, &state.State{Vector: vector, Tally: tally}, &oldDirs{past: past, size: size})
}
