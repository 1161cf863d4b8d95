package raftlog

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"forkguard.dev/forkguard/internal/core/format"
)

// ErrOtherHistory is how Config.Extend refuses a snapshot.
var ErrOtherHistory = errors.New("the snapshot is from another history")

var errNothingToCompare = errors.New("this node has lost its ledger, and may be unable to tell whether another's is from a history that was given up; " +
	"if it does not go on, name with --lost every node that may have such a history, start the rest, and add --trust-disk here")

const noVoterLeft = "not voting yet: all the voters that this node knows of are lost, but nodes may have been added while it was away; " +
	"start every node that is left, and if this is still said a minute later, add --trust-disk here"

// writeOffLost takes the vote from the nodes in Config.Lost, if no quorum is left that
// could commit that. One survivor does it for all: it counts its whole log as committed,
// and adds the changes in a term that no node has used.
func (l *Log) writeOffLost(t pollResult) {
	own := l.newReport() // which leaves out the uncommitted entries of a node without a vote
	voters := own.next
	lost := slices.DeleteFunc(slices.Clone(voters.ids), func(id format.NodeID) bool { return !l.isLost(id) })
	// A pending change needs the old voters too, even if it removes the lost one.
	needed := len(lost) > 0 || slices.ContainsFunc(l.voters.ids, l.isLost)
	inherits := len(lost) == len(voters.ids) && l.isHeir(t)
	if !needed || !voters.has(l.cfg.Self) && !inherits || !l.mayWriteOff(t) {
		return
	}
	if silent := l.silentSurvivors(t); len(silent) > 0 {
		l.rejoin.waiting = silentTrouble(silent)
		return
	}
	if l.lacksState() { // once it led, it would take any snapshot
		l.rejoin.waiting = "not voting yet: " + errNothingToCompare.Error()
		return
	}
	// It may fetch a state meanwhile, but must not replace its log: a voter that starts later could not lead it then.
	if inherits && !l.cfg.TrustDisk && !l.wasVoterUntilNow() {
		if l.machine.applied < t.applied && t.applied > own.last.index {
			l.takeFurthestState(t)
			return
		}
		l.awaitOperator(noVoterLeft)
		return
	}
	if t.applied > own.last.index || l.contradicted(t) {
		l.takeFurthestState(t)
		return
	}
	l.cfg.Logger.Warn("taking the vote from nodes that are said to be lost; they must never start again", "nodes", l.cfg.Lost)
	term := t.term + termMargin
	list := slices.Clone(l.entries.list[l.hard.commit-l.entries.base.index : own.last.index-l.entries.base.index])
	index := own.last.index
	change := func(kind pb.ConfChangeType, id format.NodeID) {
		index++
		data, _ := proto.Marshal(&pb.ConfChange{Type: kind.Enum(), NodeId: new(raftID(id))})
		list = append(list, &pb.Entry{Type: pb.EntryConfChange.Enum(), Term: new(term), Index: new(index), Data: data})
	}
	for i, id := range lost {
		if inherits && i == len(lost)-1 { // there are never more than maxVoters, and never none
			change(pb.ConfChangeAddNode, l.cfg.Self)
		}
		change(pb.ConfChangeRemoveNode, id)
	}
	l.takeCommitted(term, list)
	l.raft.ForgetLeader()
}

// isHeir reports whether this node is the one to take a vote if all voters are lost: the one whose removal
// is pending, or else the first that answers. The others hand it their entries. It must not depend on
// whose log is the furthest, as that changes meanwhile, and two heirs would make two histories.
func (l *Log) isHeir(t pollResult) bool {
	for id := range t.reports {
		if id < l.cfg.Self {
			return l.voters.has(l.cfg.Self)
		}
	}
	return true
}

// wasVoterUntilNow reports whether this node had a vote when it last ran, and the voters have at most lost it since.
// Any other node may have been away for long without anybody minding, so its lists prove nothing.
func (l *Log) wasVoterUntilNow() bool {
	withSelf := append(slices.Clone(l.voters.ids), l.cfg.Self)
	slices.Sort(withSelf)
	return l.voters.has(l.cfg.Self) || slices.Equal(withSelf, l.cfg.LastVoters)
}

// awaitOperator notes a wait that may not end by itself, and logs it once.
func (l *Log) awaitOperator(why string) {
	l.rejoin.waiting = why
	if l.rejoin.logged != why {
		l.rejoin.logged = why
		l.cfg.Logger.Error(why)
	}
}

// takeFurthestState has the log start from a state that no log leads to, such as that of
// a learner which has restarted. First it has the Machine fetch that state.
func (l *Log) takeFurthestState(t pollResult) {
	m := &l.machine
	if m.durable >= t.applied {
		l.replaceLog(snapshotMeta{position{t.term + termMargin, t.applied}, l.newReport().next})
		l.raft.ForgetLeader()
		return
	}
	for _, n := range l.members {
		r := t.reports[n.ID]
		if r != nil && r.applied == t.applied && m.applied < t.applied {
			m.offered = position{index: t.applied}
			m.snapshotSource = n.ID
			m.wake.raise()
			l.rejoin.waiting = fmt.Sprintf("not voting yet: it fetches the updates that only node %d still holds", n.ID)
			return
		}
	}
}

