package raftlog

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

const (
	tickInterval   = 25 * time.Millisecond
	heartbeatTicks = 2
	electionTicks  = 14 // Raft waits for up to twice this
	maxAppend      = 1 << 20
	// stallTicks is how long a leader may commit nothing, besides the time for its entries'
	// bytes. It is longer than hungTicks, so that a hung follower is noticed first.
	stallTicks = int(8 * time.Second / tickInterval)
	// restTicks is how long a leader that has given up leaves the election to the others.
	restTicks = 6 * electionTicks
)

// Raft has no node 0. feedID is the sender of everything that comes by a feed,
// so that Raft's acknowledgements of it reach nobody.
const feedID = math.MaxUint32 + 2

func raftID(id format.NodeID) uint64 { return uint64(id) + 1 }
func nodeID(id uint64) format.NodeID { return format.NodeID(id - 1) }

// leadership is who leads, as far as this node knows.
type leadership struct {
	known bool
	id    format.NodeID
	term  uint64
	heard int    // a tick
	from  uint64 // on the leader, the index of its first entry
	moved int    // on the leader, the last tick at which it committed an entry, or had none to commit

	watch  leaderWatch // on another voter
	commit uint64      // there too, the highest commit index in the leader's appends

	changed       int // on the leader, the tick at which it last proposed a change of voters
	handOvers     int // on a draining leader, how often it has tried to hand over
	handOverAfter int // the tick before which it does not try again
}

func (l *Log) leading() bool { return l.leader.known && l.leader.id == l.cfg.Self }

func (l *Log) startRaft() {
	l.voters = l.entries.base.voters
	l.raft, _ = raft.NewRawNode(&raft.Config{
		ID:                 raftID(l.cfg.Self),
		ElectionTick:       electionTicks,
		HeartbeatTick:      heartbeatTicks,
		Storage:            storage{l.entries, l.hard},
		AsyncStorageWrites: true,
		MaxSizePerMsg:      maxAppend,
		MaxInflightMsgs:    256,
		MaxInflightBytes:   16 << 20,
		CheckQuorum:        true,
		PreVote:            true,
		StepDownOnRemoval:  true,
		Logger:             &raft.DefaultLogger{Logger: slog.NewLogLogger(l.cfg.Logger.Handler(), slog.LevelDebug)},
	})
}

// unlock carries out whatever follows from the changes made under l.mu.
func (l *Log) unlock() {
	defer l.unlockAndPush()
	defer l.publishStatus()
	defer l.recoverRaftPanic()
	for again := true; again && l.ctx.Err() == nil; again = l.enterJoint() || l.proposeBatch() || l.countCommit() {
		for l.raft.HasReady() {
			l.handleReady(l.raft.Ready())
		}
		l.announceSynced()
	}
}

// recoverRaftPanic stops the log if Raft panics. It does that when a peer
// contradicts it, after which nothing that it says can be relied on.
func (l *Log) recoverRaftPanic() {
	why := recover()
	if why == nil {
		return
	}
	err := fmt.Errorf("the log has stopped until the node is restarted: %v", why)
	l.cfg.Logger.Error(err.Error())
	l.refuse(err.Error())
	if l.cfg.Failed != nil {
		l.cfg.Failed(err)
	}
}

func (l *Log) step(m *pb.Message) {
	defer l.recoverRaftPanic()
	if l.ctx.Err() == nil {
		l.raft.Step(m)
	}
}

func (l *Log) handleReady(rd raft.Ready) {
	before := l.hard.commit
	if !raft.IsEmptyHardState(rd.HardState) {
		if rd.GetVote() != raft.None && (rd.GetTerm() != l.hard.term || rd.GetVote() != l.hard.vote) {
			l.elections++
		}
		l.hard = hardState{rd.GetTerm(), rd.GetVote(), rd.GetCommit()}
		if l.hard.commit > before {
			l.leader.moved = l.ticks
			l.resigned = 0
			now := l.host.now()
			l.batch.committing.reach(l.hard.commit, now, &l.cfg.Meters.Commit)
			l.machine.queued.start(l.hard.commit, now)
			defer l.wakeFeeds(false) // last, so that voters are served first
			l.machine.wake.raise()
		}
	}
	for _, m := range rd.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			l.store(m)
		case pb.MsgStorageApply:
			for _, e := range m.Entries {
				l.changeVoters(e)
				l.disk.anchor = &snapshotMeta{position{e.GetTerm(), e.GetIndex()}, l.voters}
			}
			l.step(m.Responses[0])
		default:
			if !l.isRedundantCommit(m, before) {
				l.omitRepeatedEntries(m)
				l.sendRaft(m)
			}
		}
	}
	l.noteLeader()
	l.checkBarrier()
}

