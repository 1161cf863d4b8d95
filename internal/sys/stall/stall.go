// Package stall limits how long work may go without progress, however long it takes in all.
//
// Whoever waits calls [Limit], and passes the context on. Whoever does the work calls [Progress]
// after each step, which renews every limit that the context is under.
package stall

import (
	"context"
	"errors"
	"sync"
	"time"
)

var errStalled = errors.New("stalled")

// Limit returns a context that ends once patience has passed with no progress. Its error is
// then context.DeadlineExceeded, as with context.WithTimeout, but it has no deadline of its own.
func Limit(parent context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	life, end := context.WithCancelCause(parent)
	t := &timer{patience: patience, timer: time.AfterFunc(patience, func() { end(errStalled) })}
	return limited{observe(parent, t.hold), life}, func() {
		t.hold(1)
		end(nil)
	}
}

// Progress renews every limit that ctx is under. It does nothing if there is none.
func Progress(ctx context.Context) { tell(ctx, 0) }

// Hold stops every limit that ctx is under, for a wait of our own, such as for a person or a local disk.
// They start afresh once each hold's resume has been called.
func Hold(ctx context.Context) (resume func()) {
	tell(ctx, 1)
	return sync.OnceFunc(func() { tell(ctx, -1) })
}

// OnProgress returns a context in which Progress also calls step, perhaps concurrently.
func OnProgress(parent context.Context, step func()) context.Context {
	return observe(parent, func(holds int) {
		if holds == 0 {
			step()
		}
	})
}

// An observer is told of each change in the number of holds, and of progress as a change of zero.
type observer struct {
	notify func(holds int)
	outer  *observer
}

type observerKey struct{}

func observe(parent context.Context, notify func(holds int)) context.Context {
	outer, _ := parent.Value(observerKey{}).(*observer)
	return context.WithValue(parent, observerKey{}, &observer{notify, outer})
}

func tell(ctx context.Context, holds int) {
	for o, _ := ctx.Value(observerKey{}).(*observer); o != nil; o = o.outer {
		o.notify(holds)
	}
}

type timer struct {
	patience time.Duration

	mu    sync.Mutex
	timer *time.Timer
	holds int
}

func (t *timer) hold(change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holds += change; t.holds > 0 {
		t.timer.Stop()
	} else {
		t.timer.Reset(t.patience)
	}
}

// A limited context ends with life. Its values bypass life, so that contexts which are
// derived from it take their error from Err.
type limited struct {
	context.Context
	life context.Context
}

func (l limited) Done() <-chan struct{} { return l.life.Done() }

func (l limited) Err() error {
	err := l.life.Err()
	if err != nil && context.Cause(l.life) == errStalled {
		return context.DeadlineExceeded
	}
	return err
}

// AfterFunc spares each derived context a goroutine.
func (l limited) AfterFunc(f func()) (stop func() bool) { return context.AfterFunc(l.life, f) }
