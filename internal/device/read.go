package device

import (
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
	"forkguard.dev/forkguard/internal/verify"
	"forkguard.dev/forkguard/internal/wire"
)

// A device with many reads in flight signs and sends at most one structure in
// gatherFor, which is less than a read waits for its epoch anyway.
const (
	gatherAbove = 3
	gatherFor   = time.Millisecond
)

// A block that is this much later than its read's answer is not waited for.
const blockPatience = 100 * time.Millisecond

// A Read is some queries, answered at one head.
type Read struct {
	Queries []format.Query
	At      uint64 // 0 for a fresh read, or a size of history that the head covers
	// Fetch asks for the only block of the first query's file, if it is small
	// and not the one named by Cached.
	Fetch  bool
	Cached format.Hash
	// Quick allows a faster fresh read whose Size, and Found.Above, are of an
	// older head at which the rest of the answer was the same.
	Quick bool
}

// A Reading is a verified answer.
type Reading struct {
	Size   uint64        // of the history that it holds for
	Policy *state.Policy // at that size
	Found  []state.Found // one for each query
	Block  []byte        // nil if it did not come
}

type readCall struct {
	queries []format.Query
	request wire.Ask
	op      *verify.Op // once it is signed
	done    chan struct{}
	block   chan []byte // made if the block is to follow

	// Guarded by the device's mutex, and fixed once done is closed.
	reading   Reading
	again     bool
	err       error
	finished  bool
	abandoned bool
}

func (r *readCall) fail(err error) {
	if r.abandoned = true; !r.finished {
		r.finished, r.err = true, err
		close(r.done)
	}
}

// asking is the device's reads that await an answer.
type asking struct {
	reads     map[uint64]*readCall // signed, by id
	lastRead  uint64               // the newest id
	blocksDue map[uint64]chan []byte

	// When the device is busy, reads gather to share a signature.
	unsigned   []*readCall
	lastSigned time.Time
	gather     *time.Timer // sends them
}

// Read answers queries.
func (d *Device) Read(ctx context.Context, r Read) (*Reading, error) {
	if len(r.Queries) == 0 || len(r.Queries) >= format.MaxQueries/2 {
		return nil, errors.New("a read holds no queries, or too many")
	}
	if _, _, err := d.Policy(ctx); err != nil {
		return nil, err
	}
	if r.At > 0 {
		return d.archived(ctx, r)
	}
	return d.fresh(ctx, r)
}

func (d *Device) fresh(ctx context.Context, r Read) (*Reading, error) {
	for {
		call, err := d.ask(ctx, r)
		if err != nil {
			return nil, err
		}
		if call.again {
			continue
		}
		reading := &call.reading
		reading.Found = reading.Found[:len(r.Queries)]
		if call.block != nil {
			select {
			case reading.Block = <-call.block:
			case <-time.After(blockPatience):
			case <-ctx.Done():
			}
			d.mu.Lock()
			delete(d.blocksDue, call.request.ID)
			d.mu.Unlock()
		}
		if reading.Block != nil && format.BlockHash(reading.Block) != reading.Found[0].Entry.Content.Root {
			d.config.Logger.Warn("a node sent a block that does not match its hash")
			reading.Block = nil
			d.CountBadAnswer()
		}
		if err = d.finish(ctx); err == nil && d.config.SyncReads {
			err = d.journal.sync()
		}
		return reading, err
	}
}

// ask sends one read and waits for its answer.
func (d *Device) ask(ctx context.Context, r Read) (*readCall, error) {
	if err := d.settleInherited(ctx); err != nil {
		return nil, err
	}
	if err := d.readSlots.take(ctx); err != nil {
		return nil, err
	}
	call := &readCall{queries: r.Queries, done: make(chan struct{})}
	d.mu.Lock()
	// A quick answer is from the accepted head, which may be below a floor.
	call.request = wire.Ask{Quick: r.Quick && len(d.v.Floors) == 0, Fetch: r.Fetch, Cached: wire.Short(r.Cached)}
	if err := d.fatal; err != nil {
		d.mu.Unlock()
		d.readSlots.give()
		return nil, err
	}
	d.unsigned = append(d.unsigned, call)
	if wait := gatherFor - time.Since(d.lastSigned); len(d.reads) < gatherAbove || wait <= 0 {
		d.sendReads()
	} else if len(d.unsigned) == 1 {
		d.gather.Reset(wait)
	}
	d.mu.Unlock()

	select {
	case <-call.done:
	case <-ctx.Done():
		d.mu.Lock()
		defer d.mu.Unlock()
		call.fail(noAnswer(ctx, d.suspicion))
	}
	return call, call.err
}

