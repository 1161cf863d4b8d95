package frontend

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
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
	// The cluster is quiet if all who have had tickets in this long would replay anyway.
	quietAfter = time.Second
	// Epochs that nothing waits for are vouched for in runs of this many. That keeps the summaries in a reply few.
	vouchEvery = 32
)

// voucherState is a session's part in vouching.
type voucherState struct {
	activeUntil   time.Time // when it stops following, or zero
	priority      uint32    // of too many followers, the low lots go
	vouchProgress           // of its vouches
	unvouched     int
	backlog       backlog
	known         bool // the other nodes have been told of this lease
	lastVouch     format.Vouch
	backoffUntil  time.Time // after being late, it is not asked again before this
}

type vouchProgress struct {
	reached uint64
	at      time.Time
}

func (d *voucherState) isActive() bool { return !d.activeUntil.IsZero() }

// seatChanged must follow each change of whether the session is active, and of how much it has to replay.
func (s *session) seatChanged() {
	s.reception.SetUrgent(s.unvouched > 0 || s.isActive()) // saves wait for its vouches
	roundTrip := s.owed.standing().roundTrip
	window, room := min(minUnvouched+int(roundTrip.Milliseconds()), maxUnvouched), s.backlog.room(roundTrip)
	switch {
	case s.owed.noVouches: // it must have all epochs anyway
		s.owed.setSeat(noSeat, max(room, archive.MessageBytes))
	case !s.isActive(): // if vouches come while it replays by itself, it is spared the rest
		s.owed.setSeat(noSeat, cmp.Or(room, -1))
	case s.unvouched < window && room > 0:
		s.owed.setSeat(seatOpen, room)
	default:
		s.owed.setSeat(seatFull, cmp.Or(room, -1))
	}
}

// restAfterReplay is called when the oldest reply of the backlog has been vouched for.
// A session that has been dismissed meanwhile is slow, and is left alone for a while.
func (s *voucherState) restAfterReplay(now time.Time) {
	if s.isActive() || len(s.backlog.sent) == 0 {
		return
	}
	took := now.Sub(s.backlog.sent[0].at)
	until := now.Add(min(restFactor*took, maxRest))
	if took > lateAfter && until.After(s.backoffUntil) {
		s.backoffUntil = until
	}
}

// A panel is what a node knows of the cluster's vouchers, and chooses its own among them. The front's mutex guards it.
type panel struct {
	self      format.NodeID
	history   *tip.History
	broadcast func(PeerMsg)

	tip *epoch.Epoch
	due uint64 // the size that vouchers are to reach now; no later epoch has a structure
	vouchTable

	seats         []activeVoucher // as they were last counted
	lacksVouchers bool            // so no vouch is coming
	bystanderAt   time.Time       // when a device last had a ticket and could leave replaying to others
	localActive   []*session
	shortSince    time.Time
	sparedSince   time.Time     // when it began to leave a seat that the quorum needs to other nodes, or zero
	silence       time.Duration // allowed beyond lateAfter
	advanced      time.Time     // when the vouched head last moved, or was the tip
	caughtUp      time.Time     // when updates last had no reason to wait for the followers
	holding       bool          // the followers are behind: see savesWait

	past     [lateAfter / tickEvery]sizeSample // at the last ticks, oldest first
	sampled  time.Time
	pace     atomic.Int64 // see Pace
	vouchLag atomic.Int64 // the excess of delay, for use outside the mutex
	atWork   crowd
	delay    vouchDelay
	demand   demand
}

type sizeSample struct{ due, vouched uint64 }

func (p *panel) begin(self format.NodeID, history *tip.History, broadcast func(PeerMsg)) {
	p.self, p.history, p.broadcast = self, history, broadcast
	p.tip = history.Tip()
	p.due = p.tip.Size()
	p.latest = map[format.UserID]*latestVouch{}
	p.vouched = new(reply.Vouched)
	p.lacksVouchers = true
}

// noteEpoch is called with each new one.
func (p *panel) noteEpoch(e *epoch.Epoch, now time.Time) {
	p.tip = e
	if len(e.Counted)+len(e.Proposers) > 0 || e.Size()%vouchEvery == 0 {
		p.due = e.Size()
		p.delay.await(p.due, now)
	}
	p.atWork.add(e.Pinned, now)
	p.demand.add(e, now)
	p.noteWaitingNodes(e)
}

