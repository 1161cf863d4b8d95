package gc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// A wait for a sync.Mutex would stop this test's clock for good.
func TestACountThatWaitsForAPruningShowsItsProgressAndCanBeStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, steps := new(Collector), 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c.pruning.Lock()
		go func() {
			for range 5 {
				time.Sleep(time.Second)
				c.pruneSteps.Add(1)
			}
		}()
		if err := c.awaitPruning(ctx, func() error { steps++; return nil }); err != context.DeadlineExceeded || steps != 5 {
			t.Errorf("the wait ends with %v after %d steps", err, steps)
		}
	})
}
