package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestANodeOfThreeFindsTheDateBesideOneWrongClock(t *testing.T) {
	const hour = 3600
	type skews map[format.NodeID]int64 // of node 0, and of those that it hears
	for name, minutes := range map[string][]skews{
		"its own is slow":                     {{0: -hour, 1: 0, 2: 0}},
		"another is fast":                     {{1: 0, 2: 0}, {1: hour, 2: 0}},
		"its own is slow, and a node stops":   {{0: -hour, 1: 0, 2: 0}, {0: -hour, 1: 0}},
		"another is fast, and a node stops":   {{1: hour, 2: 0}, {1: hour}},
		"a node stops, and its own goes back": {{1: 0, 2: 0}, {0: -hour, 1: 0}},
		"a fast one stops":                    {{1: hour, 2: 0}, {2: 0}},
		"a fast one is mended":                {{1: hour, 2: 0}, {1: hour}, {1: 0}},
		"its own is slow, and it is cut off":  {{0: -hour, 1: 0, 2: 0}, {0: -hour}},
		"another is fast, and it is cut off":  {{1: hour, 2: 0}, {}},
		"its own is slow, and one is unheard": {{0: -hour, 1: 0}},
	} {
		var dates peerDates
		nodes, now := []format.Node{{ID: 0}, {ID: 1}, {ID: 2}}, time.Unix(1_800_000_000, 0)
		for second := range 60 * len(minutes) {
			now = now.Add(time.Second)
			skew := minutes[second/60]
			for node, ahead := range skew {
				if node != 0 {
					dates.hear(node, uint64(now.Unix()+ahead), now)
				}
			}
			if off := int64(dates.agreed(nodes, uint64(now.Unix()+skew[0]), now)) - now.Unix(); off < 0 || off > 1 { // a tick
				t.Errorf("%s: after %d s its date is off by %d s", name, second, off)
				break
			}
		}
	}
}
