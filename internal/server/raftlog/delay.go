package raftlog

import (
	"cmp"
	"slices"
	"time"
)

// Every operation waits for the leader. So each voter measures the delay that it would add as the
// leader, and tells the others. The leader hands over if its best recent window was much worse than
// the median voter's worst. So one stall moves nothing, and a cluster that is slow or busy everywhere
// keeps its leader. Safety depends on none of this.
//
// Windows go by the clock and not by ticks, of which a starved process gets few.
const (
	delayWindow  = 6 * tickInterval
	delayWindows = 4
	// A delay is much worse than another if it is over twice that, plus slowMargin.
	slowMargin = 10 * time.Millisecond
	// Leading is work. So a former leader reports for this long no less than the delay that
	// it had as the leader, or the lead would go round in a circle.
	rememberDelay = 30 * time.Second
	// When a whole cluster starts, feeding the learners makes any leader slow, and another would have
	// to begin again. So for startTime a leader with learners has startMargin instead.
	startTime   = 5 * time.Second
	startMargin = time.Second
	// Voters whose delay is roomMargin more than at best are busy, and would be busier as the leader. They then
	// get the lead only from one that is stuck. That best rises by bestOfferRise in each window.
	roomMargin    = 50 * time.Millisecond
	bestOfferRise = 50 * time.Microsecond
	// noQuorumDelay is that of a voter which reaches no quorum, and the most that any may report.
	noQuorumDelay = time.Hour
)

// recentDelays are those of the last windows, the oldest first.
type recentDelays []time.Duration

func (r *recentDelays) add(delay time.Duration) {
	*r = append((*r)[max(len(*r)+1-delayWindows, 0):], delay)
}

func (r recentDelays) complete() bool { return len(r) == delayWindows }

// delayMeter measures this node.
type delayMeter struct {
	started, lastTick, windowBegan time.Time

	// The longest waits in this window: for the processor, for a write, and for the Machine.
	stall, write, apply time.Duration

	writeBegan time.Time // or zero
	applyTo    uint64    // the commit index that the Machine is being timed to
	applyBegan time.Time

	leading       recentDelays // since it took the lead
	asLeader      time.Duration
	asLeaderUntil time.Time
	backoff       transferBackoff
	bestOffer     time.Duration // the least that the median voter's delay has lately been
}

func (d *delayMeter) endWrite(now time.Time) {
	d.write = max(d.write, now.Sub(d.writeBegan))
	d.writeBegan = time.Time{}
}

// measureDelay is called at every tick.
func (l *Log) measureDelay() {
	d, now := &l.delay, l.host.now()
	d.stall = max(d.stall, now.Sub(d.lastTick)-tickInterval)
	d.lastTick = now
	if !d.writeBegan.IsZero() {
		d.write = max(d.write, now.Sub(d.writeBegan))
	}
	if l.machine.applied < d.applyTo {
		d.apply = max(d.apply, now.Sub(d.applyBegan))
	} else {
		d.applyTo = l.hard.commit
		d.applyBegan = now
	}
	if now.Sub(d.windowBegan) < delayWindow {
		return
	}
	// A stall also shows in the other two, so they are not added up.
	delay := min(l.quorumRoundTrip((*link).lastRoundTrip)+max(d.stall, d.write, d.apply), noQuorumDelay)
	d.stall, d.write, d.apply = 0, 0, 0
	d.windowBegan = now
	if l.leading() && delay < noQuorumDelay {
		d.leading.add(delay)
		l.transferIfSlow(now)
	} else {
		d.leading = nil
		l.announceDelay(delay, now)
	}
}

func (l *Log) quorumRoundTrip(of func(*link) time.Duration) time.Duration {
	roundTrips := make([]time.Duration, 0, MaxVoters)
	for _, id := range l.voters.ids {
		if id == l.cfg.Self {
			roundTrips = append(roundTrips, 0)
		} else if p := l.peers[id]; p != nil && p.control.lastRoundTrip() > 0 {
			roundTrips = append(roundTrips, of(&p.control))
		}
	}
	if len(roundTrips) < l.voters.quorum() {
		return noQuorumDelay
	}
	slices.Sort(roundTrips)
	return roundTrips[l.voters.quorum()-1]
}

// announceDelay is a follower's offer to lead. It goes to all voters, which also keeps the round trips to them measured.
func (l *Log) announceDelay(delay time.Duration, now time.Time) {
	follows := l.leader.known && !l.leading() && l.voters.has(l.cfg.Self)
	if !follows || !l.mayLead() || l.needsSnapshot() {
		return
	}
	if now.Before(l.delay.asLeaderUntil) {
		delay = max(delay, l.delay.asLeader)
	}
	l.sendToVoters(message{delay: &delayReport{micros: uint64(delay.Microseconds())}})
}

func (l *Log) sendToVoters(m message) {
	for _, id := range l.voters.ids {
		l.send(id, m) // which passes over this node
	}
}

func (l *Log) receiveDelay(p *peer, r *delayReport) {
	now := l.host.now()
	delay := time.Duration(min(r.micros, uint64(noQuorumDelay.Microseconds()))) * time.Microsecond
	if r.transfers > 0 {
		l.delay.backoff = newTransferBackoff(r.transfers, delay, now)
	}
	p.delays.add(delay)
	p.delayHeard = now
}

// transferIfSlow passes the lead to a much faster voter.
func (l *Log) transferIfSlow(now time.Time) {
	d := &l.delay
	own := slices.Min(d.leading)
	d.backoff.observe(own, now)
	best, theirs := l.fastestSuccessor(now)
	if best != nil {
		d.bestOffer = min(cmp.Or(d.bestOffer, theirs)+bestOfferRise, theirs)
	}
	slow := best != nil && d.leading.complete() && own > 2*theirs+l.leaderMargin(theirs, now)
	if !slow || l.transferring() || !d.backoff.allows(own, now) {
		return
	}
	l.cfg.Logger.Warn("handing over to a faster node", "node", best.id, "the others' delay", theirs, "own delay", own)
	d.leading = nil
	d.asLeader = own
	d.asLeaderUntil = now.Add(rememberDelay)
	d.backoff = newTransferBackoff(d.backoff.transfers+1, own, now)
	l.sendToVoters(message{delay: &delayReport{uint64(own.Microseconds()), d.backoff.transfers}})
	l.raft.TransferLeader(raftID(best.id))
}

func (l *Log) leaderMargin(theirs time.Duration, now time.Time) time.Duration {
	if theirs > l.delay.bestOffer+roomMargin {
		return stuckMargin
	}
	if now.Sub(l.delay.started) < startTime && len(l.members) > len(l.voters.ids) {
		return startMargin
	}
	return slowMargin
}

// fastestSuccessor returns the voter whose worst recent delay is the lowest, or nil, and the median voter's.
func (l *Log) fastestSuccessor(now time.Time) (best *peer, median time.Duration) {
	var offering []*peer
	for _, id := range l.voters.ids {
		p := l.peers[id]
		if p == nil || !l.answering(id) || !l.active(id) {
			continue
		}
		if p.delays.complete() && now.Sub(p.delayHeard) < delayWindows*delayWindow && slices.Max(p.delays) < noQuorumDelay {
			offering = append(offering, p)
		}
	}
	if len(offering) == 0 {
		return nil, 0
	}
	slices.SortStableFunc(offering, func(a, b *peer) int { return cmp.Compare(slices.Max(a.delays), slices.Max(b.delays)) })
	return offering[0], slices.Max(offering[len(offering)/2].delays)
}
