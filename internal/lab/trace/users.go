package trace

import "math"

// A skew says how one kind of operation is spread over the users. The first 1% of them
// are build machines, and the rest developers. Each group follows Zipf's law with a flattened top.
type skew struct {
	byMachines float64 // the part that build machines make
	flat       float64 // about how many of those are nearly as busy as the busiest

	// One operation in burstOdds belongs to a burst: a run of one user's, such as
	// a checkout or a search. Its length lies between these two, and is more often short.
	burstOdds         int
	shortest, longest float64
}

// With 1,000 users at the peak, the busiest device makes about 4,000 reads and 400 updates a second.
// A burst comes at about 5,000 reads or 800 updates a second.
var (
	readSkew   = skew{byMachines: 0.5, flat: 8, burstOdds: 10, shortest: 64, longest: 2048}
	updateSkew = skew{byMachines: 0.6, flat: 2, burstOdds: 3, shortest: 16, longest: 256}
)

// The busiest developer works about this many times as much as the idlest.
const developersSpread = 20

// zipf turns a draw from [0, 1) into a rank below n. Rank r is about as likely as 1/(r+flat).
func zipf(n int, flat, draw float64) int {
	return min(int(flat*math.Pow(1+float64(n)/flat, draw)-flat), n-1)
}

func (t *traffic) isEven() bool { return t.Profile == "even" || t.Profile == "open" }

// user draws one for an operation that belongs to no burst.
func (t *traffic) user(s skew) int {
	n := t.present()
	machines := max(1, n/100)
	developers := n - machines
	switch {
	case t.isEven():
		return t.rng.IntN(n)
	case t.Profile == "steady" && (developers == 0 || t.rng.IntN(2) == 0):
		return t.rng.IntN(machines)
	case t.Profile == "steady":
		return machines + t.rng.IntN(developers)
	case developers == 0 || t.rng.Float64() < s.byMachines:
		return zipf(machines, s.flat, t.rng.Float64())
	}
	return machines + zipf(developers, float64(developers)/(developersSpread-1), t.rng.Float64())
}

// A burst is the run that is under way.
type burst struct{ user, left int }

func (t *traffic) reader() int  { return t.userOrBurst(readSkew, &t.readBurst) }
func (t *traffic) updater() int { return t.userOrBurst(updateSkew, &t.updateBurst) }

// userOrBurst draws a user. Bursts change whose operations there are, and not how many.
func (t *traffic) userOrBurst(s skew, b *burst) int {
	if t.isEven() || t.Profile == "steady" || t.rng.IntN(s.burstOdds) > 0 {
		return t.user(s)
	}
	if b.left == 0 {
		*b = burst{t.user(s), int(s.shortest * math.Pow(s.longest/s.shortest, t.rng.Float64()))}
	}
	b.left--
	return b.user
}
