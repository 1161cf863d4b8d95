//go:build !linux

package elapsed

import (
	"sync"
	"time"
)

var clock = struct {
	sync.Mutex
	read  time.Time
	total time.Duration
}{read: time.Now()}

// Now returns the time since some fixed moment, by a clock that goes on while the
// machine sleeps. Go's monotonic clock may not, so between any two calls this one
// advances as far as the calendar did, if that is further.
func Now() time.Duration {
	clock.Lock()
	defer clock.Unlock()
	now := time.Now()
	clock.total += max(now.Sub(clock.read), now.Round(0).Sub(clock.read.Round(0)))
	clock.read = now
	return clock.total
}