// lacksState reports whether the Machine has no state from which the log goes on.
// Any that it has is from before the log's start, and so may be part of several histories.
func (l *Log) lacksState() bool { return l.machine.applied < l.entries.base.index }

// mayReplaceLostState reports whether a node that lacks its state may ask Config.Extend for another.
func (l *Log) mayReplaceLostState() bool {
	return l.cfg.TrustDisk || l.cfg.KnowsLostState != nil && l.cfg.KnowsLostState()
}

// mustApplyFirst reports whether a snapshot must wait for the node's own committed entries.
// Config.Extend keeps only what the Machine has applied.
func (l *Log) mustApplyFirst() bool { return l.outlivesLost() && l.hasUnapplied() }

// hasUnapplied reports whether the log has committed entries that the Machine can apply, and has not.
func (l *Log) hasUnapplied() bool {
	m := &l.machine
	return !m.broken && l.entries.base.index <= m.applied && m.applied < l.hard.commit
}

// contradicted reports whether some node has applied another entry than the one that this log
// has, uncommitted, at that index. No entry of this log from there on was ever committed.
func (l *Log) contradicted(t pollResult) bool {
	for _, r := range t.reports {
		uncommitted := l.hard.commit < r.applied && r.applied <= l.entries.last().index
		if uncommitted && r.appliedTerm != 0 && r.appliedTerm != l.entries.at(r.applied).term {
			return true
		}
	}
	return false
}

// namePartedVoter explains a wait for a voter whose log has parted from this one, though its state has not.
// It has committed a change of voters which this log lacks, and yet this log ends in a later term.
func (l *Log) namePartedVoter(t pollResult) {
	if !l.comparing() || t.knowsLeader || l.ticks-l.rejoin.leaderless <= graceTicks {
		return
	}
	own := t.reports[l.cfg.Self]
	for _, n := range l.members {
		r := t.reports[n.ID]
		if r != nil && r.voters.has(n.ID) && r.voters.since > own.next.since && r.last.term < own.last.term {
			l.awaitOperator(foreignTrouble(l.peers[n.ID]))
			return
		}
	}
}

func (l *Log) noteForeignDonor(p *peer) {
	p.foreign = true
	l.rejoin.foreignDonor = foreignTrouble(p)
	l.cfg.Logger.Error(l.rejoin.foreignDonor)
}

func (l *Log) isLost(id format.NodeID) bool { return slices.Contains(l.cfg.Lost, id) }

// outlivesLost reports whether this node has yet to go on without the lost ones.
// A learner may then be the last to hold what they committed.
func (l *Log) outlivesLost() bool {
	return l.rejoin.barrier == 0 && slices.ContainsFunc(l.voters.ids, l.isLost)
}

// silentSurvivors returns the members that have not answered, and are not said to be lost.
func (l *Log) silentSurvivors(t pollResult) (silent []format.NodeID) {
	for _, n := range l.members {
		if n.State != format.NodeRemoved && !l.isLost(n.ID) && t.reports[n.ID] == nil {
			silent = append(silent, n.ID)
		}
	}
	return silent
}

func silentTrouble(silent []format.NodeID) string {
	return fmt.Sprintf("not voting yet: nodes %v do not answer, and may hold updates that the remaining voters lack; start them, or name them with --lost too", silent)
}

// nameSilentSurvivors explains the wait of a node that is behind, and takes no entries for now: see mayTakeLacking.
func (l *Log) nameSilentSurvivors(t pollResult) {
	silent := l.silentSurvivors(t)
	if l.comparing() && !t.knowsLeader && l.entries.last().before(t.voteFloor) && len(silent) > 0 {
		l.rejoin.waiting = silentTrouble(silent)
	}
}

// mayWriteOff reports whether the silent voters are just the lost ones, they leave no
// quorum, and this node is the first of those with the furthest log.
func (l *Log) mayWriteOff(t pollResult) bool {
	if l.rejoin.barrier > 0 || t.knowsLeader || l.ticks-l.rejoin.leaderless <= graceTicks {
		return false
	}
	last := l.newReport().last
	if last.index == 0 || last.before(t.voteFloor) || t.voters.since > l.voters.since {
		return false
	}
	for id, r := range t.reports {
		if l.isLost(id) || id < l.cfg.Self && r.last == last && t.next.has(id) {
			return false
		}
	}
	if slices.ContainsFunc(t.unheard, func(id format.NodeID) bool { return !l.isLost(id) }) {
		return false
	}
	return t.lacksQuorum(t.voters) || t.lacksQuorum(t.next)
}

func (t pollResult) lacksQuorum(voters voterSet) bool {
	unheard, _, _ := t.count(voters)
	return len(voters.ids)-unheard < voters.quorum()
}
