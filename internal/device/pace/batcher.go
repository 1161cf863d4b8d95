package pace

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

// Once an answer takes behindBy more than twice the fastest, the cluster is behind. New reads then wait for
// the next answer, so that even a device that reads a few times a second sends fewer requests the slower they are.
const (
	behindBy = 100 * time.Millisecond
	// farthest bounds what counts as distance, since a session may never have had a fast answer.
	farthest = 250 * time.Millisecond
	maxHold  = time.Second
	// With none in flight, they wait only for this part of the last answer's time.
	gatherPart = 128
)

// forDistance returns the part of an answer's time that is no sign of load. fastest is 0 if there has been no answer.
func forDistance(fastest time.Duration) time.Duration {
	return 2 * min(cmp.Or(fastest, farthest), farthest)
}

// A Batcher holds the reads that wait to share a signature. It has a lock of its
// own, since the device's is held for as long as a reply takes to verify, and a
// thousand callers who queue for that are woken one by one.
type Batcher[Call any] struct {
	timer *time.Timer // sends them

	mu    sync.Mutex
	calls []Call
	taken time.Time
	held  time.Time // until then a busy node wants none
	due   bool      // somebody is on the way to take them

	fastest      time.Duration // of this session's answers: distance is no sign of load
	lag          time.Duration // what lag adds to the window
	took         time.Duration // the last answer
	unanswered   time.Time     // when the first batch since that answer was taken, or zero
	awaitsAnswer bool          // the calls do, because the cluster is behind
}

// Start comes first. send is called when the reads that have waited are due, and must Take them.
func (g *Batcher[Call]) Start(send func()) {
	g.timer = time.AfterFunc(time.Hour, send)
	g.timer.Stop() // or it would keep a closed device in memory
}

// Add reports whether the caller is to send the reads now. open counts all the
// device's unanswered reads, those here included.
func (g *Batcher[Call]) Add(call Call, open int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.calls = append(g.calls, call)
	if g.due {
		return false
	}
	wait, flying := minWindow+g.lag-time.Since(g.taken), open-len(g.calls)
	lagging := g.lag >= minWindow
	g.due = wait <= 0 || flying == 0 || flying < batchAbove && !lagging
	behindAfter := forDistance(g.fastest) + behindBy
	if flying == 0 {
		g.unanswered = time.Time{}
		if g.took > behindAfter { // the answer may have admitted many, which arrive one by one
			g.due, wait = false, min(g.took, maxHold)/gatherPart
		}
	} else if slowness := g.slowness(); slowness > behindAfter {
		g.due, wait = false, min(slowness, maxHold)
		g.awaitsAnswer = true
	}
	if held := time.Until(g.held); held > 0 {
		g.due, wait = false, held
	}
	if !g.due && len(g.calls) == 1 {
		g.timer.Reset(wait)
	}
	return g.due
}

// slowness returns how long answers seem to take now.
func (g *Batcher[Call]) slowness() time.Duration {
	if g.unanswered.IsZero() {
		return g.took
	}
	return max(g.took, time.Since(g.unanswered))
}

// endWaitForAnswer has the calls that waited for one sent.
func (g *Batcher[Call]) endWaitForAnswer(took time.Duration) {
	g.took = took
	g.unanswered = time.Time{}
	if g.awaitsAnswer {
		g.awaitsAnswer = false
		g.timer.Reset(time.Until(g.held))
	}
}

// Take returns the reads that have gathered, for the caller to send.
func (g *Batcher[Call]) Take() (calls []Call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.awaitsAnswer = false
	if calls, g.calls, g.due = g.calls, nil, false; len(calls) > 0 {
		g.taken = time.Now()
		g.unanswered = cmp.Or(g.unanswered, g.taken)
	}
	return calls
}

// ObserveLatency takes the time that a read spent with the servers. The window stretches
// by half of what that took beyond twice the fastest. It shrinks at once but grows
// by steps, so that one stall does not hold up the reads after it.
func (g *Batcher[Call]) ObserveLatency(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fastest = min(cmp.Or(g.fastest, took), took)
	g.lag = min(max(took/2-g.fastest, 0), 2*(g.lag+minWindow), maxWindow-minWindow)
	g.endWaitForAnswer(took)
}

// Forget is called when a session begins, as its node may be further away.
func (g *Batcher[Call]) Forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fastest = 0
	g.held = time.Time{}
	g.endWaitForAnswer(0)
}

// HoldFor keeps new reads back for a time.
func (g *Batcher[Call]) HoldFor(wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = time.Now().Add(wait)
}

// Each visits the calls that wait, which stay.
func (g *Batcher[Call]) Each(visit func(Call)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, call := range g.calls {
		visit(call)
	}
}
