// Package blocks is a node's part in storing the contents of files. Blocks are
// immutable and named by their hash, so they need no consensus: any copy that
// matches its name is right. docs/storage.md describes the whole.
package blocks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/bufpool"
	"forkguard.dev/forkguard/internal/sys/longlock"
)

// ErrNotFound means that every node that could hold a block denies having it.
var ErrNotFound = blockrpc.ErrMissing

const cacheBytes = 32 << 20

// Config says where a Store lives.
type Config struct {
	Dir      string
	Disks    []string // the folders of further disks, which are labelled with Key
	Key      format.PublicKey
	Self     format.NodeID
	Endpoint *wire.Endpoint
	Logger   *slog.Logger
	S3       *S3Config // nil keeps the blocks on the nodes' disks
	// RanBefore says that the node may have held blocks, even if Dir does not exist.
	RanBefore bool
	// Added says that the file system is older than the node.
	Added bool
	// CutOff, unless nil, reports whether the node is out of touch with the
	// majority. That could not find the blocks, so then it takes no uploads.
	CutOff func() bool
	// MembersInDoubt, unless nil, reports whether the list from SetMembers may not be the policy's, as
	// before the node has caught up after a restore. No copy is dropped by such a list.
	MembersInDoubt func() bool
	// CatchUp, unless nil, returns once Keep has had all that was committed
	// before the call, or fails.
	CatchUp func() error
	// Pressure, unless nil, says how the operations fare that a large transfer could hold up.
	Pressure func() blockrpc.Pressure
	// IndexMemory is how many bytes the index of the blocks may take, or 0 for any number.
	// At that limit the node counts as full.
	IndexMemory int
	// Voters, unless nil, returns the nodes that write the log.
	Voters func() []format.NodeID
	// History is the node's. Without one, an object store is taken to be this cluster's.
	History History
	// Cluster is the id of the cluster that History is of.
	Cluster uint64
	// Origin and TakenOver are those of a disks.Config.
	Origin    disks.Origin
	TakenOver []disks.Origin
}

// A History is a node's ledger, as far as its blocks depend on it.
type History interface {
	// CatchUp returns once it holds all that was committed before the call, and adds nothing to it.
	CatchUp() error
	// Latest returns the file system and its newest head.
	Latest() (fs format.Hash, head format.Head, err error)
	// Holds reports whether a head is one of this history's.
	Holds(format.Head) (bool, error)
}

