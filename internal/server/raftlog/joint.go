package raftlog

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// A jointConfig is a change of voters that is in this node's log and is not known to be committed.
// While there is one, elections and commits need a quorum of the old voters and a quorum of the
// new, as in Raft's joint consensus.
//
// The library alone would ask only the old voters until the change is committed. That is safe while
// disks keep what they have synced. But a survey (rejoin.go) may know of either set, and
// must find every committed entry on a quorum of the set that it asks.
type jointConfig struct {
	next   voterSet
	change *pb.ConfChange
}

// enterJoint looks for an uncommitted change of voters, and reports whether it has found a new one.
// There is at most one, since a leader proposes nothing while a change is pending.
func (l *Log) enterJoint() bool {
	if l.joint != nil {
		return false
	}
	for _, e := range l.entries.list[l.hard.commit-l.entries.base.index:] {
		next, change := l.voters.after(e)
		if change == nil {
			continue
		}
		l.joint = &jointConfig{next, change}
		both := change.AsV2()
		both.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		l.raft.ApplyConfChange(both)
		return true
	}
	return false
}

// leaveJoint leaves Raft with the new voters alone.
func (l *Log) leaveJoint() {
	l.joint = nil
	l.raft.ApplyConfChange(&pb.ConfChangeV2{})
}

// undoJoint goes back to the old voters if entries from index on are being
// overwritten, and the change is among them.
func (l *Log) undoJoint(index uint64) {
	if l.joint == nil || l.joint.next.since < index {
		return
	}
	change := l.joint.change
	inverse := pb.ConfChangeAddNode
	if change.GetType() == pb.ConfChangeAddNode {
		inverse = pb.ConfChangeRemoveNode
	}
	l.leaveJoint()
	l.raft.ApplyConfChange(&pb.ConfChange{Type: inverse.Enum(), NodeId: change.NodeId})
}

// jointOutdated reports whether another node has committed as far as the pending
// change. The old voters may then be gone, and no longer give their votes.
func (l *Log) jointOutdated() bool {
	return l.joint != nil && l.joint.next.since <= l.rejoin.voters.since
}

// nextVoters returns the voters as of the end of the log.
func (l *Log) nextVoters() voterSet {
	if l.joint != nil {
		return l.joint.next
	}
	return l.voters
}

// electable reports whether this node is among the old voters or the new.
func (l *Log) electable() bool {
	return l.voters.has(l.cfg.Self) || l.nextVoters().has(l.cfg.Self)
}
