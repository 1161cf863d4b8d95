package wire

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/sys/bufpool"
)

const (
	// A call of up to freeBytes never waits, so uploads hold up no reads.
	freeBytes = 1 << 10
	// A request that has its room may take arrivalLimit to arrive. It may take longer for
	// as long as no other waits for room, and no arrivalLimit passes without a part of it.
	arrivalLimit = 30 * time.Second
)

// MemoryBudget bounds the bytes of the requests that many connections have in
// memory. Those that do not fit wait their turn, unread, in their sockets.
// A nil Budget bounds nothing.
type MemoryBudget struct {
	free  *room
	outer *MemoryBudget

	small     *MemoryBudget // if set, it has the requests of up to smallSize bytes instead
	smallSize int
}

type room struct {
	*semaphore.Weighted
	size    int64
	waiting atomic.Int64 // requests
}

func newRoom(size int64) *room { return &room{Weighted: semaphore.NewWeighted(size), size: size} }

// NewMemoryBudget returns one of at least MaxRequest bytes. A frame that is larger than the whole ends its connection.
func NewMemoryBudget(bytes int64) *MemoryBudget {
	return &MemoryBudget{free: newRoom(max(bytes, MaxRequest))}
}

// Within returns a budget whose requests must fit in b, and then in outer too.
func (b *MemoryBudget) Within(outer *MemoryBudget) *MemoryBudget {
	return &MemoryBudget{free: b.free, outer: outer}
}

// WithSmall returns a budget whose requests of up to a size have some bytes of their own, so that they never wait for larger ones.
func (b *MemoryBudget) WithSmall(size int, bytes int64) *MemoryBudget {
	small := &MemoryBudget{free: newRoom(max(bytes, int64(bufpool.Footprint(size))))}
	return &MemoryBudget{free: b.free, outer: b.outer, small: small, smallSize: size}
}

func (b *MemoryBudget) forSize(size int) *MemoryBudget {
	if b != nil && b.small != nil && size <= b.smallSize {
		return b.small
	}
	return b
}

// Recv is conn.Recv for a frame that fits the budget. The caller must Release the
// size of the body.
func (b *MemoryBudget) Recv(conn *Conn) (Kind, []byte, error) { return b.recv(conn, nil) }

// recv is Recv, into loan's memory if there is one.
func (b *MemoryBudget) recv(conn *Conn, loan *bufpool.Buffers) (Kind, []byte, error) {
	kind, size, err := conn.readPrefix()
	if err != nil {
		return 0, nil, err
	}
	if b = b.forSize(size); b != nil && size > freeBytes {
		if err := b.acquire(conn.open, size); err != nil {
			return 0, nil, err
		}
		arrived := make(chan struct{})
		defer close(arrived)
		defer time.AfterFunc(arrivalLimit, func() { b.watchArrival(conn, arrived) }).Stop()
	}
	var room []byte
	if loan != nil && bufpool.IsPooled(size) {
		room = loan.Get(size)[:0]
	}
	body, err := conn.readBody(room, size)
	if err != nil {
		b.Release(size)
	}
	return kind, body, err
}

// watchArrival closes a connection whose request is late, once that stops or is in another's way.
func (b *MemoryBudget) watchArrival(conn *Conn, arrived <-chan struct{}) {
	for {
		_, last := conn.Arriving()
		if time.Since(last) >= arrivalLimit || b.contended() {
			conn.Close()
			return
		}
		select {
		case <-arrived:
			return
		case <-time.After(time.Second):
		}
	}
}

func (b *MemoryBudget) contended() bool {
	return b != nil && (b.free.waiting.Load() > 0 || b.outer.contended())
}

func (r *room) take(ctx context.Context, bytes int64) error {
	if bytes > r.size {
		return errors.New("the request is too large")
	}
	if ctx.Err() == nil && r.TryAcquire(bytes) {
		return nil
	}
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	return r.Acquire(ctx, bytes)
}

func (b *MemoryBudget) acquire(ctx context.Context, size int) error {
	if b == nil {
		return nil
	}
	footprint := int64(bufpool.Footprint(size))
	if err := b.free.take(ctx, footprint); err != nil {
		return err
	}
	err := b.outer.acquire(ctx, size)
	if err != nil {
		b.free.Release(footprint)
	}
	return err
}

// Release gives back the room of a frame whose body had a size.
func (b *MemoryBudget) Release(size int) {
	for b = b.forSize(size); b != nil && size > freeBytes; b = b.outer {
		b.free.Release(int64(bufpool.Footprint(size)))
	}
}
