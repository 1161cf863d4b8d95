package crew

import (
	"runtime"
	"sync/atomic"
	"time"
)

// callerSpins is how long the caller looks out for the end of its helpers' last tasks. A goroutine
// that sleeps is woken on another core, where it finds nothing of its own in the cache.
const callerSpins = 100 * time.Microsecond

type job struct {
	tasks       int64
	do          func(lane, task int)
	taken, done atomic.Int64
	finished    chan struct{}
}

// Share does some tasks in at most so many lanes, which it numbers from 0. It begins them in order, and returns when all are done.
// The caller is lane 0, and takes whatever the others do not get to, so it never waits for one to be scheduled.
func Share(lanes, tasks int, do func(lane, task int)) {
	if lanes = min(lanes, tasks); lanes <= 1 {
		for task := range tasks {
			do(0, task)
		}
		return
	}
	j := &job{tasks: int64(tasks), do: do, finished: make(chan struct{})}
	for lane := 1; lane < lanes; lane++ {
		go j.help(lane)
	}
	if j.work(0); !spin(callerSpins, func() bool { return j.done.Load() == j.tasks }) {
		<-j.finished
	}
}

func (j *job) help(lane int) {
	if j.taken.Load() < j.tasks {
		GrowStack()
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
