package raftlog

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

// This file has the simulation's scheduler. Each goroutine of a Log is a coroutine
// here, and only one runs at a time, until it has to wait. The clock jumps from
// one event to the next.

const never = time.Duration(math.MaxInt64)

var simStart = time.Unix(1e9, 0)

// An event resumes a task, or calls a function that does not wait.
type event struct {
	at      time.Duration
	serial  uint64 // orders the events of one moment
	process *process
	task    *task
	wait    uint64 // which of the task's waits it ends
	do      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// A task is a coroutine. It is used again once its job is done, which saves
// growing a new stack.
type task struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	job    func()
	waits  uint64 // how many have ended

	process *process
	done    <-chan struct{} // it is woken when this is closed
	signal  signal          // or when this is raised
}

var idleTasks []*task

func newTask(p *process, job func()) *task {
	if len(idleTasks) == 0 {
		t := new(task)
		t.resume, _ = iter.Pull(t.work)
		idleTasks = append(idleTasks, t)
	}
	t := idleTasks[len(idleTasks)-1]
	idleTasks = idleTasks[:len(idleTasks)-1]
	t.process = p
	t.job = job
	return t
}

func (t *task) work(yield func(struct{}) bool) {
	t.yield = yield
	for {
		t.job()
		t.job = nil
		idleTasks = append(idleTasks, t)
		yield(struct{}{})
	}
}

func (s *simulation) schedule(e *event) {
	s.serial++
	e.serial = s.serial
	heap.Push(&s.events, e)
}

// wakeAt ends the present wait of t, unless something else does so first.
func (s *simulation) wakeAt(t *task, at time.Duration) {
	s.schedule(&event{at: at, process: t.process, task: t, wait: t.waits})
}

// wake resumes t as soon as a busy machine would.
func (s *simulation) wake(t *task) {
	s.wakeAt(t, s.now+s.between(0, s.jitter))
}

// park suspends the running task until it is woken.
func (s *simulation) park() { s.running.yield(struct{}{}) }

// advance carries out the next event.
func (s *simulation) advance() {
	e := heap.Pop(&s.events).(*event)
	p := e.process
	if e.task != nil && e.task.waits != e.wait {
		return
	}
	if p.paused {
		p.deferred = append(p.deferred, e)
		return
	}
	s.now = e.at
	s.mix(uint64(e.at), e.serial)
	if e.task == nil {
		e.do()
	} else {
		e.task.waits++
		s.running = e.task
		e.task.resume()
	}
	p.poll()
	if p.log != nil && !p.dead {
		s.check(p)
	}
	if s.awaited != nil && (s.over || s.awaited()) {
		s.awaited = nil
		s.wakeAt(s.awaiter, s.now)
	}
}

// A process is one run of a node, from a start to a stop. It is the host of its Log.
type process struct {
	sim     *simulation
	node    *simNode
	log     *Log
	machine *simMachine

	tasks    int
	waiting  []*task // those that wait for a context or a signal
	watchers []*watcher
	sockets  []*socket
	accepted uint64

	paused   bool
	deferred []*event // what the pause holds back
	leaving  bool     // it was told to stop
	dead     bool     // nothing that it does has any effect

	checked processChecks
}

