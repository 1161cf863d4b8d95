// Package raftlog is a replicated log of opaque items.
//
// Up to five voters run Raft (raft.go, propose.go, commit.go). Every other node
// is a learner: it takes no part in Raft, and is fed committed entries by the
// leader (feed.go) or another voter (relay.go). No node can tell that its disk is
// old, so each starts as a learner and takes part only once that is safe (rejoin.go).
//
// Invariants:
//   - A missing or old file never proves that nothing happened. A history is founded only by voters
//     that all have proof of never having run, and a survey starts from the newest voters that anyone remembers.
//   - Any number of restarted disks may be old. A survey does without a voter only if every quorum has one that has kept running.
//   - No state is served until it has been compared with a quorum's (audit.go).
//   - The addresses of the newest policy that any peer knows win, without the log's help (roster.go).
//
// A log that cannot go on is never mended in place. A new one is seeded (seed.go).
//
// One mutex guards all state. Whichever goroutine brings an event also runs Raft
// on it, and nothing under the mutex waits for a disk, a peer or the Machine.
// All that is not deterministic comes from a host (host.go), so that the tests can
// replay a whole cluster from a seed.
package raftlog

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// A Machine is the state that the log drives.
type Machine interface {
	// Apply is called in order, from one goroutine, for each committed entry
	// that has items and lies after Durable as it was at the start. It may keep
	// the items but not change them.
	Apply(index uint64, items [][]byte)
	// Durable returns the index of the last Apply whose effect is on disk.
	Durable() uint64
	// Snapshot writes a state at least as new as Durable was before the call.
	// It runs concurrently with Apply.
	Snapshot(w io.Writer) error
	// Restore brings the state to that in a snapshot, and Durable to its index.
	// After an error nothing is applied until another Restore has succeeded.
	Restore(r io.Reader) error
}

// Config describes one node's part in the log.
type Config struct {
	Dir      string
	Self     format.NodeID
	Founders []format.Node // the first members, the same on every node
	Endpoint *wire.Endpoint
	Machine  Machine
	Logger   *slog.Logger
	Meters   *Meters

	// Pace is the least time between entries while proposals crowd in. An
	// entry waits for the one before to be committed, but only for twice this.
	Pace time.Duration
	// Keep is how many bytes of entries a voter holds, in memory and on disk,
	// to spare a returning node a snapshot. The default is 128 MiB.
	Keep int
	// ReplaceAfter is how long a voter may be silent before a learner takes
	// its place. The default is ten seconds.
	ReplaceAfter time.Duration
	// Partial says that the Machine was stopped during a Restore, and must be given another before any Apply.
	Partial bool
	// Refusal, unless empty, is why this node must take no part in the log. The log is then read, and stays stopped.
	Refusal string
	// Failed is called if Raft gives up, after which only a restart helps. It must not wait or call the Log.
	Failed func(error)

	// LastVoters are those that SaveVoters was last given, or none if the node has
	// never passed a fence. They must be kept outside Dir, so that they tell of a past
	// which an empty or old disk does not show.
	LastVoters []format.NodeID
	// CommittedVoters are kept with those, if they are of this log.
	CommittedVoters CommittedVoters
	// MayHaveRun says that LastVoters may have been lost. Such a node founds no history.
	MayHaveRun bool
	// MayBeACopy says that the proof of never having run may have been put back. A founding then gives later nodes time to call.
	MayBeACopy bool
	// MustHear are nodes that have shown this one's folder to be from before they were added.
	MustHear []format.NodeID
	// IsLeftBehind, if set, reports whether a node runs on data from before this log was seeded. It must not wait or call the Log.
	IsLeftBehind func(format.NodeID) bool
	// IsCutOff is the same for a node that runs, and has no leader.
	IsCutOff func(format.NodeID) bool
	// AwaitsIntroductions has a survey give such nodes time to call: see Status.Surveyed.
	AwaitsIntroductions bool
	// SaveVoters is called when the voters change, before the change is written to Dir, and again once it is committed.
	SaveVoters func(last []format.NodeID, committed CommittedVoters) error

	// Digest sums up the Machine's state in up to 64 bytes. It is called between two
	// Applies, and must not wait or call the Log. Without it, states are not compared.
	Digest func() []byte
	// SetTerm is called before each Apply with the term of its entry. The Machine stores that with the
	// effect of that Apply, also in snapshots, and Term returns it, or 0 if it is not known.
	// A rebuild needs that to tell which log goes on from a state: see Tail.
	SetTerm func(term uint64)
	Term    func() uint64

	// Unpack is called before the Apply of an entry that has parcels, and the Machine's Durable must not pass that entry
	// before they are durable. It is also called for entries that are skipped, and SyncParcels then makes all durable.
	Unpack      func(Delivery)
	SyncParcels func() error

	relayFrom int  // tests lower it
	host      host // the simulation replaces it
}

