// Package node is the server. It joins the parts: raftlog (the replicated log),
// ledger (the state and its history), blocks, frontend (the clients' door) and
// mesh (vouches and loads between nodes).
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/mesh"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/server/supply"
	"forkguard.dev/forkguard/internal/sys/heap"
	"forkguard.dev/forkguard/internal/sys/release"
)

// Config describes a node.
type Config struct {
	KeyFile, DataDir string
	Disks            []string // folders on further disks, for the blocks
	Genesis          []byte
	Listener         net.Listener // the node closes it
	Dial             wire.DialFunc
	// Join lists the cluster's nodes, this one among them, if it was enrolled
	// after the genesis, or must be told where the others are now. See membership.
	Join []format.Node
	// FailureZone, if set, is where the operator says that the node stands. See zoneTrouble.
	FailureZone format.FailureZone
	// S3, if set, keeps the blocks in an object store.
	// serve.Config says when to set it.
	S3     *blocks.S3Config
	Logger *slog.Logger
	// TreeMemory is how many bytes the tree may take. The default is that of heap.NodeBudget.
	TreeMemory int
	// WarmFor is how long history stays in every ledger, before it moves to the block store. The default is gc.DefaultWarmFor.
	WarmFor time.Duration
	// TreeCache is how many of those it aims to take: the rest of it is read from disk. The default is all.
	TreeCache int
	// Clock replaces time.Now as the calendar.
	Clock func() time.Time
	// Stopping, if set, lets Start wait for room to open the ledger, until it is closed.
	Stopping <-chan struct{}
	// SpareAmendments are those of a ledger.Fetch.
	SpareAmendments iter.Seq[format.Amendment]

	keep            int    // as in raftlog.Config; tests lower it
	backfillReserve uint64 // tests raise it
}

// A Node is a running server.
type Node struct {
	config     Config
	key        format.PrivateKey
	self       format.NodeID
	genesis    format.Genesis
	endpoint   *wire.Endpoint
	members    atomic.Pointer[[]format.Node]
	membership *membership
	cluster    rebuild.Cluster // that its data is from
	frozen     atomic.Bool     // its log is stopped until it starts again
	// toldPolicy says that the parts have been given the nodes of a ledger that had caught up.
	toldPolicy atomic.Bool
	// foreigner is the last member that called in the name of another file system or cluster.
	foreigner atomic.Pointer[foreigner]
	// rivalHeard is when a member last said that it works in a cluster which neither replaces this one nor was replaced by it.
	rivalHeard atomic.Pointer[time.Time]
	// foreignersLogged has, for each message about one, when it was last true.
	foreignersLogged sync.Map
	// leftBehindCalled has, by id, when each member last called from a cluster that this one has replaced.
	leftBehindCalled sync.Map
	// proposals has, by key, each member's last proposal: see hearKin.
	proposals sync.Map

	meters    frontend.Meters
	logMeters raftlog.Meters
	blocks    *blocks.Store
	mesh      *mesh.Mesh
	peerConns sync.Map // of *wire.Conn: see servePeer
	// The replica is replaced if its ledger turns out to be damaged.
	replica atomic.Pointer[replica]

	// damaged says that the ledger has shown damage, and no successor could be made yet.
	damaged           atomic.Bool
	shelf             shelf
	editingOldLogs    sync.Mutex
	supply            supply.Client
	historyHandedOver atomic.Bool // see watchHandOver

	hungUp     chan format.NodeID // peers that may not know this node
	strays     chan format.NodeID // nodes that may be in another cluster
	introduced chan introduction

	listening sync.Once
	open      context.Context // ends when the node closes
	stop      context.CancelFunc
	running   sync.WaitGroup
	failed    chan error // with room for watch and for fail
	failOnce  sync.Once
}

