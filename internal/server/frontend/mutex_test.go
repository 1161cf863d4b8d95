package frontend

import (
	"runtime"
	"sync"
	"testing"
)

// It hangs if lockFirst joins the queue, or if Lock does while the mutex is free.
func TestASessionThatGetsNoCPUHoldsUpNoEpoch(t *testing.T) {
	var mu wakingMutex
	mu.queue.Lock() // by that session
	defer mu.queue.Unlock()
	applied := 0
	for epoch := range 100 {
		var applying sync.WaitGroup
		mu.Lock()
		applying.Go(func() {
			mu.lockFirst()
			defer mu.Unlock()
			applied++
		})
		runtime.Gosched()
		if applied != epoch {
			t.Error("an epoch was applied while a session held the mutex")
		}
		mu.Unlock()
		applying.Wait()
	}
}
