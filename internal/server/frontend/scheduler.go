package frontend

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A follower is a client that is sent every epoch for some seconds, and vouches
// for each. The cluster keeps one more than the policy needs. No node is in
// charge of that: each hears who follows from the vouches that go round, and
// makes up a shortage from its own waiting clients when its turn comes.
//
// Replaying is the costly part of the protocol, so lag must never make more
// clients replay, or it would feed on itself. Followers are replaced for being
// silent or slower than their fellows, never for being behind; if all are
// behind, new updates wait.
const (
	minActiveTime = 3 * time.Second
	// A successor is sought this long before a lease ends.
	successorLead = 500 * time.Millisecond
	// Each node leaves this much time to the one whose turn is before its own.
	turn = 10 * time.Millisecond
	// Lag is measured against how things stood this long ago.
	lateAfter = 100 * time.Millisecond
	// A follower may be silent for lateAfter, and for longer after each
	// replacement that did not help, up to this.
	maxSilence = 2 * time.Second
	// It may also be silent for this many times as long as a vouch usually takes.
	usualDelays = 4
	// If nothing has been vouched for in this long, clients replay by
	// themselves, one at a time.
	vouchTimeout = 500 * time.Millisecond
	// A follower may be working through minUnvouched replies, and one more for each millisecond of its round trip, up to
	// maxUnvouched. So a distant one is still sent each epoch as it comes, and a slow one gets several at once, which costs it less.
	minUnvouched, maxUnvouched = 3, 16
	// A follower's own operations wait behind its replays, so a session with more
	// operations a second than this is asked only if no other is found.
	busyRate = 150
	// After a slow replay a session rests restFactor times as long, up to maxRest.
	restFactor = 4
	maxRest    = time.Minute
)

// voucherState is a session's part in vouching.
type voucherState struct {
	soloTo        uint64        // it replays by itself until its head is this large
	activeUntil   time.Time     // when it stops following, or zero
	priority      uint32        // of too many followers, the low lots go
	vouchProgress               // of its vouches
	roundTrip     time.Duration // the shortest that has been seen
	movedAt       time.Time     // when a reply last gave it a newer head
	unvouched     int
	known         bool // the other nodes have been told of this lease
	lastVouch     format.Vouch
	backoffUntil  time.Time // after being late, it is not asked again before this
}

type vouchProgress struct {
	reached uint64
	at      time.Time
}

func (d *voucherState) isActive() bool { return !d.activeUntil.IsZero() }

func (s *session) shouldReplay() bool {
	window := min(minUnvouched+int(s.roundTrip.Milliseconds()), maxUnvouched)
	hasRoom := s.unvouched < window && !s.backlog.full()
	return s.reach() < s.soloTo || s.isActive() && s.frontend.due > s.reach() && hasRoom
}

// restAfterReplay is called when the oldest reply of the backlog has been vouched for.
// A session that has been dismissed meanwhile is slow, and is left alone for a while.
func (s *session) restAfterReplay(now time.Time) {
	if s.isActive() || len(s.backlog.sent) == 0 {
		return
	}
	took := now.Sub(s.backlog.sent[0].at)
	until := now.Add(min(restFactor*took, maxRest))
	if took > lateAfter && until.After(s.backoffUntil) {
		s.backoffUntil = until
	}
}

type voucherScheduler struct {
	localActive []*session
	shortSince  time.Time
	silence     time.Duration // allowed beyond lateAfter
	advanced    time.Time     // when the vouched head last moved, or was the tip
	caughtUp    time.Time     // when updates last had no reason to wait for the followers
	loner       *session      // the last that lost patience
	holding     bool          // the followers are behind: see savesWait

	past     [lateAfter / tickEvery]sizeSample // at the last ticks, oldest first
	sampled  time.Time
	pace     atomic.Int64 // see Pace
	vouchLag atomic.Int64 // the excess of delay, for use outside the mutex
	ordering atomic.Int64 // lastItemTook, for the same use
	atWork   crowd
	delay    vouchDelay
}

type sizeSample struct{ due, vouched uint64 }

