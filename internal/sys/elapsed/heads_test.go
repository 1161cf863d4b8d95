package elapsed

import (
	"testing"
	"time"
)

func TestAHeadIsNeverTakenForOlderThanItIs(t *testing.T) {
	const age, step = time.Second, 3 * time.Millisecond
	var h Heads
	start := time.Now()
	for size := uint64(1); size < 2000; size++ {
		now := start.Add(time.Duration(size) * step)
		h.Observe(min(size, 1000), now)
		truth := min(max(int64(size)-int64(age/step)-1, 0), 1000)
		if got := int64(h.Aged(age, now)); got > truth || got < truth-int64(grain/step)-1 {
			t.Fatalf("at %d: got %d, want %d or a little less", size, got, truth)
		}
	}
	if h.aged != 1000 || len(h.young) > 0 {
		t.Errorf("the last head never aged: %+v", h)
	}
}
