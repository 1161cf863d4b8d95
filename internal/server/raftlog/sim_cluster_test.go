package raftlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	maxSimNodes = 8
	// simPatience is how long a healed cluster may take to work again.
	simPatience = 60 * time.Second
)

// A simulation is one schedule: a cluster, its load and its faults, all drawn
// from one seed.
type simulation struct {
	rand    *rand.Rand
	now     time.Duration
	events  eventQueue
	serial  uint64
	running *task
	tasks   int
	script  *process    // runs the faults and the load
	awaited func() bool // what the script waits for, if anything
	awaiter *task

	zones string // a letter for each node's failure zone, if they have any
	// keepsCommittedVoters is off in most tests, since the other rules must hold for a node that has lost those.
	keepsCommittedVoters bool

	// These differ from one schedule to the next.
	config   Config
	founders int
	jitter   time.Duration // the longest wait for a processor
	latency  time.Duration
	backoff  time.Duration // the longest that a connection takes to notice a healed route
	syncTime time.Duration
	loadGap  time.Duration // the longest time between two items
	saveOdds int           // a Machine saves its state at one in so many chances

	nodes   []*simNode
	routes  [maxSimNodes][maxSimNodes]route
	spoiled *simNode // its disk was spoilt, and it has yet to make up for that
	items   uint64
	over    bool

	history
	outcome
	output  io.Writer // for the story of the schedule, if it is wanted
	verbose bool      // the story includes messages
}

// An outcome is what a schedule came to.
type outcome struct {
	hash    uint64 // of every event, frame and write
	kind    string // of the first failure, if any
	failure string
	counts  [len(countNames)]int
}

type simNode struct {
	id         format.NodeID
	key        format.PublicKey
	process    *process // nil while it is down
	disk       *simDisk
	lastVoters []format.NodeID // kept beside its key, so no harm to the disk reaches them
	planned    int             // how many members a rebuild has told it of, which is kept there too
	copies     []simDisk       // earlier states of the disk
	lastTerm   uint64          // the highest in which a process of it has died

	committedVoters CommittedVoters // kept with lastVoters

	syncTime     time.Duration
	applyTime    time.Duration
	restoreTime  time.Duration
	acceptDelay  time.Duration
	diskFull     bool
	diskHangs    bool
	machineStuck bool
	restoreFails bool
	hasBegun     bool // its disk has had entries
}

func scramble(hash, word uint64) uint64 {
	hash = (hash ^ word) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29
}

func (s *simulation) mix(a, b uint64)  { s.hash = scramble(scramble(s.hash, a), b) }
func (s *simulation) oneIn(n int) bool { return s.rand.IntN(n) == 0 }

func (s *simulation) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.rand.Int64N(int64(most-least)+1))
}

func oneOf[T any](s *simulation, choices ...T) T { return choices[s.rand.IntN(len(choices))] }

