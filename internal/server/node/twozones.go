package node

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// With three failure zones or more, every quorum of the log has two. With exactly two, one zone may be a quorum.
// Each node then syncs what it has applied and says so in the log, and a save is confirmed only once a
// node of each zone has said that. See journal/bugs/two-zones-cannot-protect-a-save.md.

// zoneRetry is how soon an item that may have been lost is proposed again.
const zoneRetry = 250 * time.Millisecond

// A syncNotice is an item of the log, which says that a node has the entries up to an index on its disk.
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

// A zoneWatch knows how much of the log each of two zones has. It implements frontend.Zones.
type zoneWatch struct {
	self    format.NodeID
	nodes   func() []format.Node   // of the present policy
	leftOut func() []format.NodeID // by a rebuild, whose operator has given them up
	propose func([]byte) error
	sync    func(context.Context) error // puts all that has been applied on the disk

	mu      sync.Mutex
	newest  uint64 // the last entry with more than notices
	synced  map[format.NodeID]uint64
	changed chan struct{} // is closed and replaced
	movedAt time.Time     // when the zone that has least last got more
	owed    time.Time     // since when it has lacked some and got no more, or zero
}

// applying is told of each entry before the ledger is.
func (z *zoneWatch) applying(index uint64, e *logEntry) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if len(e.items)+len(e.markers) > 0 {
		z.newest = index
	}
	nodes := z.nodes()
	if format.InTwoFailureZones(nodes) {
		z.hear(index, e.notices, nodes)
	} else if z.owed.IsZero() {
		return
	}
	switch _, least := z.slowest(nodes); {
	case least >= z.newest:
		z.owed = time.Time{}
	case z.owed.IsZero():
		z.owed = time.Now()
	}
	close(z.changed)
	z.changed = make(chan struct{})
}

func (z *zoneWatch) hear(index uint64, notices []syncNotice, nodes []format.Node) {
	_, before := z.slowest(nodes)
	for _, n := range notices {
		// A rebuild carries the old log's last entries into a new one, whose indexes begin again.
		if n.index < index {
			z.synced[n.node] = max(z.synced[n.node], n.index)
		}
	}
	if _, after := z.slowest(nodes); after > before {
		z.movedAt = time.Now()
		z.owed = time.Time{}
	}
}

// slowest returns the zone that has least of the log, and the last index that it has.
func (z *zoneWatch) slowest(nodes []format.Node) (slowest format.FailureZone, index uint64) {
	reached := map[format.FailureZone]uint64{}
	leftOut := z.leftOut()
	for _, n := range nodes {
		if n.State == format.NodeActive && !slices.Contains(leftOut, n.ID) {
			reached[n.FailureZone] = max(reached[n.FailureZone], z.synced[n.ID])
		}
	}
	index = math.MaxUint64
	if len(reached) != 2 || !format.InTwoFailureZones(nodes) {
		return "", index
	}
	for _, zone := range slices.Sorted(maps.Keys(reached)) {
		if reached[zone] < index {
			slowest, index = zone, reached[zone]
		}
	}
	return slowest, index
}

// AwaitBoth returns once both zones have all that this node has applied, or there are two no more.
func (z *zoneWatch) AwaitBoth(ctx context.Context) error {
	z.mu.Lock()
	index := z.newest
	z.mu.Unlock()
	return z.await(ctx, index)
}

// Probe returns once both zones have shown that they work.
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
		_, reached := z.slowest(z.nodes())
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
func (z *zoneWatch) ask() {
	var m marker
	rand.Read(m[:])
	z.propose(m[:])
}

// Silent returns a zone that saves wait for, and for how long it has said nothing.
func (z *zoneWatch) Silent() (format.FailureZone, time.Duration) {
	z.mu.Lock()
	defer z.mu.Unlock()
	zone, _ := z.slowest(z.nodes())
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
		newest, changed := z.newest, z.changed
		z.mu.Unlock()
		if newest > told && format.InTwoFailureZones(z.nodes()) && z.sync(ctx) == nil {
			z.propose(syncNotice{z.self, newest}.encode())
			told = newest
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