// store adds to the log in memory at once, and queues the same for the disk.
// An entry that others have committed can thus be applied before it is synced
// here. Only votes and acknowledgements wait, the leader's own among them.
func (l *Log) store(m *pb.Message) {
	if m.Snapshot != nil {
		var b snapshotMeta
		codec.Decode(m.Snapshot.Data, &b) // offerBase made it
		*l.entries = entries{base: b}
		l.voters = b.voters
		l.joint = nil
		l.disk.anchor = nil // it may be of a history that was given up
		l.saveAll()
	}
	if len(m.Entries) > 0 {
		l.undoJoint(m.Entries[0].GetIndex())
		l.entries.put(m.Entries)
		l.saveEntries(m.Entries)
	}
	for _, r := range m.Responses {
		switch {
		case r.GetType() == pb.MsgStorageAppendResp:
			l.step(r)
		case r.GetTo() != feedID && !l.isDuplicateAck(r) && len(l.disk.next.replies) < maxList:
			l.saveSkipped()
			l.disk.next.replies = append(l.disk.next.replies, r)
			l.disk.wake.raise()
		}
	}
}

// isDuplicateAck spots the needless answer to a message that only brought a new commit
// index. One is let through after each heartbeat, in case another was lost.
func (l *Log) isDuplicateAck(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp || m.GetReject() {
		return false
	}
	before := l.acked
	l.acked = position{m.GetTerm(), m.GetIndex()}
	return l.acked == before
}

// omitRepeatedEntries empties an append that Raft repeats. Until it knows where a follower's log
// ends, it does so after every heartbeat, and the copies would bury a follower that is slow to
// take the first. If the first was lost, the answer to the empty one has the entries sent again.
func (l *Log) omitRepeatedEntries(m *pb.Message) {
	p := l.peers[nodeID(m.GetTo())]
	if m.GetType() != pb.MsgApp || len(m.Entries) == 0 || p == nil {
		return
	}
	after := position{m.GetTerm(), m.GetIndex()}
	if after == p.appended && l.seeksLogEnd(m.GetTo()) {
		m.Entries = nil
	}
	p.appended = after
}

func (l *Log) seeksLogEnd(follower uint64) (seeks bool) {
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id == follower {
			seeks = pr.State == tracker.StateProbe
		}
	})
	return seeks
}

func (l *Log) sendRaft(m *pb.Message) {
	switch to := m.GetTo(); {
	case to == raftID(l.cfg.Self):
		l.step(m)
	case to == feedID:
	case !l.sendAtUnlock(nodeID(to), message{raft: (*raftMessage)(m)}):
		l.raft.ReportUnreachable(to)
	}
	if m.GetType() == pb.MsgSnap {
		// It is only an offer, to be repeated until the peer has the state.
		l.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

func (l *Log) receiveRaft(p *peer, r *raftMessage) {
	m := (*pb.Message)(r)
	// A follower that cannot write plays dead, so that it gets replaced.
	if !l.rejoin.trusted || l.disk.failing && !l.leading() || m.GetTerm() == 0 {
		return
	}
	m.From, m.To = new(raftID(p.id)), new(raftID(l.cfg.Self))
	if m.GetTerm() == l.hard.term && slices.Contains(followerMessages, m.GetType()) {
		p.heard = l.ticks
	}
	if l.leader.id == p.id && l.leader.term == m.GetTerm() && slices.Contains(leaderMessages, m.GetType()) {
		l.leader.heard = l.ticks
		l.leader.commit = max(l.leader.commit, m.GetCommit())
	}
	switch m.GetType() {
	case pb.MsgHeartbeat:
		l.acked = position{}
		if m.GetCommit() > l.entries.last().index {
			m.Commit = nil
		}
	case pb.MsgApp:
		if l.full() {
			m.Entries = nil
		}
	case pb.MsgSnap:
		var b snapshotMeta
		if codec.Decode(m.GetSnapshot().GetData(), &b) != nil || !l.acceptSnapshotMeta(b, p.id, m) {
			return
		}
	case pb.MsgVote, pb.MsgPreVote:
		if (position{m.GetLogTerm(), m.GetIndex()}).before(l.rejoin.voteFloor) {
			return
		}
		if !l.leader.known && m.GetTerm() > l.hard.term {
			l.noteRival(p.id, m)
		}
	case pb.MsgTimeoutNow:
		if !l.mayLead() || l.lacksState() || l.stuck() || l.lagging() {
			return
		}
	case pb.MsgHeartbeatResp:
		m.Context = nil // it would be taken for a read, and there are none
	case pb.MsgAppResp:
		if !m.GetReject() && m.GetIndex() > l.entries.last().index || l.answersAnOldTerm(m) {
			return
		}
	case pb.MsgPreVoteResp:
		if l.standsBack() {
			return
		}
	case pb.MsgVoteResp:
	default:
		return
	}
	l.step(m)
}

// answersAnOldTerm spots a follower's answer to a message that this leader sent in an earlier term.
// Raft gives it index 0, would take it for the acknowledgement of an empty log, and send all entries again.
func (l *Log) answersAnOldTerm(m *pb.Message) (old bool) {
	if m.GetReject() || m.GetIndex() > 0 || m.GetTerm() != l.hard.term {
		return false
	}
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id == m.GetFrom() {
			old = pr.Next > 1
		}
	})
	return old
}

var (
	leaderMessages   = []pb.MessageType{pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap}
	followerMessages = []pb.MessageType{pb.MsgAppResp, pb.MsgHeartbeatResp}
)

