// Package crew runs many short tasks on few goroutines.
//
// To wake a goroutine is to wake a thread, which costs more than most tasks do. So a crew calls one worker
// for several tasks. A task may still block, or take long: once others have waited behind it for a
// moment, each of them gets a goroutine of its own. journal/a-cheap-exchange.md has the numbers.
//
// Invariants:
//   - A task runs on one goroutine at a time, and at least once after each Wake, until it is stopped.
//   - No task waits for another for much longer than patience.
package crew

import (
	"sync"
	"time"
)

const (
	tasksPerWorker = 6
	patience       = time.Millisecond
	// A worker that began its task this long ago is not counted on for new ones.
	stuckAfter = 200 * time.Microsecond
	// This many workers stay when there is nothing to do, since their stacks have grown and are warm.
	maxIdle = 4
)

// A Task is a function that is run whenever it is woken. Its fields belong to the one crew that it is given to.
type Task struct {
	run                            func()
	isWanted, isRunning, isStopped bool
	since                          time.Time // when it was queued
}

// NewTask returns one that has not been woken.
func NewTask(run func()) *Task { return &Task{run: run} }

// A Crew is safe for concurrent use.
type Crew struct {
	mu       sync.Mutex
	stopped  sync.Cond // a stopped task has returned
	queue    []*Task   // those from next on are waiting
	next     int
	shift    int       // workers of earlier shifts end with their tasks
	workers  int       // of this shift
	lastTook time.Time // when one of them was called, or took a task
	idle     []chan int
	watchdog *time.Timer
	watching bool
	isClosed bool
}

// New returns a crew, which must be closed.
func New() *Crew {
	c := new(Crew)
	c.stopped.L = &c.mu
	c.watchdog = time.AfterFunc(time.Hour, c.rescueLate)
	c.watchdog.Stop()
	return c
}

// Wake has some tasks run, and begun in that order. It never waits for one.
func (c *Crew) Wake(tasks ...*Task) {
	if len(tasks) == 0 {
		return
	}
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range tasks {
		if !t.isWanted && !t.isRunning {
			c.enqueue(t, now)
		}
		t.isWanted = true
	}
	if c.workers > 0 && now.Sub(c.lastTook) > stuckAfter {
		c.endShift()
	}
	for c.workers*tasksPerWorker < c.waiting() {
		c.call(now)
	}
}

// Stop returns when a task is not running, and will not again.
func (c *Crew) Stop(t *Task) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for t.isStopped = true; t.isRunning; {
		c.stopped.Wait()
	}
}

// Close lets the idle workers go. Tasks are still run, but no worker stays after them.
func (c *Crew) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, calls := range c.idle {
		close(calls)
	}
	c.idle = nil
	c.isClosed = true
}

func (c *Crew) waiting() int { return len(c.queue) - c.next }

func (c *Crew) enqueue(t *Task, now time.Time) {
	if c.next > len(c.queue)/2 {
		left := copy(c.queue, c.queue[c.next:])
		clear(c.queue[left:])
		c.queue, c.next = c.queue[:left], 0
	}
	t.since = now
	c.queue = append(c.queue, t)
	if c.workers > 0 {
		c.watch(true)
	}
}

// watch sets the watchdog, which must be on while any task waits behind another.
func (c *Crew) watch(on bool) {
	if on && !c.watching {
		c.watchdog.Reset(patience)
	} else if !on && c.watching {
		c.watchdog.Stop()
	}
	c.watching = on
}

func (c *Crew) rescueLate() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watching = c.waiting() > 0; !c.watching {
		return
	}
	now := time.Now()
	if left := patience - now.Sub(c.queue[c.next].since); left > 0 {
		c.watchdog.Reset(left)
		return
	}
	c.watching = false
	c.endShift()
	for range c.waiting() {
		c.call(now)
	}
}

func (c *Crew) endShift() {
	c.shift++
	c.workers = 0
}

// call adds a worker to the shift.
func (c *Crew) call(now time.Time) {
	c.workers++
	c.lastTook = now
	if last := len(c.idle) - 1; last >= 0 {
		c.idle[last] <- c.shift
		c.idle = c.idle[:last]
		return
	}
	go c.work(c.shift)
}

func (c *Crew) work(shift int) {
	var calls chan int
	for isCalled := true; isCalled; shift, isCalled = <-calls {
		c.mu.Lock()
		c.workShift(shift)
		if c.isClosed || len(c.idle) >= maxIdle {
			c.mu.Unlock()
			return
		}
		if calls == nil {
			calls = make(chan int, 1)
		}
		c.idle = append(c.idle, calls)
		c.mu.Unlock()
	}
}

// workShift runs tasks until none waits, or the shift has ended. It is called with c.mu held.
func (c *Crew) workShift(shift int) {
	for isFresh := true; c.waiting() > 0 && (isFresh || shift == c.shift); isFresh = false {
		t := c.queue[c.next]
		c.queue[c.next] = nil
		c.next++
		c.watch(c.waiting() > 0)
		if shift == c.shift {
			c.lastTook = time.Now()
		}
		c.run(t)
	}
	if shift == c.shift {
		c.workers--
	}
}

// run lets go of c.mu while the task runs.
func (c *Crew) run(t *Task) {
	if t.isStopped {
		return
	}
	t.isWanted, t.isRunning = false, true
	c.mu.Unlock()
	t.run()
	c.mu.Lock()
	t.isRunning = false
	switch {
	case t.isStopped:
		c.stopped.Broadcast()
	case t.isWanted:
		now := time.Now()
		if c.enqueue(t, now); c.workers == 0 {
			c.call(now)
		}
	}
}
