package device

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"math"
	"sync"
	"time"
)

// ErrOverloaded is an ErrNoAnswer for a request that was neither signed nor sent.
var ErrOverloaded = fmt.Errorf("%w as fast as requests were made, so this one was not sent: they are overloaded", ErrNoAnswer)

const (
	// queueTarget is how long calls may queue at the nodes. Batches grow with it, and a node's capacity with them.
	queueTarget = 500 * time.Millisecond
	// So many calls are never kept waiting. That is also what evens out devices' shares of a full cluster.
	leastReads, leastUpdates = 4, 1

	// A device is overloaded once its backlog has grown by a growthPart in each of overloadSeconds seconds that brought answers.
	overloadSeconds = 5
	growthPart      = 16
	// The backlog must also exceed largestPool, since a pool of workers that starts slowly grows in the same way.
	largestPool = 128
	// It then refuses the calls that have waited for shedAfter, until none has for overloadLasts.
	shedAfter     = 500 * time.Millisecond
	overloadLasts = 3 * time.Second

	reviewEvery = 50 * time.Millisecond
)

// admission is a congestion window. It keeps a backlog in the device, where it costs the nodes nothing and can
// still be refused with a certain outcome. It keeps these true:
//
//   - While answers come in time, calls are admitted at once, up to most.
//   - Otherwise about as many are in flight as were answered in that time. The others wait in order.
//   - Calls are refused only if they keep coming faster than they are answered. A burst, an outage, and a
//     fixed number of callers (up to largestPool, unless they start together) never do that, however long the wait.
//
// journal/overload-and-floods.md has the numbers.
type admission struct {
	least, most int

	mu       sync.Mutex
	inFlight int
	waiting  list.List // of *waiter, the oldest first

	fastest, last time.Duration // of the answered calls
	progressAt    time.Time     // when a call was last answered, or began alone
	answered      float64       // lately, as of progressAt

	halted    bool
	reviewing bool
	growth    backlogGrowth
	shedUntil time.Time
}

type waiter struct {
	since   time.Time
	mayShed bool
	verdict chan error
}

// backlogGrowth is kept for as long as any call waits.
type backlogGrowth struct {
	sampled time.Time
	highest int
	seconds int
}

// acquire waits for a place, which the caller must release.
func (a *admission) acquire(ctx context.Context, mayShed bool) error {
	a.mu.Lock()
	now := time.Now()
	if a.inFlight == 0 {
		if now.Sub(a.progressAt) > a.target() {
			a.last = 0
		}
		a.noteProgress(now)
	}
	inTime := max(a.last, now.Sub(a.progressAt)) <= a.target() && a.inFlight < a.most
	if a.halted || a.waiting.Len() == 0 && (inTime || a.hasRoom(now)) {
		a.inFlight++
		a.mu.Unlock()
		return nil
	}
	w := &waiter{now, mayShed, make(chan error, 1)}
	place := a.waiting.PushBack(w)
	if !a.reviewing {
		a.reviewing = true
		a.growth = backlogGrowth{sampled: now}
		time.AfterFunc(reviewEvery, a.review)
	}
	a.mu.Unlock()
	select {
	case err := <-w.verdict:
		return err
	case <-ctx.Done():
		a.withdraw(place, w)
		return ctx.Err()
	}
}

// explainWait returns the error for a call that was not admitted.
func (d *core) explainWait(ctx context.Context, err error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if lie := d.session.lastBadAnswer; err == ctx.Err() || err == ErrOverloaded && lie != nil {
		return noAnswer(ctx, lie)
	}
	return err
}

func (a *admission) withdraw(place *list.Element, w *waiter) {
	a.mu.Lock()
	a.waiting.Remove(place)
	a.mu.Unlock()
	if len(w.verdict) > 0 && <-w.verdict == nil {
		a.release(0)
	}
}

// release is given how long the servers took to answer, or 0 if they did not.
func (a *admission) release(took time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.inFlight--
	if took > 0 {
		a.noteProgress(now)
		a.answered += min(float64(a.target())/float64(took), 1) // or late answers that come together would keep any window open
		a.last = took
		a.fastest = min(cmp.Or(a.fastest, took), took)
	}
	for a.waiting.Len() > 0 && a.hasRoom(now) {
		a.inFlight++
		a.waiting.Remove(a.waiting.Front()).(*waiter).verdict <- nil
	}
}

// fail ends the wait of all that have no place. If it is for good, places may never be released, so nobody waits again.
func (a *admission) fail(err error, forGood bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.halted = forGood
	for a.waiting.Len() > 0 {
		a.waiting.Remove(a.waiting.Front()).(*waiter).verdict <- err
	}
}

// open returns how many places are taken.
func (a *admission) open() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.inFlight
}

func (a *admission) target() time.Duration { return forDistance(a.fastest) + queueTarget }

func (a *admission) noteProgress(now time.Time) {
	a.answered = a.answeredLately(now)
	a.progressAt = now
}

// answeredLately returns about how many calls are answered in the time that one may take.
func (a *admission) answeredLately(now time.Time) float64 {
	return a.answered * math.Exp(-float64(now.Sub(a.progressAt))/float64(a.target()))
}

func (a *admission) hasRoom(now time.Time) bool {
	return a.inFlight < min(a.least+int(a.answeredLately(now)), a.most)
}

// review runs every reviewEvery while calls wait.
func (a *admission) review() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reviewing = a.waiting.Len() > 0
	if !a.reviewing {
		return
	}
	now := time.Now()
	backlog := a.inFlight + a.waiting.Len()
	a.growth.sample(backlog, a.progressAt, now)
	if a.growth.seconds >= overloadSeconds && backlog > largestPool || now.Before(a.shedUntil) {
		a.shed(now)
	}
	time.AfterFunc(reviewEvery, a.review)
}

func (g *backlogGrowth) sample(backlog int, answeredAt, now time.Time) {
	if now.Sub(g.sampled) < time.Second {
		return
	}
	if backlog > g.highest+g.highest/growthPart {
		g.highest = backlog
		if answeredAt.After(g.sampled) {
			g.seconds++
		}
	}
	g.sampled = now
}

func (a *admission) shed(now time.Time) {
	for place := a.waiting.Front(); place != nil; {
		w, next := place.Value.(*waiter), place.Next()
		if now.Sub(w.since) < shedAfter {
			return
		}
		if w.mayShed {
			a.waiting.Remove(place)
			w.verdict <- ErrOverloaded
			a.growth.seconds = 0
			a.growth.highest = 0
			a.shedUntil = now.Add(overloadLasts)
		}
		place = next
	}
}
