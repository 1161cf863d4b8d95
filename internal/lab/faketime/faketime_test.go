package faketime

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/sys/bubble"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

func TestOnlyTheFastTierIsInFakeTime(t *testing.T) {
	if bubble.Inside() {
		t.Fatal("real time is taken for fake")
	}
	Test(t, func(t *testing.T) {
		if bubble.Inside() == skip.SlowTier {
			t.Fatalf("fake time is %v, and so is the slow tier", skip.SlowTier)
		}
		if skip.SlowTier {
			return
		}
		before := elapsed.Now()
		time.Sleep(time.Hour)
		if passed := elapsed.Now() - before; passed != time.Hour {
			t.Errorf("for a lease, an hour is %v", passed)
		}
	})
}
