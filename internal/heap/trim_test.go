package heap

import (
	"math"
	"testing"
)

const mb = 1 << 20

func TestASmallNodeHasNoLimit(t *testing.T) {
	if got := limit(1500*mb, 100*mb, 900*mb); got != math.MaxInt64 {
		t.Errorf("the limit is %d MB", got/mb)
	}
}

// Go gives back what is over 95% of the limit, and collects at 97% of what it leaves for objects.
func TestALargeNodeShrinksAfterABurst(t *testing.T) {
	const other = 300 * mb
	for _, live := range []uint64{2600 * mb, 3000 * mb, 30_000 * mb} {
		room, held := nodeRoom(live), 2*live
		for range 30 {
			now := limit(held, other, live)
			if now <= held {
				t.Fatalf("with %d MB live, allocating must wait for memory to be given back", live/mb)
			}
			if goal := (now - other) * 97 / 100; goal < live+2*room {
				t.Fatalf("with %d MB live, Go would collect at %d MB", live/mb, goal/mb)
			}
			held = min(held, now*95/100)
		}
		if needed := other + live + room; held < needed || held > needed+room {
			t.Errorf("with %d MB live, it holds %d MB and needs %d", live/mb, held/mb, needed/mb)
		}
	}
}