func (f *Frontend) sample(now time.Time) {
	if now.Sub(f.sampled) < tickEvery/2 {
		return
	}
	copy(f.past[:], f.past[1:])
	f.past[len(f.past)-1], f.sampled = sizeSample{f.due, f.vouched.Size}, now
	f.delay.tick(f.seats)
	f.adjustPace(now)
	f.ordering.Store(int64(f.lastItemTook))
	f.vouchLag.Store(int64(f.delay.excess(now)))
	f.Ledger.History.Hold(f.past[0].vouched) // replies that are being built may start that far back
	if f.vouched.Size >= f.past[0].due {
		f.silence, f.advanced = f.silence*99/100, now
	}
}

// isLate reports whether a follower is not to be counted on.
func (f *Frontend) isLate(p vouchProgress, now time.Time) bool {
	then, silent := f.past[0], now.Sub(p.at)
	allowed := f.allowedSilence()
	isSlower := p.reached < then.vouched && silent >= allowed
	return isSlower || p.reached < then.due && silent > lateAfter+allowed
}

// allowedSilence returns how long a follower may be silent beyond lateAfter. While even the fastest
// takes long, a successor would be no faster, and would only replay the same epochs once more.
func (f *Frontend) allowedSilence() time.Duration {
	return min(max(f.silence, usualDelays*f.delay.usual-lateAfter), maxSilence)
}

// activeVoucher is a user who follows, on any node, and keeps up.
type activeVoucher struct {
	user     format.UserID
	priority uint32
	lasting  bool
	reached  uint64
}

func isActive(seats []activeVoucher, user format.UserID) bool {
	return slices.ContainsFunc(seats, func(s activeVoucher) bool { return s.user == user })
}

// lasting counts the seats that are not about to end, of at least a lot.
func lasting(seats []activeVoucher, lot uint32) (n int) {
	for _, s := range seats {
		if s.lasting && s.priority >= lot {
			n++
		}
	}
	return n
}

// activeVouchers returns them all, after letting go of this node's late or spent followers.
func (f *Frontend) activeVouchers(seats []activeVoucher, now time.Time) []activeVoucher {
	for i := len(f.localActive) - 1; i >= 0; i-- {
		switch s := f.localActive[i]; {
		case f.isLate(s.vouchProgress, now):
			if s.backoffUntil = now.Add(minActiveTime); f.vouched.Size < f.past[0].due {
				f.silence = min(f.silence+lateAfter, maxSilence)
			}
			f.deactivate(s)
		case now.After(s.activeUntil):
			f.deactivate(s)
		default:
			seats = append(seats, activeVoucher{s.user, s.priority, s.activeUntil.Sub(now) > successorLead, s.reached})
		}
	}
	for user, v := range f.latest {
		if v.activeUntil.After(now) && !f.isLate(v.vouchProgress, now) && !isActive(seats, user) {
			seats = append(seats, activeVoucher{user, v.Priority, v.activeUntil.Sub(now) > successorLead, v.reached})
		}
	}
	return seats
}

// scheduleVouchers wakes the sessions that can be answered, and sees to it that the rest
// will be.
func (f *Frontend) scheduleVouchers(now time.Time) {
	policy := f.tip.State.Policy
	need := int(policy.Settings.Vouchers)
	seats := f.activeVouchers(f.seats[:0], now)
	for i := len(f.localActive) - 1; i >= 0; i-- {
		if s := f.localActive[i]; lasting(seats, s.priority) > need+1 {
			f.deactivate(s)
		}
	}
	myTurn, anyone := false, false
	if lasting(seats, 0) > need {
		f.shortSince = now
	} else {
		rank := (int64(f.Self) + now.Unix()) % int64(len(policy.Nodes))
		myTurn = now.Sub(f.shortSince) >= time.Duration(rank)*turn
		anyone = now.Sub(f.shortSince) >= time.Duration(rank)*turn+successorLead/2
	}
	for s := range f.restedFirst(now) {
		if !myTurn && len(seats) >= need {
			break
		}
		if (myTurn && now.After(s.backoffUntil) && (s.rate <= busyRate || anyone) || len(seats) < need) && !isActive(seats, s.user) {
			if _, counts := voucherOf(policy, s.device); counts && !s.noVouches {
				f.appoint(s, now)
				seats, myTurn, f.shortSince = append(seats, activeVoucher{s.user, s.priority, true, s.reached}), false, now
			}
		}
	}
	f.seats = seats
	f.lacksVouchers = len(seats) < need // so no vouch is coming
	for _, s := range f.localActive {   // first, since every save waits for them
		if s.replyDue() {
			s.wakeUp()
		}
	}
	jobsWait := f.lacksVouchers && f.expectsListeners(now)
	for s := range f.waiting {
		s.reticket()
		isOnItsOwn := f.lacksVouchers && !s.isActive() && (s.job == nil || !jobsWait)
		noVouchIsDue := s.reach() >= f.due
		if s.noVouches || noVouchIsDue || isOnItsOwn {
			s.soloTo = s.wantedSize()
		}
		if s.replyDue() {
			s.wakeUp()
		}
	}
	if f.lacksVouchers {
		f.shares.NoteVouched(f.tip.Size())
	} else {
		f.shares.NoteVouched(f.vouched.Size)
	}
	f.holding = f.mustPauseUpdates(seats, need, now)
}

