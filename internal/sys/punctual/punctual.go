// Package punctual has a timer for waits of about a millisecond. An idle Go
// process sleeps in whole milliseconds, so its own timers can be one late.
package punctual

import (
	"math"
	"time"
)

// A Timer calls a function when its time comes. It is for one goroutine at a time.
type Timer struct {
	timer *time.Timer
	waker waker
	due   time.Time
}

// New returns a timer that is not set.
func New(do func()) *Timer {
	return &Timer{timer: time.AfterFunc(math.MaxInt64, do), waker: newWaker()}
}

// Set replaces the time. Repeating it costs nothing.
func (t *Timer) Set(due time.Time) {
	if !due.Equal(t.due) {
		t.due = due
		wait := time.Until(due)
		t.timer.Reset(wait)
		t.waker.set(wait)
	}
}

// Close unsets the timer. A call that has begun is not waited for.
func (t *Timer) Close() {
	t.timer.Stop()
	t.waker.close()
}