// Status is a node's view of the log.
type Status struct {
	Leader    format.NodeID
	HasLeader bool
	Voter     bool
	Ready     bool // caught up since its start, and in touch with a leader
	Stopped   bool // for good: only a restart brings it back
	DiskFails bool // a write has failed, or hangs
	Surveyed  bool // it is about to vote, as no voter that it knows of has a newer history than it has heard of
	Term      uint64
	Commit    uint64
	Applied   uint64
	Voters    []format.NodeID // shared: do not modify
	Trouble   string          // for an operator: what the node waits for, if anything
}

const (
	serviceControl  wire.Service = "forkguard-order-control/15"
	serviceBulk     wire.Service = "forkguard-order-bulk/10"
	serviceFeed     wire.Service = "forkguard-order-feed/10"
	serviceRelay    wire.Service = "forkguard-order-relay/9"
	serviceSnapshot wire.Service = "forkguard-order-snapshot/9"
)

// Services are those whose connections Serve takes.
var Services = []wire.Service{serviceControl, serviceBulk, serviceFeed, serviceRelay, serviceSnapshot}

// A Log is one node's replica.
type Log struct {
	hasUnpacked atomic.Bool // any parcel

	slowerPace atomic.Int64 // see SlowPace

	cfg     Config
	host    host
	ctx     context.Context // ends when the log stops
	stop    context.CancelFunc
	running sync.WaitGroup
	changed signal
	status  atomic.Pointer[Status]
	disk    *disk

	mu      sync.Mutex
	raft    *raft.RawNode
	entries *entries
	hard    hardState
	voters  voterSet     // as of the commit index
	joint   *jointConfig // the change after that, if any
	ticks   int          // the clock of timeouts, which stands while the process does
	closing bool
	refusal string // why it has stopped by itself, if it has

	members    []format.Node
	membersSet bool   // SetMembers has been called
	given      Roster // by that call
	heard      Roster // the best that a peer has sent
	peers      map[format.NodeID]*peer
	unpushed   []*link // see sendAtUnlock

	leader            leadership
	acked             position // the last one acknowledged since the leader's heartbeat
	synced            position // the last one acknowledged at all
	announced         position // the last one that the followers were told of
	fastElectionTicks int      // ticks left in which to campaign without a timeout
	elections         int      // in how many it has voted since it last knew a leader
	resigned          int      // how often it has given up the lead since the last commit
	restUntil         int      // the tick before which it does not campaign

	election fastElection
	batch    batch
	pacer    pacer
	rejoin   rejoin
	machine  machineProgress
	audit    audit
	delay    delayMeter
	feeds    map[*feed]bool // those that this node serves
	source   *feedSource    // the feed that it follows, if any

	relayIndex     int           // how many relays have failed it
	relayAllowance time.Duration // how late a relay may be, beyond slowMargin
}

