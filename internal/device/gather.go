package device

import (
	"sync"
	"time"
)

// A device with many reads in flight signs and sends at most one structure in
// gatherFor, which is less than a read waits for its epoch anyway.
const (
	gatherAbove = 3
	gatherFor   = time.Millisecond
)

// gathering holds the reads that wait to share a signature. It has a lock of its
// own, since the device's is held for as long as a reply takes to verify, and a
// thousand callers who queue for that are woken one by one.
type gathering struct {
	timer *time.Timer // sends them

	mu    sync.Mutex
	calls []*readCall
	taken time.Time
	due   bool // somebody is on the way to take them
}

// add reports whether the caller is to send the reads now. open counts all the
// device's unanswered reads, those here included.
func (g *gathering) add(call *readCall, open int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.calls = append(g.calls, call)
	if g.due {
		return false
	}
	wait := gatherFor - time.Since(g.taken)
	if g.due = open-len(g.calls) < gatherAbove || wait <= 0; !g.due && len(g.calls) == 1 {
		g.timer.Reset(wait)
	}
	return g.due
}

func (g *gathering) take() (calls []*readCall) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if calls, g.calls, g.due = g.calls, nil, false; len(calls) > 0 {
		g.taken = time.Now()
	}
	return calls
}

// fail is called with the device's mutex held.
func (g *gathering) fail(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, call := range g.calls {
		call.fail(err)
	}
}
