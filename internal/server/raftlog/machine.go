package raftlog

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// maxHeld is how much more than Keep the log may hold: for a Machine that
// lags, or, half of it, for a peer that is being sent a snapshot.
var maxHeld = heap.Buffer(1<<30, 64<<20)

const (
	compactInterval = 200 * time.Millisecond
	// holdTicks is the time that such a peer has to ask for the entries after it.
	holdTicks = int(30 * time.Second / tickInterval)
	// stallTimeout ends a feed or a snapshot that does not move.
	stallTimeout = 20 * time.Second
	// stuckTicks is how long a leader's Machine may hold up the whole cluster.
	stuckTicks = int(3 * time.Second / tickInterval)
	// lagTicks is how long a leader may replay before it hands over.
	lagTicks = int(100 * time.Millisecond / tickInterval)
)

// machineProgress is how far the Machine has got. It need not be in step with the log:
// ahead, it skips entries; behind the base, it is restored from a peer.
type machineProgress struct {
	applied, durable uint64
	wake             signal
	queued           stopwatch
	moved            int // the last tick at which it applied an entry, or had none to apply
	keptUp           int // the last tick at which it was not replaying

	offered        position      // the base that a leader has in place of the entries needed
	snapshotSource format.NodeID // that leader
	broken         bool          // a Restore has failed

	sending int // snapshots on their way out
}

// full reports whether the log takes no more entries for now.
func (l *Log) full() bool { return l.disk.backlogged() || l.entries.size > l.cfg.Keep+maxHeld }

// stuck reports whether the Machine has stopped, as it does on a full disk.
func (l *Log) stuck() bool { return l.ticks-l.machine.moved > stuckTicks }

// lagging reports whether the node has been replaying for more than a moment.
func (l *Log) lagging() bool { return l.ticks-l.machine.keptUp > lagTicks }

// timeMachine is called at every tick.
func (l *Log) timeMachine() {
	if l.machine.applied >= l.hard.commit {
		l.machine.moved = l.ticks
	}
	if !l.replaying() {
		l.machine.keptUp = l.ticks
	}
}

// replaying reports whether the Machine is further behind than a leader's own entries can put it.
func (l *Log) replaying() bool { return l.hard.commit > l.machine.applied+2*maxUnapplied }

// awaitingSnapshot reports whether the log cannot go on before the Machine has.
func (l *Log) awaitingSnapshot() bool {
	return l.machine.offered.index > max(l.hard.commit, l.machine.durable)
}

func (l *Log) needsSnapshot() bool {
	return l.machine.broken || l.machine.applied < l.entries.base.index || l.awaitingSnapshot()
}

// acceptSnapshotMeta puts b into m, unless the Machine must first get that far: a voter
// may not claim entries whose effect it does not have on disk.
//
// If the log already has b's entry, the offer only says that the entry is committed.
// The leader may have lost its Machine's state, and then no snapshot exists until
// this node has applied the entry.
func (l *Log) acceptSnapshotMeta(b snapshotMeta, from format.NodeID, m *pb.Message) bool {
	if b.index > max(l.hard.commit, l.machine.durable) && !l.entries.has(b.position) {
		l.machine.offered, l.machine.snapshotSource = b.position, from
		l.machine.wake.raise()
		return false
	}
	m.Snapshot = l.ownSnapshot(b)
	return true
}

// ownSnapshot returns b as this node's Raft takes it.
func (l *Log) ownSnapshot(b snapshotMeta) *pb.Snapshot {
	s := b.snapshot()
	if !b.voters.has(l.cfg.Self) { // Raft takes no snapshot that leaves it out
		s.Metadata.ConfState.Learners = []uint64{raftID(l.cfg.Self)}
	}
	return s
}

func (l *Log) applyLoop() {
	for l.ctx.Err() == nil {
		l.mu.Lock()
		restore := l.needsSnapshot()
		var list []*pb.Entry
		if !restore && l.machine.applied < l.hard.commit {
			list = l.entries.after(l.machine.applied, l.hard.commit, maxAppend)
			l.machine.queued.reach(l.machine.applied+1, l.host.now(), &l.cfg.Meters.Queue)
		}
		l.mu.Unlock()
		switch {
		case restore:
			l.restore()
		case len(list) > 0:
			l.apply(list)
		default:
			l.await(l.machine.wake)
		}
	}
}

func (l *Log) apply(list []*pb.Entry) {
	for _, e := range list {
		if it := l.unpack(e); len(it) > 0 {
			if l.cfg.SetTerm != nil {
				l.cfg.SetTerm(e.GetTerm())
			}
			l.cfg.Machine.Apply(e.GetIndex(), it)
		}
		l.mu.Lock()
		l.machine.applied, l.machine.moved = e.GetIndex(), l.ticks
		l.auditEntry(e)
		l.machine.queued.reach(e.GetIndex()+1, l.host.now(), &l.cfg.Meters.Queue)
		if l.unlock(); l.ctx.Err() != nil {
			return
		}
	}
}

// compact drops the entries that neither the Machine nor a peer should need.
func (l *Log) compact() {
	durable := l.cfg.Machine.Durable()
	l.mu.Lock()
	defer l.mu.Unlock()
	m, keep := &l.machine, l.cfg.Keep
	if m.broken {
		return
	}
	m.durable = max(m.durable, durable)
	if !l.voters.has(l.cfg.Self) && l.leader.known { // without one, voters may need them
		keep /= 8
	}
	upTo := min(m.durable, m.applied, l.hard.commit)
	l.askHeldPeers()
	l.dropEntries(min(upTo, l.heldAfter(), l.fedUpTo()), keep)
	l.dropEntries(upTo, l.cfg.Keep+maxHeld/2)
}

func (l *Log) dropEntries(upTo uint64, keep int) {
	if l.entries.size > keep+keep/16 && upTo > l.entries.base.index {
		l.entries.compact(upTo, keep)
		l.saveBase()
	}
}

// askHeldPeers asks those that were lately sent a snapshot how far they have got.
func (l *Log) askHeldPeers() {
	for _, n := range l.members {
		if l.isPeer(n) && l.ticks < l.peers[n.ID].holdUntil {
			l.send(n.ID, message{recoveryRequest: l.newRecoveryRequest()})
		}
	}
}

// heldAfter returns the index after which the takers of recent snapshots may need the entries.
func (l *Log) heldAfter() uint64 {
	if l.machine.sending > 0 {
		return 0
	}
	index := l.hard.commit
	for _, p := range l.peers {
		if l.ticks >= p.holdUntil {
			continue
		}
		answered := p.report != nil && p.reported > p.holdUntil-holdTicks
		if !answered || !l.entries.has(p.report.last) {
			return 0
		}
		index = min(index, p.report.last.index)
	}
	return index
}