func (s *simulation) trace(format string, args ...any) {
	if s.output != nil && s.kind == "" {
		fmt.Fprintf(s.output, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// fail records the first failure, and ends the schedule.
func (s *simulation) fail(kind, format string, args ...any) {
	if s.kind != "" {
		return
	}
	s.failure = fmt.Sprintf("%s at %v: %s", kind, s.now, fmt.Sprintf(format, args...))
	s.trace("%s", s.failure)
	for _, n := range s.up() {
		l := n.process.log
		s.trace("node %d: base %d, last %v, %+v, %+v", n.id, l.entries.base.index, l.entries.last(), l.Status(), l.rejoin)
	}
	s.kind = kind
	s.over = true
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{rand: rand.New(rand.NewPCG(seed, 0))}
	s.script = &process{sim: s}
	s.leaders = map[uint64]*process{}
	s.next = map[simState]simState{}
	s.ordered = map[uint64]bool{}
	s.seemedUp = map[position][]*simNode{}
	s.config = Config{
		Pace:         oneOf(s, 0, time.Millisecond),
		Keep:         oneOf(s, 500, 4000, 1<<20),
		ReplaceAfter: oneOf(s, 500*time.Millisecond, 2*time.Second, 10*time.Second),
		relayFrom:    oneOf(s, 1, relayFrom),
	}
	s.jitter = oneOf(s, 20*time.Microsecond, 200*time.Microsecond, 2*time.Millisecond)
	s.latency = oneOf(s, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
	s.backoff = oneOf(s, 0, 20*time.Millisecond, 400*time.Millisecond)
	s.syncTime = oneOf(s, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
	s.loadGap = oneOf(s, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second)
	s.saveOdds = oneOf(s, 1, 3, 20)
	return s
}

// play runs the schedule to its end.
func (s *simulation) play(script func(*simulation)) outcome {
	electionRand.source.Store(s.rand)
	defer electionRand.source.Store(nil)
	s.script.run(func() {
		script(s)
		s.recover()
		s.over = true
	})
	for !s.over {
		s.advance()
	}
	s.counts[countSeconds] = int(s.now.Round(time.Second).Seconds())
	result := s.outcome
	for s.tasks > 0 {
		s.kill(s.up()...)
		s.advance()
	}
	return result
}

// found starts a new cluster, and its load.
func (s *simulation) found(size int) {
	s.founders = size
	for range size {
		s.addNode()
	}
	s.voters = foundingVoters(s.members(size))
	s.trace("%d founders, %+v", size, s.config)
	s.start(s.nodes...)
	s.script.run(func() {
		for !s.over {
			s.script.delay(s.between(0, s.loadGap))
			for range oneOf(s, 1, 1, 1, 6) {
				s.propose(oneOf(s, s.nodes...))
			}
		}
	})
}

func (s *simulation) addNode() *simNode {
	n := &simNode{id: format.NodeID(len(s.nodes)), disk: new(simDisk), syncTime: s.syncTime}
	n.key[0] = byte(n.id)
	s.nodes = append(s.nodes, n)
	return n
}

func (s *simulation) members(count int) []format.Node {
	members := make([]format.Node, count)
	for i, n := range s.nodes[:count] {
		members[i] = format.Node{ID: n.id, Key: n.key}
		if i < len(s.zones) {
			members[i].FailureZone = format.FailureZone(s.zones[i : i+1])
		}
	}
	return members
}

func (s *simulation) where(holds func(*simNode) bool) []*simNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *simNode) bool { return !holds(n) })
}

func (s *simulation) up() []*simNode {
	return s.where(func(n *simNode) bool { return n.process != nil })
}

func (s *simulation) except(nodes ...*simNode) []*simNode {
	return s.where(func(n *simNode) bool { return !slices.Contains(nodes, n) })
}

func (n *simNode) String() string { return fmt.Sprint(n.id) }

func (n *simNode) status() Status {
	if n.process == nil {
		return Status{}
	}
	return n.process.log.Status()
}

// start starts those of the nodes that are down.
func (s *simulation) start(nodes ...*simNode) {
	for _, n := range nodes {
		if n.process == nil && !s.over {
			s.trace("start %v", n)
			s.boot(n)
		}
	}
}

func (s *simulation) boot(n *simNode) {
	p := &process{sim: s, node: n}
	p.checked = processChecks{owed: uint64(len(s.committed)), applied: s.tip.Index, heard: map[*simNode]int{}}
	p.machine = &simMachine{process: p, disk: n.disk, state: n.disk.state}
	config := s.config
	config.Self = n.id
	config.Founders = s.members(s.founders)
	config.Machine = p.machine
	config.Logger = slog.New(simLogger{p})
	config.host = p
	config.Digest = func() []byte { return binary.BigEndian.AppendUint64(nil, p.machine.state.Chain) }
	config.SetTerm = func(term uint64) { p.machine.term = term }
	config.Term = func() uint64 { return p.machine.state.Term }
	config.LastVoters = n.lastVoters
	if s.keepsCommittedVoters {
		config.CommittedVoters = n.committedVoters
	}
	config.SaveVoters = func(voters []format.NodeID, committed CommittedVoters) error {
		if !p.dead {
			n.lastVoters = voters
			n.committedVoters = committed
		}
		return nil
	}
	l, err := Open(config)
	if err != nil {
		s.fail("stopped", "%v does not start: %v", p, err)
		return
	}
	p.log = l
	n.process = p
	p.machine.announce()
	s.counts[countStarts]++
}

// kill ends processes at once. What they have written and sent is not lost.
func (s *simulation) kill(nodes ...*simNode) {
	for _, n := range nodes {
		p := n.process
		if p == nil {
			continue
		}
		s.trace("kill %v", n)
		n.process = nil
		n.lastTerm = max(n.lastTerm, p.log.hard.term)
		n.disk = new(*n.disk) // out of the dead process's reach
		n.disk.records = slices.Clone(n.disk.records)
		p.dead = true
		p.log.stop()
		for len(p.sockets) > 0 {
			p.sockets[0].Close()
		}
		p.resume()
		p.poll()
	}
}

// cutPower loses what was not synced, and leaves the peers' connections open.
func (s *simulation) cutPower(nodes ...*simNode) {
	for _, n := range nodes {
		s.trace("cut the power of %v", n)
		if n.process != nil {
			all := s.oneIn(2)
			for _, k := range n.process.sockets {
				k.silent = true
				k.dropUnsent(all)
			}
		}
		s.kill(n)
		*n.disk = n.disk.copy(s)
	}
}

// stop has a node stop in good order, as Close does, and does not wait for that.
func (s *simulation) stop(n *simNode) {
	p := n.process
	if p == nil || p.leaving {
		return
	}
	s.trace("stop %v", n)
	p.leaving = true
	p.run(func() {
		p.log.leave()
		if !p.dead {
			s.kill(n)
		}
	})
}

func (s *simulation) pause(n *simNode) {
	if n.process != nil {
		s.trace("pause %v", n)
		n.process.paused = true
	}
}

func (s *simulation) resume(n *simNode) {
	if n.process != nil && n.process.paused {
		s.trace("resume %v", n)
		n.process.resume()
	}
}

// propose gives n a new item, and returns its serial number.
func (s *simulation) propose(n *simNode, change ...byte) uint64 {
	s.items++
	item := append(binary.BigEndian.AppendUint64(nil, s.items), change...)
	if p := n.process; p != nil {
		s.schedule(&event{at: s.now, process: p, do: func() { p.log.Propose(item) }})
	}
	return s.items
}

func (s *simulation) sleep(d time.Duration) {
	if !s.over {
		s.script.delay(d)
	}
}

// until reports whether the condition came to hold in time. It is tested after every event.
func (s *simulation) until(limit time.Duration, holds func() bool) bool {
	if !s.over && !holds() {
		s.awaited = holds
		s.awaiter = s.running
		s.script.delay(limit)
		s.awaited = nil
	}
	return !s.over && holds()
}

// save reports whether n gets an item ordered in time.
func (s *simulation) save(n *simNode, limit time.Duration, change ...byte) bool {
	for end := s.now + limit; s.now < end && !s.over; {
		serial := s.propose(n, change...)
		if s.until(min(end-s.now, 300*time.Millisecond), func() bool { return s.ordered[serial] }) {
			return true
		}
	}
	return false
}

// longestStop covers a leader that waits for a successor on slow disks, and its farewell.
const longestStop = 10*time.Second + 2*shutdownNoticeTimeout

// recover ends all faults, and demands that every node catches up and can save.
func (s *simulation) recover() {
	s.heal()
	s.until(longestStop, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *simNode) bool { return n.process != nil && n.process.leaving })
	})
	if voters := s.workingMajority(); voters != nil {
		s.demandProgress(voters)
	}
	s.start(s.nodes...)
	s.enrolAll()
	s.demandProgress(s.nodes)
}

