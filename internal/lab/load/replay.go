package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/trace"
)

// maxInFlight is four seconds of the peak. Beyond it operations wait to be
// issued, and the wait counts in their latency.
const maxInFlight = 1 << 18

// maxIdle bounds the workers that wait. If all those of an overload stayed, the
// next garbage collection would stop every user to go through their stacks.
const maxIdle = 4096

// A replay issues each operation when it is due, whatever became of the others.
type replay struct {
	*run
	clients []target.Client
	zero    time.Time
	idle    chan *check.Record // workers wait on it
	waiting atomic.Int64       // on idle
	done    atomic.Int64
}

func (p *replay) now() time.Duration { return p.since(p.zero) }

func (p *replay) dispatch(ctx context.Context) {
	var workers sync.WaitGroup
	working, now := make(chan struct{}, maxInFlight), time.Duration(0)
	for r := range p.history.Records() {
		if r.Chained || r.Foreign {
			continue
		}
		if r.Due > now {
			if now = p.sleepUntil(ctx, r.Due); ctx.Err() != nil {
				break
			}
		}
		select {
		case p.idle <- r:
			continue
		default:
		}
		select {
		case p.idle <- r:
		case working <- struct{}{}:
			workers.Go(func() {
				p.work(ctx, r)
				<-working
			})
		}
	}
	close(p.idle)
	workers.Wait()
}

// sleepUntil ends its wait in the kernel, because Go's timers can be a
// millisecond late. It returns the time.
func (p *replay) sleepUntil(ctx context.Context, due time.Duration) time.Duration {
	const coarse = 3 * time.Millisecond
	for {
		now := p.now()
		switch wait := due - now; {
		case wait <= 0 || ctx.Err() != nil:
			return now
		case wait > 2*coarse:
			sleep(ctx, wait-coarse)
		default:
			nap(wait)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// A worker keeps its stack, and for a while its deadline, from one operation to
// the next: making them anew would cost more than all else that it does.
type worker struct {
	inspector check.Inspector
	content   check.Content
	ctx       context.Context
	cancel    context.CancelFunc
	deadline  time.Duration
}

// work performs r and those chained to it, and then whatever it is handed.
func (p *replay) work(ctx context.Context, r *check.Record) {
	w := &worker{cancel: func() {}}
	defer func() { w.cancel() }()
	for ; r != nil; r = p.next() {
		for p.issue(ctx, w, r) && r.Next != 0 {
			next := p.history.At(int(r.Next))
			next.Due, r = r.End, next
		}
	}
}

// next waits for an operation, unless enough workers do already.
func (p *replay) next() *check.Record {
	defer p.waiting.Add(-1)
	if p.waiting.Add(1) > maxIdle {
		return nil
	}
	return <-p.idle
}

// issue reports whether the chain should go on. It stops at an operation that
// timed out after the end of the trace, or a dead system would take for ever.
func (p *replay) issue(ctx context.Context, w *worker, r *check.Record) bool {
	r.Start = p.now()
	deadline := r.Due + p.Timeout
	if r.End = r.Start; r.Start < deadline {
		if w.deadline < deadline {
			w.cancel()
			w.deadline = deadline + p.Timeout/16
			w.ctx, w.cancel = context.WithDeadline(ctx, p.zero.Add(w.deadline))
		}
		p.perform(w.ctx, w, p.clients[p.users[int(r.User)]], r)
		r.End = p.now()
	}
	p.done.Add(1)
	return r.Outcome.Answered() || ctx.Err() == nil && (r.End < deadline || r.End < p.length)
}

// perform does what r says, and fills in the answer.
func (n *run) perform(ctx context.Context, w *worker, c target.Client, r *check.Record) {
	n.conclude(w, r, n.attempt(ctx, w, c, r))
}

// insist is perform that tries again for as long as the client sheds the operation.
func (n *run) insist(ctx context.Context, w *worker, c target.Client, r *check.Record) {
	err := target.ErrShed
	for err == target.ErrShed && ctx.Err() == nil {
		err = n.attempt(ctx, w, c, r)
	}
	n.conclude(w, r, err)
}

func (n *run) attempt(ctx context.Context, w *worker, c target.Client, r *check.Record) (err error) {
	path := n.path(r.Path)
	switch r.Op {
	case trace.Read:
		w.inspector = check.Inspector{}
		err = c.Read(ctx, path, &w.inspector)
		r.Size, r.Mark = w.inspector.Size, w.inspector.Label
	case trace.Stat:
		r.Size, err = c.Stat(ctx, path)
	case trace.List:
		err = c.List(ctx, path, r)
	case trace.Write:
		w.content = n.history.Content(r)
		r.Mark, err = c.Write(ctx, path, &w.content)
	case trace.Rename:
		r.Mark, err = c.Rename(ctx, path, n.path(r.To))
	case trace.Remove:
		r.Mark, err = c.Remove(ctx, path)
	case trace.Mkdir:
		r.Mark, err = c.Mkdir(ctx, path)
	}
	return err
}

func (n *run) conclude(w *worker, r *check.Record, err error) {
	r.Outcome = target.Outcome(err, r.Op.IsUpdate())
	switch {
	case r.Op == trace.Read && w.inspector.Garbled:
		r.Outcome = check.Garbled
	case r.Outcome == check.Failed || r.Outcome == check.Unknown:
		n.failures.add(r, err)
	}
}

// examples keeps the first few errors.
type examples struct {
	count atomic.Int64
	texts [5]string
}

func (e *examples) add(r *check.Record, err error) {
	if i := e.count.Add(1) - 1; i < int64(len(e.texts)) {
		e.texts[i] = fmt.Sprintf("%s failed: %v", r.Op, err)
		if r.Line != 0 {
			e.texts[i] = fmt.Sprintf("%s:%d: %s", trace.OpsFile, r.Line, e.texts[i])
		}
	}
}

func (e *examples) all() []string { return e.texts[:min(e.count.Load(), int64(len(e.texts)))] }
