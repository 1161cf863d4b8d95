package reply

import (
	"math/bits"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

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

// A tallySpan names a delta.
type tallySpan struct {
	from uint64
	to   format.Head
}

// tallyDelta returns what leads from the tally of one size to that of a larger one. It starts up to a quarter
// earlier, at a round size. So the devices that come back together share the work, whenever each of them left.
func (b *replyBuilder) tallyDelta(has, to uint64) (*format.TallyDelta, error) {
	step := uint64(1) << bits.Len64((to-has)/8)
	old, from := b.history.TallyBefore(has - has%step)
	if from == 0 {
		old, from = b.history.TallyBefore(has)
	}
	shared, err := b.tallyDeltas.GetWithin(tallyDeltaBytes, tallySpan{from, b.history.Head(to)}, func() (format.TallyDelta, int, error) {
		tally, err := b.past.TallyAt(to)
		d := tally.Since(old, from, from)
		return d, minWindowBytes + len(d.Seen) + pinBytes*len(d.Roots), err
	})
	return new(shared.For(has)), err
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
	builder.summaries, err = b.history.AppendSummaries(builder.summaries[:0], max(b.old.NewestSize, c.TallySize), c.NewestSize, b.size())
	b.Summaries = builder.summaries
	if err == nil && !c.hasLists && len(b.Reads) > 0 {
		b.Reopened, err = b.history.AppendSummaries(nil, b.size(), b.old.NewestSize, 0)
		c.hasLists = true
	}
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
		b.Reply.Leaves = b.history.LeafHashes(b.old.NewestSize, b.jumped)
	}
}

// wantsTally reports whether the client needs the tally at the end of the jump, or is better off with it.
func (b *replyBuilder) wantsTally(isDue bool) bool {
	missed := int(b.jumped - min(b.old.NewestSize, b.jumped))
	switch {
	case b.old.TallySize == b.jumped:
		return false
	case isDue, len(b.Epochs) > 0, missed > 0 && !b.history.HasSummaries(b.old.NewestSize):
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
