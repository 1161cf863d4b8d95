package blocks

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// Health is how well a block is kept.
type Health uint8

const (
	Lost      Health = iota // no node that answers can give it
	InOneZone               // it is Short, and would be Lost without one of the cluster's failure zones
	Short                   // it can be read, but the active nodes have too few copies, or have them all in one failure zone
	Whole                   // the active nodes have all its copies, or can read it from the object store
)

// ErrNoCopy means that a block is Lost. Unlike ErrNotFound, it says nothing of the nodes that are silent.
var ErrNoCopy = errors.New("no node that answers has the block")

// noUse is the age that makes a question about a block count as no use of it.
const noUse = blockrpc.Age(math.MaxUint32)

// A Counter counts copies by one list of nodes. Counting keeps no block
// from a sweep. It is safe for concurrent use.
type Counter struct {
	store   *Store
	members *membership
	withS3  []*format.Node   // the active ones first
	listed  []wire.ShortHash // what was in the object store at the start, sorted

	oneZoneHasS3 bool // so the object store could not be read without that zone

	mu     sync.Mutex
	absent map[format.NodeID]bool // have failed a call, and are not waited for again
}

// NewCounter finds out which nodes answer and have an object store, and lists this node's.
func (s *Store) NewCounter(ctx context.Context) (*Counter, error) {
	c, err := s.newCounter(ctx)
	if err != nil {
		return nil, err
	}
	if s.remote != nil && !c.members.leaving && s.checkSameStore() == nil {
		// A listing only spares questions, so a part of one will do.
		s.remote.Blocks(ctx, func(h format.Hash) { c.listed = append(c.listed, wire.Shorten(h)) })
		slices.Sort(c.listed)
	}
	return c, ctx.Err()
}

func (s *Store) newCounter(ctx context.Context) (*Counter, error) {
	c := &Counter{store: s, members: s.members.Load(), absent: map[format.NodeID]bool{}}
	if c.members.active == 0 {
		return nil, errors.New("no active node is known")
	}
	nodes := c.members.placement.Rank(format.Hash{})
	stores := make([]format.Hash, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		if s.isSelf(n) {
			stores[i] = s.storeName()
		} else {
			asking.Go(func() { c.call(ctx, n, blockrpc.KindStore, nil, &stores[i]) })
		}
	}
	asking.Wait()
	var readers spread
	for i, n := range nodes {
		if stores[i] != (format.Hash{}) {
			c.withS3 = append(c.withS3, n)
			readers = readers.with(n)
		}
	}
	c.oneZoneHasS3 = c.members.isInOneZone(readers)
	return c, ctx.Err()
}

// call asks another node, and reports whether it has answered.
func (c *Counter) call(ctx context.Context, n *format.Node, kind wire.Kind, request, result codec.Value) bool {
	if c.isAbsent(n) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, workLimit)
	defer cancel()
	if !c.store.silent(n) && c.store.pool.Call(ctx, n, kind, 0, request, result) == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.absent[n.ID] = true
	return false
}

func (c *Counter) isAbsent(n *format.Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.absent[n.ID]
}

// Absent returns the nodes that have not answered.
func (c *Counter) Absent() []format.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.absent))
}

// Members returns the list of nodes that it counts by.
func (c *Counter) Members() []format.Node { return c.members.nodes }

// Leaving returns the nodes whose copies do not make a block whole.
func (c *Counter) Leaving() (leaving []format.NodeID) {
	for _, n := range c.members.nodes {
		if n.State == format.NodeDraining {
			leaving = append(leaving, n.ID)
		}
	}
	return leaving
}

// A countedBlock is one block during Count.
type countedBlock struct {
	hash            format.Hash
	health          Health
	copies, staying spread // all, and those on active nodes
	unasked         []*format.Node
}