// workingMajority returns the voters that are up, if they need none of the nodes
// that are down: they agree on the voters, may all vote, are a quorum, and can get
// whatever state their Machines have lost.
func (s *simulation) workingMajority() []*simNode {
	voters := s.where(func(n *simNode) bool { return n.process != nil && s.voters.has(n.id) })
	for _, n := range voters {
		l := n.process.log
		if !l.mayLead() || l.voters.since != s.voters.since || l.changePending() || !s.canRebuild(l.entries.base.index) {
			return nil
		}
	}
	if len(voters) < s.voters.quorum() || len(s.up()) == len(s.nodes) {
		return nil
	}
	return voters
}

// canRebuild reports whether some node that is up has the state as of index, or an
// earlier state and all the entries between.
func (s *simulation) canRebuild(index uint64) bool {
	return slices.ContainsFunc(s.up(), func(n *simNode) bool {
		l := n.process.log
		return l.machine.applied >= index || l.machine.applied >= l.entries.base.index && s.holds(l, index)
	})
}

func (s *simulation) demandProgress(nodes []*simNode) {
	end := s.now + simPatience
	for _, n := range nodes {
		if !s.until(max(0, end-s.now), func() bool { return n.status().Ready }) || !s.save(n, end-s.now) {
			s.failToProgress(n, "cannot save")
			return
		}
	}
	tip := s.tip.Index
	for _, n := range nodes {
		if !s.until(max(0, end-s.now), func() bool { return n.status().Applied >= tip }) {
			s.failToProgress(n, "does not catch up")
			return
		}
	}
}

