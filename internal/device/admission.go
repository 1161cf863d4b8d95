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
	// A short deadline lowers that, but not below leastQueueTarget, since the calls behind it wait too.
	leastQueueTarget = queueTarget / 5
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
//   - Places go to calls that can still be answered in time. One that has waited until its deadline is near
//     gives way to all others, and one with a short deadline joins only as many as are answered before that.
//   - Calls are refused only if they keep coming faster than they are answered. A burst, an outage, and a
//     fixed number of callers (up to largestPool, unless they start together) never do that, however long the wait.
//     Refusals end once the number of callers stops growing.
//
// journal/overload-and-floods.md has the numbers.
type admission struct {
	least, most int

	mu       sync.Mutex
	inFlight int
	waiting  list.List // of *waiter, the oldest first
	late     list.List // of those that have given way, in that order

	fastest, last time.Duration // of the answered calls
	progressAt    time.Time     // when a call was last answered, or began alone
	answered      float64       // lately, as of progressAt

	halted    bool
	reviewing bool
	growth    backlogGrowth
	shedUntil time.Time
	trial     shedTrial
}

type waiter struct {
	since    time.Time
	deadline time.Time // or zero
	mayShed  bool
	verdict  chan error

	queue *list.List // that it is in, or nil
	place *list.Element
}

func (w *waiter) join(queue *list.List) {
	w.leave()
	w.queue, w.place = queue, queue.PushBack(w)
}

func (w *waiter) leave() {
	if w.queue != nil {
		w.queue.Remove(w.place)
		w.queue = nil
	}
}

func (w *waiter) decide(verdict error) {
	w.leave()
	w.verdict <- verdict
}

// backlogGrowth is kept for as long as any call waits.
type backlogGrowth struct {
	sampled time.Time
	highest int
	seconds int
}

// A shedTrial suspends refusals from time to time, until the backlog has grown again. Callers who
// call again as soon as they are refused would otherwise be refused for ever.
type shedTrial struct {
	next   time.Time
	toPass int // the backlog that ends the present one, or 0
}

func (t *shedTrial) showsOverload(backlog int, now time.Time) bool {
	if t.toPass == 0 && now.After(t.next) {
		t.toPass = backlog + backlog/growthPart
	}
	if t.toPass > 0 && backlog > t.toPass {
		*t = shedTrial{next: now.Add(overloadLasts)}
	}
	return t.toPass == 0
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
	deadline, _ := ctx.Deadline()
	inTime := max(a.last, now.Sub(a.progressAt)) <= a.targetFor(deadline, now) && a.inFlight < a.most
	if a.halted || a.waiting.Len() == 0 && (inTime || a.hasRoom(deadline, now)) {
		a.inFlight++
		a.mu.Unlock()
		return nil
	}
	w := &waiter{since: now, deadline: deadline, mayShed: mayShed, verdict: make(chan error, 1)}
	w.join(&a.waiting)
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
		a.withdraw(w)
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

func (a *admission) withdraw(w *waiter) {
	a.mu.Lock()
	w.leave()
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
	a.admit(now)
}

func (a *admission) admit(now time.Time) {
	for w := a.next(now); w != nil && a.hasRoom(w.deadline, now); w = a.next(now) {
		a.inFlight++
		w.decide(nil)
	}
}

// next returns the waiter whose turn it is, if there is any.
func (a *admission) next(now time.Time) *waiter {
	for a.waiting.Len() > 0 {
		w := a.waiting.Front().Value.(*waiter)
		needed := min(2*a.target(), mostOf(w.deadline.Sub(w.since)))
		if w.deadline.IsZero() || w.deadline.Sub(now) >= needed {
			return w
		}
		w.join(&a.late)
	}
	if a.late.Len() > 0 {
		return a.late.Back().Value.(*waiter)
	}
	return nil
}

func mostOf(d time.Duration) time.Duration { return d / 4 * 3 }

// fail ends the wait of all that have no place. If it is for good, places may never be released, so nobody waits again.
func (a *admission) fail(err error, forGood bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.halted = forGood
	now := time.Now()
	for w := a.next(now); w != nil; w = a.next(now) {
		w.decide(err)
	}
}

// open returns how many places are taken.
func (a *admission) open() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.inFlight
}

func (a *admission) target() time.Duration { return forDistance(a.fastest) + queueTarget }

// targetFor returns how long the answer to a call with a deadline may take.
func (a *admission) targetFor(deadline, now time.Time) time.Duration {
	if deadline.IsZero() {
		return a.target()
	}
	return min(a.target(), max(mostOf(deadline.Sub(now)), a.fastest+leastQueueTarget))
}

func (a *admission) noteProgress(now time.Time) {
	a.answered = a.answeredLately(now)
	a.progressAt = now
}

// answeredLately returns about how many calls are answered in the time that one may take.
func (a *admission) answeredLately(now time.Time) float64 {
	return a.answered * math.Exp(-float64(now.Sub(a.progressAt))/float64(a.target()))
}

func (a *admission) hasRoom(deadline, now time.Time) bool {
	share := float64(a.targetFor(deadline, now)) / float64(a.target())
	return a.inFlight < min(a.least+int(share*a.answeredLately(now)), a.most)
}

// review runs every reviewEvery while calls wait.
func (a *admission) review() {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.admit(now) // a call with a short deadline may have given way
	waiters := a.waiting.Len() + a.late.Len()
	a.reviewing = waiters > 0
	if !a.reviewing {
		return
	}
	backlog := a.inFlight + waiters
	a.growth.sample(backlog, a.progressAt, now)
	begins := a.growth.seconds >= overloadSeconds && backlog > largestPool
	if begins {
		a.trial = shedTrial{next: now.Add(overloadLasts)}
	}
	if begins || now.Before(a.shedUntil) && a.trial.showsOverload(backlog, now) {
		a.shed(&a.late, now)
		a.shed(&a.waiting, now)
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

func (a *admission) shed(queue *list.List, now time.Time) {
	for place := queue.Front(); place != nil; {
		w, next := place.Value.(*waiter), place.Next()
		if now.Sub(w.since) < shedAfter {
			return
		}
		if w.mayShed {
			w.decide(ErrOverloaded)
			a.growth.seconds = 0
			a.growth.highest = 0
			a.shedUntil = now.Add(overloadLasts)
		}
		place = next
	}
}
