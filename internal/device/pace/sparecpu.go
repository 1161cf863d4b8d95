package pace

import (
	"runtime"
	"time"
)

const (
	// The CPUs count as full if a goroutine that yields waits this long to run again.
	fullIfWaited = 200 * time.Microsecond
	// Work that nobody waits for looks for a free CPU this often, for this long at most.
	lookForCPUEvery = 30 * time.Millisecond
	maxWaitForCPU   = 300 * time.Millisecond
)

// AwaitSpareCPU lets a burst of operations pass before some milliseconds of work that
// can wait. Go has no priorities, so that work would otherwise hold them up.
func AwaitSpareCPU() {
	for began := time.Now(); time.Since(began) < maxWaitForCPU; time.Sleep(lookForCPUEvery) {
		yielded := time.Now()
		runtime.Gosched()
		if time.Since(yielded) < fullIfWaited {
			return
		}
	}
}