// A watcher calls a function when a context has ended.
type watcher struct {
	done <-chan struct{}
	do   func()
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// poll wakes whatever the last event has given work. Signals and contexts do not
// reach beyond their process.
func (p *process) poll() {
	p.waiting = slices.DeleteFunc(p.waiting, func(t *task) bool {
		ready := len(t.signal) > 0 || isClosed(t.done)
		if ready {
			p.sim.wake(t)
		}
		return ready
	})
	p.watchers = slices.DeleteFunc(p.watchers, func(w *watcher) bool {
		ready := isClosed(w.done)
		if ready {
			p.sim.schedule(&event{at: p.sim.now + p.sim.between(0, p.sim.jitter), process: p, do: w.do})
		}
		return ready
	})
}

func (p *process) resume() {
	p.paused = false
	for _, e := range p.deferred {
		e.at = p.sim.now + p.sim.between(0, time.Millisecond)
		p.sim.schedule(e)
	}
	p.deferred = nil
}

// run starts a task.
func (p *process) run(do func()) {
	p.tasks++
	p.sim.tasks++
	p.sim.wake(newTask(p, func() {
		defer func() {
			p.tasks--
			p.sim.tasks--
			if why := recover(); why != nil {
				p.sim.fail("panic", "%v\n%s", why, debug.Stack())
			}
		}()
		do()
	}))
}

func (p *process) spawn(_ *sync.WaitGroup, do func()) { p.run(do) }

// block waits until ctx ends, s is raised or the deadline comes.
func (p *process) block(ctx context.Context, s signal, deadline time.Duration) {
	t := p.sim.running
	t.done = ctx.Done()
	t.signal = s
	p.waiting = append(p.waiting, t)
	if deadline != never {
		p.sim.wakeAt(t, deadline)
	}
	p.sim.park()
	if i := slices.Index(p.waiting, t); i >= 0 {
		p.waiting = slices.Delete(p.waiting, i, i+1)
	}
}

func (p *process) await(ctx context.Context, s signal) bool {
	for len(s) == 0 && ctx.Err() == nil {
		p.block(ctx, s, never)
	}
	if len(s) == 0 || ctx.Err() != nil && p.sim.oneIn(2) { // as select chooses
		return false
	}
	<-s
	return true
}

// sleep does not notice the end of ctx, which only makes a log slower to stop.
func (p *process) sleep(ctx context.Context, d time.Duration) {
	if ctx.Err() == nil {
		p.delay(d + p.sim.between(0, p.sim.jitter))
	}
}

// delay suspends the running task for d.
func (p *process) delay(d time.Duration) {
	p.sim.wakeAt(p.sim.running, p.sim.now+d)
	p.sim.park()
}

func (p *process) afterDone(ctx context.Context, do func()) func() bool {
	w := &watcher{ctx.Done(), do}
	p.watchers = append(p.watchers, w)
	return func() bool {
		i := slices.Index(p.watchers, w)
		if i >= 0 {
			p.watchers = slices.Delete(p.watchers, i, i+1)
		}
		return i >= 0
	}
}

func (p *process) now() time.Time { return simStart.Add(p.sim.now) }
func (p *process) random() uint64 { return p.sim.rand.Uint64() }

func (p *process) withTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	p.afterFunc(d, cancel)
	return ctx, cancel
}

func (p *process) afterFunc(d time.Duration, do func()) timer {
	t := p.newTimer(do)
	t.Reset(d)
	return t
}

func (p *process) newPacer(do func()) pacer { return p.newTimer(do) }

func (p *process) newTimer(do func()) *simTimer {
	return &simTimer{process: p, do: do, due: never, queued: never}
}

func (p *process) String() string { return fmt.Sprint("node ", p.node.id) }

// A simTimer is a timer and a pacer. Putting it off adds no event.
type simTimer struct {
	process *process
	do      func()
	due     time.Duration
	queued  time.Duration // the time of its next event
}

func (t *simTimer) Reset(d time.Duration) bool {
	wasSet := t.Stop()
	t.due = t.process.sim.now + max(d, 0)
	t.queue()
	return wasSet
}

func (t *simTimer) Stop() bool {
	wasSet := t.due != never
	t.due = never
	return wasSet
}

func (t *simTimer) Set(due time.Time) { t.Reset(due.Sub(t.process.now())) }
func (t *simTimer) Close()            { t.Stop() }

func (t *simTimer) queue() {
	if t.due < t.queued {
		t.queued = t.due
		t.process.sim.schedule(&event{at: t.due, process: t.process, do: t.ring})
	}
}

func (t *simTimer) ring() {
	now := t.process.sim.now
	if t.queued <= now {
		t.queued = never
	}
	if t.due <= now {
		t.due = never
		t.do()
	}
	t.queue()
}
