package crew

import (
	"runtime"
	"sync/atomic"
)

// joinSpins is about 100 µs. A caller that sleeps is woken on another core, and finds nothing of its own in the cache there.
const joinSpins = 100_000

// Share does some tasks on up to so many goroutines, which it numbers from 0. It begins them in order, and returns
// when all are done. The caller is lane 0, and takes whatever the others do not get to, so it never waits for one to be scheduled.
func Share(lanes, tasks int, do func(lane, task int)) {
	if lanes = min(lanes, tasks); lanes <= 1 {
		for task := range tasks {
			do(0, task)
		}
		return
	}
	s := &sharing{lanes: lanes, tasks: int64(tasks), do: do, finished: make(chan struct{})}
	go s.help(1)
	s.work(0)
	for range joinSpins {
		if s.done.Load() == s.tasks {
			return
		}
	}
	<-s.finished
}

type sharing struct {
	lanes       int
	tasks       int64
	do          func(lane, task int)
	taken, done atomic.Int64
	finished    chan struct{}
}

// help first calls up to two more helpers, since to wake a thread takes longer than the caller can spare.
func (s *sharing) help(lane int) {
	for next := 2 * lane; next < min(2*lane+2, s.lanes) && s.taken.Load() < s.tasks; next++ {
		go s.help(next)
	}
	GrowStack()
	s.work(lane)
}

func (s *sharing) work(lane int) {
	for task := s.taken.Add(1) - 1; task < s.tasks; task = s.taken.Add(1) - 1 {
		s.do(lane, int(task))
		if s.done.Add(1) == s.tasks {
			close(s.finished)
		}
	}
}

// GrowStack is for a new goroutine that will recurse deeply. It moves the stack once, while that is empty, and not at every doubling.
//
//go:noinline
func GrowStack() {
	var room [24 << 10]byte
	runtime.KeepAlive(&room)
}
