package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/format"
)

// Voters who know that nobody leads do not wait for Raft's timeout, but campaign in turns of one tick.
// Each vote waits for a sync, so an election can outlast a turn, and a split vote would cost the whole
// timeout. So a voter that has heard of a campaign at least as good as its own stands back.
type fastElection struct {
	firstTurn      int // an index of the voters
	standBackUntil int // a tick
}

// replaceLeader begins the turns, with the voter after the lost leader.
func (l *Log) replaceLeader(lost format.NodeID) {
	l.fastElectionTicks = electionTicks
	l.election = fastElection{firstTurn: slices.Index(l.voters.ids, lost) + 1}
}

func (l *Log) campaignEarly() {
	if l.fastElectionTicks == 0 {
		return
	}
	turn := l.voters.ids[(l.election.firstTurn+electionTicks-l.fastElectionTicks)%len(l.voters.ids)]
	isMyTurn := turn == l.cfg.Self && !l.standsBack()
	l.fastElectionTicks--
	if isMyTurn && l.mayCampaign() && l.raft.BasicStatus().RaftState != raft.StateCandidate {
		l.raft.Campaign()
	}
}

// noteRival takes a request for a vote or a pre-vote.
func (l *Log) noteRival(rival format.NodeID, m *pb.Message) {
	own, last := l.entries.last(), position{m.GetLogTerm(), m.GetIndex()}
	winsTie := m.GetType() == pb.MsgPreVote && l.raft.BasicStatus().RaftState == raft.StatePreCandidate && l.cfg.Self < rival
	if own.before(last) || own == last && !winsTie {
		l.election.standBackUntil = l.ticks + 4 + 2*l.disk.syncTicks
	}
}

func (l *Log) standsBack() bool {
	return l.fastElectionTicks > 0 && l.ticks < l.election.standBackUntil
}