// Start opens a node's data and serves until Close.
func Start(c Config) (_ *Node, err error) {
	defer func() {
		if err != nil {
			c.Listener.Close()
		}
	}()
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.TreeMemory = cmp.Or(c.TreeMemory, heap.NodeBudget().Tree)
	if c.TreeCache == 0 || c.TreeMemory > 0 && c.TreeCache > c.TreeMemory {
		c.TreeCache = c.TreeMemory
	}
	if c.Clock == nil {
		c.Clock = time.Now
	}
	n := &Node{config: c, failed: make(chan error, 2)}
	n.shelf = shelf{dir: c.DataDir, logger: c.Logger, blocks: n.ownColdBlock}
	n.hungUp = make(chan format.NodeID, 16)
	n.strays = make(chan format.NodeID, 64)
	n.introduced = make(chan introduction, 1)
	if err := backup.CheckRestored(c.DataDir); err != nil {
		return nil, err
	}
	if err := n.identify(); err != nil {
		return nil, err
	}
	if n.membership.firstRun && n.membership.mayHaveRun() && !n.has(ledgerFolder) {
		c.Logger.Warn("this node may have lost its data and its membership, so it waits for nodes that have the history; unless the genesis lists them, give it a join line. " +
			"If the file system has never run at all, give this node 'forkguard node begin'")
	}
	n.blocks, err = blocks.Open(blocks.Config{
		Dir: n.path("blocks"), Disks: c.Disks, Key: n.key.Public(), Self: n.self, Endpoint: n.endpoint, S3: c.S3, Logger: c.Logger,
		RanBefore:      !n.membership.firstRun || n.membership.mayHaveRun(),
		Added:          int(n.self) >= len(n.genesis.Amendment.Nodes),
		CutOff:         func() bool { r := n.replica.Load(); return r == nil || !r.Status().Ready },
		IndexMemory:    c.TreeMemory / heap.TreePerIndex,
		History:        history{n},
		Cluster:        uint64(n.cluster.ID),
		Origin:         disks.Origin(n.cluster.Origin),
		TakenOver:      takenOver(c.DataDir),
		MembersInDoubt: func() bool { return !n.toldPolicy.Load() },
		Voters:         n.voters,
		CatchUp:        func() error { return n.Frontend().Freshen() },
		Pressure:       n.pressure,
	})
	if err != nil {
		return nil, err
	}
	if n.openGenerations().wentBack {
		n.blocks.NoteWentBack()
	}
	n.salvageOldLogs()
	n.mesh = &mesh.Mesh{Self: n.self, Endpoint: n.endpoint, Receive: n.receivePeerMsg, InitialMessages: n.initialPeerMsgs, PeerLost: n.lost}
	ctx, stop := context.WithCancel(context.Background())
	n.open = ctx
	n.stop = stop
	r, err := n.openReplica()
	if err != nil {
		stop()
		n.shelf.close()
		n.mesh.Close()
		return nil, errors.Join(err, n.blocks.Close())
	}
	n.replica.Store(r)

	n.listen()
	n.running.Go(func() { n.watch(ctx) })
	n.running.Go(func() { n.watchHandOver(ctx) })
	n.running.Go(func() { n.introduceAll(ctx) })
	if n.cluster.ID != 0 {
		n.running.Go(func() { n.announceAll(ctx) })
	}
	if n.isLeftBehind() {
		c.Logger.Error(n.refusal())
	}
	return n, nil
}

// listen begins to take connections, unless that has begun.
func (n *Node) listen() {
	services := slices.Concat(frontend.Services, raftlog.Services, blocks.Services, []wire.Service{wire.Versions, mesh.Service, backup.Service, supply.Service, introductionService, announceService, rebuild.Service})
	n.listening.Do(func() {
		n.running.Go(func() { n.endpoint.ServeUntrusted(n.open, n.config.Listener, services, n.serve) })
	})
}

func (n *Node) path(name string) string { return filepath.Join(n.config.DataDir, name) }

func (n *Node) has(name string) bool { return n.shelf.has(name) }

