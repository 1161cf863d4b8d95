package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/census"
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/gc"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

const (
	// Each epoch costs every node and follower the same however little is in it.
	pace            = 1300 * time.Microsecond
	checkpointEvery = 2 * time.Second
	// Applying waits for a checkpoint rather than hold more than this in memory.
	maxBacklog = 400_000
)

// A replica is the state machine that the log drives.
type replica struct {
	logCut             logCut
	node               *Node
	log                atomic.Pointer[raftlog.Log]
	current            atomic.Pointer[ledgerServices]
	damaged            chan error
	hurry              chan struct{}   // asks for a checkpoint
	open               context.Context // ends when the replica begins to close
	stop               context.CancelFunc
	running            sync.WaitGroup
	close              func() error
	markers            markers
	generations        *generations
	awaitingCheckpoint atomic.Bool           // applying waits for a checkpoint
	stalled            atomic.Pointer[error] // why that checkpoint has failed, if it has

	catchingUp  atomic.Bool // the ledger is on its way to a target
	cannotErase atomic.Bool // the last attempt to erase purged contents has failed
	lacksRoom   atomic.Bool // the last attempt to fetch anything has found the disk too full

	// ledgerInUse is held, shared, by whatever works on the ledger in the background.
	ledgerInUse sync.RWMutex
	// membersMu is held to pass on the members, and while the log opens: it starts
	// to apply entries before it can be told of them.
	membersMu sync.Mutex
}

// ledgerServices are a ledger and all that works on it. They stop while it catches up, and are then replaced.
type ledgerServices struct {
	ledger    *ledger.Ledger
	frontend  *frontend.Frontend
	collector *gc.Collector
	zones     *zoneWatch
	running   context.Context // ends at stop
	stop      func()          // leaves the ledger open
	close     func() error
	// reading is held, shared, by those who look at the ledger and whom close does not otherwise wait for.
	reading *sync.RWMutex
	// announcing is held while the frontend is told of an entry.
	announcing *sync.Mutex
}

func (n *Node) openReplica() (*replica, error) {
	if err := n.tidyLedgers(); err != nil {
		return nil, err
	}
	r := &replica{node: n, damaged: make(chan error, 1), hurry: make(chan struct{}, 1)}
	r.open, r.stop = context.WithCancel(context.Background())
	r.close = sync.OnceValue(r.shutDown)
	r.markers = markers{propose: r.Propose, proposed: map[marker]*markerRound{}}
	if err := r.openLedger(); err != nil {
		return nil, err
	}
	r.generations = n.openGenerations()
	r.membersMu.Lock()
	log, err := raftlog.Open(raftlog.Config{
		Dir: n.path("log"), Self: n.self, Founders: n.genesis.Amendment.Nodes, Endpoint: n.endpoint,
		Machine: r, Logger: n.config.Logger, Meters: &n.logMeters, Pace: pace,
		Digest: r.digest, Keep: n.config.keep, Refusal: n.refusal(), Failed: n.fail, Partial: r.current.Load().ledger.History.Partial(),
		SetTerm:    func(term uint64) { r.current.Load().ledger.History.SetTerm(term) },
		Term:       func() uint64 { return r.current.Load().ledger.History.Term() },
		LastVoters: n.membership.lastVoters(), CommittedVoters: n.membership.committedVoters(n.cluster.ID), MayHaveRun: n.membership.mayHaveRun(),
		MayBeACopy: n.membership.mayBeACopy, MustHear: n.membership.mustHear(), AwaitsIntroductions: true, IsLeftBehind: n.hasLeftBehind, IsCutOff: n.blocks.IsCutOff,
		SaveVoters: func(last []format.NodeID, committed raftlog.CommittedVoters) error {
			return n.membership.saveVotersOf(n.cluster.ID, last, committed)
		},
		Unpack: n.keepBlocks, SyncParcels: n.blocks.Sync,
	})
	r.log.Store(log)
	r.membersMu.Unlock()
	if err != nil {
		return nil, errors.Join(err, r.current.Load().close())
	}
	r.countGeneration()
	r.membersChanged()
	r.running.Go(r.checkpointLoop)
	r.running.Go(r.watchLeader)
	r.running.Go(r.eraseLoop)
	return r, nil
}

// openLedger opens the node's ledger, or one in its place if it is too damaged, and serves from that.
func (r *replica) openLedger() error {
	n := r.node
	open := func() (*ledger.Ledger, error) {
		o := store.Options{Dir: n.path(ledgerFolder), Logger: n.config.Logger, Closing: r.open.Done(), KnownDamaged: n.damaged.Load(), Upgrade: true, Blocks: r.coldBlock}
		o.TreeMemory = n.config.TreeCache
		o.HasRoomForSpares = n.hasRoomForSpares
		o.OnDiskFull = r.noteDiskFull
		o.MayWaitToOpen = n.mayWaitToStart
		return ledger.Open(o, &n.genesis)
	}
	l, err := n.openDespiteReadErrors(open)
	if errors.Is(err, store.ErrDamaged) {
		if err = r.setAsideUnopened(err); err == nil {
			l, err = open()
		}
	}
	if err == nil {
		r.serve(l)
	}
	return err
}