// A Store gives one node access to all of the cluster's blocks. It is safe for
// concurrent use. Nobody may change a block that was passed to it or returned.
type Store struct {
	Config
	fs          vfs.FS
	disk        *disks.Set
	remote      *remote // nil without S3
	cache       memoryCache
	fetcher     *blockrpc.Client
	pool        *blockrpc.Pool
	members     atomic.Pointer[membership]
	purged      atomic.Pointer[func(format.Hash) bool]
	review      review
	settled     atomic.Pointer[membership] // that of the last round of repair that left nothing to do
	reserve     atomic.Pointer[uint64]     // what is left of it while the cluster is full, or nil
	intake      *semaphore.Weighted        // bytes of clients' uploads in progress
	inbound     *wire.MemoryBudget
	fromNodes   *wire.MemoryBudget
	pendingHere atomic.Int64 // see pendingBytes
	userLimits  sync.Map     // of *quota, by user

	generation  atomic.Uint64 // see blockrpc.Pong
	unconfirmed unconfirmed
	unwritten   unwritten
	unsynced    unsynced
	syncing     sync.Mutex
	writes      diskWrites
	outbox      outbox

	freed         freed
	leftGarbage   atomic.Bool
	oldestArrival earliest
	oldestSpared  earliest
	hasNewDisk    atomic.Bool

	timing         timing
	watcher        watcher
	budget         *rate.Limiter
	sending        *blockrpc.Pacer // of repair
	expected       *expected
	repairWanted   chan struct{}
	restEnded      chan struct{}
	refilling      refilling
	refills        refills
	walking        longlock.Mutex // keeps compaction from moving blocks past a round of repair
	freeing        longlock.Mutex // is held by whatever compacts, and throughout a sweep
	owesCompaction atomic.Bool
	counts         counts

	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Open opens or creates the store in c.Dir. Calls that need other nodes wait
// for the first SetMembers.
func Open(c Config) (*Store, error) { return open(c, vfs.Default, usualTiming) }

func open(c Config, fs vfs.FS, t timing) (*Store, error) {
	var b *bucket.Bucket
	if c.S3 != nil {
		var err error
		if b, err = bucket.New(c.S3.Config); err != nil {
			return nil, err
		}
	} else if err := checkNoPlaceWasUsed(fs, c.Dir); err != nil {
		return nil, err
	}
	emptied, emptiedErr := noteIfBlank(fs, c.Dir, c.emptiedPath(), c.RanBefore)
	isNew, err := noteIfBlank(fs, c.Dir, c.newPath(), c.Added)
	if err := cmp.Or(emptiedErr, err); err != nil {
		return nil, fmt.Errorf("opening the blocks in %s: %w", c.Dir, err)
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Pressure == nil {
		c.Pressure = func() blockrpc.Pressure { return blockrpc.Strained }
	}
	disk, err := disks.Open(disks.Config{FS: fs, Home: c.Dir, Folders: c.Disks, Owner: c.Key, Origin: c.Origin, TakenOver: c.TakenOver, Logger: c.Logger})
	if err != nil {
		return nil, fmt.Errorf("opening the blocks in %s: %w", c.Dir, err)
	}
	s := &Store{
		Config: c, fs: fs, disk: disk, timing: t,
		intake:       semaphore.NewWeighted(intakeBytes),
		inbound:      wire.NewMemoryBudget(arrivalBytes),
		fromNodes:    wire.NewMemoryBudget(copyBytes).WithSmall(smallCall, smallCallBytes),
		watcher:      watcher{peers: map[format.NodeID]*health{}},
		budget:       rate.NewLimiter(backgroundBytesPerSecond, 4*(format.MaxBlock+readCost)),
		sending:      blockrpc.NewPacer(backgroundBytesPerSecond, c.Pressure),
		expected:     newExpected(c.Pressure),
		unwritten:    unwritten{blocks: map[format.Hash]pack.Block{}},
		repairWanted: make(chan struct{}, 1),
		restEnded:    make(chan struct{}, 1),
		refilling:    refilling{emptied: emptied},
		refills:      refills{requested: refillRequests{}, fulfilled: refillRequests{}},
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.cache = newMemoryCache()
	s.members.Store(newMembership(nil, c.Self))
	s.generation.Store(rand.Uint64())
	s.refilling.blank.Store(emptied || isNew)
	s.fetcher = blockrpc.NewClient(c.Endpoint, s.Members)
	s.fetcher.Self = &s.Self
	s.fetcher.OnBad = func(id format.NodeID, h format.Hash) {
		s.Logger.Warn("a node sent a bad block", "node", id, "block", h)
	}
	s.pool = s.fetcher.Pool()
	s.pool.MaxPending = pendingBytes
	if b != nil {
		if err := s.openRemote(b); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	if roster := s.callRoll(s.readRoster()); len(c.Disks) > 0 {
		s.running.Go(func() { s.followDisks(roster) })
	}
	s.every(t.ping, s.pingAll)
	s.every(t.ping/5, func() { s.Full() }) // for Reserve
	s.every(t.ping/5, s.askForRefill)
	s.every(t.ping/5, s.endRefill)
	s.running.Go(s.repairLoop)
	s.running.Go(s.scrubLoop)
	return s, nil
}

// Close stops all work and makes what was kept durable.
func (s *Store) Close() error {
	s.stop()
	s.pool.Close()
	s.running.Wait()
	s.cache.StopAllGoroutines()
	if s.remote != nil {
		return errors.Join(s.disk.Close(), s.remote.cache.Close(), s.remote.receipts.Close(), s.remote.trash.Close())
	}
	return s.disk.Close()
}

// Peek returns a block if it is in this node's memory or on its disk.
func (s *Store) Peek(h format.Hash) ([]byte, bool) {
	block, err := s.peek(h, nil)
	return block, err == nil
}

// peek fails with ErrNotFound only if the disks work.
func (s *Store) peek(h format.Hash, loan *bufpool.Buffers) ([]byte, error) {
	if s.IsPurged(h) {
		return nil, ErrNotFound
	}
	if block, ok := s.cache.GetIfPresent(h); ok {
		return block, nil
	}
	// In this order, as a block moves from each of these places to the next.
	if block, ok := s.unconfirmed.get(h); ok {
		return block, nil
	}
	if block, ok := s.unwritten.get(h); ok {
		return block, nil
	}
	block, err := s.read(h, loan)
	if err != nil && s.remote != nil {
		if cached, miss := s.remote.cache.GetIn(h, loan); miss == nil {
			block, err = cached, nil
		}
	}
	if errors.Is(err, pack.ErrAbsent) || errors.Is(err, pack.ErrDamaged) {
		if !s.disk.Whole() {
			return nil, disks.ErrOut
		}
		return nil, ErrNotFound
	}
	if err == nil {
		s.cacheInMemory(h, block)
	}
	return block, err
}

// read returns a block from the disk, and calls for a new copy of one that is bad or unreadable.
func (s *Store) read(h format.Hash, loan *bufpool.Buffers) ([]byte, error) {
	block, err := s.disk.GetIn(h, loan)
	if err != nil && !errors.Is(err, pack.ErrAbsent) && s.ctx.Err() == nil {
		s.Logger.Warn("cannot read a block", "block", h, "dropped", errors.Is(err, pack.ErrDamaged), "error", err)
		s.repairEverywhere()
	}
	return block, err
}

// repairEverywhere starts a round of repair on every node.
func (s *Store) repairEverywhere() {
	s.generation.Add(1)
	s.wantRepair()
}

func (s *Store) cacheInMemory(h format.Hash, block []byte) {
	if len(block) <= pack.Small {
		s.cache.Set(h, bytes.Clone(block)) // it may be a slice of a much larger message
	}
}

// Get returns the block named h from wherever it is. While some node that
// could have it is silent, Get keeps trying until ctx ends.
func (s *Store) Get(ctx context.Context, h format.Hash) ([]byte, error) {
	if s.IsPurged(h) {
		return nil, ErrNotFound
	}
	block, err := s.fetch(ctx, h, nil)
	if v := s.members.Load(); err == nil || len(v.nodes) > 0 && len(v.others) == 0 {
		return block, err
	}
	block, err = s.fetcher.Get(ctx, h)
	if err == nil {
		s.cacheInMemory(h, block)
		return block, nil
	}
	// It may have been on its way here. And the others' denials prove nothing while this disk fails.
	block, here := s.peek(h, nil)
	if errors.Is(here, ErrNotFound) {
		return nil, err
	}
	return block, here
}

func diskError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return blockrpc.ErrFull
	}
	return err
}
