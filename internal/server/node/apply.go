package node

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// The ledger applies on one goroutine, which bounds the rate of updates. So a large entry is decoded and hashed on
// several, and the frontend is told of it while the next is applied. journal/applying-ten-times-the-peak.md has the numbers.
const (
	// shareBytes of items are worth handing to another goroutine.
	shareBytes  = 8 << 10
	maxDecoders = 4
)

// Apply, Durable, Snapshot and Restore are the log's view of the ledger.
func (r *replica) Apply(index uint64, encoded [][]byte) {
	defer r.node.meters.Apply.Since(time.Now())
	b, entry := r.current.Load(), decodeEntry(encoded)
	b.zones.applying(index, &entry)
	endMarkers := func() {
		for _, m := range entry.markers {
			r.markers.end(m, b.ledger.Store.Err())
		}
	}
	if len(entry.markers) > 0 {
		defer b.announce(false, endMarkers) // whoever waits for one expects the frontend to have caught up too
	}
	if len(entry.items) == 0 {
		b.ledger.Writer.Skip(index)
		return
	}
	if len(entry.blocks) > 0 {
		r.node.blocks.Keep(index, entry.blocks)
	}
	policy := b.ledger.History.Tip().Header.Policy
	epochs := b.ledger.Writer.Apply(index, entry.items)
	isAmended := b.ledger.History.Tip().Header.Policy != policy
	b.announce(entry.bytes > 2*shareBytes && !isAmended, func() { b.frontend.Applied(epochs) })
	if log := r.log.Load(); log != nil {
		log.SlowPace(b.frontend.Pace())
	}
	if isAmended {
		r.membersChanged()
	}
	if b.ledger.History.Backlog() > heap.Buffer(maxBacklog, maxBacklog/8) || r.node.blocks.Backlogged() {
		r.awaitCheckpoint(b.ledger)
	}
	if slices.ContainsFunc(epochs, r.outrunsFlushes) {
		b.ledger.Saver.MakeRoom(r.checkpoint)
	}
}

// outrunsFlushes reports whether an epoch leaves the tree so little memory that the next must wait for a flush.
// That is well before the frontend rations the rest, so it knows by then whether flushes work.
func (r *replica) outrunsFlushes(e *epoch.Epoch) bool {
	limit := r.node.config.TreeMemory
	return limit > 0 && len(e.Counted) > 0 && e.Unflushed > 0 && e.TreeBytes > limit/4*3
}

// announce runs tell after all that came before, in the background if it may.
func (s *ledgerServices) announce(inBackground bool, tell func()) {
	s.announcing.Lock()
	finish := func() {
		defer s.announcing.Unlock()
		tell()
	}
	if inBackground {
		go finish()
	} else {
		finish()
	}
}

// A logEntry is one of the log's, decoded.
type logEntry struct {
	items   []epoch.Item
	markers []marker
	notices []syncNotice
	blocks  [][]byte // those inside the items, for all nodes
	bytes   int
}

func decodeEntry(encoded [][]byte) (e logEntry) {
	for _, data := range encoded {
		e.bytes += len(data)
		switch len(data) {
		case len(marker{}):
			e.markers = append(e.markers, marker(data))
		case syncNoticeSize:
			e.notices = append(e.notices, decodeSyncNotice(data))
		}
	}
	var (
		items   = make([]epoch.Item, len(encoded))
		isItem  = make([]bool, len(encoded))
		taken   atomic.Int64
		helpers sync.WaitGroup
	)
	decode := func() {
		for i := int(taken.Add(1)) - 1; i < len(encoded); i = int(taken.Add(1)) - 1 {
			isItem[i] = len(encoded[i]) > len(marker{}) && codec.Decode(encoded[i], &items[i]) == nil
			if isItem[i] {
				items[i].Prehash()
			}
		}
	}
	for range min(e.bytes/shareBytes, len(encoded), maxDecoders, runtime.NumCPU()) - 1 {
		helpers.Go(decode)
	}
	decode()
	helpers.Wait()
	e.items = items[:0]
	for i := range items {
		if !isItem[i] {
			continue // as every node does
		}
		e.items = append(e.items, items[i])
		for j := range items[i].Entries {
			e.blocks = append(e.blocks, items[i].Entries[j].Blocks...)
		}
	}
	return e
}

// withBlocks returns an item that carries small blocks to the voters, and to the nodes that keep them.
func (n *Node) withBlocks(item []byte, blocks [][]byte) []byte {
	parcels := make([]raftlog.Parcel, len(blocks))
	for i, data := range blocks {
		parcels[i] = raftlog.Parcel{To: n.blocks.Keepers(format.BlockHash(data)), Data: data}
	}
	return raftlog.WithParcels(item, parcels)
}

func (n *Node) keepBlocks(d raftlog.Delivery) {
	n.blocks.Keep(d.Index, d.Parcels)
	if d.Secondhand {
		n.blocks.Missed()
	}
}
