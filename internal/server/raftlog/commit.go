package raftlog

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/format"
)

// In plain Raft a follower learns of a commit from the leader, a whole round trip
// after its own acknowledgement. Here every voter also tells the followers how
// far it has synced, and each counts for itself, as soon as the leader can.
//
// A survey (rejoin.go) must not miss an entry that is counted so. Therefore the
// leader must be in the quorum, as it had the entry before anyone. And a voter's
// word is void once it asks a question, as it does first after a restart: words
// and questions share a link, so none of the old process's can follow. Without
// the leader's word a follower tells nobody of what that process had still sent.
// A change of voters is left to the leader alone.
//
// Counting doubles the messages. On a fast network they cost more than the wait that they
// save, so the leader keeps its word to itself there, and the followers then do the same.

// nearRoundTrip is the one below which a network counts as fast.
const nearRoundTrip = 500 * time.Microsecond

// followersCount reports whether this node should tell the followers how far it has synced.
func (l *Log) followersCount() bool {
	if l.leading() {
		return l.quorumRoundTrip((*link).leastRoundTrip) >= nearRoundTrip
	}
	leaders := l.syncedBy(l.leader.id)
	return leaders > 0 && l.synced.index <= leaders+2*maxUncommitted
}

// noteSynced is given each reply that a sync has made true.
func (l *Log) noteSynced(m *pb.Message) {
	if at := (position{m.GetTerm(), m.GetIndex()}); m.GetType() == pb.MsgAppResp && !m.GetReject() && l.synced.before(at) {
		l.synced = at
	}
}

func (l *Log) announceSynced() {
	if l.announced == l.synced || l.synced.term != l.leader.term || !l.leader.known || !l.followersCount() {
		return
	}
	l.announced = l.synced
	for _, id := range l.voters.ids {
		if id != l.cfg.Self && id != l.leader.id {
			l.sendAtUnlock(id, message{syncedIndex: new(l.announced)})
		}
	}
}

// syncedBy returns the last index that a voter has acknowledged in the present term.
func (l *Log) syncedBy(id format.NodeID) uint64 {
	at := l.synced
	if id != l.cfg.Self {
		if at = (position{}); l.peers[id] != nil {
			at = l.peers[id].synced
		}
	}
	if at.term != l.hard.term {
		return 0
	}
	return at.index
}

// countCommit is a follower's counting. It reports whether Raft now has work.
func (l *Log) countCommit() bool {
	if !l.leader.known || l.leading() || l.leader.term != l.hard.term || !l.rejoin.trusted || l.source != nil {
		return false
	}
	reached := make([]uint64, 0, MaxVoters)
	for _, id := range l.voters.ids {
		reached = append(reached, l.syncedBy(id))
	}
	slices.Sort(reached)
	index := min(reached[len(reached)-l.voters.quorum()], l.syncedBy(l.leader.id), l.entries.last().index)
	// An entry of this term is the leader's, and so are all before it.
	if index <= l.hard.commit || l.entries.at(index).term != l.hard.term || l.changePending() {
		return false
	}
	m := l.feedMessage(pb.MsgHeartbeat, l.hard.term)
	m.Commit = &index
	l.step(m)
	return l.raft.HasReady()
}

// isRedundantCommit reports whether m only tells a follower of a commit, just made, that
// it can count for itself. If it cannot after all, the next heartbeat tells it.
func (l *Log) isRedundantCommit(m *pb.Message, before uint64) bool {
	if m.GetType() != pb.MsgApp || len(m.Entries) > 0 || l.hard.commit == before {
		return false
	}
	return l.hard.commit <= l.syncedBy(l.cfg.Self) && !l.changeAfter(before) && l.followersCount()
}