// noteBystanders is called once the tip's sessions have had the chance to become vouchers.
func (p *panel) noteBystanders(now time.Time) {
	devices := p.tip.State.Policy.Devices
	standsBy := func(d format.DeviceID) bool { return int(d) < len(devices) && !isActive(p.seats, devices[d].User) }
	if !p.lacksVouchers && slices.ContainsFunc(p.tip.Pinned, standsBy) {
		p.bystanderAt = now
	}
}

func (p *panel) isQuiet(now time.Time) bool { return now.Sub(p.bystanderAt) > quietAfter }

func (p *panel) sample(now time.Time) {
	if now.Sub(p.sampled) < tickEvery/2 {
		return
	}
	copy(p.past[:], p.past[1:])
	p.past[len(p.past)-1], p.sampled = sizeSample{p.due, p.vouched.Size}, now
	p.delay.tick(p.seats)
	p.adjustPace(now)
	p.vouchLag.Store(int64(p.delay.excess(now)))
	p.history.Hold(p.past[0].vouched) // replies that are being built may start that far back
	if p.vouched.Size >= p.past[0].due {
		p.silence, p.advanced = p.silence*99/100, now
	}
}

// isLate reports whether a follower is not to be counted on.
func (p *panel) isLate(voucher vouchProgress, now time.Time) bool {
	then, silent := p.past[0], now.Sub(voucher.at)
	allowed := p.allowedSilence()
	isSlower := voucher.reached < then.vouched && silent >= allowed
	return isSlower || voucher.reached < then.due && silent > lateAfter+allowed
}

