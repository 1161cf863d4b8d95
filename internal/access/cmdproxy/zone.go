package cmdproxy

import (
	"math"
	"sort"
	"time"
)

// A TimeZone is a location's offsets from UTC, oldest first. A guest sends these and
// not a name, which its host might not know, or know as another zone.
type TimeZone []Offset

// An Offset holds from a Unix time until the next one does.
type Offset struct {
	From    int64
	Seconds int
}

// ZoneOf returns a location's offsets for all times that an entry can have.
func ZoneOf(location *time.Location) (zone TimeZone) {
	last := time.Unix(0, math.MaxInt64)
	for at := time.Unix(0, math.MinInt64).In(location); at.Before(last); {
		_, seconds := at.Zone()
		if len(zone) == 0 || zone[len(zone)-1].Seconds != seconds {
			zone = append(zone, Offset{at.Unix(), seconds})
		}
		_, end := at.ZoneBounds()
		if end.IsZero() {
			break
		}
		if !end.After(at) { // Go ends a leap year's last period a day early
			end = at.Add(24 * time.Hour)
		}
		at = end
	}
	return zone
}

// Local returns t in the zone. An empty zone leaves it as it is.
func (z TimeZone) Local(t time.Time) time.Time {
	if len(z) == 0 {
		return t
	}
	later := sort.Search(len(z), func(i int) bool { return z[i].From > t.Unix() })
	return t.In(time.FixedZone("", z[max(later-1, 0)].Seconds))
}
