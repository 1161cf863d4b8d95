package raftlog

import (
	"maps"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// simFaults are the steps of a random schedule. Each is given a victim.
var simFaults = []func(*simulation, *simNode){
	func(s *simulation, n *simNode) { s.crash(n) },
	func(s *simulation, n *simNode) { s.restart(n) },
	func(s *simulation, n *simNode) { s.restart(s.some(n)...) },
	func(s *simulation, _ *simNode) { s.restart(s.nodes...) },
	func(s *simulation, _ *simNode) { s.start(s.nodes...) },
	func(s *simulation, _ *simNode) { s.heal() },
	func(s *simulation, n *simNode) { s.isolate(n) },
	func(s *simulation, n *simNode) { s.isolate(s.some(n)...) },
	func(s *simulation, n *simNode) { s.cut(s.some(n), s.some(s.victim())) },
	func(s *simulation, n *simNode) { s.connect(s.some(n)...) },
	(*simulation).stop,
	(*simulation).pause,
	(*simulation).resume,
	(*simulation).restartSpoilt,
	(*simulation).restartSpoilt,
	(*simulation).stallService,
	(*simulation).breakConnection,
	(*simulation).holdConnections,
	(*simulation).slowDown,
	(*simulation).jam,
	(*simulation).drain,
	(*simulation).drain,
	(*simulation).enrol,
}

// strikeAll founds the cluster and brings its faults. The name is that of a
// scenario, or "none" for random faults alone, or "mixed" to let the seed choose.
func (s *simulation) strikeAll(name string) {
	if name == "mixed" {
		name = oneOf(s, "none", "none", oneOf(s, slices.Sorted(maps.Keys(simScenarios))...))
	}
	s.trace("scenario: %s", name)
	if name != "none" {
		simScenarios[name](s)
		s.strike(s.rand.IntN(3))
		return
	}
	s.found(oneOf(s, 2, 3, 3, 3, 4, 4, 5, 5, 6, 7))
	if !s.oneIn(10) {
		s.settle()
	}
	s.strike(3 + s.rand.IntN(14))
	if s.oneIn(20) {
		s.recover()
		s.rebuildAfterFaults()
	}
}

// strike brings random faults, which overlap. It leaves out some kinds, as the
// others then meet more often.
func (s *simulation) strike(count int) {
	faults := slices.DeleteFunc(slices.Clone(simFaults), func(func(*simulation, *simNode)) bool { return s.oneIn(3) })
	faults = append(faults, oneOf(s, simFaults...))
	for range count {
		s.copyDisk(oneOf(s, s.nodes...))
		oneOf(s, faults...)(s, s.victim())
		s.linger()
	}
}

// linger lets time pass. It often ends just as some node's state changes.
func (s *simulation) linger() {
	if s.oneIn(2) {
		s.sleep(s.between(0, oneOf(s, 5*time.Millisecond, 100*time.Millisecond, time.Second)))
		return
	}
	watch := oneOf(s,
		func(l *Log) bool { return l.leading() },
		func(l *Log) bool { return l.rejoin.trusted },
		func(l *Log) bool { return l.hard.term%2 == 0 },
		func(l *Log) bool { return l.entries.last().index > l.hard.commit },
		func(l *Log) bool { return l.changePending() },
		func(l *Log) bool { return l.voters.has(l.cfg.Self) },
	)
	count := func() (count int) {
		for _, n := range s.nodes {
			if n.process != nil && watch(n.process.log) {
				count++
			}
		}
		return count
	}
	before := count()
	s.until(oneOf(s, 500*time.Millisecond, 500*time.Millisecond, 4*time.Second), func() bool { return count() != before })
	s.sleep(s.between(0, oneOf(s, 0, s.latency, 4*s.latency)))
}

// settle waits for the nodes that are up to be ready, and saves an item.
func (s *simulation) settle() {
	for _, n := range s.up() {
		s.until(5*time.Second, func() bool { return n.status().Ready })
	}
	s.save(s.leader(), time.Second)
}

// leader returns the leader of the latest term, or failing that any node.
func (s *simulation) leader() *simNode {
	leader := oneOf(s, s.nodes...)
	var term uint64
	for _, n := range s.up() {
		if l := n.process.log; l.leading() && l.leader.term > term {
			leader = n
			term = l.leader.term
		}
	}
	return leader
}

func (s *simulation) victim() *simNode {
	if s.oneIn(3) {
		return s.leader()
	}
	return oneOf(s, s.nodes...)
}

// some returns n and some other nodes.
func (s *simulation) some(n *simNode) []*simNode {
	return s.where(func(other *simNode) bool { return other == n || s.oneIn(3) })
}

func (s *simulation) crash(nodes ...*simNode) { oneOf(s, s.kill, s.cutPower)(nodes...) }

func (s *simulation) restart(nodes ...*simNode) {
	s.crash(nodes...)
	s.start(nodes...)
}

func (s *simulation) cut(from, to []*simNode) {
	s.trace("cut %v to %v", from, to)
	for _, a := range from {
		for _, b := range to {
			s.routes[a.id][b.id].cut = true
		}
	}
}

func (s *simulation) isolate(nodes ...*simNode) {
	s.cut(nodes, s.except(nodes...))
	s.cut(s.except(nodes...), nodes)
}

// connect opens the routes among the nodes.
func (s *simulation) connect(nodes ...*simNode) {
	s.trace("connect %v", nodes)
	for _, a := range nodes {
		for _, b := range nodes {
			s.open(&s.routes[a.id][b.id])
		}
	}
}

// heal ends every fault, except that nodes which are down stay so.
func (s *simulation) heal() {
	s.connect(s.nodes...)
	for _, n := range s.nodes {
		s.resume(n)
		n.syncTime = s.syncTime
		n.applyTime = 0
		n.restoreTime = 0
		n.acceptDelay = 0
		n.diskFull = false
		n.diskHangs = false
		n.machineStuck = false
		for _, to := range s.nodes {
			s.routes[n.id][to.id].delay = 0
		}
	}
}

// stallService holds back one kind of connection from n, while the others work.
func (s *simulation) stallService(n *simNode) {
	s.stall(n, s.some(s.victim()), oneOf(s, serviceBulk, serviceBulk, oneOf(s, Services...)))
}

func (s *simulation) stall(from *simNode, to []*simNode, service wire.Service) {
	s.trace("stall %s from %v to %v", service, from, to)
	for _, n := range to {
		s.routes[from.id][n.id].stalled = service
	}
}

// holdConnections delays what n sends on its present connections, but not on later ones.
func (s *simulation) holdConnections(n *simNode) {
	service := oneOf(s, serviceBulk, serviceControl)
	s.trace("hold what %v sends on %s", n, service)
	for _, k := range n.outbound(service) {
		k.other.holdUntil(s.now + s.between(0, 3*time.Second))
	}
}

func (s *simulation) breakConnection(n *simNode) {
	if n.process != nil && len(n.process.sockets) > 0 {
		k := oneOf(s, n.process.sockets...)
		s.trace("break %s between %v and %v", k.service, n, k.other.process)
		k.dropUnsent(false)
		k.Close()
	}
}

func (s *simulation) slowDown(n *simNode) {
	by := oneOf(s, 30*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	switch s.rand.IntN(4) {
	case 0:
		s.trace("the syncs of %v take %v", n, by)
		n.syncTime = by
	case 1:
		s.trace("the handlers of %v start %v late", n, by)
		n.acceptDelay = by
	case 2:
		s.trace("some of what %v sends is %v late", n, by)
		for _, to := range s.some(s.victim()) {
			s.routes[n.id][to.id].delay = by
		}
	case 3:
		s.trace("the Machine of %v takes %v for an entry", n, by)
		n.applyTime = by
	}
}

// jam fills the disk of the log, or that of the Machine.
func (s *simulation) jam(n *simNode) {
	n.diskFull = s.oneIn(2)
	n.machineStuck = !n.diskFull
	s.trace("node %v: full log %v, stuck Machine %v", n, n.diskFull, n.machineStuck)
}

// drain takes a node's vote, or lets a drained node have one again.
func (s *simulation) drain(n *simNode) {
	if s.tip.States[n.id] == format.NodeActive {
		s.setState(n, format.NodeDraining)
	} else {
		s.setState(n, format.NodeActive)
	}
}

// setState proposes the change once, so it may be lost or come late.
func (s *simulation) setState(n *simNode, state format.NodeState) {
	if s.enrolled(n) {
		s.trace("node %v is to be in state %d", n, state)
		s.propose(s.leader(), byte(n.id), byte(state))
	}
}

// enrolAll repeats the enrolments that were lost, as an administrator would.
func (s *simulation) enrolAll() {
	end := s.now + simPatience
	for _, n := range s.nodes {
		for !s.enrolled(n) && s.now < end && !s.over {
			s.save(s.leader(), time.Second, byte(n.id), byte(format.NodeActive))
		}
	}
}

func (s *simulation) enrolled(n *simNode) bool {
	return int(n.id) < max(s.founders, int(s.tip.Members))
}

// enrol adds a node, and proposes that once.
func (s *simulation) enrol(*simNode) {
	if len(s.nodes) == maxSimNodes || !s.enrolled(s.nodes[len(s.nodes)-1]) {
		return
	}
	n := s.addNode()
	s.trace("enrol %v", n)
	s.propose(s.leader(), byte(n.id), byte(format.NodeActive))
	s.start(n)
}

func (s *simulation) copyDisk(n *simNode) { n.copies = append(n.copies, n.disk.copy(s)) }

func (s *simulation) restartSpoilt(n *simNode) {
	s.crash(n)
	s.spoil(n)
	s.start(n)
}

// maySpoil keeps a schedule to what the log promises to survive: one bad disk at a
// time, and not that of a sole voter. A founder's disk that has yet to get its
// first entry is a bad one too.
func (s *simulation) maySpoil(n *simNode) bool {
	for _, founder := range s.nodes[:min(s.founders, MaxVoters)] {
		if !founder.hasBegun {
			return false
		}
	}
	return (s.spoiled == nil || s.spoiled == n) && s.founders > 1
}

// noteRecovery is called after every event of a node whose disk is new or spoilt. It
// has made up for that once it has passed a fence and synced all that it holds.
func (s *simulation) noteRecovery(p *process) {
	l := p.log
	idle := len(l.disk.next.changes) == 0 && !l.disk.next.sync && !l.disk.failing && p.node.disk.synced == len(p.node.disk.records)
	if !idle || !l.caughtUp() {
		return
	}
	p.node.hasBegun = true
	if s.spoiled == p.node {
		s.trace("node %v has made up for its disk", p.node)
		s.spoiled = nil
	}
}

// wipe empties the disk of a node that is down, if the log should survive that.
func (s *simulation) wipe(n *simNode) {
	if s.maySpoil(n) {
		s.spoiled = n
		*n.disk = simDisk{}
	}
}

// spoil harms the disk of a node that is down, if the log should survive that.
func (s *simulation) spoil(n *simNode) {
	if !s.maySpoil(n) || n.process != nil {
		return
	}
	s.spoiled = n
	s.counts[countBadDisks]++
	d := n.disk
	old := oneOf(s, append(n.copies, simDisk{})...).copy(s)
	harm := oneOf(s, "empty", "old", "old", "old log", "old state", "torn", "flipped", "first segment lost")
	s.trace("the disk of %v is %s", n, harm)
	switch harm {
	case "empty":
		*d = simDisk{}
	case "old":
		*d = old
	case "old log":
		old.state = d.state
		*d = old
	case "old state":
		d.state = old.state
	case "torn", "flipped":
		d.damaged = d.damaged || harm == "flipped"
		d.records = d.records[:s.rand.IntN(len(d.records)+1)]
	case "first segment lost":
		d.damaged = true
		d.records = d.records[min(simSegment, len(d.records)):]
	}
	d.synced = len(d.records)
}
