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

// Go's monotonic clock may stop while the machine sleeps, so between any two calls
// sinceBoot advances as far as the calendar did, if that is further.
func sinceBoot() time.Duration {
	clock.Lock()
	defer clock.Unlock()
	now := time.Now()
	clock.total += max(now.Sub(clock.read), now.Round(0).Sub(clock.read.Round(0)))
	clock.read = now
	return clock.total
}
