// Package heap sets how much memory a long-running process trades for fewer
// garbage collections.
package heap

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Headroom lets the heap grow between collections by a share of what is live,
// or by least bytes if that is more. Go's default of doubling collects a small
// heap many times a second, and wastes gigabytes on a large one. GOGC overrules
// it.
func Headroom(least, percent uint64) (stop func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	ticker, done := time.NewTicker(250*time.Millisecond), make(chan struct{})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer ticker.Stop()
		defer debug.SetGCPercent(100)
		live, set := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, uint64(100)
		for {
			metrics.Read(live)
			// Setting it stops the world, so small changes are not worth it.
			if want := max(percent, 100*least/max(live[0].Value.Uint64(), 32<<20)); want > set*5/4 || want < set*9/10 {
				debug.SetGCPercent(int(want))
				set = want
			}
			select {
			case <-ticker.C:
			case <-done:
				return
			}
		}
	}()
	return func() { close(done); <-stopped }
}
