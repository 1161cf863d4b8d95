package wire

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/spare"
)

const (
	// A request of up to freeBytes never waits, so uploads hold up no reads.
	freeBytes = 1 << 10
	// arrivalLimit is how long a sender may take over a request that has its room.
	arrivalLimit = 30 * time.Second
)

// A Budget bounds the bytes of the requests that many connections have in
// memory. Those that do not fit wait their turn, unread, in their sockets.
type Budget struct{ room *semaphore.Weighted }

// NewBudget returns one of at least MaxFrame bytes.
func NewBudget(bytes int64) *Budget { return &Budget{semaphore.NewWeighted(max(bytes, MaxFrame))} }

// recv is conn.Recv, into loan's memory if there is one. The caller must release
// the size of the body.
func (b *Budget) recv(conn *Conn, loan *spare.Loan) (Kind, []byte, error) {
	kind, size, err := conn.readPrefix()
	if err != nil {
		return 0, nil, err
	}
	if b != nil && size > freeBytes {
		b.room.Acquire(context.Background(), int64(spare.Footprint(size))) // every holder lets go in time
		defer time.AfterFunc(arrivalLimit, func() { conn.Close() }).Stop()
	}
	var room []byte
	if loan != nil && spare.Lends(size) {
		room = loan.Take(size)[:0]
	}
	body, err := conn.readBody(room, size)
	if err != nil {
		b.release(size)
	}
	return kind, body, err
}

func (b *Budget) release(size int) {
	if b != nil && size > freeBytes {
		b.room.Release(int64(spare.Footprint(size)))
	}
}
