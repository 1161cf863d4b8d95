package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Once the votes are spread over three failure zones, every quorum of the log has two. Until then one zone may be a quorum.
// Each node then syncs what it has applied and says so in the log, and a save is confirmed only once nodes
// of two zones have said that. See journal/bugs/two-zones-cannot-protect-a-save.md.

// zoneRetry is how soon an item that may have been lost is proposed again.
const zoneRetry = 250 * time.Millisecond

// A syncNotice is an item of the log, which says that a node has the entries up to an index on its disk.
// It says nothing of their blocks, which a snapshot does not bring. With index 0 it asks all nodes for theirs.
// Like a marker it makes no epoch, and is told from other items by its size.
type syncNotice struct {
	node  format.NodeID
	index uint64
}

const syncNoticeSize = 4 + 8

func (n syncNotice) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(n.node)), n.index)
}

func decodeSyncNotice(item []byte) syncNotice {
	return syncNotice{format.NodeID(binary.BigEndian.Uint32(item)), binary.BigEndian.Uint64(item[4:])}
}

// A zoneWatch knows how much of the log is in two zones. It implements frontend.Zones.
type zoneWatch struct {
	self    format.NodeID
	nodes   func() []format.Node // of the present policy
	voters  func() []format.NodeID
	leftOut func() []format.NodeID // by a rebuild, whose operator has given them up
	propose func([]byte) error
	sync    func(context.Context) error // puts all that has been applied on the disk

	// unproved is the last entry that one zone may have committed alone, until two have it. Then it is 0.
	unproved atomic.Uint64

	mu      sync.Mutex
	newest  uint64 // the last entry with items, or with a request for notices
	due     uint64 // the last that this node is to give notice of
	synced  map[format.NodeID]uint64
	changed chan struct{} // is closed and replaced
	movedAt time.Time     // when the second zone last got more
	owed    time.Time     // since when it has lacked some and got no more, or zero
}

// oneZoneMayCommit reports whether saves are promised to two zones, though a quorum need not have two.
// With exactly two that can come about at any time, when a dead node loses its vote.
func (z *zoneWatch) oneZoneMayCommit(nodes []format.Node) bool {
	if !format.SavesSpanFailureZones(nodes) {
		return false
	}
	voters := z.voters()
	isInQuorumOfOneZone := func(id format.NodeID) bool {
		neighbours := 0
		for _, other := range voters {
			if int(max(id, other)) < len(nodes) && nodes[id].SharesZone(&nodes[other]) {
				neighbours++
			}
		}
		return 2*neighbours > len(voters)
	}
	return format.InTwoFailureZones(nodes) || slices.ContainsFunc(voters, isInQuorumOfOneZone)
}

// MayBeInOne reports whether something that this node has applied may be in one zone only.
func (z *zoneWatch) MayBeInOne() bool {
	return z.unproved.Load() > 0 || z.oneZoneMayCommit(z.nodes())
}

// applying is told of each entry before the ledger is.
func (z *zoneWatch) applying(index uint64, e *logEntry) {
	z.mu.Lock()
	defer z.mu.Unlock()
	nodes := z.nodes()
	isAsked := slices.ContainsFunc(e.notices, func(n syncNotice) bool { return n.index == 0 })
	if len(e.items) > 0 || isAsked {
		z.newest = index
	}
	if z.oneZoneMayCommit(nodes) {
		z.unproved.Store(z.newest)
	}
	if z.unproved.Load() == 0 && len(e.notices) == 0 && z.owed.IsZero() {
		return
	}
	if isAsked || z.unproved.Load() > 0 {
		z.due = z.newest
	}
	z.hear(index, e.notices, nodes)
	switch _, reached := z.second(nodes); {
	case reached >= z.unproved.Load():
		z.unproved.Store(0)
		z.owed = time.Time{}
	case z.owed.IsZero():
		z.owed = time.Now()
	}
	close(z.changed)
	z.changed = make(chan struct{})
}

func (z *zoneWatch) hear(index uint64, notices []syncNotice, nodes []format.Node) {
	_, before := z.second(nodes)
	for _, n := range notices {
		// A rebuild carries the old log's last entries into a new one, whose indexes begin again.
		if n.index < index {
			z.synced[n.node] = max(z.synced[n.node], n.index)
		}
	}
	if _, after := z.second(nodes); after > before {
		z.movedAt = time.Now()
		z.owed = time.Time{}
	}
}

// second returns the zone that has the second most of the log, and the last index that it has.
func (z *zoneWatch) second(nodes []format.Node) (format.FailureZone, uint64) {
	reached := map[format.FailureZone]uint64{}
	leftOut := z.leftOut()
	for _, n := range nodes {
		if n.State == format.NodeActive && n.FailureZone != "" && !slices.Contains(leftOut, n.ID) {
			reached[n.FailureZone] = max(reached[n.FailureZone], z.synced[n.ID])
		}
	}
	if len(reached) < 2 {
		return "", math.MaxUint64
	}
	furthestFirst := func(a, b format.FailureZone) int {
		return cmp.Or(cmp.Compare(reached[b], reached[a]), cmp.Compare(a, b))
	}
	zone := slices.SortedFunc(maps.Keys(reached), furthestFirst)[1]
	return zone, reached[zone]
}

// AwaitTwo returns once two zones have all that this node has applied, or there are no two.
func (z *zoneWatch) AwaitTwo(ctx context.Context) error {
	z.mu.Lock()
	index := z.newest
	z.mu.Unlock()
	return z.await(ctx, index)
}

// Probe returns once two zones have shown that they work.
func (z *zoneWatch) Probe(ctx context.Context) error {
	const recently = 5 * time.Millisecond
	z.mu.Lock()
	next, isFresh := z.newest+1, time.Since(z.movedAt) < recently
	z.mu.Unlock()
	if isFresh {
		return nil
	}
	z.ask()
	return z.await(ctx, next)
}

func (z *zoneWatch) await(ctx context.Context, index uint64) error {
	retry := time.NewTicker(zoneRetry)
	defer retry.Stop()
	for {
		z.mu.Lock()
		_, reached := z.second(z.nodes())
		changed := z.changed
		z.mu.Unlock()
		if reached >= index {
			return nil
		}
		select {
		case <-changed:
		case <-retry.C:
			z.ask()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ask has all nodes give notice again. This one may have missed theirs, in a restart or a snapshot.
func (z *zoneWatch) ask() { z.propose(syncNotice{node: z.self}.encode()) }

// Silent returns a zone that saves wait for, and for how long it has said nothing.
func (z *zoneWatch) Silent() (format.FailureZone, time.Duration) {
	z.mu.Lock()
	defer z.mu.Unlock()
	zone, _ := z.second(z.nodes())
	if zone == "" || z.owed.IsZero() {
		return "", 0
	}
	return zone, time.Since(z.owed)
}

// run gives this node's notices. One that is lost is made up for by the next, which whoever misses it asks for.
func (z *zoneWatch) run(ctx context.Context) {
	var told uint64
	check := time.Tick(time.Second)
	for {
		z.mu.Lock()
		due, changed := z.due, z.changed
		z.mu.Unlock()
		if due > told && z.sync(ctx) == nil {
			z.propose(syncNotice{z.self, due}.encode())
			told = due
		}
		select {
		case <-changed:
		case <-check:
			if _, silentFor := z.Silent(); silentFor > zoneRetry {
				z.ask()
			}
		case <-ctx.Done():
			return
		}
	}
}
