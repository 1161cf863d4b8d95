package ledger

import (
	"math/bits"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

const (
	// One epoch in keptTallies keeps its tally for as long as its header, for deltas to start from.
	keptTallies = 256
	// These are about the bytes of an epoch's summary, and of a pin and a device in a tally's delta.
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
func (l *Ledger) storedTally(h *format.Header) (t format.Tally, err error) {
	if h.Pinning {
		err = l.get(key(keyTally, h.Size()), &t)
	}
	return t, err
}

// putCheckpoint adds all of a checkpoint but its directories.
func (b *batch) putCheckpoint(size uint64, vector format.Vector, tally format.Tally) {
	b.Set(key(keyCheckpoint, size), vector.Delta(), nil)
	b.put(key(keyTally, size), &tally)
}

// tallyAt returns that of the state at a size, without rebuilding its tree.
func (l *Ledger) tallyAt(size uint64) (format.Tally, error) {
	if v := l.cachedOrRecent(size); v != nil {
		return v.Tally, nil
	}
	return l.storedTallyAt(size)
}

// storedTallyBefore returns the last tally on disk that is of at most a size, and its size.
func (l *Ledger) storedTallyBefore(size uint64) (format.Tally, uint64, error) {
	if h, isCold := l.coldAt(size); isCold {
		return l.coldTallyBefore(h, size)
	}
	start, err := l.checkpointBefore(size)
	if h, isCold := l.coldAt(size); isCold { // as in storedBefore
		return l.coldTallyBefore(h, size)
	}
	if err != nil {
		return format.Tally{}, 0, err
	}
	return start.Tally, start.Header.Size(), nil
}

func (l *Ledger) storedTallyAt(size uint64) (format.Tally, error) {
	tally, at, err := l.storedTallyBefore(size)
	if err != nil {
		return format.Tally{}, err
	}
	if v := l.views.nearest(size - 1); v != nil && v.Header.Size() > at {
		tally, at = v.Tally, v.Header.Size()
	}
	if kept, keptAt := l.tallyBefore(size); keptAt > at {
		tally, at = kept, keptAt
	}
	for ; at < size; at++ {
		e, err := l.Epoch(at)
		if err != nil {
			return format.Tally{}, err
		}
		if e.Header.Pinning {
			tally = tally.After(l.Head(at), e.Counted, &e.Pins)
		}
	}
	return tally, nil
}

// tallyBefore returns the last tally in memory that is of at most a size, and its size, or zeros.
func (l *Ledger) tallyBefore(size uint64) (format.Tally, uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if e := l.inMemory(size - 1); e != nil && e.version != nil {
		return e.State.Tally, size
	}
	size -= size % keptTallies
	if e := l.inMemory(size - 1); e != nil && e.tally != nil {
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
func (l *Ledger) tallyDelta(has, to uint64) (*format.TallyDelta, error) {
	step := uint64(1) << bits.Len64((to-has)/8)
	old, from := l.tallyBefore(has - has%step)
	if from == 0 {
		old, from = l.tallyBefore(has)
	}
	shared, err := l.tallyDeltas.getWithin(tallyDeltaBytes, tallySpan{from, l.Head(to)}, func() (format.TallyDelta, int, error) {
		tally, err := l.tallyAt(to)
		d := tally.Since(old, from, from)
		return d, minWindowBytes + len(d.Seen) + pinBytes*len(d.Roots), err
	})
	return new(shared.For(has)), err
}

// hasSummaries reports whether those of all epochs from a number on are in memory.
func (l *Ledger) hasSummaries(from uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	e := l.inMemory(from)
	return e != nil && e.Header.Pinning
}

// appendSummaries appends those of the epochs between two sizes.
func (l *Ledger) appendSummaries(summaries []format.Summary, from, to uint64) ([]format.Summary, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for number := from; number < to; number++ {
		if e := l.inMemory(number); e != nil {
			summaries = append(summaries, e.summary)
			continue
		}
		h, err := l.readHeader(number)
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
	builder.summaries, err = b.appendSummaries(builder.summaries[:0], max(b.old.NewestSize, c.TallySize), c.NewestSize)
	b.Summaries = builder.summaries
	return err
}

// addLeaves gives a device the hash of each epoch that it jumps over with no summary, if those are within its reach.
func (b *replyBuilder) addLeaves() {
	missed := b.jumped - min(b.old.NewestSize, b.jumped)
	if missed < 2 || b.old.Device.IsJob() { // it gets the header of the last
		return
	}
	policy := b.Tip().State.Policy
	devices := len(policy.Devices) // at most as many as at the end of the jump
	for _, later := range b.Ledger.Amendments(policy.NumberAt(b.jumped)+1, policy.Number+1) {
		devices -= len(later.Devices)
	}
	if missed <= proof.TrailReach(devices) {
		b.Reply.Leaves = b.leafHashes(b.old.NewestSize, b.jumped)
	}
}

// wantsTally reports whether the client needs the tally at the end of the jump, or is better off with it.
func (b *replyBuilder) wantsTally(isDue bool) bool {
	missed := int(b.jumped - min(b.old.NewestSize, b.jumped))
	switch {
	case b.old.TallySize == b.jumped:
		return false
	case isDue, len(b.Epochs) > 0, missed > 0 && !b.hasSummaries(b.old.NewestSize):
		return true
	}
	tip, kept := b.Tip(), int(b.jumped-b.old.TallySize)
	tallyBytes := pinBytes*min(tip.PinCount, kept) + seenBytes*len(tip.State.Policy.Devices)
	windowBytes := windowTallies * tallyBytes
	if len(tip.State.Policy.Devices) > staggerFrom {
		windowBytes += 2 * windowBytes * int(b.old.Device%staggerFrom) / staggerFrom
	}
	return summaryBytes*missed > tallyBytes || summaryBytes*kept > max(windowBytes, minWindowBytes) || kept > proof.MaxSummaries/2
}
