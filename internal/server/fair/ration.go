package fair

import (
	"math"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Vouchers, spot checks and devices that accept no vouches all replay what a user adds to the history, on slower
// links and machines than a node's. A node cannot see how much those have to spare, so each user has a token bucket.
// journal/rationing-the-history.md gives the reasons for these numbers.
const (
	// ByteRate is for structures and their witnesses, in bytes a second.
	ByteRate = 8 << 20
	// costRate is for the work of applying them, in units of the meter a second.
	costRate = 64 << 20
	// A full bucket holds this much time at those rates.
	fullBurst = 8 * time.Second
	// Updates that were on their way when it ran out leave a debt, up to this.
	maxOverdraft = 8 * time.Second

	// While any device replays everything, a bucket holds only this. A full one could
	// be spent in a moment, before anybody had seen the device lag.
	shortBurst = time.Second
	// While such a device lags, the rates are divided by up to this. That leaves every
	// user a floor, whatever a device pretends.
	maxSlowdown = 32
	// A report of such a device counts for this long.
	reportLasts = 5 * time.Second

	// solitaryRations lets a device that has the cluster to itself go about as fast as a node applies.
	solitaryRations = 8
)

// NoLag is the speed of replaying devices that all keep up.
const NoLag = math.MaxUint64

// A bucket of tokens is kept as the time at which it will be full again.
type bucket struct{ fullAt time.Time }

func (b bucket) used(now time.Time) time.Duration { return max(b.fullAt.Sub(now), 0) }

func (b bucket) plus(more, most time.Duration, now time.Time) bucket {
	return bucket{now.Add(min(b.used(now)+more, most))}
}

// A ration knows how fast buckets fill.
type ration struct {
	replayingUntil time.Time // until then, some device is taken to be replaying everything
	slowest        uint64    // its bytes a second
	slowestUntil   time.Time

	// What each user has added to the history in this second, in time at the full rates.
	added      map[format.UserID]time.Duration
	addedSince time.Time
	heavyUsers int // those who took over half of the smallest ration in the second before
}

// NoteReplayer takes a node's report that it has devices that accept no vouches, and how fast the slowest replays.
func (s *Scheduler) NoteReplayer(bytesPerSecond uint64, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.ration
	r.replayingUntil = now.Add(reportLasts)
	if now.After(r.slowestUntil) || bytesPerSecond <= r.slowest {
		r.slowest = bytesPerSecond
		r.slowestUntil = now.Add(reportLasts)
	}
}

// Pause returns how long a device with holds should sign no more updates, to pay for those that it was given on credit.
func (s *Scheduler) Pause(user format.UserID, now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ration.hasReplayer(now) {
		return 0
	}
	return max(s.account(user).history.used(now)-shortBurst, 0)
}

func (r *ration) hasReplayer(now time.Time) bool { return now.Before(r.replayingUntil) }

// isSpent reports whether a user's bucket is empty.
//
// A renewal cannot overtake an update that waits, and any user can lower the ration by pretending to lag. That must not cost
// others their leases and locks. So a device with holds gets credit: as many bytes as shortBurst has at the full rate.
func (r *ration) isSpent(b bucket, hasHolds bool, now time.Time) bool {
	burst := fullBurst
	switch {
	case r.hasReplayer(now) && hasHolds:
		burst = min(time.Duration(r.slowdown(now)*float64(shortBurst)), fullBurst)
	case r.hasReplayer(now):
		burst = shortBurst
	}
	return b.used(now) > burst
}

// charge returns a user's bucket after a save, which counts by its bytes or its cost, whichever is more.
func (r *ration) charge(b bucket, v Applied, isSolitary bool, now time.Time) bucket {
	forBytes := time.Duration(v.Bytes) * time.Second / ByteRate
	forCost := time.Duration(v.Cost) * time.Second / costRate
	took := max(forBytes, forCost)
	r.added[v.User] += took
	if isSolitary {
		took /= solitaryRations
	}
	return b.plus(time.Duration(r.slowdown(now)*float64(took)), fullBurst+maxOverdraft, now)
}

// countHeavyUsers begins a new second of r.added, if one is due.
func (r *ration) countHeavyUsers(now time.Time) {
	elapsed := now.Sub(r.addedSince)
	if elapsed < time.Second {
		return
	}
	r.heavyUsers = 0
	for _, added := range r.added {
		if added > elapsed/(2*maxSlowdown) {
			r.heavyUsers++
		}
	}
	r.added = map[format.UserID]time.Duration{}
	r.addedSince = now
}

// slowdown returns what every user's rates are now divided by. The heavy users
// together get half of what the slowest device replays, so that it catches up.
func (r *ration) slowdown(now time.Time) float64 {
	if now.After(r.slowestUntil) {
		return 1
	}
	each := float64(r.slowest) / 2 / float64(max(r.heavyUsers, 1))
	return min(max(ByteRate/max(each, 1), 1), maxSlowdown)
}