// allowedSilence returns how long a follower may be silent beyond lateAfter. While even the fastest
// takes long, a successor would be no faster, and would only replay the same epochs once more.
func (p *panel) allowedSilence() time.Duration {
	return min(max(p.silence, usualDelays*p.delay.usual-lateAfter), maxSilence)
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
func (p *panel) activeVouchers(seats []activeVoucher, now time.Time) []activeVoucher {
	for i := len(p.localActive) - 1; i >= 0; i-- {
		switch s := p.localActive[i]; {
		case p.isLate(s.vouchProgress, now):
			s.backlog.capacity.isBehind = true
			if s.backoffUntil = now.Add(minActiveTime); p.vouched.Size < p.past[0].due {
				p.silence = min(p.silence+lateAfter, maxSilence)
			}
			p.deactivate(s)
		case now.After(s.activeUntil):
			p.deactivate(s)
		default:
			seats = append(seats, activeVoucher{s.user, s.priority, s.activeUntil.Sub(now) > successorLead, s.reached})
		}
	}
	for user, v := range p.latest {
		if v.activeUntil.After(now) && !p.isLate(v.vouchProgress, now) && !isActive(seats, user) {
			seats = append(seats, activeVoucher{user, v.Priority, v.activeUntil.Sub(now) > successorLead, v.reached})
		}
	}
	return seats
}

// fillSeats dismisses this node's spare vouchers, and makes up a shortage from its waiting sessions.
func (p *panel) fillSeats(waiting map[*session]struct{}, now time.Time) {
	policy := p.tip.State.Policy
	need := int(policy.Settings.Vouchers)
	seats := p.activeVouchers(p.seats[:0], now)
	for i := len(p.localActive) - 1; i >= 0; i-- {
		if s := p.localActive[i]; lasting(seats, s.priority) > need+1 {
			p.deactivate(s)
		}
	}
	mayAddSpare, acceptsBusy := false, false
	if lasting(seats, 0) > need {
		p.shortSince = now
	} else {
		rank := (int64(p.self) + now.Unix()) % int64(len(policy.Nodes))
		mayAddSpare = now.Sub(p.shortSince) >= time.Duration(rank)*turn
		acceptsBusy = now.Sub(p.shortSince) >= time.Duration(rank)*turn+successorLead/2
	}
	demand, isSparing := p.demand.perSecond(now), false
	for s := range fittestFirst(waiting, demand, now) {
		belowQuorum := len(seats) < need
		if !mayAddSpare && !belowQuorum {
			break
		}
		isFast := s.backlog.capacity.carries(demand, now)
		isFastEnough := isFast || acceptsBusy && s.backlog.capacity.carries(demand/spareShortfall, now)
		goodSpare := mayAddSpare && isFastEnough && now.After(s.backoffUntil) && (s.rate <= busyRate || acceptsBusy)
		if !belowQuorum && !goodSpare || isActive(seats, s.user) {
			continue
		}
		if _, counts := voucherOf(policy, s.device); !counts || s.owed.noVouches {
			continue
		}
		if isSparing = belowQuorum && !isFast && p.maySpare(now); isSparing {
			break
		}
		p.appoint(s, now)
		seats = append(seats, activeVoucher{s.user, s.priority, true, s.reached})
		mayAddSpare, p.shortSince = false, now
	}
	if len(seats) >= need {
		p.sparedSince = time.Time{}
	}
	p.seats = seats
	p.lacksVouchers = len(seats) < need && !isSparing
	p.holding = p.mustPauseUpdates(seats, need, now)
}

// maySpare reports whether a session that is too slow is left alone, though the quorum lacks a voucher. Any
// node that has a faster one appoints it at once. If none does within lateAfter, the team has no better.
func (p *panel) maySpare(now time.Time) bool {
	if p.sparedSince.IsZero() {
		p.sparedSince = now
	}
	return now.Sub(p.sparedSince) < lateAfter
}

// fittestFirst yields the sessions that still wait. Those that are to rest come late, and those that do not carry the demand last, by their speed.
func fittestFirst(waiting map[*session]struct{}, demand float64, now time.Time) iter.Seq[*session] {
	return func(yield func(*session) bool) {
		var resting, slow []*session
		for s := range waiting {
			switch {
			case !s.owed.standing().isWaiting:
			case !s.backlog.capacity.carries(demand, now):
				slow = append(slow, s)
			case !now.After(s.backoffUntil):
				resting = append(resting, s)
			case !yield(s):
				return
			}
		}
		slices.SortFunc(slow, func(a, b *session) int {
			return cmp.Compare(b.backlog.capacity.perSecond, a.backlog.capacity.perSecond)
		})
		slices.Values(append(resting, slow...))(yield)
	}
}

// mustPauseUpdates reports whether new updates must wait for the followers. They wait only
// for a moment while one of those keeps up, for the others may be slow on purpose,
// and a client whose update waits cannot be asked to take their place.
func (p *panel) mustPauseUpdates(seats []activeVoucher, need int, now time.Time) bool {
	due := p.past[0].due
	if len(seats) < need || p.vouched.Size >= due {
		p.caughtUp = now
		return false
	}
	oneKeepsUp := slices.ContainsFunc(seats, func(s activeVoucher) bool { return s.reached >= due })
	return !oneKeepsUp || now.Sub(p.caughtUp) < vouchTimeout
}

func (p *panel) appoint(s *session, now time.Time) {
	if !s.isActive() {
		s.vouchProgress = vouchProgress{p.vouched.Size, now}
		p.localActive = append(p.localActive, s)
	}
	s.activeUntil = now.Add(minActiveTime + rand.N(minActiveTime))
	s.priority = s.nearness()<<nearnessShift | rand.Uint32N(1<<nearnessShift)
	s.known = false
	s.seatChanged()
	// If a vouch takes longer than a node's turn, the next nodes would fill this seat too. A vouch of
	// size 0 is shown to no client, and holds the seat for as long as silence is allowed.
	if p.silence >= lateAfter || p.delay.usual >= turn {
		active := uint32(s.activeUntil.Sub(now).Milliseconds())
		p.broadcast(PeerMsg{Vouch: &VouchMsg{format.Vouch{Device: s.device}, active, s.priority, p.self}})
	}
}

// deactivate ends a lease, and tells the other nodes not to count on it.
func (p *panel) deactivate(s *session) {
	if !s.isActive() {
		return
	}
	s.activeUntil = time.Time{}
	s.seatChanged()
	p.localActive = slices.DeleteFunc(p.localActive, func(o *session) bool { return o == s })
	if v := p.latest[s.user]; v != nil && v.Device == s.device {
		v.activeUntil = time.Time{}
	}
	if s.lastVouch.Size > 0 {
		p.broadcast(PeerMsg{Vouch: &VouchMsg{Vouch: s.lastVouch}})
	}
}
