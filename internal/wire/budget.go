package wire

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/spare"
)

const (
	// A call of up to freeBytes never waits, so uploads hold up no reads.
	freeBytes = 1 << 10
	// arrivalLimit is how long a sender may take over a request that has its room.
	arrivalLimit = 30 * time.Second
)

// A Budget bounds the bytes of the requests that many connections have in
// memory. Those that do not fit wait their turn, unread, in their sockets.
// A nil Budget bounds nothing.
type Budget struct {
	room  *semaphore.Weighted
	outer *Budget
}

// NewBudget returns one of at least MaxFrame bytes.
func NewBudget(bytes int64) *Budget {
	return &Budget{room: semaphore.NewWeighted(max(bytes, MaxFrame))}
}

// Within returns a budget whose requests must fit in b, and then in outer too.
func (b *Budget) Within(outer *Budget) *Budget { return &Budget{b.room, outer} }

// Recv is conn.Recv for a frame that fits the budget. The caller must Release the
// size of the body.
func (b *Budget) Recv(conn *Conn) (Kind, []byte, error) { return b.recv(conn, nil) }

// recv is Recv, into loan's memory if there is one.
func (b *Budget) recv(conn *Conn, loan *spare.Loan) (Kind, []byte, error) {
	kind, size, err := conn.readPrefix()
	if err != nil {
		return 0, nil, err
	}
	if b != nil && size > freeBytes {
		if err := b.acquire(conn.open, size); err != nil {
			return 0, nil, err
		}
		defer time.AfterFunc(arrivalLimit, func() { conn.Close() }).Stop()
	}
	var room []byte
	if loan != nil && spare.Lends(size) {
		room = loan.Take(size)[:0]
	}
	body, err := conn.readBody(room, size)
	if err != nil {
		b.Release(size)
	}
	return kind, body, err
}

func (b *Budget) acquire(ctx context.Context, size int) error {
	if b == nil {
		return nil
	}
	footprint := int64(spare.Footprint(size))
	if err := b.room.Acquire(ctx, footprint); err != nil {
		return err
	}
	err := b.outer.acquire(ctx, size)
	if err != nil {
		b.room.Release(footprint)
	}
	return err
}

// Release gives back the room of a frame whose body had a size.
func (b *Budget) Release(size int) {
	for ; b != nil && size > freeBytes; b = b.outer {
		b.room.Release(int64(spare.Footprint(size)))
	}
}