// Open starts the replica in cfg.Dir. It joins the others once SetMembers has
// been called.
func Open(cfg Config) (*Log, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.Meters = cmp.Or(cfg.Meters, new(Meters))
	cfg.Keep = cmp.Or(cfg.Keep, heap.Buffer(128<<20, 16<<20))
	cfg.ReplaceAfter = cmp.Or(cfg.ReplaceAfter, 10*time.Second)
	cfg.relayFrom = cmp.Or(cfg.relayFrom, relayFrom)
	if cfg.host == nil {
		cfg.host = realHost{cfg.Endpoint}
	}
	founding := foundingVoters(cfg.Founders)
	if len(founding.ids) == 0 {
		return nil, errors.New("the log needs at least one active founder")
	}
	durable := cfg.Machine.Durable()
	now := cfg.host.now()
	l := &Log{
		cfg:     cfg,
		host:    cfg.host,
		changed: newSignal(),
		entries: &entries{base: snapshotMeta{voters: founding}},
		peers:   map[format.NodeID]*peer{},
		feeds:   map[*feed]bool{},
		rejoin:  rejoin{bootID: cfg.host.random() | 1, voters: cfg.CommittedVoters.set()},
		machine: machineProgress{applied: durable, durable: durable, broken: cfg.Partial, wake: newSignal()},
		audit:   audit{started: durable},
		delay:   delayMeter{started: now, lastTick: now, windowBegan: now},
	}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.status.Store(&Status{})
	if err := l.load(); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.unlock()
	l.learnMembers(cfg.Founders)
	l.startRaft()
	if cfg.Refusal != "" {
		l.refuse(cfg.Refusal)
	}
	l.pacer = l.host.newPacer(func() {
		l.mu.Lock()
		defer l.unlock() // which makes the entry
	})
	l.host.spawn(&l.running, l.writeLoop)
	l.host.spawn(&l.running, l.applyLoop)
	l.host.spawn(&l.running, func() { l.every(tickInterval, l.tick) })
	l.host.spawn(&l.running, func() { l.every(compactInterval, l.compact) })
	return l, nil
}

// Serve handles a connection for one of Services, and returns when it ends.
func (l *Log) Serve(conn *wire.Conn) {
	l.serve(conn, handshake{conn.Peer, conn.Service, conn.Number, conn.Trust})
}

// handshake is what the handshake has told of an incoming connection.
type handshake struct {
	key     format.PublicKey
	service wire.Service
	number  uint64 // see wire.Conn
	trust   func() // lifts the limits that are for strangers
}

func (l *Log) serve(conn connection, from handshake) {
	defer conn.Close()
	p := l.admit(from.key)
	if p == nil {
		return
	}
	defer l.running.Done()
	from.trust()
	defer l.host.afterDone(l.ctx, func() { conn.Close() })()
	var err error
	switch from.service {
	case serviceControl:
		err = l.serveLink(p, &p.control, conn, from.number)
	case serviceBulk:
		err = l.serveLink(p, &p.bulk, conn, from.number)
	case serviceFeed:
		err = l.serveFeed(p, conn)
	case serviceRelay:
		err = l.serveRelay(p, conn)
	case serviceSnapshot:
		err = l.serveSnapshot(p, conn)
	}
	l.cfg.Logger.Debug("a connection ended", "peer", p.id, "service", from.service, "why", err)
}

// admit returns the member who holds key, and counts its handler as running.
func (l *Log) admit(key format.PublicKey) *peer {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.members {
		if n.Key == key && l.isPeer(n) && l.ctx.Err() == nil {
			l.running.Add(1)
			return l.peers[n.ID]
		}
	}
	return nil
}

// Status returns the node's present view.
func (l *Log) Status() Status { return *l.status.Load() }

// Changed is signalled when the leader, the term, Ready or Heard changes. It is for
// one receiver.
func (l *Log) Changed() <-chan struct{} { return l.changed }

