package blocks

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// An upload counts as a use of its block in the object store. So a sweep spares one that had long waited
// on a node's disk, though its version may have expired meanwhile. Such a sweep must not pass for complete.

// lateUploads are those of this node.
type lateUploads struct {
	mu   sync.Mutex
	list []lateUpload // both times rise, since an upload outweighs the earlier ones of newer blocks
}

type lateUpload struct{ used, at time.Time }

func (l *lateUploads) add(used, at time.Time) {
	const most = 1024
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.list) > 0 && !l.list[len(l.list)-1].used.Before(used) {
		l.list = l.list[:len(l.list)-1]
	}
	if last := len(l.list) - 1; last >= 0 && at.Sub(l.list[last].at) < time.Second || len(l.list) == most {
		l.list[last].at = at
		return
	}
	l.list = append(l.list, lateUpload{used, at})
}

// oldestSince returns the earliest last use of the blocks that were uploaded from a time on, and forgets the others.
func (l *lateUploads) oldestSince(t time.Time) (used time.Time, isAny bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.list = slices.DeleteFunc(l.list, func(u lateUpload) bool { return u.at.Before(t) }); len(l.list) == 0 {
		return time.Time{}, false
	}
	return l.list[0].used, true
}

// An earliest keeps the first of some times.
type earliest struct{ nanos atomic.Int64 }

func (e *earliest) note(t time.Time) {
	for old := e.nanos.Load(); old == 0 || t.UnixNano() < old; old = e.nanos.Load() {
		e.nanos.CompareAndSwap(old, t.UnixNano())
	}
}

// take returns zero if no time has been noted since its last call.
func (e *earliest) take() time.Time {
	if nanos := e.nanos.Swap(0); nanos != 0 {
		return time.Unix(0, nanos)
	}
	return time.Time{}
}