// Count says how each of some blocks is kept. It draws on the budget for work in the background.
func (c *Counter) Count(ctx context.Context, hs []format.Hash) (health []Health, err error) {
	for batch := range slices.Chunk(hs, repairBatch) {
		if err := c.store.pace(ctx, len(batch)*lookCost); err != nil {
			return nil, err
		}
		blocks := make([]countedBlock, len(batch))
		for i, h := range batch {
			if _, listed := slices.BinarySearch(c.listed, wire.Shorten(h)); listed && !c.oneZoneHasS3 || c.store.IsPurged(h) {
				blocks[i].health = Whole
			} else {
				blocks[i] = countedBlock{hash: h, unasked: c.members.placement.Rank(h)}
			}
		}
		c.askDisks(ctx, blocks, blockrpc.Replicas)
		c.askDisks(ctx, blocks, format.MaxNodes)
		// Last, because that is where blocks move to.
		if err := c.askObjectStore(ctx, blocks); err != nil {
			return nil, err
		}
		for _, b := range blocks {
			health = append(health, b.health)
		}
	}
	return health, errors.Join(ctx.Err(), c.store.ctx.Err())
}

// askDisks asks the next few nodes about each block that is not yet known to be whole.
func (c *Counter) askDisks(ctx context.Context, blocks []countedBlock, few int) {
	shares := map[*format.Node][]*countedBlock{}
	for i := range blocks {
		b := &blocks[i]
		if b.health == Whole {
			continue
		}
		next := b.unasked[:min(few, len(b.unasked))]
		b.unasked = b.unasked[len(next):]
		for _, n := range next {
			shares[n] = append(shares[n], b)
		}
	}
	var (
		asking sync.WaitGroup
		adding sync.Mutex
	)
	for n, share := range shares {
		asking.Go(func() {
			held := c.onDisk(ctx, n, namesOf(share))
			adding.Lock()
			defer adding.Unlock()
			for i := range held {
				if held[i] {
					c.addCopy(share[i], n)
				}
			}
		})
	}
	asking.Wait()
}

func (c *Counter) addCopy(b *countedBlock, n *format.Node) {
	b.copies = b.copies.with(n)
	if n.State == format.NodeActive {
		b.staying = b.staying.with(n)
	}
	switch {
	case c.members.isInOneZone(b.copies):
		b.health = InOneZone
	case b.staying.nodes < min(blockrpc.Replicas, c.members.active) || c.members.isInOneZone(b.staying):
		b.health = Short
	default:
		b.health = Whole
	}
}

func namesOf(blocks []*countedBlock) blockrpc.Names {
	names := make(blockrpc.Names, len(blocks))
	for i, b := range blocks {
		names[i] = blockrpc.Name{Hash: b.hash, Age: noUse}
	}
	return names
}

// onDisk returns nothing if the node does not answer.
func (c *Counter) onDisk(ctx context.Context, n *format.Node, names blockrpc.Names) []bool {
	if c.store.isSelf(n) {
		return c.store.have(names).Held
	}
	var answer blockrpc.Presence
	if !c.call(ctx, n, blockrpc.KindHaveLocal, &names, &answer) || len(answer.Held) != len(names) {
		return nil
	}
	return answer.Held
}

// askObjectStore looks there for the blocks that are not whole. What only a draining node can read from it is short.
func (c *Counter) askObjectStore(ctx context.Context, blocks []countedBlock) error {
	var open []*countedBlock
	for i := range blocks {
		if blocks[i].health != Whole && len(c.withS3) > 0 {
			open = append(open, &blocks[i])
		}
	}
	for share := range slices.Chunk(open, delegatedAtOnce) {
		held, through, err := c.inObjectStore(ctx, namesOf(share))
		if err != nil {
			return fmt.Errorf("looking for blocks in the object store: %w", err)
		}
		for i, b := range share {
			switch {
			case !held[i]:
			case c.oneZoneHasS3:
				b.health = max(b.health, InOneZone)
			case through.State == format.NodeActive:
				b.health = Whole
			default:
				b.health = Short
			}
		}
	}
	return nil
}

