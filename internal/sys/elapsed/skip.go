package elapsed

import (
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/sys/bubble"
)

var skipped atomic.Int64

// Now returns the time since some fixed moment, by a clock that goes on while the
// machine sleeps.
func Now() time.Duration {
	if bubble.Inside() {
		return time.Duration(time.Now().UnixNano())
	}
	return sinceBoot() + time.Duration(skipped.Load())
}

// Skip makes Now jump ahead for this process, as it does when the machine wakes.
// It is for tests, and can only make a lease or a lock run out sooner.
func Skip(slept time.Duration) { skipped.Add(int64(max(slept, 0))) }