// restedFirst yields the waiting sessions, and last those that are still to be left alone.
func (f *Frontend) restedFirst(now time.Time) iter.Seq[*session] {
	return func(yield func(*session) bool) {
		var resting []*session
		for s := range f.waiting {
			if !now.After(s.backoffUntil) {
				resting = append(resting, s)
			} else if !yield(s) {
				return
			}
		}
		slices.Values(resting)(yield)
	}
}

// mustPauseUpdates reports whether new updates must wait for the followers. They wait only
// for a moment while one of those keeps up, for the others may be slow on purpose,
// and a client whose update waits cannot be asked to take their place.
func (f *Frontend) mustPauseUpdates(seats []activeVoucher, need int, now time.Time) bool {
	due := f.past[0].due
	if len(seats) < need || f.vouched.Size >= due {
		f.caughtUp = now
		return false
	}
	oneKeepsUp := slices.ContainsFunc(seats, func(s activeVoucher) bool { return s.reached >= due })
	return !oneKeepsUp || now.Sub(f.caughtUp) < vouchTimeout
}

func (f *Frontend) appoint(s *session, now time.Time) {
	if !s.isActive() {
		s.vouchProgress = vouchProgress{f.vouched.Size, now}
		f.localActive = append(f.localActive, s)
	}
	s.activeUntil = now.Add(minActiveTime + rand.N(minActiveTime))
	s.priority = s.nearness()<<nearnessShift | rand.Uint32N(1<<nearnessShift)
	s.known = false
	// If a vouch takes longer than a node's turn, the next nodes would fill this seat too. A vouch of
	// size 0 is shown to no client, and holds the seat for as long as silence is allowed.
	if f.silence >= lateAfter || f.delay.usual >= turn {
		active := uint32(s.activeUntil.Sub(now).Milliseconds())
		f.Broadcast(PeerMsg{Vouch: &VouchMsg{format.Vouch{Device: s.device}, active, s.priority, f.Self}})
	}
}

// deactivate ends a lease, and tells the other nodes not to count on it.
func (f *Frontend) deactivate(s *session) {
	if !s.isActive() {
		return
	}
	s.activeUntil = time.Time{}
	s.reception.SetUrgent(s.unvouched > 0)
	f.localActive = slices.DeleteFunc(f.localActive, func(o *session) bool { return o == s })
	if v := f.latest[s.user]; v != nil && v.Device == s.device {
		v.activeUntil = time.Time{}
	}
	if s.lastVouch.Size > 0 {
		f.Broadcast(PeerMsg{Vouch: &VouchMsg{Vouch: s.lastVouch}})
	}
}

// loseOnePatience lets a client replay by itself when followers bring nothing.
func (f *Frontend) loseOnePatience(now time.Time) {
	if s := f.loner; now.Sub(f.advanced) < vouchTimeout || s != nil && !s.closed && s.unvouched > 0 && now.Sub(s.waitingSince) < maxSilence {
		return
	}
	for s := range f.waiting {
		if !s.shouldReplay() && s.wantedSize() > s.reach() && now.Sub(s.waitingSince) > vouchTimeout {
			f.loner, s.soloTo = s, s.wantedSize()
			s.wakeUp()
			return
		}
	}
}
