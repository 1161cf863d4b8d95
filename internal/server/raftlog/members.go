package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// MaxVoters is how many nodes vote, if there are that many.
	MaxVoters  = 5
	maxMembers = 4096
	// maxSpareLag is how many entries a learner may have been behind at its last
	// report and still be made a voter. A node that is further behind does not become ready.
	maxSpareLag = 1000
)

// A voterSet is never modified, and never empty.
type voterSet struct {
	ids   []format.NodeID // sorted
	since uint64          // the index of the entry that made it
}

func (v *voterSet) Code(c *codec.Coder) {
	codec.Each(c, &v.ids, MaxVoters, codec.Uint)
	codec.Uint(c, &v.since)
	if len(v.ids) == 0 {
		c.Fail("no voters")
	}
}

// CommittedVoters are the voters as of a committed entry. The zero value says nothing.
type CommittedVoters struct {
	IDs   []format.NodeID
	Since uint64 // the index of the entry that made them the voters
}

// Code implements codec.Value.
func (v *CommittedVoters) Code(c *codec.Coder) {
	codec.Each(c, &v.IDs, MaxVoters, codec.Uint)
	codec.Uint(c, &v.Since)
}

func (v CommittedVoters) set() voterSet { return voterSet{v.IDs, v.Since} }

// foundingVoters are the first active nodes, as far as the failure zones allow.
func foundingVoters(founders []format.Node) (v voterSet) {
	zones := newZoneLayout(founders)
	var candidates []format.NodeID
	for _, n := range founders {
		if n.State == format.NodeActive {
			candidates = append(candidates, n.ID)
		}
	}
	slices.Sort(candidates)
	for len(v.ids) < MaxVoters {
		id, found := zones.nextVoter(v.ids, v.ids, candidates)
		if !found {
			break
		}
		v.ids = append(v.ids, id)
	}
	slices.Sort(v.ids)
	return v
}

func (v voterSet) has(id format.NodeID) bool { return slices.Contains(v.ids, id) }
func (v voterSet) quorum() int               { return len(v.ids)/2 + 1 }

func (v voterSet) isOnly(id format.NodeID) bool { return len(v.ids) == 1 && v.ids[0] == id }

// newer returns w if a later entry made it, and otherwise v.
func newer(v, w voterSet) voterSet {
	if w.since > v.since {
		return w
	}
	return v
}

func (v voterSet) confState() *pb.ConfState {
	cs := &pb.ConfState{AutoLeave: new(false)}
	for _, id := range v.ids {
		cs.Voters = append(cs.Voters, raftID(id))
	}
	return cs
}

// after returns the voters once e is committed, and the change if there is one.
func (v voterSet) after(e *pb.Entry) (voterSet, *pb.ConfChange) {
	if e.GetType() != pb.EntryConfChange {
		return v, nil
	}
	change := new(pb.ConfChange)
	if proto.Unmarshal(e.Data, change) != nil {
		return v, nil
	}
	id, ids := nodeID(change.GetNodeId()), slices.Clone(v.ids)
	switch at, found := slices.BinarySearch(ids, id); {
	case change.GetType() == pb.ConfChangeAddNode && !found && len(ids) < MaxVoters:
		ids = slices.Insert(ids, at, id)
	case change.GetType() == pb.ConfChangeRemoveNode && found && len(ids) > 1:
		ids = slices.Delete(ids, at, at+1)
	default:
		return v, nil
	}
	return voterSet{ids, e.GetIndex()}, change
}

func (l *Log) changeVoters(e *pb.Entry) {
	if voters, change := l.voters.after(e); change != nil {
		l.voters = voters
		if l.joint != nil {
			l.leaveJoint()
		} else {
			l.raft.ApplyConfChange(change)
		}
		if voters.has(l.cfg.Self) {
			l.saveSkipped()
		}
		l.disk.force() // or a restart might wait for a voter that has left
		l.cfg.Logger.Info("the voters have changed", "voters", voters.ids)
	}
}

