package frontend

import (
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

const (
	// A node sends its items at even intervals, and what arrives meanwhile shares
	// the next one. The interval is this long for each item that epochs now hold,
	// so that an idle cluster adds no delay and a busy one spares its leader.
	gapPerItem = 80 * time.Microsecond
	maxGap     = 2 * time.Millisecond
	// Every device at work is sent a summary of every epoch, and hashes it. So a node at which crowdSessions
	// have worked in the last second leaves crowdGap between its items, however soon they are committed.
	crowdSessions = 32
	crowdGap      = 650 * time.Microsecond
	// A node has no more items, and bytes of them, in the log's hands.
	maxInflight      = 16
	maxInflightBytes = 3 * itemBytes
	// A lost item is usually noticed at once; this is for when it is not.
	lostAfter = 2 * time.Second
	itemBytes = 1 << 20
	// A node refuses reads beyond this.
	maxQueuedReads = 1 << 17
	// The next item gets room for as many tickets as the last had, up to this.
	maxSpareTickets = 1 << 10
)

var errNotReady = errors.New("the node is catching up, or cut off from the others")

// A ticket is on its way into the history.
type ticket struct {
	hash    format.Hash           // of a structure, or the ticket itself if it is the node's own
	ordered chan<- ticketPosition // may be set for one of the node's own, and has room

	session *session
	reads   []read // that it is the first ticket of
	// unhiddenAt is the size of a state in which no lease hid anything from those reads, or 0.
	unhiddenAt uint64
	kind       ticketKind
	place      format.InclusionProof // once it is ordered
}

type ticketKind uint8

const (
	ticketPlain   ticketKind = iota
	ticketLate               // one of its reads needs a state that holds it
	ticketOfSaves            // it is made anew each time that those are proposed
	ticketAgain              // see reticket
)

// A batch is one item for the log.
type batch struct {
	tickets  []ticket
	saves    []*save
	releases []format.Release
	list     format.MerkleList
	size     int
	sent     time.Time
	place    int // of its item in an epoch, once it is ordered
}

// A sequencer has the node's one queue for the log. It makes items of that, and proposes again those that are lost.
// It is safe for concurrent use. It takes no other mutex of the frontend's, and only hands a ticket's session back.
type sequencer struct {
	self       format.NodeID
	log        Log
	withBlocks func(item []byte, blocks [][]byte) []byte // or nil

	queued atomic.Int64 // tickets

	mu sync.Mutex
	circumstances
	tickets      []ticket
	saves        []*save
	releases     []format.Release
	releasesDue  bool // they have waited long enough for company
	inflight     []*batch
	savesOrdered uint64 // the size of the history that ends with this node's last saves
	leaderTerm   uint64
	lastProposed time.Time
	lastItemTook time.Duration // to be ordered. One that is merely as slow is not taken for lost
	gap          time.Duration
	crowded      bool
	beat         beat
	isClosed     bool
}

// circumstances are what a sequencer is told of the cluster.
type circumstances struct {
	nodes             int
	vouchedSize       uint64
	vouchersAreBehind bool // see savesWait
}

func randomHash() (h format.Hash) {
	rand.Read(h[:])
	return h
}

// isFull reports whether reads are to be refused.
func (q *sequencer) isFull() bool { return q.queued.Load() >= maxQueuedReads }

// proposeTicket queues one, and proposes.
func (q *sequencer) proposeTicket(t ticket, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tickets = append(q.tickets, t)
	q.sendItems(now)
}

// queueTicket only queues one.
func (q *sequencer) queueTicket(t ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tickets = append(q.tickets, t)
}

// queueSave only queues one, so that several can share an item.
func (q *sequencer) queueSave(v *save) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.saves = append(q.saves, v)
}

// queueRelease queues one for the next item, or the next tick.
func (q *sequencer) queueRelease(r format.Release) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.releases = append(q.releases, r)
}

// dropSavesOf forgets those of a session that has ended, unless they have been proposed.
func (q *sequencer) dropSavesOf(s *session) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.saves = slices.DeleteFunc(q.saves, func(v *save) bool { return v.session == s })
}