// identify finds this node among those that it has been told of.
func (n *Node) identify() (err error) {
	if n.key, err = ReadKey(n.config.KeyFile); err != nil {
		return err
	}
	if err := codec.Decode(n.config.Genesis, &n.genesis); err != nil {
		return fmt.Errorf("the genesis: %w", err)
	}
	n.membership, err = openMembership(filepath.Dir(n.config.KeyFile), &n.genesis, n.config.Join)
	if err != nil {
		return err
	}
	if err := n.reseed(); err != nil {
		return err
	}
	if err := n.readCluster(); err != nil {
		return err
	}
	known := n.membership.nodes()
	i := slices.IndexFunc(known, func(m format.Node) bool { return m.Key == n.key.Public() })
	if i < 0 {
		return errors.New("this node's key is neither in the genesis nor in the list of nodes to join")
	}
	n.self = known[i].ID
	if int(n.self) < len(n.genesis.Amendment.Nodes) {
		n.membership.distrustCopy()
	}
	if err := n.membership.checkJoin(known[i]); err != nil {
		return err
	}
	n.endpoint = wire.NewEndpoint(n.key, n.config.Dial)
	n.endpoint.Realm = realm(n.membership.fs(), n.cluster.ID)
	n.supply.Endpoint = n.endpoint
	n.members.Store(&known)
	return nil
}

// setMembers passes on the newest nodes that are known, now that the ledger has the given
// policy. It returns what the log's SetMembers takes.
func (n *Node) setMembers(policy *state.Policy, caughtUp bool) (forLog []format.Node, asOf uint64) {
	err := n.membership.update(policy, caughtUp)
	if caughtUp {
		err = errors.Join(err, n.membership.noteWorking(n.cluster))
	}
	if err != nil {
		n.config.Logger.Error("cannot record the list of nodes", "error", err)
	}
	nodes, asOf := n.membership.roster()
	before := *n.members.Swap(&nodes)
	n.shutOutRemoved(before)
	n.blocks.SetMembers(nodes)
	n.blocks.SetPurged(policy.IsPurged)
	n.mesh.SetMembers(nodes)
	if caughtUp {
		n.toldPolicy.Store(true)
	}
	// The log forgets no node. After a rollback it may know some that the policy does not.
	forLog = slices.Clone(nodes)
	for _, m := range before[min(len(before), len(nodes)):] {
		m.State = format.NodeRemoved
		forLog = append(forLog, m)
	}
	return forLog, asOf
}

func (n *Node) voters() []format.NodeID {
	if r := n.replica.Load(); r != nil {
		return r.voters()
	}
	return nil
}

// Frontend returns the door that clients come in by. A snapshot replaces it.
func (n *Node) Frontend() *frontend.Frontend {
	if r := n.replica.Load(); r != nil {
		return r.current.Load().frontend
	}
	return nil
}

func (n *Node) sendBackup(conn *wire.Conn) {
	r := n.replica.Load()
	defer context.AfterFunc(r.open, func() { conn.Close() })()
	if err := backup.Serve(conn, r.backup); err != nil {
		n.config.Logger.Warn("could not send a backup", "error", err)
	} else {
		n.config.Logger.Info("sent a backup")
	}
}

func (n *Node) serve(conn *wire.Conn) {
	if n.replica.Load() == nil {
		n.serveWithoutLedger(conn)
		return
	}
	if n.isForeign(conn) {
		return
	}
	isNode := n.isMember(conn.Peer)
	if isNode {
		conn.Trust()
	}
	if isNode && conn.Realm == n.endpoint.Realm {
		n.membership.noteCall(conn.Peer)
		n.proposals.Store(conn.Peer, proposal{id: n.cluster.ID})
	}
	switch {
	case slices.Contains(frontend.Services, conn.Service):
		n.Frontend().Serve(conn)
	case slices.Contains(raftlog.Services, conn.Service):
		n.replica.Load().log.Load().Serve(conn)
	case conn.Service == wire.Versions:
		wire.ServeOneRPC(conn, func(wire.Kind, []byte) (codec.Value, error) {
			return &wire.Version{Release: release.Version(), Protocol: wire.Protocol()}, nil
		})
	case conn.Service == backup.Service:
		if isNode {
			n.servePeer(conn, n.sendBackup)
		}
	case conn.Service == supply.Service:
		if isNode {
			n.servePeer(conn, n.serveSupply)
		}
	case conn.Service == introductionService:
		if !isNode {
			n.hearIntroduction(conn)
		}
	case conn.Service == announceService:
		if isNode {
			n.hearAnnouncement(conn)
		}
	case conn.Service == rebuild.Service:
		if isNode {
			n.serveRebuild(conn)
		}
	case n.isLeftBehind(): // a block that it took would count as a copy
	case isNode && conn.Service == mesh.Service:
		n.servePeer(conn, n.mesh.Serve)
	case isNode:
		n.servePeer(conn, n.blocks.Serve)
	case conn.Service != mesh.Service:
		if guest, err := n.Frontend().Admit(conn); err == nil {
			defer guest.Leave()
			n.blocks.ServeUser(conn, blocks.User{ID: guest.User, ReadOnly: !guest.MayUpload()})
		}
	}
}