// serve starts the services of a ledger.
func (r *replica) serve(l *ledger.Ledger) {
	n := r.node
	counting := census.New(census.Config{
		Blocks: n.blocks, CatchUp: r.markers.catchUp, Logger: n.config.Logger,
		Leads: func() bool { s := r.Status(); return s.Ready && s.Leader },
	})
	zones := &zoneWatch{
		self: n.self, voters: r.voters, leftOut: n.membership.leftOut, propose: r.Propose, sync: r.syncLog,
		nodes:  func() []format.Node { return l.History.Tip().State.Policy.Nodes },
		newest: l.History.Durable(), synced: map[format.NodeID]uint64{}, changed: make(chan struct{}),
	}
	f := frontend.New(frontend.Config{
		Self: n.self, Key: n.key, Ledger: l, Log: r, Blocks: n.blocks, Census: counting, Logger: n.config.Logger,
		Clock:      n.config.Clock,
		Meters:     &n.meters,
		TreeMemory: n.config.TreeMemory,
		CatchUp:    r.markers.catchUp,
		Broadcast:  func(news frontend.PeerMsg) { n.mesh.Send(codec.Encode(&news), news.Urgent) },
		Condition:  func() (bool, bool, string) { s := n.Stats(); return s.Drained(), s.cannotDrain(), s.Trouble() },
		Swept:      func() uint64 { return r.current.Load().collector.Swept() },
		CutLog:     r.cutExpiredLog,
		Disk:       n.allDisks,
		WithBlocks: n.withBlocks,
		Zones:      zones,
	})
	ctx, stop := context.WithCancel(context.Background())
	var collecting sync.WaitGroup
	ages := &gc.AgeTracker{
		Self: n.self, Ledger: l, Propose: r.Propose, File: n.path("ages"), Clock: n.config.Clock, Logger: n.config.Logger,
	}
	collecting.Go(func() { ages.Run(ctx) })
	collector := &gc.Collector{
		Ready: func() bool { return r.Status().Ready },
		Ages:  ages, Clock: n.config.Clock, Hurry: r.hurryCheckpoint,
		LastRoundFile: n.path("collected"), SweptFile: n.path(sweptFile),
		Ledger: l, Blocks: &sweeper{Store: n.blocks, node: n}, Propose: r.Propose, Barrier: f.Barrier, Logger: n.config.Logger,
	}
	collecting.Go(func() { collector.Run(ctx) })
	cooler := &gc.Cooler{
		Self: n.self, Ledger: l, Store: n.blocks.PutWhole, Propose: r.Propose, Barrier: f.Barrier, Logger: n.config.Logger,
		Vouched: func() uint64 { return f.Stats().Vouched }, WarmFor: cmp.Or(n.config.WarmFor, gc.DefaultWarmFor),
	}
	collecting.Go(func() { cooler.Run(ctx) })
	collecting.Go(func() { counting.Run(ctx, collector) })
	collecting.Go(func() { r.backfill(ctx, l) })
	collecting.Go(func() { zones.run(ctx) })
	s := &ledgerServices{ledger: l, frontend: f, collector: collector, zones: zones, running: ctx, reading: new(sync.RWMutex), announcing: new(sync.Mutex)}
	s.stop = sync.OnceFunc(func() {
		stop()
		s.announce(false, func() {})
		f.Close()
		collecting.Wait()
		s.reading.Lock()
		defer s.reading.Unlock() // those who come later find the frontend closed
	})
	s.close = sync.OnceValue(func() error {
		s.stop()
		return l.Close()
	})
	r.current.Store(s)
}

func (r *replica) membersChanged() {
	r.membersMu.Lock()
	defer r.membersMu.Unlock()
	log := r.log.Load()
	caughtUp := log.Status().Ready // first, so that the policy is at least as new
	policy := r.current.Load().ledger.History.Tip().State.Policy
	log.SetMembers(r.node.setMembers(policy, caughtUp))
}

// Propose and Status are the front's view of the log.
func (r *replica) Propose(item []byte) error {
	// A ledger that has halted may have answered the frontend's checks as if a part of the tree were empty.
	if log := r.log.Load(); log != nil && !r.current.Load().ledger.Tree.Halted() {
		return log.Propose(item)
	}
	return raftlog.ErrBusy
}

func (r *replica) voters() []format.NodeID {
	if log := r.log.Load(); log != nil {
		return log.Status().Voters
	}
	return nil
}

