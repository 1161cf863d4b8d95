package front

import (
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/ledger"
)

const (
	// maxFlying is how many items a node has in the log's hands. What arrives
	// meanwhile shares the next one, so batches grow with the load and an idle
	// node adds no delay.
	maxFlying = 3
	// A lost item is usually noticed at once; this is for when it is not.
	lostAfter = 2 * time.Second
	itemBytes = 1 << 20
	// A node refuses work beyond these.
	maxQueuedReads = 1 << 17
	maxHeldBytes   = 256 << 20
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
	sent    time.Time
}

type proposer struct {
	tickets   []ticket
	saves     []*save
	flying    []*batch
	reign     uint64
	heldBytes int
}

func randomHash() (h format.Hash) {
	rand.Read(h[:])
	return h
}

// propose sends what is queued to the log, if there is room.
func (f *Front) propose(now time.Time) {
	for len(f.flying) < maxFlying && (len(f.tickets) > 0 || len(f.saves) > 0 && !f.holding) {
		b, item, size := &batch{tickets: f.tickets, sent: now}, ledger.Item{}, 0
		for _, s := range f.saves {
			if size += s.size; f.holding || size > itemBytes && len(b.saves) > 0 {
				break
			}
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
		if f.Order.Propose(codec.Append(make([]byte, 0, min(size, itemBytes)+64), &item)) != nil {
			return
		}
		f.tickets, f.saves, f.flying = nil, f.saves[len(b.saves):], append(f.flying, b)
	}
}

// landed finds this node's items in an epoch.
func (f *Front) landed(e *ledger.Epoch, now time.Time) {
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
