package raftlog

import (
	"bytes"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// An audit compares a restarted node's state with the leader's. If the voters have
// gone back to old disks, a node that was away may hold the effect of entries that
// the log no longer has, and must not apply the new ones on top. Indexes and terms
// do not show that, as the new history uses them again. So both nodes sum up their
// Machines just after the fence, before which the node is not ready.
// After a survey there is no such fence, and they compare at the leader's first entry.
//
// An election says nothing of the winner's state. A leader that has not been compared since its survey
// is not ready, and gives out no digest and no fence, until the voters have confirmed it: see auditLeader.
type audit struct {
	started  uint64 // the Machine's index at the start of this process
	position        // of the fence

	own, leaders []byte // digests, empty until known, or if a snapshot skipped that index

	owed    bool    // the node has ended a survey, and has not been compared since
	opening opening // the last that the Machine has applied
	// borrowed says that the state is from a snapshot. Until it is compared, it confirms nobody, as it may be of an unconfirmed leader.
	borrowed bool
	dispute  string // for an operator, if the voters neither confirm this leader nor refute it
}

// An opening is a leader's first entry, and the digest of a Machine just after it.
type opening struct {
	position
	digest []byte // empty if a snapshot skipped that index
}

func (o *opening) Code(c *codec.Coder) {
	o.position.Code(c)
	c.Bytes(&o.digest, maxDigest)
}

const maxDigest = 64

const otherHistory = "its data is from a history that the other nodes have left; run 'forkguard node rejoin' on its folder, and restart it"

// auditPortion is given each portion before its entries are taken.
func (l *Log) auditPortion(p feedChunk) {
	a := &l.audit
	if l.rejoin.barrier > 0 {
		return
	}
	if a.index != p.check || a.term != p.term {
		a.position = position{p.term, p.check}
		a.own = nil
	}
	a.leaders = p.digest
	if p.barrier > 0 && a.started >= p.barrier { // that entry was made after the start
		l.failAudit()
	}
	l.compareDigests(a.own, a.leaders)
}

// auditEntry is called when the Machine has just applied e.
func (l *Log) auditEntry(e *pb.Entry) {
	index := e.GetIndex()
	if e.GetType() == pb.EntryNormal && len(e.Data) == 0 {
		l.audit.opening = opening{position{e.GetTerm(), index}, l.digest()}
	}
	for f := range l.feeds {
		if f.barrier == index {
			f.digest = l.digest()
			f.wake.raise()
		}
	}
	if l.audit.index == index {
		l.audit.own = l.digest()
		l.compareDigests(l.audit.own, l.audit.leaders)
	}
	l.auditLeader()
}

// ownOpening returns the opening for a report. A leader gives only that of its own term, once it is confirmed.
func (l *Log) ownOpening() *opening {
	if !l.leading() && !l.abstains() {
		return new(l.audit.opening)
	}
	if !l.leading() || l.audit.owed || l.machine.applied < l.leader.from {
		return nil
	}
	own := opening{position: position{l.leader.term, l.leader.from}}
	if l.audit.opening.position == own.position {
		own.digest = l.audit.opening.digest
	}
	return &own
}

// askForOpening is called at every tick.
func (l *Log) askForOpening() {
	switch {
	case !l.audit.owed || !l.leader.known:
	case l.leading():
		for _, id := range without(l.voters.ids, l.cfg.Self) {
			l.send(id, message{recoveryRequest: l.newRecoveryRequest()})
		}
		l.auditLeader()
	default:
		l.send(l.leader.id, message{recoveryRequest: l.newRecoveryRequest()})
	}
}

// A verdict is what a voter's state says of the leader's.
type verdict int

const (
	verdictSilent   verdict = iota
	verdictPending          // it has yet to apply the leader's first entry
	verdictAbstains         // it has no state to compare
	verdictAgrees
	verdictDiffers
	verdicts
)

func (l *Log) abstains() bool { return l.audit.borrowed && (l.audit.owed || l.rejoin.barrier == 0) }

func (l *Log) verdictOf(id format.NodeID) verdict {
	if id == l.cfg.Self && l.abstains() {
		return verdictAbstains
	}
	if id == l.cfg.Self {
		return verdictAgrees
	}
	p := l.peers[id]
	if p == nil || p.report == nil || l.ticks-p.reported > graceTicks {
		return verdictSilent
	}
	r, own := p.report, l.audit.opening
	isComparable := r.opening != nil && r.opening.position == own.position && len(r.opening.digest) > 0 && len(own.digest) > 0
	needsSnapshot := r.lacksState || r.applied < l.entries.base.index && !l.entries.has(r.last)
	switch {
	case isComparable && bytes.Equal(r.opening.digest, own.digest):
		return verdictAgrees
	case isComparable:
		return verdictDiffers
	case needsSnapshot || r.applied >= l.leader.from:
		return verdictAbstains
	}
	return verdictPending
}

// auditLeader compares a leader that owes its audit with the voters. A quorum decides either way.
// Voters that abstain count for the leader only if no other that answers can still contradict it.
func (l *Log) auditLeader() {
	a := &l.audit
	a.dispute = ""
	if !a.owed || !l.leading() || l.machine.applied < l.leader.from {
		return
	}
	var by [verdicts][]format.NodeID
	for _, id := range l.voters.ids {
		v := l.verdictOf(id)
		by[v] = append(by[v], id)
	}
	support := len(by[verdictAgrees])
	if len(by[verdictDiffers])+len(by[verdictPending]) == 0 {
		support += len(by[verdictAbstains])
	}
	switch {
	case a.started >= l.leader.from || len(by[verdictDiffers]) >= l.voters.quorum():
		l.failAudit()
	case support >= l.voters.quorum():
		a.owed = false
		l.wakeFeeds(true)
	case len(by[verdictDiffers]) > 0:
		a.dispute = fmt.Sprintf("nodes %v have another history than this node, and neither has a quorum; start the other voters, "+
			"or stop the nodes whose history is to give way, and run 'forkguard node rejoin' on each", by[verdictDiffers])
	}
}

// auditOpening is given the opening in a leader's report.
func (l *Log) auditOpening(leaders opening) {
	a := &l.audit
	if !a.owed || leaders.term < l.rejoin.term {
		return
	}
	if a.started >= leaders.index { // that entry was made after the start
		l.failAudit()
		return
	}
	if l.machine.applied < leaders.index || a.opening.index > leaders.index {
		return
	}
	a.owed = false
	if a.opening.position == leaders.position { // or else a snapshot has replaced the state
		l.compareDigests(a.opening.digest, leaders.digest)
	}
}

func (l *Log) digest() []byte {
	if l.cfg.Digest == nil {
		return nil
	}
	return l.cfg.Digest()
}

func (l *Log) compareDigests(own, leaders []byte) {
	if len(own) > 0 && len(leaders) > 0 && !bytes.Equal(own, leaders) {
		l.failAudit()
	}
}

// failAudit stops the log. The data is kept, since it may be the only copy of what was cut off.
func (l *Log) failAudit() {
	l.cfg.Logger.Error(otherHistory)
	l.refuse(otherHistory)
}
