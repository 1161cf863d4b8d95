package report

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/check"
)

// A Group is the small reads, or saves, that have one trait. A trait that makes
// operations slow has a larger part of the slowest 1% than of all.
type Group struct {
	Trait    string  `json:"trait"`
	Part     float64 `json:"part_of_all"`
	SlowPart float64 `json:"part_of_slowest"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
}

// Slowest says which operations make up the slowest 1%.
type Slowest struct {
	Read []Group `json:"read"`
	Save []Group `json:"save"`
}

// traits holds the waits of the operations that have each trait.
type traits map[string]*histogram

func (t traits) of(trait string) *histogram {
	if t[trait] == nil {
		t[trait] = new(histogram)
	}
	return t[trait]
}

// A userPast is what a user had done when an operation became due.
type userPast struct {
	lastHeard time.Duration
	ends      [burst]time.Duration // of its latest operations
	count     int
}

// burst is the number of a user's operations under way from which they count as one.
const burst = 32

func (u *userPast) add(r *check.Record) {
	u.lastHeard = max(u.lastHeard, r.End)
	u.ends[u.count%burst] = r.End
	u.count++
}

// activity names how busy the user was at a time.
func (u *userPast) activity(at time.Duration) string {
	underWay := 0
	for _, end := range u.ends {
		if end > at {
			underWay++
		}
	}
	switch {
	case underWay == burst:
		return "its user had " + strconv.Itoa(burst) + " or more under way"
	case underWay > 0:
		return "its user had a few under way"
	case at-u.lastHeard < time.Second:
		return "its user was idle for under a second"
	}
	return "its user was idle for a second or more"
}

// groups returns a group for each trait, and one for the worst twentieth of the run's time.
func (c *class) groups() (groups []Group) {
	limit := c.Small.ms(99)
	all, slow := c.Small.count(), c.Small.countOver(limit)
	if all == 0 {
		return nil
	}
	group := func(trait string, h histogram) Group {
		return Group{Trait: trait, Part: per(h.count(), all), SlowPart: min(1, per(h.countOver(limit), slow)), P50: h.ms(50), P99: h.ms(99)}
	}
	for _, trait := range slices.Sorted(maps.Keys(c.Traits)) {
		groups = append(groups, group(trait, *c.Traits[trait]))
	}
	slowIn := make([]int, len(c.Slices))
	order := make([]int, len(c.Slices))
	for i, slice := range c.Slices {
		order[i], slowIn[i] = i, slice.countOver(limit)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(slowIn[b], slowIn[a]) })
	worst := newHistogram(2)
	for _, i := range order[:max(1, len(order)/20)] {
		worst.merge(c.Slices[i])
	}
	return append(groups, group("due in the worst twentieth of the time", worst))
}

// countOver returns how many waits were longer than ms.
func (h histogram) countOver(ms float64) (count int) {
	if h.h == nil {
		return 0
	}
	for _, bar := range h.h.Distribution() {
		if float64(bar.From+bar.To)/2 > 1000*ms {
			count += int(bar.Count)
		}
	}
	return count
}