// inObjectStore returns the answer of the first node that can reach the store.
func (c *Counter) inObjectStore(ctx context.Context, names blockrpc.Names) (held []bool, through *format.Node, err error) {
	for _, n := range c.withS3 {
		var answer blockrpc.Presence
		if c.store.isSelf(n) {
			answer.Held, err = c.store.inObjectStore(ctx, names)
		} else {
			err = c.store.pool.Call(ctx, n, blockrpc.KindHaveRemote, 0, &names, &answer)
		}
		if err == nil && len(answer.Held) != len(names) {
			err = codec.ErrMalformed
		}
		if err == nil {
			return answer.Held, n, nil
		}
	}
	return nil, nil, err
}

// inObjectStore says which blocks this node can read from its object store, if that is the cluster's.
func (s *Store) inObjectStore(ctx context.Context, names blockrpc.Names) ([]bool, error) {
	if s.remote == nil {
		return nil, errors.New("this node has no object store")
	}
	if err := s.checkSameStore(); err != nil {
		return nil, err
	}
	held := make([]bool, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for i, name := range names {
		group.Go(func() (err error) {
			held[i], err = s.remote.Has(ctx, name.Hash)
			return err
		})
	}
	return held, group.Wait()
}

// Get reads a block. Unlike Store.Get it waits for no absent node: a block that is Lost is ErrNoCopy at once.
func (c *Counter) Get(ctx context.Context, h format.Hash) ([]byte, error) {
	if block, here := c.store.Peek(h); here {
		return block, nil
	}
	health, err := c.Count(ctx, []format.Hash{h})
	if err != nil {
		return nil, err
	}
	if health[0] == Lost {
		return nil, ErrNoCopy
	}
	reading, cancel := context.WithTimeout(ctx, 3*workLimit)
	defer cancel()
	block, err := c.store.Get(reading, h)
	if err != nil {
		return nil, err
	}
	return block, c.store.pace(ctx, len(block)+readCost)
}

// IsLostWithout reports whether all nodes but some have answered, and none of them has a block.
func (s *Store) IsLostWithout(ctx context.Context, h format.Hash, gone []format.NodeID) bool {
	if _, here := s.Peek(h); here {
		return false
	}
	c, err := s.newCounter(ctx)
	if err != nil {
		return false
	}
	for range 2 { // one count may miss a block that is changing hands
		if health, err := c.Count(ctx, []format.Hash{h}); err != nil || health[0] != Lost {
			return false
		}
	}
	mayReturn := func(id format.NodeID) bool { return !slices.Contains(gone, id) }
	return !slices.ContainsFunc(c.Absent(), mayReturn)
}

// Rescue has every node keep those of some lost blocks that are still in its caches. Readers
// would get them from there for a while, and then lose them for good.
func (c *Counter) Rescue(ctx context.Context, hs []format.Hash) {
	for batch := range slices.Chunk(hs, delegatedAtOnce) {
		if ctx.Err() != nil {
			return
		}
		names := make(blockrpc.Names, len(batch))
		for i, h := range batch {
			names[i].Hash = h
		}
		var asking sync.WaitGroup
		for _, n := range c.members.others {
			asking.Go(func() { c.call(ctx, &n, blockrpc.KindRescue, &names, nil) })
		}
		c.store.rescue(names)
		asking.Wait()
	}
}

// rescue leaves it to repair to make the other copies. The next count shows whether it has worked.
func (s *Store) rescue(names blockrpc.Names) {
	var found []pack.Block
	for _, name := range names {
		block, err := s.peek(name.Hash, nil)
		if err != nil {
			block, err = s.fromFormerPlace(s.ctx, name.Hash)
		}
		if err == nil {
			found = append(found, pack.Block{Hash: name.Hash, Data: block, Used: time.Now()})
		}
	}
	if len(found) > 0 && s.hold(found) == nil { // with one sync for all
		s.wantRepair()
	}
}

// Upsets returns a number that changes whenever copies may have been lost, or have come back.
func (s *Store) Upsets() uint64 { return s.watcher.upsets.Load() + s.generation.Load() }
