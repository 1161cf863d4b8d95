package latency

import (
	"testing"
	"time"
)

func TestBucketsAreCumulativeAndHoldTheirBounds(t *testing.T) {
	var h Histogram
	for _, d := range []time.Duration{time.Millisecond, 1001 * time.Microsecond, time.Minute} {
		h.Observe(d)
	}
	count, sum, atMost := h.Read()
	if count != 3 || sum != 60.002001 {
		t.Errorf("%d durations, of %v s in all", count, sum)
	}
	for bound, want := range map[float64]uint64{0.0005: 0, 0.001: 1, 0.0015: 2, 10: 2} {
		if got, listed := atMost[bound]; !listed || got != want {
			t.Errorf("%d are at most %v s, want %d", got, bound, want)
		}
	}
}