// failToProgress has one excuse. A leader cannot know that a node has died since it
// answered, so it may change the voters to a set whose quorum needs that node.
// The change may be committed, or wait in the newest log of a node that is up.
func (s *simulation) failToProgress(n *simNode, what string) {
	if s.over {
		return
	}
	since := s.voters.since
	if since > 0 && s.needsNewlyDead(s.voters, position{s.committed[since-1].term, since}) {
		return
	}
	for _, e := range s.newestLog() {
		next, change := s.voters.after(e)
		pending := change != nil && e.GetIndex() > uint64(len(s.committed))
		if pending && s.needsNewlyDead(next, position{e.GetTerm(), e.GetIndex()}) {
			return
		}
	}
	s.fail("no progress", "node %v %s: %+v", n, what, n.status())
}

// newestLog returns the entries of the running node whose log an election would prefer.
func (s *simulation) newestLog() (newest []*pb.Entry) {
	var term, index uint64
	for _, n := range s.up() {
		list := n.process.log.entries.list
		if len(list) == 0 {
			continue
		}
		last := list[len(list)-1]
		if last.GetTerm() > term || last.GetTerm() == term && last.GetIndex() > index {
			term = last.GetTerm()
			index = last.GetIndex()
			newest = list
		}
	}
	return newest
}

// needsNewlyDead reports whether the voters lack a quorum, but would have one with
// those that the leader had only just heard from when it proposed the change.
func (s *simulation) needsNewlyDead(voters voterSet, change position) bool {
	up := s.where(func(n *simNode) bool { return n.process != nil && voters.has(n.id) })
	newlyDead := s.where(func(n *simNode) bool {
		return n.process == nil && voters.has(n.id) && n.lastTerm >= change.term && slices.Contains(s.seemedUp[change], n)
	})
	return len(up) < voters.quorum() && len(up)+len(newlyDead) >= voters.quorum()
}

// simLogger puts a node's log into the story.
type simLogger struct{ *process }

func (h simLogger) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h simLogger) WithGroup(string) slog.Handler      { return h }

func (h simLogger) Enabled(_ context.Context, level slog.Level) bool {
	return h.sim.verbose || h.sim.output != nil && level >= slog.LevelInfo
}

func (h simLogger) Handle(_ context.Context, r slog.Record) error {
	line := r.Message
	for attr := range r.Attrs {
		line += " " + attr.String()
	}
	h.sim.trace(" %v: %s", h.process, line)
	return nil
}
