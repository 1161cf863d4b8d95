package ledger

import (
	"slices"
	"sync"
	"time"
)

// viewCache caches the old views that were used last. A client that replays or lists asks for the
// same one, or the next, many times.
type viewCache struct {
	mu   sync.Mutex
	used []cachedView // the latest last
	// building bounds the states that are being rebuilt for sessions, each of which can
	// take a few hundred megabytes. Those who wait mostly find theirs nearly made.
	building chan struct{}
	// outlining lets one huge directory be hashed at a time.
	outlining sync.Mutex
}

type cachedView struct {
	*View
	since time.Time
}

const (
	keptViews    = 8
	maxViewWork  = 200_000 // in one view
	sharedWork   = 20_000  // in all but the latest two
	viewLife     = time.Minute
	viewBuilders = 2
)

// nearest returns the view after an epoch, or else the latest before it that
// epochs can be applied to, or nil.
func (vs *viewCache) nearest(number uint64) (best *View) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	for _, v := range vs.used {
		if v.version != nil && (v.Header.Number != number || v.version.Closing()) {
			continue
		}
		if v.Header.Number <= number && (best == nil || v.Header.Number > best.Header.Number) {
			best = v.View
		}
	}
	return best
}

// keep remembers v in place of the view that it grew from.
func (vs *viewCache) keep(v, from *View) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.used = slices.DeleteFunc(vs.used, func(u cachedView) bool { return u.View == from || u.Header.Number == v.Header.Number })
	if v.work < maxViewWork {
		vs.used = append(vs.used, cachedView{v, time.Now()})
	}
	for i, work := len(vs.used)-3, 0; i >= 0; i-- {
		if work+vs.used[i].work > sharedWork || vs.used[i].holdsHugeDir() {
			vs.used = slices.Delete(vs.used, i, i+1)
		} else {
			work += vs.used[i].work
		}
	}
	vs.used = slices.Delete(vs.used, 0, max(len(vs.used)-keptViews, 0))
}

func (v *View) holdsHugeDir() bool { return v.isHuge != nil && v.isHuge.Load() }

// age forgets those that nobody has used for a while.
func (vs *viewCache) age() {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.used = slices.DeleteFunc(vs.used, func(u cachedView) bool { return time.Since(u.since) > viewLife })
}

func (vs *viewCache) clear() {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.used = nil
}

// View returns the state at a size of the history, from 1 up to the tip's.
func (past *Past) View(size uint64) (*View, error) {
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
func (past *Past) cachedOrRecent(size uint64) *View {
	e := past.history.recentEpoch(size - 1)
	if e != nil && e.State != nil {
		return e.view()
	}
	v := past.views.nearest(size - 1)
	if v == nil || v.Header.Number != size-1 {
		return nil
	}
	past.views.keep(v, nil)
	return v
}

// rebuild applies epochs to start, up to a size. If pace stops it, the next to ask
// goes on from there.
func (past *Past) rebuild(start *View, size uint64, pace Pace) (*View, error) {
	v := start
	for v.Header.Number+1 < size {
		if err := pace.wait(); err != nil {
			past.views.keep(v, start)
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
	past.views.keep(v, start)
	return v, nil
}

// startFor returns the view from which the least work leads to a size.
func (past *Past) startFor(size uint64) (*View, error) {
	start := past.views.nearest(size - 1)
	if start != nil && past.areFewAndEmpty(Span{start.Header.Number + 1, size}) {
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
func (past *Past) areFewAndEmpty(epochs Span) bool {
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
func (past *Past) storedBefore(size uint64) (*View, error) {
	if _, isCold := past.coldAt(size); isCold {
		return past.coldStart(size)
	}
	if past.hasUndoThrough(size) {
		return past.rewoundView(size)
	}
	v, err := past.checkpointBefore(size)
	if _, isCold := past.coldAt(size); isCold { // so that checkpoint may have been pruned just now
		return past.rewoundView(size)
	}
	return v, err
}

// keepView has a state stay at hand for a while.
func (past *Past) keepView(v *View) { past.views.keep(v, nil) }

// forgetViews is called once checkpoints have been deleted.
func (past *Past) forgetViews() { past.views.clear() }

// agePast empties the caches that nobody has used for a while.
func (past *Past) agePast() {
	past.views.age()
	past.replays.age()
	past.history.witnesses.age()
	past.epochs.age()
	past.shared.pages.age()
}

// noteFloor is called before anything is deleted that lies before a checkpoint.
func (past *Past) noteFloor(checkpoint uint64) { past.shared.floor.Store(checkpoint) }

// noteCopies gives the sizes of the cold snapshots whose copies are spared.
func (past *Past) noteCopies(sizes []uint64) { past.shared.copies.Store(&sizes) }

// CachedViews counts the old states that are at hand.
func (past *Past) CachedViews() int {
	past.views.mu.Lock()
	defer past.views.mu.Unlock()
	return len(past.views.used)
}

// Forget empties the caches of old states, of epochs and of cold history. Nothing else may use the past meanwhile.
func (past *Past) Forget() {
	past.views.clear()
	past.shared.pages.shrink(0)
	past.epochs.shrink(0)
}