func (l *Log) publishStatus() {
	l.noteLevel()
	s := Status{
		Leader:    l.leader.id,
		HasLeader: l.leader.known,
		Voter:     l.rejoin.trusted && l.voters.has(l.cfg.Self),
		Ready:     l.leader.known && l.caughtUp() && l.rejoin.level.isReached && !l.audit.owed && !l.disk.failing && l.ctx.Err() == nil,
		Stopped:   l.refusal != "",
		DiskFails: l.disk.failing,
		Surveyed:  l.rejoin.surveyed > 0 && !l.rejoin.trusted && !l.leader.known,
		Term:      l.leader.term,
		Commit:    l.hard.commit,
		Applied:   l.machine.applied,
		Voters:    l.voters.ids,
		Trouble:   l.trouble(),
	}
	if s.Ready && !l.heard.Current { // it may be from a history that was given up
		l.heard = Roster{}
	}
	old := l.status.Load()
	news := s.Leader != old.Leader || s.HasLeader != old.HasLeader || s.Term != old.Term || s.Ready != old.Ready
	if news || s.Stopped != old.Stopped || s.Surveyed != old.Surveyed || s.Commit != old.Commit || s.Applied != old.Applied || s.Voter != old.Voter || s.Trouble != old.Trouble || !slices.Equal(s.Voters, old.Voters) {
		l.status.Store(new(s))
	}
	if news {
		l.changed.raise()
	}
}

func (l *Log) trouble() string {
	switch {
	case l.refusal != "":
		return l.refusal
	case l.disk.failing:
		return "it cannot write to its disk: see its log"
	case l.leading():
		return l.audit.dispute
	case l.leader.known:
		return ""
	}
	why := "it knows of no leader: most of the voters must be up, and reach each other"
	if l.lacksState() {
		why = "it has no ledger that its log goes on from, and takes one only from a leader (see ForkguardNoLeader in docs/operating.md)"
	}
	return cmp.Or(l.rejoin.wrongID, l.rejoin.waiting, why)
}

// refuse stops the log for good, and has its Status say why.
func (l *Log) refuse(why string) {
	l.refusal = cmp.Or(l.refusal, why)
	l.leader.known = false
	l.stop()
}

// Close hands the leadership over, if this node has it, and stops. The Machine
// is not called after Close has returned.
func (l *Log) Close() error {
	l.leave()
	return l.halt()
}

// leave stops the log in good order, without waiting for its goroutines.
func (l *Log) leave() {
	l.mu.Lock()
	lastTick := l.ticks + electionTicks + 2*hungTicks // however much longer than a millisecond each sleep takes
	l.mu.Unlock()
	handing := false
	var patience time.Duration
	for waited := time.Duration(0); waited <= patience; waited += time.Millisecond {
		l.mu.Lock()
		// An election and the successor's first entry take several syncs, one after another.
		// The first of them may show the disk to be slower than was known.
		patience = max(patience, time.Duration(electionTicks+8*min(l.disk.syncTicks, hungTicks/4))*tickInterval)
		l.closing = true
		leaving := l.leading() && l.transferLeadership()
		// Its successor may need its vote, and then its farewell.
		handing = leaving || handing && !l.endsInLeaderTerm()
		late := l.ticks > lastTick
		l.unlock()
		if !handing || late {
			break
		}
		l.host.sleep(context.Background(), time.Millisecond)
	}
	l.sendShutdownNotice()
}

func (l *Log) halt() error {
	l.mu.Lock()
	l.stop()
	l.pacer.Close()
	l.unlock()
	l.running.Wait()
	return l.disk.close()
}

func (l *Log) every(interval time.Duration, do func()) {
	for l.sleep(interval) {
		do()
	}
}

// sleep reports whether the log still runs after d.
func (l *Log) sleep(d time.Duration) bool {
	l.host.sleep(l.ctx, d)
	return l.ctx.Err() == nil
}

// await reports whether the log still runs once s is raised.
func (l *Log) await(s signal) bool {
	l.host.await(l.ctx, s)
	return l.ctx.Err() == nil
}

// A signal wakes one goroutine, without making the waker wait.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
