package front

import (
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/node/punctual"
)

const (
	// A node sends its items at even intervals, and what arrives meanwhile shares
	// the next one. The interval is this long for each item that epochs now hold,
	// so that an idle cluster adds no delay and a busy one spares its leader.
	gapPerItem = 80 * time.Microsecond
	maxGap     = 2 * time.Millisecond
	// A node has no more items, and bytes of them, in the log's hands.
	maxFlying      = 16
	maxFlyingBytes = 3 * itemBytes
	// A lost item is usually noticed at once; this is for when it is not.
	lostAfter = 2 * time.Second
	itemBytes = 1 << 20
	// A node refuses reads beyond this.
	maxQueuedReads = 1 << 17
)

var errNotReady = errors.New("the node is catching up, or cut off from the others")

// A ticket is a read, or a wait of the node's own, on its way into the history.
type ticket struct {
	hash   format.Hash
	landed func(epoch uint64, place format.Inclusion, now time.Time)
}

// A batch is one item for the log.
type batch struct {
	tickets []ticket
	saves   []*save
	list    format.HashList
	size    int
	sent    time.Time
}

type proposer struct {
	tickets   []ticket
	saves     []*save
	flying    []*batch
	reign     uint64
	heldBytes int
	gap       time.Duration
	gapEnd    *punctual.Timer
}

func randomHash() (h format.Hash) {
	rand.Read(h[:])
	return h
}

// propose sends what is queued to the log, if there is room.
func (f *Front) propose(now time.Time) {
	for (len(f.tickets) > 0 || len(f.saves) > 0 && !f.holding) && f.mayPropose(now) {
		b, item := &batch{tickets: f.tickets, sent: now}, ledger.Item{Node: f.Self}
		for _, s := range f.saves {
			if f.holding || b.size+s.size > itemBytes && len(b.saves) > 0 {
				break
			}
			b.size += s.size
			b.saves, item.Entries = append(b.saves, s), append(item.Entries, s.entry)
		}
		leaves := make([]format.Hash, len(b.tickets))
		for i := range leaves {
			leaves[i] = b.tickets[i].hash
		}
		if len(leaves) == 0 {
			leaves = append(leaves, randomHash()) // the root also tells the item from all others
		}
		b.list = format.NewHashList(leaves)
		item.Tickets = b.list.Root()
		if f.Order.Propose(codec.Append(make([]byte, 0, min(b.size, itemBytes)+64), &item)) != nil {
			return
		}
		f.tickets, f.saves, f.flying = nil, f.saves[len(b.saves):], append(f.flying, b)
	}
}

func (f *Front) mayPropose(now time.Time) bool {
	if len(f.flying) == 0 {
		return true
	}
	size := 0
	for _, b := range f.flying {
		size += min(b.size, itemBytes)
	}
	if len(f.flying) >= maxFlying || size >= maxFlyingBytes {
		return false
	}
	due := f.flying[len(f.flying)-1].sent.Add(f.gap)
	if now.Before(due) {
		f.gapEnd.Set(due)
	}
	return !now.Before(due)
}

func (f *Front) endGap() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.propose(time.Now())
}

// landed finds this node's items in an epoch.
func (f *Front) landed(e *ledger.Epoch, now time.Time) {
	f.gap += (min(time.Duration(len(e.Tickets[0]))*gapPerItem, maxGap) - f.gap) / 8
	for place, root := range e.Tickets[0] {
		i := slices.IndexFunc(f.flying, func(b *batch) bool { return b.list.Root() == root })
		if i < 0 {
			continue
		}
		b := f.flying[i]
		for j, t := range b.tickets {
			t.landed(e.Header.Number, e.Tickets.Prove(b.list.Prove(format.Inclusion{}, j), place), now)
		}
		// The log keeps a node's items in order, so any before this one are
		// lost, and saves that followed lost ones were left out.
		b.tickets, b.saves = nil, slices.DeleteFunc(b.saves, (*save).settled)
		if i > 0 || len(b.saves) > 0 {
			f.requeue()
		} else {
			f.flying = f.flying[1:]
		}
	}
}

// retry proposes again what may have been lost. Twice is harmless.
func (f *Front) retry(reign uint64, now time.Time) {
	if reign != f.reign || len(f.flying) > 0 && now.Sub(f.flying[0].sent) > lostAfter && f.Order.Status().Ready {
		f.reign = reign
		f.requeue()
	}
}

func (f *Front) requeue() {
	var saves []*save
	for _, b := range f.flying {
		f.tickets, saves = append(f.tickets, b.tickets...), append(saves, b.saves...)
	}
	f.saves, f.flying = slices.DeleteFunc(append(saves, f.saves...), (*save).settled), nil
	f.saves = slices.DeleteFunc(f.saves, (*save).withdraw)
}

type landing struct {
	epoch uint64
	place format.Inclusion
}

// barrier puts a ticket in the history. When it returns, the ledger holds
// every epoch that was committed before the call.
func (f *Front) barrier(hash format.Hash) (landing, error) {
	done := make(chan landing, 1)
	if !f.Order.Status().Ready {
		return landing{}, errNotReady
	}
	f.mu.Lock()
	full := len(f.tickets) >= maxQueuedReads
	if !full {
		f.tickets = append(f.tickets, ticket{hash, func(epoch uint64, place format.Inclusion, _ time.Time) {
			done <- landing{epoch, place}
		}})
		f.propose(time.Now())
	}
	f.mu.Unlock()
	if !full {
		select {
		case l := <-done:
			return l, nil
		case <-time.After(lostAfter):
		case <-f.ctx.Done():
		}
	}
	return landing{}, errNotReady
}