// SetMembers gives the log the current list of nodes, and the number of the policy that their addresses are from.
// It never waits, and may be called from Apply. The leader moves the votes to active nodes that work.
func (l *Log) SetMembers(nodes []format.Node, policy uint64) {
	l.mu.Lock()
	defer l.unlock()
	l.given = Roster{Policy: policy, Nodes: nodes}
	l.learnMembers(nodes)
	for _, n := range nodes {
		l.members[l.memberIndex(n.ID)] = n
		if p := l.peers[n.ID]; p != nil {
			if p.node.Load().State != n.State {
				p.changed = l.ticks
			}
			p.update(n)
		}
	}
	if !l.membersSet {
		l.membersSet = true
		l.seekLeader()
		l.campaignEarly()
	}
}

// learnMembers adds the nodes not yet known. None is ever forgotten, as a node
// that replays history is given old lists, and still needs the present leader.
func (l *Log) learnMembers(nodes []format.Node) {
	for _, n := range nodes {
		if l.memberIndex(n.ID) >= 0 {
			continue
		}
		l.members = append(l.members, n)
		if n.ID != l.cfg.Self {
			l.peers[n.ID] = newPeer(n)
		}
	}
}

func (l *Log) memberIndex(id format.NodeID) int {
	return slices.IndexFunc(l.members, func(n format.Node) bool { return n.ID == id })
}

// isPeer reports whether to talk to n. A removed voter is needed until its vote
// has been taken away, also if only another node's log says that it has one.
func (l *Log) isPeer(n format.Node) bool {
	if n.ID == l.cfg.Self {
		return false
	}
	if !l.rejoin.trusted && slices.Contains(l.cfg.LastVoters, n.ID) {
		return true
	}
	heardOf := newer(l.voters, l.rejoin.voters)
	pending := newer(l.nextVoters(), l.rejoin.next)
	return n.State != format.NodeRemoved || l.voters.has(n.ID) || heardOf.has(n.ID) || pending.has(n.ID)
}

func (l *Log) active(id format.NodeID) bool {
	i := l.memberIndex(id)
	return i >= 0 && l.members[i].State == format.NodeActive
}

// answering reports whether the voter id has lately been heard by this leader.
func (l *Log) answering(id format.NodeID) bool {
	p := l.peers[id]
	return id == l.cfg.Self || p != nil && p.heard > 0 && l.ticks-p.heard < electionTicks/2
}

func (l *Log) dead(id format.NodeID) bool {
	silentSince := l.leader.heard // for a leader, when it took office
	if p := l.peers[id]; p != nil {
		silentSince = max(silentSince, p.heard, p.promoted)
	}
	return id != l.cfg.Self && l.ticks-silentSince > int(l.cfg.ReplaceAfter/tickInterval)
}

// reconcile is the leader taking one step towards the right voters.
func (l *Log) reconcile() {
	if l.disk.failing || l.stuck() || l.lagging() || l.needsSnapshot() {
		if l.transferLeadership() {
			return
		}
	} else if !l.active(l.cfg.Self) && l.handOverToDrain() {
		return
	}
	// Only a Machine that is up to date has passed on the present members.
	if !l.caughtUp() || l.machine.applied < l.leader.from || l.transferring() || l.changePending() {
		return
	}
	zones, learners := newZoneLayout(l.members), l.promotableLearners()
	keepers := slices.DeleteFunc(slices.Clone(l.voters.ids), func(id format.NodeID) bool { return !l.active(id) || l.dead(id) })
	if spare, found := zones.nextVoter(l.voters.ids, keepers, learners); found && zones.mayAdd(spare, l.voters.ids, keepers, learners) {
		l.peers[spare].promoted = l.ticks
		l.proposeChange(pb.ConfChangeAddNode, spare)
		return
	}
	isUnwanted := func(id format.NodeID) bool {
		rest := without(l.voters.ids, id)
		_, hasSpare := zones.nextVoter(rest, without(keepers, id), learners)
		switch {
		case l.isRemoved(id): // it may be hostile
			return true
		case zones.crowding(rest) > zones.crowding(l.voters.ids):
			return false
		case !l.active(id):
			return true
		case l.dead(id):
			// Four voters survive no more losses than three, so a dead fourth only does harm.
			// A dead second keeps its vote, or the log would be left on one disk.
			return hasSpare || len(l.voters.ids) == 4
		}
		isSettled := l.ticks-max(l.leader.heard, l.leader.changed) > staleTicks // so no learner's report is still to come
		if isSettled && len(keepers) == len(l.voters.ids) && zones.isSaferWithout(l.voters.ids, id) {
			return true
		}
		return zones.isOverLimit(keepers, id) && (hasSpare || len(keepers) > zones.seats)
	}
	// A zone that would have a quorum without the removed nodes gives up a vote before they do.
	staying := slices.DeleteFunc(slices.Clone(l.voters.ids), l.isRemoved)
	goesFirst := func(id format.NodeID) bool {
		working := slices.DeleteFunc(without(staying, id), func(other format.NodeID) bool { return !l.answering(other) })
		needsNoRemovedNode := len(working) > (len(l.voters.ids)-1)/2
		return needsNoRemovedNode && zones.crowding(staying) > zones.crowding(l.voters.ids) && zones.outvotesOthers(staying, id)
	}
	for _, shouldGo := range []func(format.NodeID) bool{goesFirst, isUnwanted} {
		for _, id := range l.voters.ids {
			if id != l.cfg.Self && shouldGo(id) && l.canSpare(id) && !l.awaitsSuccessor(id) {
				l.proposeChange(pb.ConfChangeRemoveNode, id)
				return
			}
		}
	}
}

