package raftlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Every operation waits for the leader's network, so in a large cluster the
// other voters pass the entries on. A learner that has one of them as its relay
// says so in its reports. The leader's feed then brings only the commit index,
// by which the learner tells at once if its relay falls behind.
//
// A relay gives committed entries and nothing else: who leads, and the fence,
// are still heard from the leader.
type relay struct {
	cancel    context.CancelFunc
	works     bool   // it has answered
	wantIndex uint64 // the leader's commit index at its last heartbeat

	wantedSince time.Time // when that came, unless the relay has brought it already
	late        int       // for how many heartbeats in a row it has been over slowMargin behind
}

const (
	// relayFrom is the smallest cluster in which relays are worth their hop.
	relayFrom = 16
	// relayBackoffTicks is how long a learner stays with the leader after a relay failed.
	relayBackoffTicks = int(time.Second / tickInterval)
	// lateHeartbeats is for how many heartbeats in a row a relay may be a little late.
	lateHeartbeats = 6
	// relayAllowanceHeartbeats is about how long a learner remembers that one was.
	relayAllowanceHeartbeats = 200
)

// seekRelay is called at every tick while the leader's feed is followed.
func (l *Log) seekRelay() {
	s := l.source
	if s.relay != nil || l.ticks < s.relayBackoffUntil || len(l.members) < l.cfg.relayFrom || !l.caughtUp() || l.voters.has(l.cfg.Self) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(l.voters.ids), func(id format.NodeID) bool { return id == s.leader.id || l.peers[id] == nil })
	if len(others) == 0 {
		return
	}
	voter, from := l.peers[others[(int(l.cfg.Self)+l.relayIndex)%len(others)]], l.entries.at(l.hard.commit)
	ctx, cancel := context.WithCancel(s.ctx)
	r := &relay{cancel: cancel}
	s.relay = r
	l.host.spawn(&l.running, func() {
		err := l.readFeed(ctx, voter, serviceRelay, from, func(p feedChunk) error { return l.receiveRelayedChunk(s, r, p) })
		l.cfg.Logger.Debug("the relay ended", "voter", voter.id, "why", err)
		l.mu.Lock()
		defer l.unlock()
		l.dropRelay(s, r)
	})
}

func (l *Log) receiveRelayedChunk(s *feedSource, r *relay, p feedChunk) error {
	l.mu.Lock()
	defer l.unlock()
	if l.source != s || s.relay != r || p.term != s.term || l.full() {
		return errUnwanted
	}
	if err := l.takeCommitted(p.term, p.entries); err != nil {
		return err
	}
	if !r.wantedSince.IsZero() && l.hard.commit >= r.wantIndex {
		r.late++
		if l.host.now().Sub(r.wantedSince) <= slowMargin+l.relayAllowance {
			r.late = 0
		}
		r.wantedSince = time.Time{}
	}
	if !r.works {
		r.works = true
		l.send(s.leader.id, message{report: l.newReport()})
	}
	return nil
}

// watchRelay is called with the commit index in each of the leader's portions. A relay that is a whole
// heartbeat late is dropped, and so is one that is always a little late.
// Each of the latter allows later relays more time, in case the fault is this node's.
func (l *Log) watchRelay(s *feedSource, commit uint64) {
	switch r := s.relay; {
	case r == nil:
	case l.hard.commit < r.wantIndex:
		l.dropRelay(s, r)
	case r.late >= lateHeartbeats:
		l.relayAllowance = 2*l.relayAllowance + slowMargin
		l.dropRelay(s, r)
	default:
		l.relayAllowance -= l.relayAllowance / relayAllowanceHeartbeats
		r.wantIndex = commit
		if l.hard.commit < commit {
			r.wantedSince = l.host.now()
		} else {
			r.late = 0
		}
	}
}

func (l *Log) dropRelay(s *feedSource, r *relay) {
	if r.cancel(); l.source != s || s.relay != r {
		return
	}
	s.relay, s.relayBackoffUntil = nil, l.ticks+relayBackoffTicks
	l.relayIndex++
	l.send(s.leader.id, message{report: l.newReport()})
}

func (l *Log) relayed() bool { return l.source != nil && l.source.relay != nil && l.source.relay.works }

func (l *Log) serveRelay(learner *peer, conn connection) error {
	return l.stream(learner, conn, func(f *feed, from position) error {
		f.term, f.sent = l.leader.term, from.index
		return nil
	}, func(f *feed) (p feedChunk, err error) {
		if !l.Status().Voter || !l.leader.known || l.leading() || l.leader.term != f.term || f.sent < l.entries.base.index {
			return p, errors.New("cannot relay")
		}
		return feedChunk{term: f.term, entries: l.unsent(f)}, nil
	})
}
