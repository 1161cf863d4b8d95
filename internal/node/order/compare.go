package order

import (
	"fmt"

	"forkguard.dev/forkguard/internal/codec"
)

// If the voters have gone back to old disks, a node that was away holds a history that the
// cluster has left, and its log and its voters may look newer than anybody's. A node that is
// told of lost ones has no quorum to outvote that. So until it knows a leader, it heeds no report
// before the two Machines have been compared. Of one history, the one that has applied more
// has passed through the state of the other.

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

func (m *machine) summary() summary { return summary{m.applied, string(m.digest)} }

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
	return l.cfg.Holds != nil && len(l.cfg.Lost) > 0 && l.rejoin.fence == 0 && !l.leader.known
}

// judge returns the verdict on a state of p's. It may first have to ask the Machine, and does not wait for that.
func (l *Log) judge(p *peer, state summary) verdict {
	if l.cfg.Holds == nil || state.index > l.machine.applied {
		return undecided
	}
	if p.judged == nil || p.judged.state != state {
		p.judged = &finding{state: state}
	}
	if p.judged.verdict == undecided {
		l.machine.mustJudge = true
		l.machine.wake.raise()
	}
	return p.judged.verdict
}

// judgeStates asks the Machine about the states that judge has left undecided. It is for applyLoop.
func (l *Log) judgeStates() {
	var open []*finding
	l.mu.Lock()
	l.machine.mustJudge = false
	for _, n := range l.members {
		if p := l.peers[n.ID]; p != nil && p.judged != nil && p.judged.verdict == undecided {
			open = append(open, p.judged)
		}
	}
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
		p.judged = nil
	}
}

func (l *Log) comparisonFor(p *peer, state summary) *comparison {
	return &comparison{finding: finding{state, l.judge(p, state)}, own: l.machine.summary(), unapplied: l.hasUnapplied()}
}

// sharesHistory notes what a report of p's says of its history, and reports whether that is this node's.
func (l *Log) sharesHistory(p *peer, r *report) bool {
	c := r.comparison
	if c == nil || r.boot != l.rejoin.boot {
		return false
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
	return why
}

func foreignTrouble(p *peer) string {
	return fmt.Sprintf("not voting yet: the data of this node and of node %d are from different histories; "+
		"stop the one whose history was given up, and name it with --lost too", p.id)
}
