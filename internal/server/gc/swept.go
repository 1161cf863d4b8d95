package gc

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A sweptRecord says what the last complete sweep has shown. See journal/sweeps-that-a-purge-waits-for.md.
type sweptRecord struct {
	size        uint64       // it left no version that was replaced before this size, but those of the snapshots
	snapshots   []uint64     // their sizes
	history     format.Head  // that the sizes are of
	unusedSince time.Time    // a block that was last used before this, and arrives later, may be garbage that it has missed
	share       bucket.Share // the parts of the object store that it took
}

func (r *sweptRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.size)
	codec.Each(c, &r.snapshots, 2*format.MaxSnapshots, codec.Uint)
	r.history.Code(c)
	nanos := r.unusedSince.UnixNano()
	codec.Int(c, &nanos)
	if c.Reading() {
		r.unusedSince = time.Unix(0, nanos)
	}
	if c.More(r.share != bucket.Share{}) {
		c.Fixed(r.share[:])
	}
}

// under returns the size that the record still holds for, now that some of its snapshots may have been removed.
func (r *sweptRecord) under(policy *state.Policy) uint64 {
	size := r.size
	for _, snapshot := range r.snapshots {
		if snapshot < size && !policy.IsSnapshot(snapshot) {
			size = snapshot
		}
	}
	return size
}

func snapshotSizes(policies ...*state.Policy) (sizes []uint64) {
	for _, p := range policies {
		for _, s := range p.Snapshots {
			if s.Size > 0 {
				sizes = append(sizes, s.Size)
			}
		}
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}

type sweptState struct {
	mu       sync.Mutex
	isLoaded bool
	record   sweptRecord
	arrival  time.Time // the earliest last use of the blocks that have come since the last sweep began, or zero
}

// Swept returns a size of the history, up to the horizon. The node has freed the blocks of all
// versions that were replaced before it, and that no snapshot has.
func (c *Collector) Swept() uint64 {
	c.swept.mu.Lock()
	defer c.swept.mu.Unlock()
	return c.checkSwept()
}

// checkSwept is Swept with the mutex held.
func (c *Collector) checkSwept() uint64 {
	s := &c.swept
	if !s.isLoaded {
		s.isLoaded = true
		data, err := os.ReadFile(c.SweptFile)
		if err != nil || codec.Decode(data, &s.record) != nil || !c.Ledger.History.Contains(s.record.history) {
			s.record = sweptRecord{}
		}
	}
	if t := c.Blocks.TakeOldestArrival(); !t.IsZero() && (s.arrival.IsZero() || t.Before(s.arrival)) {
		s.arrival = t
	}
	if s.record.size > 0 && !s.arrival.IsZero() && s.arrival.Before(s.record.unusedSince) {
		c.dropRecord()
	}
	if !s.record.covers(c.Blocks.Share()) {
		return 0
	}
	return s.record.under(c.Ledger.History.Tip().State.Policy)
}

func (r *sweptRecord) covers(share bucket.Share) bool { return r.share.And(share) == share }

// formerSweep returns the record if it fails only because the node has since taken over parts of the object store, and else a zero one.
func (c *Collector) formerSweep() sweptRecord {
	c.swept.mu.Lock()
	defer c.swept.mu.Unlock()
	if c.checkSwept(); c.swept.record.covers(c.Blocks.Share()) {
		return sweptRecord{}
	}
	return c.swept.record
}

// forgetSweep is for a record that a later sweep has shown to be wrong.
func (c *Collector) forgetSweep() {
	c.swept.mu.Lock()
	defer c.swept.mu.Unlock()
	c.dropRecord()
}

func (c *Collector) dropRecord() {
	c.swept.record = sweptRecord{}
	if err := os.Remove(c.SweptFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("cannot record that garbage may have arrived", "error", err)
	}
}

// beginSweep returns the function to call if the sweep leaves no version that was replaced before some size.
func (c *Collector) beginSweep(unusedSince time.Time) (succeeded func(size uint64)) {
	history := c.Ledger.History
	_, saved := history.SavedLimitsAndPolicy()
	newest, share := history.Tip().State.Policy, c.Blocks.Share()
	c.swept.mu.Lock()
	defer c.swept.mu.Unlock()
	c.checkSwept()
	c.swept.arrival = time.Time{} // it will look at those
	return func(size uint64) {
		c.swept.mu.Lock()
		defer c.swept.mu.Unlock()
		size = max(size, c.checkSwept())
		c.swept.record = sweptRecord{size, snapshotSizes(saved, newest), history.Head(history.Saved()), unusedSince, share.And(c.Blocks.Share())}
		if c.checkSwept() <= 1 {
			return
		}
		if err := durable.WriteFile(c.SweptFile, codec.Encode(&c.swept.record)); err != nil {
			c.Logger.Warn("cannot record what has been freed, so a restart will delay purges", "error", err)
		}
	}
}
