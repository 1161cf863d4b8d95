package gc

import (
	"testing"
	"time"
)

func TestNoSizeIsDatedBeforeItWasSeen(t *testing.T) {
	start := time.Now()
	var g growth
	for hour := range 100 {
		g.add(start.Add(time.Duration(hour)*time.Hour), uint64(10+hour))
	}
	for _, test := range []struct {
		after time.Duration
		want  uint64
	}{{-time.Second, 0}, {0, 10}, {119 * time.Minute, 11}, {98 * time.Hour, 72}, {99 * time.Hour, 109}} {
		if got := g.sizeBy(start.Add(test.after)); got != test.want {
			t.Errorf("after %v: got %d, want %d", test.after, got, test.want)
		}
	}
}

// An upload that begins after the change may count on the new, longer time to its update.
func TestRoundsAtAFormerPaceSpareWhatWasUsedAfterTheChange(t *testing.T) {
	change := time.Now()
	fast, slow := schedule{period: time.Minute}, schedule{period: 24 * time.Hour}
	var d slowdown
	d.pace(change.Add(-time.Second), fast, true)
	if d.pace(change, slow, true) != slow {
		t.Error("rounds hurry, with nothing to free")
	}
	later := change.Add(time.Hour)
	if d.pace(later, slow, false) != fast {
		t.Error("what has expired must wait for a day")
	}
	if since, isLast := d.limit(change.Add(-time.Second)); isLast || !since.Before(change) {
		t.Errorf("an early round goes up to %v, and is the last: %v", since.Sub(change), isLast)
	}
	if since, isLast := d.limit(later); !isLast || !since.Equal(change) {
		t.Errorf("a late round goes up to %v, and is the last: %v", since.Sub(change), isLast)
	}
}