func (q *sequencer) setCrowded(crowded bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.crowded = crowded
}

// propose sends what it can, in new circumstances.
func (q *sequencer) propose(c circumstances, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.circumstances = c
	q.sendItems(now)
}

func (q *sequencer) strikeBeat() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.beat.strike(q.sendItems, time.Now())
}

func (q *sequencer) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isClosed = true
	q.beat.timer.Close()
}

// sendItems sends what is queued to the log, if there is room. It is called with q.mu held.
func (q *sequencer) sendItems(now time.Time) {
	defer func() { q.queued.Store(int64(len(q.tickets))) }()
	for (len(q.tickets) > 0 || q.releasesDue || len(q.saves) > 0 && !q.savesWait()) && q.mayPropose(now) {
		// Nobody would release the pin of a session that has ended.
		q.tickets = slices.DeleteFunc(q.tickets, func(t ticket) bool { return t.session != nil && t.session.closed.Load() })
		b := &batch{tickets: slices.Clip(q.tickets), releases: q.releases[:min(len(q.releases), format.MaxReleases)], sent: now}
		item := epoch.Item{Node: q.self, Releases: b.releases}
		savesWait := q.savesWait()
		for _, s := range q.saves {
			if savesWait || b.size+s.size > itemBytes && len(b.saves) > 0 {
				break
			}
			b.size += s.size
			b.saves, item.Entries = append(b.saves, s), append(item.Entries, s.entry)
		}
		b.addTickets(&item)
		if q.log.Propose(q.encodeItem(&item, b.size)) != nil {
			return
		}
		q.tickets = make([]ticket, 0, min(len(q.tickets), maxSpareTickets))
		if q.crowded {
			q.beat.rest(max(q.gap, crowdGap), now)
		}
		q.saves = q.saves[len(b.saves):]
		q.releases = q.releases[len(b.releases):]
		q.releasesDue = false
		q.lastProposed = now
		q.inflight = append(q.inflight, b)
	}
}

// savesWait reports whether queued saves must wait for the vouchers. While those are behind, a node has one item
// of saves that is not vouched for. To wait until they had caught up would starve saves for as long as reads kept them behind.
func (q *sequencer) savesWait() bool {
	hasSaves := func(b *batch) bool { return len(b.saves) > 0 }
	return q.vouchersAreBehind && (q.vouchedSize < q.savesOrdered || slices.ContainsFunc(q.inflight, hasSaves))
}

// In a cluster of parcelsFrom nodes or more, small blocks go only to those that need them.
// In a smaller one that saves little, and readers gain from finding a new block at every node.
const parcelsFrom = 16

// encodeItem is given about the size of the item's saves.
func (q *sequencer) encodeItem(item *epoch.Item, size int) []byte {
	var blocks [][]byte
	if q.nodes >= parcelsFrom && q.withBlocks != nil {
		for i := range item.Entries {
			blocks = append(blocks, item.Entries[i].Blocks...)
			item.Entries[i].Blocks = nil
		}
	}
	encoded := codec.Append(make([]byte, 0, min(size, itemBytes)+512), item)
	if len(blocks) == 0 {
		return encoded
	}
	return q.withBlocks(encoded, blocks)
}

// addTickets gives an item the batch's tickets, and one for each run of a session's saves.
func (b *batch) addTickets(item *epoch.Item) {
	var ticketed *session
	for _, v := range b.saves {
		if v.needsReceipt && v.session != ticketed {
			ticketed = v.session
			b.tickets = append(b.tickets, ticket{session: v.session, hash: v.hash, kind: ticketOfSaves})
		}
	}
	leaves := make([]format.Hash, len(b.tickets), len(b.tickets)+1)
	item.Pinned = make([]format.DeviceID, 0, len(b.tickets))
	for i := range b.tickets {
		t := &b.tickets[i]
		leaves[i] = t.hash
		if t.session != nil { // the connection says whose it is, whatever the structure does
			leaves[i] = format.Ticket(t.session.device, t.hash)
			item.Pinned = append(item.Pinned, t.session.device)
		}
		item.Late = item.Late || t.kind == ticketLate
	}
	item.Pinned = slices.Compact(item.Pinned)
	// The root also tells the item from all others, and only a read's first ticket is sure to be new.
	if !slices.ContainsFunc(b.tickets, func(t ticket) bool { return len(t.reads) > 0 }) {
		leaves = append(leaves, randomHash())
	}
	b.list = format.NewMerkleList(leaves)
	item.Tickets = b.list.Root()
}

