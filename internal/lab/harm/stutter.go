package harm

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// StutterPeriod is how often a process that stutters is stopped.
const StutterPeriod = 200 * time.Millisecond

// Stutter lets some processes run for only so long in each StutterPeriod. They are all running once end has returned.
func Stutter[P any](running time.Duration, processes []P, signal func(P, syscall.Signal)) (end func()) {
	var over atomic.Bool
	var stuttering sync.WaitGroup
	for _, p := range processes {
		stuttering.Go(func() {
			for !over.Load() {
				signal(p, syscall.SIGSTOP)
				time.Sleep(StutterPeriod - running)
				signal(p, syscall.SIGCONT)
				time.Sleep(running)
			}
		})
	}
	return func() {
		over.Store(true)
		stuttering.Wait()
	}
}