func (l *Log) isRemoved(id format.NodeID) bool {
	i := l.memberIndex(id)
	return i < 0 || l.members[i].State == format.NodeRemoved
}

func (l *Log) changePending() bool { return l.changeAfter(l.hard.commit) }

func (l *Log) changeAfter(index uint64) bool {
	return slices.ContainsFunc(l.entries.list[index-l.entries.base.index:], func(e *pb.Entry) bool {
		return e.GetType() == pb.EntryConfChange
	})
}

func (l *Log) proposeChange(kind pb.ConfChangeType, id format.NodeID) {
	l.leader.changed = l.ticks
	l.raft.ProposeConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(raftID(id))})
}

// promotableLearners returns the learners that could vote at once.
func (l *Log) promotableLearners() (ids []format.NodeID) {
	for _, n := range l.members {
		p := l.peers[n.ID]
		if p == nil || p.report == nil || p.report.term != l.hard.term || n.State != format.NodeActive || l.voters.has(n.ID) {
			continue
		}
		if p.reported <= p.changed { // it may have been down already when it was made active
			continue
		}
		if r := p.report; r.canVote && l.ticks-p.reported <= reportTicks+1 && r.applied+maxSpareLag >= l.hard.commit {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// canSpare reports whether the voters without id would have a quorum at work.
func (l *Log) canSpare(id format.NodeID) bool {
	working := 0
	for _, other := range l.voters.ids {
		if other != id && l.answering(other) {
			working++
		}
	}
	return working > (len(l.voters.ids)-1)/2
}

// awaitsSuccessor keeps a draining node's vote until another node can have it,
// rather than leave the log on one disk.
func (l *Log) awaitsSuccessor(id format.NodeID) bool {
	i := l.memberIndex(id)
	return len(l.voters.ids) == 2 && i >= 0 && l.members[i].State == format.NodeDraining && l.othersActive()
}

func (l *Log) othersActive() bool {
	return slices.ContainsFunc(l.members, func(n format.Node) bool { return n.ID != l.cfg.Self && n.State == format.NodeActive })
}

func (l *Log) transferring() bool { return l.raft.BasicStatus().LeadTransferee != raft.None }

// handOverToDrain reports whether it has begun a transfer. Raft takes no proposal during one, and
// the others may all decline, so a leader that is fit to work leaves growing gaps between its tries.
func (l *Log) handOverToDrain() bool {
	if l.ticks < l.leader.handOverAfter || !l.transferLeadership() {
		return false
	}
	l.leader.handOverAfter = l.ticks + electionTicks + electionTicks<<min(l.leader.handOvers, 3)
	l.leader.handOvers++
	return true
}

// transferLeadership asks a voter that is up to date to lead, and reports whether there is one.
func (l *Log) transferLeadership() bool {
	if l.transferring() {
		return true
	}
	var able []uint64
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if n := nodeID(id); n != l.cfg.Self && l.answering(n) && l.active(n) && pr.Match >= l.hard.commit {
			able = append(able, id)
		}
	})
	if len(able) > 0 {
		l.raft.TransferLeader(able[l.pick(len(able))]) // any, in case one declines
	}
	return len(able) > 0
}