func (q *sequencer) mayPropose(now time.Time) bool {
	if q.beat.isResting || q.isClosed {
		return false
	}
	if len(q.inflight) == 0 {
		return true
	}
	size := 0
	for _, b := range q.inflight {
		size += min(b.size, itemBytes)
	}
	if len(q.inflight) >= maxInflight || size >= maxInflightBytes {
		return false
	}
	due := q.lastProposed.Add(q.gap)
	if q.crowded || !now.Before(due) {
		return true
	}
	q.beat.timer.Set(due)
	return false
}

// match returns this node's batches that are in an epoch, and queues again what has been lost. due is the size that vouchers must
// reach for the epoch's saves. The front's mutex must be held, since saves are asked whether they still want to go.
func (q *sequencer) match(e *epoch.Epoch, due uint64, now time.Time) (ordered []batch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.gap += (min(time.Duration(len(e.Tickets[0]))*gapPerItem, maxGap) - q.gap) / 8
	for place, root := range e.Tickets[0] {
		i := slices.IndexFunc(q.inflight, func(b *batch) bool { return b.list.Root() == root })
		if i < 0 {
			continue
		}
		b := q.inflight[i]
		q.lastItemTook = now.Sub(b.sent)
		ordered = append(ordered, batch{tickets: b.tickets, list: b.list, sent: b.sent, place: place})
		for _, v := range b.saves {
			v.proposed = b.sent
			q.savesOrdered = due
		}
		// The log keeps a node's items in order, so any before this one are
		// lost, and saves that followed lost ones were left out.
		b.tickets, b.releases = nil, nil
		b.saves = slices.DeleteFunc(b.saves, (*save).settled)
		if i > 0 || len(b.saves) > 0 {
			q.requeue()
		} else {
			q.inflight = q.inflight[1:]
		}
	}
	return ordered
}

// placeTickets gives each of an ordered batch's its place in the epoch.
func (b *batch) placeTickets(e *epoch.Epoch) {
	depth := len(b.list) + len(e.Tickets)
	siblings := make([]format.Hash, depth*len(b.tickets))
	for i := range b.tickets {
		room := format.InclusionProof{Siblings: siblings[i*depth : i*depth : (i+1)*depth]}
		b.tickets[i].place = e.Tickets.Prove(b.list.Prove(room, i), b.place)
	}
}

// tick queues again what may have been lost, since twice is harmless, and lets releases go without company.
// The front's mutex must be held, as for match.
func (q *sequencer) tick(status LogStatus, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	isOverdue := len(q.inflight) > 0 && now.Sub(q.inflight[0].sent) > lostAfter+2*q.lastItemTook
	if status.LeaderTerm != q.leaderTerm || isOverdue && status.Ready {
		q.leaderTerm = status.LeaderTerm
		q.requeue()
	}
	q.releasesDue = len(q.releases) > 0
}

// waits returns how long the last item took to be ordered, and how long the oldest has been on its way.
func (q *sequencer) waits(now time.Time) (last, oldest time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.inflight) > 0 {
		oldest = now.Sub(q.inflight[0].sent)
	}
	return q.lastItemTook, oldest
}

func (q *sequencer) requeue() {
	var saves []*save
	for _, b := range q.inflight {
		q.tickets, saves = append(q.tickets, b.tickets...), append(saves, b.saves...)
		q.releases = append(q.releases, b.releases...)
	}
	q.tickets = slices.DeleteFunc(q.tickets, func(t ticket) bool { return t.kind == ticketOfSaves })
	q.saves, q.inflight = slices.DeleteFunc(append(saves, q.saves...), (*save).settled), nil
	q.saves = slices.DeleteFunc(q.saves, (*save).withdraw)
}
