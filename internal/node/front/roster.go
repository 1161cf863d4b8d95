package front

import (
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/format"
)

// A follower is a client that is sent every epoch for some seconds, and vouches
// for each. The cluster keeps one more than the policy needs. No node is in
// charge of that: each hears who follows from the vouches that go round, and
// makes up a shortage from its own waiting clients when its turn comes.
const (
	minLease = 3 * time.Second
	// A successor is sought this long before a lease ends.
	handover = 500 * time.Millisecond
	// Each node leaves this much time to the one whose turn is before its own.
	turn = 10 * time.Millisecond
	// A follower this far behind is not counted on.
	lateAfter = 100 * time.Millisecond
	// A client that has waited this long for vouches replays by itself.
	patience = 300 * time.Millisecond
	// maxUnvouched is how many replies a follower may be working through.
	maxUnvouched = 4
)

// duty is a session's part in vouching.
type duty struct {
	alone     bool      // it replays until its own operations are answered
	until     time.Time // when it stops following, or zero
	lot       uint32    // of too many followers, the low lots go
	reached   uint64    // the head it vouched for last, or the tip when it began
	unvouched int
	last      format.Vouch
	rested    time.Time // after being late, it is not asked again before this
}

func (d *duty) following() bool { return !d.until.IsZero() }

func (d *duty) replays() bool { return d.alone || d.following() && d.unvouched < maxUnvouched }

type roster struct {
	followers  []*session
	shortSince time.Time
	sizes      [lateAfter / tickEvery]uint64 // the tip's at the last ticks, oldest first
	sampled    time.Time
}

func (f *Front) sample(now time.Time) {
	if now.Sub(f.sampled) >= tickEvery/2 {
		copy(f.sizes[:], f.sizes[1:])
		f.sizes[len(f.sizes)-1], f.sampled = f.tip.Size(), now
	}
}

// A seat is a user who follows, on any node, and keeps up.
type seat struct {
	user    format.UserID
	lot     uint32
	lasting bool
}

func seated(seats []seat, user format.UserID) bool {
	return slices.ContainsFunc(seats, func(s seat) bool { return s.user == user })
}

// lasting counts the seats that are not about to end, of at least a lot.
func lasting(seats []seat, lot uint32) (n int) {
	for _, s := range seats {
		if s.lasting && s.lot >= lot {
			n++
		}
	}
	return n
}

// seats returns them all, after letting go of this node's late or spent followers.
func (f *Front) seats(seats []seat, now time.Time) []seat {
	for i := len(f.followers) - 1; i >= 0; i-- {
		switch s := f.followers[i]; {
		case s.reached < f.sizes[0]:
			s.rested = now.Add(minLease)
			f.dismiss(s)
		case now.After(s.until):
			f.dismiss(s)
		default:
			seats = append(seats, seat{s.user, s.lot, s.until.Sub(now) > handover})
		}
	}
	for user, v := range f.best {
		if v.until.After(now) && v.Size >= f.sizes[0] && !seated(seats, user) {
			seats = append(seats, seat{user, v.Lot, v.until.Sub(now) > handover})
		}
	}
	return seats
}

// review wakes the sessions that can be answered, and sees to it that the rest
// will be.
func (f *Front) review(now time.Time) {
	policy := f.tip.State.Policy
	need := int(policy.Settings.Vouchers)
	seats := f.seats(make([]seat, 0, 8), now)
	for i := len(f.followers) - 1; i >= 0; i-- {
		if s := f.followers[i]; lasting(seats, s.lot) > need+1 {
			f.dismiss(s)
		}
	}
	myTurn := false
	if lasting(seats, 0) > need {
		f.shortSince = now
	} else {
		rank := (int64(f.Self) + now.Unix()) % int64(len(policy.Nodes))
		myTurn = now.Sub(f.shortSince) >= time.Duration(rank)*turn
	}
	for s := range f.waiting {
		if (myTurn || len(seats) < need) && now.After(s.rested) && !seated(seats, s.user) {
			if _, counts := voucherOf(policy, s.device); counts && !s.noVouches {
				f.appoint(s, now)
				seats, myTurn, f.shortSince = append(seats, seat{s.user, s.lot, true}), false, now
			}
		}
	}
	for s := range f.waiting {
		// With too few followers, no vouch is coming.
		if s.alone = s.alone || s.noVouches || len(seats) < need && !s.following(); s.ready() {
			s.wakeUp()
		}
	}
	for _, s := range f.followers {
		if s.ready() {
			s.wakeUp()
		}
	}
}

func (f *Front) appoint(s *session, now time.Time) {
	s.until, s.lot, s.reached = now.Add(minLease+rand.N(minLease)), rand.Uint32(), f.tip.Size()
	f.followers = append(f.followers, s)
}

// dismiss ends a lease, and tells the other nodes not to count on it.
func (f *Front) dismiss(s *session) {
	if !s.following() {
		return
	}
	s.until = time.Time{}
	f.followers = slices.DeleteFunc(f.followers, func(o *session) bool { return o == s })
	if v := f.best[s.user]; v != nil && v.Device == s.device {
		v.until = time.Time{}
	}
	if s.last.Size > 0 {
		f.Spread(Word{Vouch: s.last})
	}
}

// loseOnePatience lets one client that has waited too long replay by itself.
// All of them at once would only slow the followers further.
func (f *Front) loseOnePatience(now time.Time) {
	for s := range f.waiting {
		if !s.alone && now.Sub(s.since) > patience {
			s.alone = true
			s.wakeUp()
			return
		}
	}
}