func (n *Node) receivePeerMsg(message []byte) {
	var news frontend.PeerMsg
	switch {
	case codec.Decode(message, &news) != nil:
	case news.Vouch != nil:
		n.Frontend().ReceiveVouch(*news.Vouch)
	case news.Load != nil:
		n.Frontend().ReceiveLoad(*news.Load)
	case news.Latency != nil:
		n.Frontend().ReceiveLatency(*news.Latency)
	case news.Recall != nil:
		n.Frontend().ReceiveRecall(news.Recall)
	case news.Lag != nil:
		n.Frontend().HearLag(*news.Lag)
	case news.Checking != nil:
		n.Frontend().HearChecking(*news.Checking)
	case news.Countersign != nil:
		n.Frontend().ReceiveCountersign(news.Countersign.Size)
	case news.Yield != nil:
		n.Frontend().ReceiveYield(news.Yield.Device)
	}
}

func (n *Node) lost(peer format.NodeID) {
	offer(n.hungUp, peer)
	offer(n.strays, peer)
	if f := n.Frontend(); f != nil {
		f.PeerLost(peer)
	}
}

func (n *Node) initialPeerMsgs() (messages [][]byte) {
	if f := n.Frontend(); f != nil {
		for _, w := range f.LatestVouches() {
			messages = append(messages, codec.Encode(&frontend.PeerMsg{Vouch: &w}))
		}
	}
	return messages
}

// Failed gives the error if the node stops by itself. It must still be closed.
func (n *Node) Failed() <-chan error { return n.failed }

// fail has Failed give err, unless this has been called before.
func (n *Node) fail(err error) { n.failOnce.Do(func() { n.failed <- err }) }

// Stats are a node's own account of itself.
type Stats struct {
	ID       format.NodeID
	Log      raftlog.Status
	Frontend frontend.Stats
	Blocks   blocks.Stats
	History  HistoryStats
	// CollectionFailing says that the last round of garbage collection failed.
	CollectionFailing bool
	// KeyFolderFails says that the node could not record a change of voters.
	KeyFolderFails bool
}

// Drained reports whether the node is leaving, and others have its blocks, its history and its vote.
func (s Stats) Drained() bool {
	return s.Blocks.Drained && !s.History.Needed && !slices.Contains(s.Log.Voters, s.ID)
}

func (s Stats) cannotDrain() bool {
	hasOnlyADiskThatIsOut := s.Blocks.Blocks == 0 && s.disksOut() != "" && !slices.Contains(s.Log.Voters, s.ID)
	return (s.Blocks.DiskHangs || s.Log.DiskFails || hasOnlyADiskThatIsOut) && !s.History.Needed && !s.Blocks.LastWithS3
}

// Ready reports whether the node serves, and could take the place of another that is lost.
func (s Stats) Ready() bool {
	return s.Log.Ready && !s.Blocks.Refilling && !s.Blocks.OtherStore && !s.History.Fetching() && !s.KeyFolderFails
}

