package ledger

import (
	"math/bits"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// One epoch in keptTallies keeps its tally for as long as its header, for deltas to start from.
const keptTallies = 256

const ( // These are about the bytes of an epoch's summary, and of a pin and a device in a tally's delta.
	summaryBytes, pinBytes, seenBytes = 33, 34, 3
	// A client keeps its summaries, and puts them in its notes. It gets a new tally once they take
	// windowTallies times the bytes of that, and at least minWindowBytes.
	windowTallies  = 4
	minWindowBytes = 1 << 10
	// In a larger team, each device waits up to three times as long, or all would be due in the same instant.
	staggerFrom = 256
	// tallyDeltaBytes of deltas are kept for other devices.
	tallyDeltaBytes = 2 << 20
)

// storedTally returns that of a checkpoint. Those from before there were pins have none.
func (db *DB) storedTally(h *format.Header) (t format.Tally, err error) {
	if h.Pinning {
		err = db.get(key(keyTally, h.Size()), &t)
	}
	return t, err
}

// putCheckpoint adds all of a checkpoint but its directories.
func (b *batch) putCheckpoint(size uint64, vector format.Vector, tally format.Tally) {
	b.Set(key(keyCheckpoint, size), vector.Delta(), nil)
	b.put(key(keyTally, size), &tally)
}

// tallyAt returns that of the state at a size, without rebuilding its tree.
func (past *Past) tallyAt(size uint64) (format.Tally, error) {
	if v := past.cachedOrRecent(size); v != nil {
		return v.Tally, nil
	}
	return past.storedTallyAt(size)
}

// storedTallyBefore returns the last tally on disk that is of at most a size, and its size.
func (past *Past) storedTallyBefore(size uint64) (format.Tally, uint64, error) {
	if h, isCold := past.coldAt(size); isCold {
		return past.coldTallyBefore(h, size)
	}
	start, err := past.checkpointBefore(size)
	if h, isCold := past.coldAt(size); isCold { // as in storedBefore
		return past.coldTallyBefore(h, size)
	}
	if err != nil {
		return format.Tally{}, 0, err
	}
	return start.Tally, start.Header.Size(), nil
}

func (past *Past) storedTallyAt(size uint64) (format.Tally, error) {
	tally, at, err := past.storedTallyBefore(size)
	if err != nil {
		return format.Tally{}, err
	}
	if v := past.views.nearest(size - 1); v != nil && v.Header.Size() > at {
		tally, at = v.Tally, v.Header.Size()
	}
	if kept, keptAt := past.history.tallyBefore(size); keptAt > at {
		tally, at = kept, keptAt
	}
	for ; at < size; at++ {
		e, err := past.Epoch(at)
		if err != nil {
			return format.Tally{}, err
		}
		if e.Header.Pinning {
			tally = tally.After(past.history.Head(at), e.Counted, &e.Pins)
		}
	}
	return tally, nil
}

// tallyBefore returns the last tally in memory that is of at most a size, and its size, or zeros.
func (hist *History) tallyBefore(size uint64) (format.Tally, uint64) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	if e := hist.inMemory(size - 1); e != nil && e.version != nil {
		return e.State.Tally, size
	}
	size -= size % keptTallies
	if e := hist.inMemory(size - 1); e != nil && e.tally != nil {
		return *e.tally, size
	}
	return format.Tally{}, 0
}

// A tallySpan names a delta.
type tallySpan struct {
	from uint64
	to   format.Head
}

// tallyDelta returns what leads from the tally of one size to that of a larger one. It starts up to a quarter
// earlier, at a round size. So the devices that come back together share the work, whenever each of them left.
func (b *replyBuilder) tallyDelta(has, to uint64) (*format.TallyDelta, error) {
	step := uint64(1) << bits.Len64((to-has)/8)
	old, from := b.history.tallyBefore(has - has%step)
	if from == 0 {
		old, from = b.history.tallyBefore(has)
	}
	shared, err := b.tallyDeltas.getWithin(tallyDeltaBytes, tallySpan{from, b.history.Head(to)}, func() (format.TallyDelta, int, error) {
		tally, err := b.past.tallyAt(to)
		d := tally.Since(old, from, from)
		return d, minWindowBytes + len(d.Seen) + pinBytes*len(d.Roots), err
	})
	return new(shared.For(has)), err
}

// hasSummaries reports whether those of all epochs from a number on are in memory.
func (hist *History) hasSummaries(from uint64) bool {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	e := hist.inMemory(from)
	return e != nil && e.Header.Pinning
}

// appendSummaries appends those of the epochs between two sizes.
func (hist *History) appendSummaries(summaries []format.Summary, from, to uint64) ([]format.Summary, error) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	for number := from; number < to; number++ {
		if e := hist.inMemory(number); e != nil {
			summaries = append(summaries, e.summary)
			continue
		}
		h, err := hist.db.readHeader(number)
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, h.Summary())
	}
	return summaries, nil
}

// window leaves the client with a tally, and with the summary of every epoch from there to its newest head.
func (b *replyBuilder) window(c *Cursor, plan *Plan) (err error) {
	builder := plan.Builder
	if b.wantsTally(plan.NewTally) {
		b.Tally, err = b.tallyDelta(b.old.TallySize, b.jumped)
		if err != nil {
			return err
		}
		b.addLeaves()
	}
	if b.Tally != nil || len(b.Epochs) > 0 {
		c.TallySize = b.size()
	}
	c.NewestSize = max(b.old.NewestSize, b.size(), c.ReceiptSize)
	builder.summaries, err = b.history.appendSummaries(builder.summaries[:0], max(b.old.NewestSize, c.TallySize), c.NewestSize)
	b.Summaries = builder.summaries
	return err
}

// addLeaves gives a device the hash of each epoch that it jumps over with no summary, if those are within its reach.
func (b *replyBuilder) addLeaves() {
	missed := b.jumped - min(b.old.NewestSize, b.jumped)
	if missed < 2 || b.old.Device.IsJob() { // it gets the header of the last
		return
	}
	policy := b.history.Tip().State.Policy
	devices := len(policy.Devices) // at most as many as at the end of the jump
	for _, later := range b.history.Amendments(policy.NumberAt(b.jumped)+1, policy.Number+1) {
		devices -= len(later.Devices)
	}
	if missed <= proof.TrailReach(devices) {
		b.Reply.Leaves = b.history.leafHashes(b.old.NewestSize, b.jumped)
	}
}

// wantsTally reports whether the client needs the tally at the end of the jump, or is better off with it.
func (b *replyBuilder) wantsTally(isDue bool) bool {
	missed := int(b.jumped - min(b.old.NewestSize, b.jumped))
	switch {
	case b.old.TallySize == b.jumped:
		return false
	case isDue, len(b.Epochs) > 0, missed > 0 && !b.history.hasSummaries(b.old.NewestSize):
		return true
	}
	tip, kept := b.history.Tip(), int(b.jumped-b.old.TallySize)
	tallyBytes := pinBytes*min(tip.PinCount, kept) + seenBytes*len(tip.State.Policy.Devices)
	windowBytes := windowTallies * tallyBytes
	if len(tip.State.Policy.Devices) > staggerFrom {
		windowBytes += 2 * windowBytes * int(b.old.Device%staggerFrom) / staggerFrom
	}
	return summaryBytes*missed > tallyBytes || summaryBytes*kept > max(windowBytes, minWindowBytes) || kept > proof.MaxSummaries/2
}
