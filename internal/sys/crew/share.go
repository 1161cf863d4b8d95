package crew

import (
	"runtime"
	"sync/atomic"
	"time"
)

// To wake a thread takes about 100 µs in a virtual machine, and Go wakes one after another. So work of a millisecond
// is mostly done before five helpers have come, unless they were called beforehand. And a goroutine that
// sleeps is woken on another core, where it finds nothing of its own in the cache.
const (
	// helpersSpin is how long helpers look out for work that has been announced.
	helpersSpin = 300 * time.Microsecond
	// callerSpins is how long the caller looks out for the end of their last tasks.
	callerSpins = 100 * time.Microsecond
)

// Lanes share out the work of one goroutine. The zero value is ready, and no goroutine stays for long without work.
type Lanes struct {
	job      atomic.Pointer[job]
	expected atomic.Int32  // how many lanes the next job will have, if it is due soon
	present  atomic.Uint32 // a bit for each lane that has a helper
}

type job struct {
	lanes       int
	tasks       int64
	do          func(lane, task int)
	taken, done atomic.Int64
	finished    chan struct{}
}

// A Team is so many lanes, up to 32. The zero value does all on the caller's goroutine.
type Team struct {
	*Lanes
	Size int
	// Next is the size of the team for a job that will follow at once, or 0.
	Next int
}

// Count returns the number of its lanes.
func (t Team) Count() int { return max(t.Size, 1) }

// Expect calls the helpers for a job that will have so many lanes, and is due in a few hundred microseconds.
func (l *Lanes) Expect(lanes int) {
	l.expected.Store(int32(lanes))
	l.call(lanes)
}

// Share does some tasks in lanes, which it numbers from 0. It begins them in order, and returns when all are done.
// The caller is lane 0, and takes whatever the others do not get to, so it never waits for one to be scheduled.
func (t Team) Share(tasks int, do func(lane, task int)) {
	j := &job{lanes: min(t.Size, tasks), tasks: int64(tasks), do: do}
	if t.Lanes != nil {
		defer t.job.Store(nil)
		defer t.expected.Store(int32(t.Next))
	}
	if j.lanes <= 1 {
		for task := range tasks {
			do(0, task)
		}
		return
	}
	j.finished = make(chan struct{})
	t.job.Store(j)
	t.expected.Store(int32(t.Next))
	t.call(j.lanes)
	if j.work(0); !spin(callerSpins, func() bool { return j.done.Load() == j.tasks }) {
		<-j.finished
	}
}

// call starts the helpers that are lacking. Only the first wakes a thread, and that wakes the next.
func (l *Lanes) call(lanes int) {
	for lane := 1; lane < lanes; lane++ {
		if bit := uint32(1) << lane; l.present.Or(bit)&bit == 0 {
			go l.help(lane)
		}
	}
}

func (l *Lanes) help(lane int) {
	defer l.present.And(^(1 << lane))
	GrowStack()
	for {
		var j *job
		isSettled := func() bool {
			isExpected := lane < int(l.expected.Load()) // first, since Share ends that after it has set its job
			if j = l.job.Load(); j != nil && (lane >= j.lanes || j.taken.Load() >= j.tasks) {
				j = nil
			}
			return j != nil || !isExpected
		}
		if spin(helpersSpin, isSettled); j == nil {
			return
		}
		j.work(lane)
	}
}

func (j *job) work(lane int) {
	for task := j.taken.Add(1) - 1; task < j.tasks; task = j.taken.Add(1) - 1 {
		j.do(lane, int(task))
		if j.done.Add(1) == j.tasks {
			close(j.finished)
		}
	}
}

// spin reports whether something comes true within some time. It also ends where the clock stands still, as in a test.
func spin(limit time.Duration, isTrue func() bool) bool {
	const triesPerLook = 256
	began := time.Now()
	for try := 1; try < int(limit.Nanoseconds()); try++ {
		if isTrue() {
			return true
		}
		if try%triesPerLook == 0 && time.Since(began) > limit {
			break
		}
	}
	return false
}

// GrowStack is for a new goroutine that will recurse deeply. It moves the stack once, while that is empty, and not at every doubling.
//
//go:noinline
func GrowStack() {
	var room [24 << 10]byte
	runtime.KeepAlive(&room)
}
