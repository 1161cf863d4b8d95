package raftlog

import (
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// If the voters have gone back to old disks, a node that was away holds a history that the
// cluster has left, and its log and its voters may look newer than anybody's. A node that is
// told of lost ones has no quorum to outvote that. So until it knows a leader, it heeds no report
// before the two Machines have been compared. Of one history, the one that has applied more
// has passed through the state of the other.
//
// A node that is behind may share its history with two that have parted since. So it also
// asks the peer that has applied most about the state of each other one that is ahead of it.

// A summary names a Machine's state.
type summary struct {
	index  uint64
	digest string
}

func (s *summary) Code(c *codec.Coder) {
	digest := []byte(s.digest)
	codec.Uint(c, &s.index)
	c.Bytes(&digest, maxDigest)
	if c.Reading() {
		s.digest = string(digest)
	}
}

func (m *machineProgress) summary() summary { return summary{m.applied, string(m.digest)} }

type verdict uint8

const (
	undecided verdict = iota
	sameHistory
	differentHistories
)

// A finding is the verdict on a state.
type finding struct {
	state   summary
	verdict verdict
}

// A comparison answers a question that has a state.
type comparison struct {
	finding           // on the asker's state
	own       summary // the sender's
	unapplied bool    // its log has committed entries that own does not show yet
}

func (m *comparison) Code(c *codec.Coder) {
	m.state.Code(c)
	codec.Uint(c, &m.verdict)
	m.own.Code(c)
	c.Bool(&m.unapplied)
}

// comparing reports whether other nodes are heeded only after a comparison.
func (l *Log) comparing() bool {
	return l.cfg.Holds != nil && len(l.cfg.Lost) > 0 && l.rejoin.barrier == 0 && !l.leader.known
}

// judge returns the verdict on a state of p's. It may first have to ask the Machine, and does not wait for that.
func (l *Log) judge(p *peer, state summary) verdict {
	if l.cfg.Holds == nil || state.index > l.machine.applied {
		return undecided
	}
	i := slices.IndexFunc(p.judged[:], func(f *finding) bool { return f != nil && f.state == state })
	if i < 0 {
		i = 0
		p.judged = [2]*finding{{state: state}, p.judged[0]}
	}
	if p.judged[i].verdict == undecided {
		l.machine.mustJudge = true
		l.machine.wake.raise()
	}
	return p.judged[i].verdict
}

// judgeStates asks the Machine about the states that judge has left undecided. It is for applyLoop.
func (l *Log) judgeStates() {
	var open []*finding
	l.mu.Lock()
	l.machine.mustJudge = false
	for _, n := range l.members {
		if p := l.peers[n.ID]; p != nil {
			open = append(open, p.judged[:]...)
		}
	}
	open = slices.DeleteFunc(open, func(f *finding) bool { return f == nil || f.verdict != undecided })
	l.mu.Unlock()
	for _, f := range open {
		held, err := l.cfg.Holds([]byte(f.state.digest))
		if err != nil {
			l.cfg.Logger.Debug("cannot compare histories", "error", err)
			continue
		}
		l.mu.Lock()
		f.verdict = differentHistories
		if held {
			f.verdict = sameHistory
		}
		l.mu.Unlock()
	}
}

// forgetVerdicts is called when the Machine's state has been replaced.
func (l *Log) forgetVerdicts() {
	for _, p := range l.peers {
		clear(p.judged[:])
	}
}

func (l *Log) comparisonFor(p *peer, state summary) *comparison {
	return &comparison{finding: finding{state, l.judge(p, state)}, own: l.machine.summary(), unapplied: l.hasUnapplied()}
}

// sharesHistory notes what a report of p's says of its history, and reports whether that is this node's.
func (l *Log) sharesHistory(p *peer, r *peerReport) bool {
	c := r.comparison
	if c == nil || r.bootID != l.rejoin.bootID {
		return false
	}
	p.state = c.own
	if r.knowsLeader { // its state keeps changing, and a leader settles which history goes on
		p.state = summary{}
	}
	for _, other := range l.peers {
		if other != p && other.state == c.state && c.verdict != undecided {
			other.onFurthest, other.furthest = c.finding, c.own
		}
	}
	v := l.verdictOf(p, c)
	if v == differentHistories && p.kinship.verdict != v {
		l.cfg.Logger.Error(foreignTrouble(p))
	}
	p.kinship = finding{c.state, v}
	p.comparedUntil = l.ticks + staleTicks
	return v == sameHistory
}

func (l *Log) verdictOf(p *peer, c *comparison) verdict {
	if c.state != l.machine.summary() {
		return undecided
	}
	v, shorterMayGrow := c.verdict, l.hasUnapplied()
	if c.own.index < c.state.index {
		v, shorterMayGrow = l.judge(p, c.own), c.unapplied
	}
	if v == sameHistory && shorterMayGrow { // the histories may part in those entries
		return undecided
	}
	return v
}

// unmatchedPeers returns the peer with the furthest state, and another that is ahead of this node
// and not known to be of the same history. If there is no such pair, other is nil.
func (l *Log) unmatchedPeers() (furthest, other *peer) {
	var ahead []*peer
	for _, n := range l.members {
		if p := l.peers[n.ID]; p != nil && l.ticks < p.comparedUntil && p.state.index > l.machine.applied {
			ahead = append(ahead, p)
			if furthest == nil || p.state.index > furthest.state.index {
				furthest = p
			}
		}
	}
	for _, p := range ahead {
		if p.state != furthest.state && p.verdictBy(furthest) != sameHistory {
			return furthest, p
		}
	}
	return furthest, nil
}

// verdictBy returns what furthest has said of p's state, if neither state has changed since.
func (p *peer) verdictBy(furthest *peer) verdict {
	if p.onFurthest.state != p.state || p.furthest != furthest.state {
		return undecided
	}
	return p.onFurthest.verdict
}

// questionFor returns q, or one about another peer's state if id must judge that.
func (l *Log) questionFor(id format.NodeID, q *recoveryRequest) *recoveryRequest {
	if q.state == nil {
		return q
	}
	furthest, other := l.unmatchedPeers()
	if other == nil || furthest.id != id || other.verdictBy(furthest) != undecided {
		return q
	}
	aboutOther := *q
	aboutOther.state = new(other.state)
	return &aboutOther
}

// mayTakeLacking reports whether all nodes that are not lost have answered, and are of one history.
// A silent one may hold the true history, and those that answer one that was given up.
func (l *Log) mayTakeLacking() bool {
	if !l.comparing() {
		return true
	}
	return l.ticks > graceTicks/2 && l.awaitedComparison() == "" && len(l.silentSurvivors(l.tally())) == 0
}

// awaitedComparison says why this node can decide nothing, or "" if all that answer share its history.
// A node that answers must not count as a silent one, which may be passed over.
func (l *Log) awaitedComparison() (why string) {
	if !l.comparing() {
		return ""
	}
	for _, n := range l.members {
		switch p := l.peers[n.ID]; {
		case p == nil || l.ticks >= p.comparedUntil:
		case p.kinship.verdict == differentHistories:
			return foreignTrouble(p)
		case p.kinship != finding{l.machine.summary(), sameHistory}:
			why = fmt.Sprintf("not voting yet: it has yet to compare its history with that of node %d", p.id)
		}
	}
	switch furthest, other := l.unmatchedPeers(); {
	case other == nil:
		return why
	case other.verdictBy(furthest) == differentHistories:
		return fmt.Sprintf("not voting yet: the data of nodes %d and %d are from different histories; %s", furthest.id, other.id, stopTheAbandoned)
	default:
		return fmt.Sprintf("not voting yet: it has yet to compare the histories of nodes %d and %d", furthest.id, other.id)
	}
}

const stopTheAbandoned = "stop the one whose history was given up, and name it with --lost too"

func foreignTrouble(p *peer) string {
	return fmt.Sprintf("not voting yet: the data of this node and of node %d are from different histories; %s", p.id, stopTheAbandoned)
}