// settleInherited waits for what an earlier run left in the journal. A user who
// was told that an update may still apply looks next, and must see how it ended.
func (d *Device) settleInherited(ctx context.Context) error {
	settled := func() bool { return len(d.inFlight) == 0 || !d.inFlight[0].signed.IsZero() }
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fatal == nil && !settled() {
		d.expect(time.Now())
	}
	return d.await(ctx, settled)
}

// sendReads signs and sends the reads that have gathered. d.mu is held before
// and after.
func (d *Device) sendReads() {
	for len(d.unsigned) > 0 && d.fatal == nil {
		var queries [][]format.Query
		for room := format.MaxQueries; len(queries) < len(d.unsigned); {
			next := d.unsigned[len(queries)].queries
			if room -= len(next) + len(d.v.Chains); room < 0 { // each chain may need a query for its links
				break
			}
			queries = append(queries, next)
		}
		calls, sign := d.unsigned[:len(queries)], d.v.Signer(nonce(), queries...)
		d.unsigned, d.lastSigned = d.unsigned[len(queries):], time.Now()
		d.mu.Unlock()
		ops := sign()
		d.mu.Lock()
		if frame, conn := d.expectReads(calls, ops), d.conn; conn != nil {
			d.mu.Unlock()
			conn.Send(wire.KindReads, frame) // if it fails, the next session sends them
			d.mu.Lock()
		}
	}
}

func (d *Device) expectReads(calls []*readCall, ops []verify.Op) *wire.Reads {
	frame := &wire.Reads{Structure: ops[0].Structure}
	if d.fatal == nil {
		d.expect(time.Now())
	}
	for i, call := range calls {
		if d.fatal != nil {
			call.fail(d.fatal)
		}
		d.lastRead++
		call.op, call.request.ID, call.request.Part = &ops[i], d.lastRead, ops[i].Part
		call.op.Quick, d.reads[d.lastRead] = call.request.Quick, call
		d.v.Expect(d.lastRead, call.op)
		frame.Asks = append(frame.Asks, call.request)
	}
	return frame
}

// resendReads sends a new node the reads that the last one left unanswered.
func (d *Device) resendReads(conn *wire.Conn) {
	var requests []*wire.Request
	for _, r := range d.reads {
		requests = append(requests, &wire.Request{Structure: r.op.Structure, Ask: r.request})
	}
	d.running.Go(func() {
		for _, r := range requests {
			conn.Send(wire.KindRequest, r)
		}
	})
}

// dropAbandoned forgets the reads that nobody waits for. It is called between
// sessions, when no answer to them can be on its way.
func (d *Device) dropAbandoned() {
	for id, r := range d.reads {
		if r.abandoned {
			delete(d.reads, id)
			d.v.Forget(id)
			d.readSlots.give()
		}
	}
}

func (d *Device) deliver(results []verify.ReadResult, blocks []wire.Block) {
	for _, result := range results {
		r := d.reads[result.ID]
		delete(d.reads, result.ID)
		d.readSlots.give()
		if r.finished {
			continue
		}
		r.reading, r.again = Reading{Size: d.v.Size(), Policy: d.v.Policy, Found: result.Found}, result.Again
		if i := slices.IndexFunc(blocks, func(b wire.Block) bool { return b.ID == result.ID }); i >= 0 {
			r.reading.Block = blocks[i].Data
		} else if !r.again && r.request.Wants(&result.Found[0].Entry) {
			if r.block = make(chan []byte, 1); d.blocksDue == nil {
				d.blocksDue = map[uint64]chan []byte{}
			}
			d.blocksDue[result.ID] = r.block
		}
		r.finished = true
		close(r.done)
	}
}

func (d *Device) deliverBlock(b *wire.Block) {
	if due := d.blocksDue[b.ID]; due != nil {
		delete(d.blocksDue, b.ID)
		due <- b.Data
	}
}