// noteLeader brings l.leader in line with Raft. A feed sets it by itself.
func (l *Log) noteLeader() {
	s, before := l.raft.BasicStatus(), l.leader
	switch {
	case s.Lead == feedID:
	case s.Lead == raft.None:
		l.leader.known = l.leader.known && l.source != nil
	case !l.leader.known || l.leader.term != s.GetTerm() || l.leader.id != nodeID(s.Lead):
		l.leader = leadership{known: true, id: nodeID(s.Lead), term: s.GetTerm(), heard: l.ticks, moved: l.ticks}
		l.fastElectionTicks = 0
		l.elections = 0
		if l.leading() {
			l.becomeLeader()
		}
	}
	if !l.leading() {
		l.batch = batch{}
	}
	if l.leader.known != before.known || l.leader.term != before.term {
		l.wakeFeeds(true) // to end them
	}
}

func (l *Log) becomeLeader() {
	l.cfg.Logger.Info("leading", "term", l.leader.term)
	l.unfollow()
	l.batch, l.leader.from = batch{}, l.entries.last().index
	for _, p := range l.peers {
		p.heard = 0 // it may have died since, and that may be why there was an election
	}
	for _, n := range l.members {
		if l.isPeer(n) {
			l.send(n.ID, message{report: l.newReport()})
		}
	}
}

func (l *Log) forgetLeader() {
	l.leader.known = false
	l.unfollow()
	l.raft.ForgetLeader()
}

// mayLead reports whether this node is fit to be elected.
func (l *Log) mayLead() bool {
	return l.rejoin.trusted && !l.closing && !l.disk.failing && !l.belowVoteFloor()
}

func (l *Log) mayCampaign() bool {
	return l.mayLead() && l.ticks >= l.restUntil && (!l.lacksState() || l.mustPassLogOn())
}

// lacksState reports whether the Machine has no state from which the log goes on. Such a node
// cannot tell one history from another, so it does not lead, and takes a state only on a leader's word.
func (l *Log) lacksState() bool { return l.machine.broken || l.machine.applied < l.entries.base.index }

// mustPassLogOn reports whether a voter that has its state lacks entries which this node has, and so cannot
// get this node's vote. This node then leads just until that one has them: see reconcile and holdsOfficeInVain.
func (l *Log) mustPassLogOn() bool {
	t := l.tally()
	for id, r := range t.reports {
		if t.includes(id) && !r.lacksState && r.last.before(l.entries.last()) {
			return true
		}
	}
	return false
}

// holdsOfficeInVain reports whether a leader without a state has found nobody to take over.
// It can give no fence, so a voter that has restarted meanwhile needs a survey.
func (l *Log) holdsOfficeInVain() bool {
	return l.lacksState() && l.ticks-l.leader.heard > stallTicks<<min(l.resigned, 4)
}

// electionStretch is the factor by which election timeouts are longer than usual. A vote
// waits for a sync, so on slow disks no election would end in the usual time.
func (l *Log) electionStretch() int { return 1 << min(max(l.elections-2, 0), 4) }

// stalled reports whether the leader's entries have long been waiting for a quorum. Its
// heartbeats may still be answered, as when its network drops only large packets.
func (l *Log) stalled() bool {
	waited := l.ticks - l.leader.moved
	// A new term voids the entries that are on their way, so each further try gets more time.
	patience := stallTicks << min(l.resigned, 4)
	if waited <= patience {
		return false
	}
	uncommitted := l.entries.list[l.hard.commit-l.entries.base.index:]
	return waited > patience+int(transferTime(sizeOf(uncommitted...))/tickInterval)
}

func (l *Log) resign() {
	l.cfg.Logger.Warn("giving up the lead, as nothing gets committed")
	l.resigned++
	l.restUntil = l.ticks + restTicks
	l.enterTerm(l.hard.term + 1)
}

func (l *Log) tick() {
	l.mu.Lock()
	defer l.unlock()
	l.ticks++
	l.timeMachine()
	l.watchDisk()
	l.measureDelay()
	l.anchorIdleLog()
	l.askForOpening()
	l.tellSilentPeers()
	if l.leading() || l.mayCampaign() && l.ticks%l.electionStretch() == 0 {
		l.raft.Tick()
	}
	if l.ticks%heartbeatTicks == 0 {
		l.wakeFeeds(true)
	}
	if l.entries.last().index == l.hard.commit {
		l.leader.moved = l.ticks
	}
	switch {
	case l.leading() && (l.stalled() || l.holdsOfficeInVain()):
		l.resign()
	case l.leading():
		if l.ticks%heartbeatTicks == 0 {
			l.reconcile()
		}
	case !l.leader.known:
		l.seekLeader()
		l.campaignEarly()
	case l.ticks-l.leader.heard > 2*electionTicks:
		l.forgetLeader()
	case l.source != nil:
		l.watchFeed()
	case l.leader.watch.suspects(l.ticks-l.leader.heard, l.entries.last().index):
		l.cfg.Logger.Warn("the leader has fallen silent", "node", l.leader.id)
		l.forgetLeader()
		l.replaceLeader(l.leader.id)
	}
}
