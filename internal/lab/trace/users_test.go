package trace

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyThePeakHasBusyMachinesAndBursts(t *testing.T) {
	const users, seconds, machines = 1000, 10, 10
	for profile, isUneven := range map[string]bool{"peak": true, "steady": false, "even": false} {
		_, lines, _ := generate(t, Recipe{profile, 7, 0, users, 1000, []float64{1}, seconds * time.Second, 50 << 20})
		updates := make([]int, users)
		inSecond := map[[2]int]int{}
		longestBurst := 0 // of a developer's updates
		for _, l := range lines {
			if !l.Op.IsUpdate() {
				continue
			}
			updates[l.User]++
			if key := [2]int{l.User, int(l.At / time.Second)}; l.User >= machines {
				inSecond[key]++
				longestBurst = max(longestBurst, inSecond[key])
			}
		}
		busiest := slices.Max(updates) / seconds
		if busiest > 300 != isUneven || longestBurst > 100 != isUneven {
			t.Errorf("%s: the busiest device makes %d updates a second, and a developer up to %d", profile, busiest, longestBurst)
		}
	}
}
