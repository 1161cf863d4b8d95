package gc

import (
	"slices"
	"time"
)

// A growth dates the history's sizes since the node's start, and so tells which versions a sweep was late enough for.
// It knows of no earlier time, since a restart forgets when blocks were used, and takes many for newer.
type growth []sighting

type sighting struct {
	by   time.Time
	size uint64
}

// sizeBy returns a size that the history had reached by some time, or 0, and forgets earlier ones.
func (g *growth) sizeBy(t time.Time) uint64 {
	later := slices.IndexFunc(*g, func(s sighting) bool { return s.by.After(t) })
	if later < 0 {
		later = len(*g)
	}
	if later == 0 {
		return 0
	}
	*g = (*g)[later-1:]
	return (*g)[0].size
}

// since returns the time of the size that sizeBy has last found.
func (g growth) since() time.Time {
	if len(g) == 0 {
		return time.Time{}
	}
	return g[0].by
}

// atLatest holds a time back to when the history was first seen with some size.
func (g growth) atLatest(t time.Time, size uint64) time.Time {
	first := slices.IndexFunc(g, func(s sighting) bool { return s.size >= size })
	if first >= 0 && g[first].by.Before(t) {
		return g[first].by
	}
	return t
}

func (g *growth) add(now time.Time, size uint64) {
	const most = 64 // which only rounds that fail can reach
	if len(*g) == most {
		*g = (*g)[:most-1]
	}
	*g = append(*g, sighting{now, size})
}

// A slowdown keeps rounds at their former pace after the policy has made them rarer, or ended them, until they
// have freed what had expired by then. Clients keep their uploads alive by the new period at once,
// so those rounds spare all that was used after the horizon.
type slowdown struct {
	former schedule
	at     time.Time // of the change; zero unless one is under way
	before growth    // as it was then
}

// pace returns the schedule to go by, given the policy's.
func (d *slowdown) pace(now time.Time, s schedule, isSwept bool) schedule {
	if d.former.period == 0 || s.period <= d.former.period {
		*d = slowdown{former: s}
		return s
	}
	if d.at.IsZero() {
		d.at = now
	}
	if isSwept { // for now, as another node's round may yet move the horizon
		return s
	}
	return d.former
}

// limit holds back the time up to which a round frees what is unused, and reports whether that is the last round of the slowdown.
func (d *slowdown) limit(idleSince time.Time) (_ time.Time, isLast bool) {
	if d.at.IsZero() || idleSince.Before(d.at) {
		return idleSince, false
	}
	return d.at, true
}
