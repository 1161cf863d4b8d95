package raftlog

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

// shutdownNotice lets one of three voters restart while another is down.
//
// A voter that is told to stop first stops for good, and then tells the leader
// where its log ended. If that was in the leader's own term, the two have a
// quorum's word that nothing was committed which the leader lacks. That stays
// true until the voter takes part again, which it cannot do behind the leader's
// back: a fence needs the leader to give it or to change its term, and a survey
// needs the leader's answer. So the leader can excuse the voter's next process
// from hearing the third, whatever disk that process has.
//
// It is kept in the leader's memory alone, where no old copy can bring it back.
type shutdownNotice struct {
	last   position
	bootID uint64 // of the only process that it excuses, once one has asked
}

const shutdownNoticeTimeout = time.Second

// endsInLeaderTerm reports whether the log ends in the term of the present leader.
func (l *Log) endsInLeaderTerm() bool {
	return l.leader.known && l.leader.term == l.hard.term && l.entries.last().term == l.hard.term
}

// sendShutdownNotice stops the log. If the farewell is lost, the next start only waits
// as it would after a crash.
func (l *Log) sendShutdownNotice() {
	l.mu.Lock()
	leader, last := l.peers[l.leader.id], l.entries.last()
	due := leader != nil && l.endsInLeaderTerm() && l.rejoin.barrier > 0 && len(l.voters.ids) == 3 && l.voters.has(l.cfg.Self)
	due = due && l.ctx.Err() == nil // after a fault its word is no good
	l.stop()
	l.mu.Unlock()
	if !due {
		return
	}
	ctx, cancel := l.host.withTimeout(context.Background(), shutdownNoticeTimeout)
	defer cancel() // which closes the connection
	conn, err := l.host.dial(ctx, leader.node.Load(), serviceControl)
	if err != nil {
		return
	}
	l.host.afterDone(ctx, func() { conn.Close() })
	if conn.Send(kindProbe, &messages{{shutdownNotice: &last}}) == nil {
		receive(conn, wire.Nothing)
	}
}

// ledThisTerm reports whether this node leads, or has stepped down with no election since.
func (l *Log) ledThisTerm() bool { return l.leader.id == l.cfg.Self && l.leader.term == l.hard.term }

// receiveShutdownNotice ignores one that a later process's survey may have overtaken.
func (l *Log) receiveShutdownNotice(p *peer, last position) {
	if l.ledThisTerm() && last.term == l.hard.term && p.polledInTerm != last.term {
		p.shutdownNotice = &shutdownNotice{last: last}
	}
}

// excuses is called for each question, and reports whether p's process has
// nothing to learn from the third voter.
func (l *Log) excuses(p *peer, boot uint64) bool {
	if l.ledThisTerm() && !l.leading() { // no survey ends on the answer of a leader
		p.polledInTerm = l.hard.term
	}
	f := p.shutdownNotice
	if f == nil {
		return false
	}
	if f.bootID == 0 {
		f.bootID = boot
	}
	fencedSince := p.fence.term == f.last.term && p.fence.index > f.last.index
	sameVoters := len(l.voters.ids) == 3 && l.voters.since <= f.last.index
	return f.bootID == boot && f.last.term == l.hard.term && !fencedSince && sameVoters
}
