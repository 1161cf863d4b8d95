// Package pace decides when a device sends its requests: how many are in flight, and which share a message.
// It sees neither requests nor answers, so a fault here can delay a call or fail it, and no more.
package pace

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"math"
	"sync"
	"time"
)

// ErrShed refuses a call that has waited in a lasting overload.
var ErrShed = errors.New("overloaded")

const (
	// queueTarget is how long calls may queue at the nodes. Batches grow with it, and a node's capacity with them.
	queueTarget = 500 * time.Millisecond
	// A short deadline lowers that, but not below leastQueueTarget, since the calls behind it wait too.
	leastQueueTarget = queueTarget / 5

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

// A Window is a congestion window. It keeps a backlog in the device, where it costs the nodes nothing and can
// still be refused with a certain outcome. It keeps these true:
//
//   - While answers come in time, calls are admitted at once, up to Most.
//   - Otherwise about as many are in flight as were answered in that time. The others wait in order.
//   - Places go to calls that can still be answered in time. One that has waited until its deadline is near
//     gives way to all others, and one with a short deadline joins only as many as are answered before that.
//   - Calls are refused only if they keep coming faster than they are answered. A burst, an outage, and a
//     fixed number of callers (up to largestPool, unless they start together) never do that, however long the wait.
//     Refusals end once the number of callers stops growing.
//
// journal/overload-and-floods.md has the numbers.
type Window struct {
	// Least calls are never kept waiting. That is also what evens out devices' shares of a full cluster.
	Least, Most int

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

// Acquire waits for a place, which the caller must release.
func (win *Window) Acquire(ctx context.Context, mayShed bool) error {
	win.mu.Lock()
	now := time.Now()
	if win.inFlight == 0 {
		if now.Sub(win.progressAt) > win.target() {
			win.last = 0
		}
		win.noteProgress(now)
	}
	deadline, _ := ctx.Deadline()
	inTime := max(win.last, now.Sub(win.progressAt)) <= win.targetFor(deadline, now) && win.inFlight < win.Most
	if win.halted || win.waiting.Len() == 0 && (inTime || win.hasRoom(deadline, now)) {
		win.inFlight++
		win.mu.Unlock()
		return nil
	}
	w := &waiter{since: now, deadline: deadline, mayShed: mayShed, verdict: make(chan error, 1)}
	w.join(&win.waiting)
	if !win.reviewing {
		win.reviewing = true
		win.growth = backlogGrowth{sampled: now}
		time.AfterFunc(reviewEvery, win.review)
	}
	win.mu.Unlock()
	select {
	case err := <-w.verdict:
		return err
	case <-ctx.Done():
		win.withdraw(w)
		return ctx.Err()
	}
}

func (win *Window) withdraw(w *waiter) {
	win.mu.Lock()
	w.leave()
	win.mu.Unlock()
	if len(w.verdict) > 0 && <-w.verdict == nil {
		win.Release(0)
	}
}

// Release is given how long the servers took to answer, or 0 if they did not.
func (win *Window) Release(took time.Duration) {
	win.mu.Lock()
	defer win.mu.Unlock()
	now := time.Now()
	win.inFlight--
	if took > 0 {
		win.noteProgress(now)
		win.answered += min(float64(win.target())/float64(took), 1) // or late answers that come together would keep any window open
		win.last = took
		win.fastest = min(cmp.Or(win.fastest, took), took)
	}
	win.admit(now)
}

func (win *Window) admit(now time.Time) {
	for w := win.next(now); w != nil && win.hasRoom(w.deadline, now); w = win.next(now) {
		win.inFlight++
		w.decide(nil)
	}
}

// next returns the waiter whose turn it is, if there is any.
func (win *Window) next(now time.Time) *waiter {
	for win.waiting.Len() > 0 {
		w := win.waiting.Front().Value.(*waiter)
		needed := min(2*win.target(), mostOf(w.deadline.Sub(w.since)))
		if w.deadline.IsZero() || w.deadline.Sub(now) >= needed {
			return w
		}
		w.join(&win.late)
	}
	if win.late.Len() > 0 {
		return win.late.Back().Value.(*waiter)
	}
	return nil
}

func mostOf(d time.Duration) time.Duration { return d / 4 * 3 }

// Fail ends the wait of all that have no place. If it is for good, places may never be released, so nobody waits again.
func (win *Window) Fail(err error, forGood bool) {
	win.mu.Lock()
	defer win.mu.Unlock()
	win.halted = forGood
	now := time.Now()
	for w := win.next(now); w != nil; w = win.next(now) {
		w.decide(err)
	}
}

// Open returns how many places are taken.
func (win *Window) Open() int {
	win.mu.Lock()
	defer win.mu.Unlock()
	return win.inFlight
}

func (win *Window) target() time.Duration { return forDistance(win.fastest) + queueTarget }

// targetFor returns how long the answer to a call with a deadline may take.
func (win *Window) targetFor(deadline, now time.Time) time.Duration {
	if deadline.IsZero() {
		return win.target()
	}
	return min(win.target(), max(mostOf(deadline.Sub(now)), win.fastest+leastQueueTarget))
}

func (win *Window) noteProgress(now time.Time) {
	win.answered = win.answeredLately(now)
	win.progressAt = now
}

// answeredLately returns about how many calls are answered in the time that one may take.
func (win *Window) answeredLately(now time.Time) float64 {
	return win.answered * math.Exp(-float64(now.Sub(win.progressAt))/float64(win.target()))
}

func (win *Window) hasRoom(deadline, now time.Time) bool {
	share := float64(win.targetFor(deadline, now)) / float64(win.target())
	return win.inFlight < min(win.Least+int(share*win.answeredLately(now)), win.Most)
}

// review runs every reviewEvery while calls wait.
func (win *Window) review() {
	win.mu.Lock()
	defer win.mu.Unlock()
	now := time.Now()
	win.admit(now) // a call with a short deadline may have given way
	waiters := win.waiting.Len() + win.late.Len()
	win.reviewing = waiters > 0
	if !win.reviewing {
		return
	}
	backlog := win.inFlight + waiters
	win.growth.sample(backlog, win.progressAt, now)
	begins := win.growth.seconds >= overloadSeconds && backlog > largestPool
	if begins {
		win.trial = shedTrial{next: now.Add(overloadLasts)}
	}
	if begins || now.Before(win.shedUntil) && win.trial.showsOverload(backlog, now) {
		win.shed(&win.late, now)
		win.shed(&win.waiting, now)
	}
	time.AfterFunc(reviewEvery, win.review)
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

func (win *Window) shed(queue *list.List, now time.Time) {
	for place := queue.Front(); place != nil; {
		w, next := place.Value.(*waiter), place.Next()
		if now.Sub(w.since) < shedAfter {
			return
		}
		if w.mayShed {
			w.decide(ErrShed)
			win.growth.seconds = 0
			win.growth.highest = 0
			win.shedUntil = now.Add(overloadLasts)
		}
		place = next
	}
}
