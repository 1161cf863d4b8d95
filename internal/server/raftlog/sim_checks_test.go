package raftlog

import (
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
)

// history is what the simulation has seen on any node, through all restarts.
type history struct {
	committed []commitment // by index, from 1
	leaders   map[uint64]*process
	next      map[simState]simState
	tip       simState
	ordered   map[uint64]bool // the items' serial numbers
	voters    voterSet
	// seemedUp has, for each change of voters, the nodes from which its leader had
	// received a frame just before.
	seemedUp map[position][]*simNode
}

type commitment struct {
	term uint64
	sum  uint32
	by   uint64 // a term in or before which it was committed
}

// processChecks is how far the checks of one process have got.
type processChecks struct {
	owed    uint64 // the last index that was committed before it started
	applied uint64 // the last that any Machine had applied by then
	commit  uint64
	led     uint64 // a term
	trusted bool
	ready   bool
	relayed bool
	excused bool

	heard map[*simNode]int // the tick of the last frame from each node
}

// check runs after every event of p.
func (s *simulation) check(p *process) {
	l := p.log
	if l.ctx.Err() != nil {
		if !p.leaving {
			s.fail("stopped", "%v has stopped by itself", p)
		}
		return
	}
	s.checkCommitted(p)
	if s.spoiled == p.node || !p.node.hasBegun {
		s.noteRecovery(p)
	}
	if l.leading() && l.leader.term != p.checked.led {
		s.checkLeader(p)
	}
	if l.leading() && l.changePending() {
		s.noteChange(p)
	}
	if l.rejoin.trusted && !p.checked.trusted {
		s.checkTrusted(p)
	}
	if l.status.Load().Ready && !p.checked.ready {
		s.checkReady(p)
	}
	if l.relayed() && !p.checked.relayed {
		p.checked.relayed = true
		s.counts[countRelays]++
	}
}

// checkCommitted demands that all nodes commit the same entry at each index.
func (s *simulation) checkCommitted(p *process) {
	l := p.log
	for index := max(p.checked.commit, l.entries.base.index) + 1; index <= l.hard.commit; index++ {
		e := l.entries.list[index-l.entries.base.index-1]
		c := commitment{e.GetTerm(), crc32.ChecksumIEEE(e.Data), l.hard.term}
		if index > uint64(len(s.committed)) {
			s.noteCommitted(p, e, c)
		} else if first := s.committed[index-1]; first.term != c.term || first.sum != c.sum {
			s.fail("two orders", "%v commits entry %d of term %d, but one of term %d was committed", p, index, c.term, first.term)
		}
	}
	p.checked.commit = l.hard.commit
}

func (s *simulation) noteCommitted(p *process, e *pb.Entry, c commitment) {
	s.committed = append(s.committed, c)
	s.counts[countEntries]++
	if !p.log.leading() {
		s.counts[countByFollowers]++
	}
	if voters, change := s.voters.after(e); change != nil {
		s.voters = voters
		s.counts[countVoterChanges]++
	}
	for _, other := range s.up() {
		if l := other.process.log; l.leading() && l.leader.term > c.by && !s.holds(l, e.GetIndex()) {
			s.fail("lost entry", "%v commits entry %d, which the later leader %d lacks", p, e.GetIndex(), other.id)
		}
	}
}

func (s *simulation) holds(l *Log, index uint64) bool {
	return index <= l.entries.base.index || index <= l.entries.last().index && l.entries.at(index).term == s.committed[index-1].term
}

// checkLeader demands one leader for a term, who has all that earlier terms committed.
func (s *simulation) checkLeader(p *process) {
	term := p.log.leader.term
	if other := s.leaders[term]; other != nil {
		s.fail("two leaders", "%v leads in term %d, as %v did", p, term, other)
	}
	s.leaders[term] = p
	p.checked.led = term
	s.counts[countElections]++
	for i, c := range s.committed {
		if c.by < term && !s.holds(p.log, uint64(i+1)) {
			s.fail("lost entry", "%v leads in term %d without entry %d", p, term, i+1)
		}
	}
}

// noteChange records whom a leader could take for alive when it proposed a change.
func (s *simulation) noteChange(p *process) {
	last := p.log.entries.last()
	if s.seemedUp[last] != nil {
		return
	}
	s.seemedUp[last] = s.where(func(n *simNode) bool {
		tick, heard := p.checked.heard[n]
		return n == p.node || heard && p.log.ticks-tick < electionTicks
	})
}

// checkTrusted demands that a node which may now vote either has all that was
// committed before its start, or has a floor that covers it.
func (s *simulation) checkTrusted(p *process) {
	p.checked.trusted = true
	j := &p.log.rejoin
	if j.barrier == 0 {
		s.counts[countSurveys]++
	}
	index := p.checked.owed
	if index > 0 && !s.holds(p.log, index) && j.voteFloor.before(position{s.committed[index-1].term, index}) {
		s.fail("early vote", "%v may vote with floor %v, though it lacks entry %d", p, j.voteFloor, index)
	}
}

// checkReady demands that a node answers only once it has caught up.
func (s *simulation) checkReady(p *process) {
	p.checked.ready = true
	if have := p.machine.state.Index; have < p.checked.applied {
		s.fail("early answer", "%v is ready at entry %d, though %d was applied before it started", p, have, p.checked.applied)
	}
}

// checkSent demands that only a trusted node takes part in Raft.
func (s *simulation) checkSent(from, to *process, ms messages) {
	for _, m := range ms {
		if m.raft != nil && !from.log.rejoin.trusted {
			s.fail("early vote", "%v sends %v before it is trusted", from, (*pb.Message)(m.raft).GetType())
		}
		if m.report != nil && m.report.excused && !from.checked.excused {
			from.checked.excused = true
			s.counts[countExcuses]++
		}
		if s.verbose {
			s.traceMessage(from, to, m)
		}
	}
}

// checkApplied demands that all Machines follow one history, with no item twice.
func (s *simulation) checkApplied(p *process, from, to simState, items [][]byte) {
	if known, ok := s.next[from]; ok {
		if known != to {
			s.fail("two orders", "after entry %d %v applied %+v, but another applied %+v", from.Index, p, to, known)
		}
		return
	}
	s.next[from] = to
	s.tip = to
	for _, item := range items {
		serial := simItem(item).serial()
		if s.ordered[serial] {
			s.fail("two orders", "item %d was proposed once and ordered twice", serial)
		}
		s.ordered[serial] = true
	}
}

func (s *simulation) traceMessage(from, to *process, m message) {
	switch r := (*pb.Message)(m.raft); {
	case r != nil:
		s.trace("  %v to %v: %v term %d at %d/%d, %d entries, commit %d, reject %v",
			from, to, r.GetType(), r.GetTerm(), r.GetLogTerm(), r.GetIndex(), len(r.Entries), r.GetCommit(), r.GetReject())
	case m.report != nil:
		s.trace("  %v to %v: report %+v", from, to, *m.report)
	case m.syncedIndex != nil:
		s.trace("  %v to %v: synced %v", from, to, *m.syncedIndex)
	case m.shutdownNotice != nil:
		s.trace("  %v to %v: farewell %v", from, to, *m.shutdownNotice)
	}
}