func (r *replica) syncLog(ctx context.Context) error {
	log, synced := r.log.Load(), make(chan struct{})
	if log == nil {
		return raftlog.ErrBusy
	}
	log.Sync(func() { close(synced) })
	select {
	case <-synced:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *replica) Status() frontend.LogStatus {
	log := r.log.Load()
	if log == nil {
		return frontend.LogStatus{}
	}
	s := log.Status()
	status := frontend.LogStatus{Ready: s.Ready, Leader: s.HasLeader && s.Leader == r.node.self, Voter: s.Voter}
	isStuck := r.stalled.Load() != nil || r.current.Load().ledger.Tree.Halted()
	if isStuck || r.node.hasWorkingRival() || r.awaitingCheckpoint.Load() && r.node.blocks.Stats().Full {
		status.Ready = false // so that its clients go elsewhere
	}
	if s.HasLeader {
		status.LeaderTerm = s.Term
	}
	return status
}

// awaitCheckpoint holds up applying for as long as the disk is full, or fails.
func (r *replica) awaitCheckpoint(l *ledger.Ledger) {
	r.awaitingCheckpoint.Store(true)
	defer r.awaitingCheckpoint.Store(false)
	defer r.stalled.Store(nil)
	for {
		err := r.checkpoint()
		if err == nil {
			return
		}
		r.stalled.Store(&err)
		select {
		case <-r.open.Done():
			return
		case <-l.Store.Failed():
			return
		case <-time.After(checkpointEvery):
		}
	}
}

func (r *replica) digest() []byte {
	l := r.current.Load().ledger
	if l.Tree.Halted() { // so it has passed over entries
		return nil
	}
	head := l.History.Head(l.History.Tip().Size())
	return codec.Encode(&head)
}

func (r *replica) Durable() uint64 { return r.current.Load().ledger.History.Durable() }

// withLedger keeps the ledger open while use runs, which must end once r.open has.
func (r *replica) withLedger(use func(*ledger.Ledger) error) error {
	r.ledgerInUse.RLock()
	defer r.ledgerInUse.RUnlock()
	b := r.current.Load()
	if b.frontend.Closed() {
		return errors.New("the ledger is closed")
	}
	return use(b.ledger)
}

// backup writes all of the ledger, which holds all that was committed before the call.
func (r *replica) backup(w io.Writer) error {
	if _, err := r.current.Load().frontend.Barrier(); err != nil {
		return err
	}
	if err := r.checkpoint(); err != nil {
		return err
	}
	return r.withLedger(func(l *ledger.Ledger) error { return l.Store.Snapshot(w) })
}

func (r *replica) checkpoint() error {
	r.ledgerInUse.RLock()
	defer r.ledgerInUse.RUnlock()
	b := r.current.Load()
	if b.frontend.Closed() {
		return nil
	}
	err := roomFor(b.ledger.History.Backlog(), r.node.config.DataDir)
	if err == nil {
		began, before := time.Now(), b.ledger.History.Durable()
		err = b.ledger.Saver.Checkpoint(r.node.blocks.Sync)
		if b.ledger.History.Durable() != before {
			r.node.meters.Checkpoint.Since(began)
		}
	}
	if err != nil {
		r.node.config.Logger.Error("cannot write a checkpoint", "error", err)
	}
	return err
}

// roomFor leaves the last of the disk to the log. A checkpoint can wait, as the
// log still holds all that it would write.
func roomFor(backlog int, dir string) error {
	usage, err := vfs.Default.GetDiskUsage(dir)
	if err == nil && backlog > 0 && usage.AvailBytes < 1<<20+256*uint64(backlog) {
		return syscall.ENOSPC
	}
	return nil
}

func (r *replica) checkpointLoop() {
	// Nodes that start together must not all keep their disks busy at once.
	pause := func() time.Duration { return checkpointEvery/2 + rand.N(checkpointEvery) }
	ticker := time.NewTicker(pause())
	defer ticker.Stop()
	for {
		l := r.current.Load().ledger
		select {
		case <-r.open.Done():
			return
		case <-l.Store.Failed():
			r.damaged <- l.Store.Err()
			return
		case <-ticker.C:
			ticker.Reset(pause())
			r.checkpoint()
			r.node.membership.retry()
			r.countGeneration()
		case <-r.hurry:
			r.checkpoint()
		}
	}
}

func (r *replica) hurryCheckpoint() {
	select {
	case r.hurry <- struct{}{}:
	default:
	}
}

// watchLeader tells the front of a new leader at once, and all parts of the addresses that the log has heard of.
func (r *replica) watchLeader() {
	for {
		select {
		case <-r.open.Done():
			return
		case <-r.log.Load().Changed():
			isReady, heard := r.log.Load().Status().Ready, r.log.Load().Heard()
			if r.node.membership.hear(heard) || isReady && r.node.membership.unconfirmed() {
				r.membersChanged()
			}
			r.current.Load().frontend.Tick()
		}
	}
}

func (r *replica) shutDown() error {
	r.stop() // first, as the log waits for an Apply that may wait for the disk
	err := r.log.Load().Close()
	r.running.Wait()
	err = errors.Join(err, r.checkpoint())
	r.ledgerInUse.Lock()
	defer r.ledgerInUse.Unlock()
	return errors.Join(err, r.current.Load().close())
}