// Trouble says what keeps the node from its work, or nothing.
func (s Stats) Trouble() string {
	if s.Blocks.OtherStore {
		return strings.TrimSuffix("its S3 endpoint, bucket or prefix is not that of most nodes, so it uploads nothing; give all nodes the same [s3]; "+s.Log.Trouble, "; ")
	}
	if s.Blocks.LastWithS3 {
		return strings.TrimSuffix("it cannot drain until an active node answers that has [s3]; give all nodes the same [s3]; "+s.Log.Trouble, "; ")
	}
	if s.Blocks.DiskHangs {
		return cmp.Or(s.Log.Trouble, "its disk hangs, so the other nodes do without it")
	}
	if out := s.disksOut(); out != "" {
		return strings.TrimSuffix(out+"; "+s.Log.Trouble, "; ")
	}
	if s.Blocks.IndexFull {
		return strings.TrimSuffix("it has as many blocks as its memory allows, and takes more once some have been freed; "+s.Log.Trouble, "; ")
	}
	if s.Blocks.Full {
		return strings.TrimSuffix("its disk is full, and it goes on by itself once there is room; "+s.Log.Trouble, "; ")
	}
	if s.KeyFolderFails {
		return cmp.Or(s.Log.Trouble, "it cannot write to the folder with its key, so it would stop at the next change of voters; give that disk room")
	}
	if s.Log.Ready && s.Blocks.Refilling {
		return strings.TrimSuffix("it serves, but the other nodes have yet to send it the blocks that it may lack, so replace no other disk for now; "+s.Log.Trouble, "; ")
	}
	if s.Frontend.TreeNearlyFull {
		return strings.TrimSuffix("the tree has nearly all the memory that it may have, so new files are rationed; "+s.Log.Trouble, "; ")
	}
	if s.Blocks.StoreRefuses {
		return cmp.Or(s.Log.Trouble, "its object store takes no write, and only asks it to slow down; see whether that has lost drives")
	}
	if s.Blocks.Unversioned {
		return cmp.Or(s.Log.Trouble, "it serves, but frees nothing in S3 until you turn the bucket's versioning on")
	}
	return s.Log.Trouble
}

// Meters returns the node's histograms of latency, and its counts of signatures.
func (n *Node) Meters() (*frontend.Meters, *raftlog.Meters) { return &n.meters, &n.logMeters }

// Stats returns the present figures.
func (n *Node) Stats() Stats {
	r := n.replica.Load()
	b := r.current.Load()
	status := r.log.Load().Status()
	status.Trouble = cmp.Or(n.foreignerTrouble(), status.Trouble, n.damageTrouble())
	status.Ready = status.Ready && !n.hasWorkingRival()
	history := r.historyStats(b.ledger)
	if err := r.stalled.Load(); err != nil {
		status.Ready = false
		status.Trouble = fmt.Sprintf("it cannot write a checkpoint, and goes on by itself once it can: %.500v", *err)
	}
	switch {
	case r.lacksRoom.Load() && (!status.Ready || b.ledger.Store.Wants()):
		status.Trouble = "it has no room for the history that it lacks, and goes on by itself once there is; see ForkguardNodeBehind in docs/operating.md"
	case r.catchingUp.Load():
		status.Trouble = "it is catching up with the leader's ledger"
	case status.Ready:
		status.Trouble = cmp.Or(status.Trouble, history.trouble(), n.zoneTrouble())
		if r.cannotErase.Load() {
			status.Trouble = cmp.Or(status.Trouble, "it serves, but still holds purged contents, and its log says why")
		}
	}
	return Stats{n.self, status, b.frontend.Stats(), n.blocks.Stats(), history, b.collector.Failing.Load(), r.generations.keyFolderFails.Load()}
}

// Close hands over what it can and stops.
func (n *Node) Close() error {
	recording, cancel := context.WithTimeout(context.Background(), time.Second)
	n.blocks.RecordHead(recording)
	cancel()
	// This comes early, while the others can still be heard.
	err := n.replica.Load().close()
	n.stop()
	n.config.Listener.Close()
	n.running.Wait()
	err = errors.Join(err, n.replica.Load().close())
	n.shelf.close()
	n.mesh.Close()
	return errors.Join(err, n.blocks.Close())
}

func (n *Node) pressure() blockrpc.Pressure {
	if r := n.replica.Load(); r == nil || !r.Status().Ready {
		return blockrpc.Strained
	}
	return n.Frontend().Pressure()
}
