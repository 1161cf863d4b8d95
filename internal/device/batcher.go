package device

import (
	"cmp"
	"sync"
	"time"
)

// A device with several reads in flight signs and sends at most one structure in a
// window. That is short beside a read's wait for its epoch, and grows when answers
// lag, so that an overloaded cluster is sent fewer and larger requests.
const (
	batchAbove           = 3
	minWindow, maxWindow = 400 * time.Microsecond, 200 * time.Millisecond
)

// readBatcher holds the reads that wait to share a signature. It has a lock of its
// own, since the device's is held for as long as a reply takes to verify, and a
// thousand callers who queue for that are woken one by one.
type readBatcher struct {
	timer *time.Timer // sends them

	mu    sync.Mutex
	calls []*readCall
	taken time.Time
	held  time.Time // until then a busy node wants none
	due   bool      // somebody is on the way to take them

	fastest time.Duration // of this session's answers: distance is no sign of load
	lag     time.Duration // what lag adds to the window
}

// add reports whether the caller is to send the reads now. open counts all the
// device's unanswered reads, those here included.
func (g *readBatcher) add(call *readCall, open int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.calls = append(g.calls, call)
	if g.due {
		return false
	}
	wait, flying := minWindow+g.lag-time.Since(g.taken), open-len(g.calls)
	lagging := g.lag >= minWindow
	g.due = wait <= 0 || flying == 0 || flying < batchAbove && !lagging
	if held := time.Until(g.held); held > 0 {
		g.due, wait = false, held
	}
	if !g.due && len(g.calls) == 1 {
		g.timer.Reset(wait)
	}
	return g.due
}

func (g *readBatcher) take() (calls []*readCall) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if calls, g.calls, g.due = g.calls, nil, false; len(calls) > 0 {
		g.taken = time.Now()
	}
	return calls
}

// observeLatency takes the time that a read spent with the servers. The window stretches
// by half of what that took beyond twice the fastest. It shrinks at once but grows
// by steps, so that one stall does not hold up the reads after it.
func (g *readBatcher) observeLatency(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fastest = min(cmp.Or(g.fastest, took), took)
	g.lag = min(max(took/2-g.fastest, 0), 2*(g.lag+minWindow), maxWindow-minWindow)
}

// forget is called when a session begins, as its node may be further away.
func (g *readBatcher) forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fastest = 0
	g.held = time.Time{}
}

// holdFor keeps new reads back for a time.
func (g *readBatcher) holdFor(wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = time.Now().Add(wait)
}

// fail is called with the device's mutex held.
func (g *readBatcher) fail(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, call := range g.calls {
		call.fail(err)
	}
}
