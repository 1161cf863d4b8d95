package verify

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// A voucher must keep up with all users together. Each epoch brings its own witness, so it can be applied
// from the header before it while that one is still being checked. These bound the memory that this takes.
const (
	parallelEpochs       = 16
	parallelWitnessBytes = 2 << 20
)

// applyEach applies some epochs, side by side where it can. With several, its error need not be the first one's.
func (r *Replayer) applyEach(epochs []proof.Epoch, hashes [][]format.Hash) error {
	var waits []func() bool
	bytes := 0
	for i := range epochs {
		e := &epochs[i]
		bytes += len(e.Files) + len(e.Registry)
		hasRoom := len(waits) < parallelEpochs && bytes <= parallelWitnessBytes
		if r.Async != nil && hasRoom && i < len(epochs)-1 {
			if after, ok := r.assume(e); ok {
				before := *r
				waits = append(waits, r.Async(func() bool { return before.apply(e, hashes[i]) == nil }))
				*r = after
				continue
			}
		}
		err := r.apply(e, hashes[i])
		if !waitForAll(waits) {
			return badProof("an earlier epoch fails its replay")
		}
		if err != nil {
			return err
		}
		waits = nil
		bytes = 0
	}
	return nil
}

// assume returns where r would stand if an epoch were right. It reports whether that has the policy,
// the vector and the tally which the epoch's header names. It does not after an amendment or a link.
func (r *Replayer) assume(e *proof.Epoch) (Replayer, bool) {
	after := *r
	after.Before = r.history()
	after.Header = e.Header
	for i := range e.Counted {
		s := &e.Counted[i].Structure
		after.Vector.Add(s.Device.Slot(), 1)
		if s.Declares {
			after.Vector.Add(format.DeclarationsSlot, 1)
		}
	}
	after.Tally = r.Tally.After(after.Before.Head(), e.Counted, &e.Pins)
	h := &e.Header
	return after, h.Pinning && h.Policy == r.Policy.Hash && h.HasVector(after.Vector) && h.HasTally(after.Tally)
}
