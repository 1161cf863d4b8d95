package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// An epoch's replay needs nothing of the epochs before it but a Replayer, and that can mostly be foretold
// from their headers and structures. So a voucher that is behind applies several stretches of epochs at once.
// Nothing rests on what was foretold: each stretch must end just where the next one began.

const (
	// Each stretch takes one part in stretchParts of what is left. So the last ones are short, and eight cores end together.
	stretchParts, maxStretches = 12, 32
	// leastStretch is how many changes take longer to apply than another goroutine takes to start.
	leastStretch = 8
	// maxSharedWitness bounds the memory of all stretches. Only one at a time has an epoch with a larger witness.
	maxSharedWitness = 512 << 10
)

// A hashedEpoch has the hashes of its structures.
type hashedEpoch struct {
	*proof.Epoch
	hashes []format.Hash
	work   int // its changes, and at least one for each structure
}

// A stretch is some epochs that one goroutine sees to.
type stretch []hashedEpoch

// divide cuts epochs into stretches, the longest first.
func (start Async) divide(epochs []hashedEpoch) (stretches []stretch) {
	left := 0
	for _, e := range epochs {
		left += e.work
	}
	first, taken := 0, 0
	for i, e := range epochs {
		taken, left = taken+e.work, left-e.work
		share := max((taken+left)/stretchParts, leastStretch)
		if start != nil && taken >= share && left >= leastStretch && len(stretches)+1 < maxStretches {
			stretches = append(stretches, epochs[first:i+1])
			first, taken = i+1, 0
		}
	}
	return append(stretches, epochs[first:])
}

// hashAll returns epochs with the hashes of their structures.
func (start Async) hashAll(epochs []proof.Epoch) []hashedEpoch {
	hashed := make([]hashedEpoch, len(epochs))
	for i := range epochs {
		hashed[i] = hashedEpoch{Epoch: &epochs[i], hashes: make([]format.Hash, len(epochs[i].Counted))}
		for j := range epochs[i].Counted {
			hashed[i].work += max(len(epochs[i].Counted[j].Structure.Update.Changes), 1)
		}
	}
	stretches := start.divide(hashed)
	var waits []func() bool
	for _, s := range stretches[1:] {
		waits = append(waits, start(s.hash))
	}
	stretches[0].hash()
	waitForAll(waits)
	return hashed
}

func (s stretch) hash() bool {
	for _, e := range s {
		for i := range e.Counted {
			e.hashes[i] = e.Counted[i].Structure.Hash()
		}
	}
	return true
}

// applyEach is apply for each of some epochs. If there are several, an error does not say which is wrong, or why.
func (r *Replayer) applyEach(epochs []hashedEpoch) error {
	for len(epochs) > 0 {
		count := len(epochs)
		if barrier := slices.IndexFunc(epochs, isBarrier); barrier >= 0 {
			count = barrier + 1
		}
		if err := r.applySideBySide(r.Async.divide(epochs[:count])); err != nil {
			return err
		}
		epochs = epochs[count:]
	}
	return nil
}

// isBarrier reports whether the epochs after one must wait for it.
func isBarrier(e hashedEpoch) bool {
	doesMoreThanCount := func(n format.Counted) bool {
		s := &n.Structure
		return s.Op == format.OpAmend || s.Update.Link != nil
	}
	return !e.Header.Pinning || len(e.Files)+len(e.Registry) > maxSharedWitness || slices.ContainsFunc(e.Counted, doesMoreThanCount)
}

// applySideBySide takes the last stretch itself. No other may have a barrier.
func (r *Replayer) applySideBySide(stretches []stretch) error {
	var waits []func() bool
	for _, s := range stretches[:len(stretches)-1] {
		begun := *r
		r.foretell(s)
		foretold := *r
		waits = append(waits, r.Async(func() bool { return begun.applyInTurn(s) == nil && begun.standsAt(&foretold) }))
	}
	err := r.applyInTurn(stretches[len(stretches)-1])
	if !waitForAll(waits) {
		return badProof("an epoch does not lead to the next")
	}
	return err
}

func (r *Replayer) applyInTurn(s stretch) error {
	for _, e := range s {
		if err := r.apply(e.Epoch, e.hashes); err != nil {
			return err
		}
	}
	return nil
}

// foretell moves r to where a stretch leads, if that is true and has no barrier.
func (r *Replayer) foretell(s stretch) {
	var run format.Run
	for _, e := range s {
		line := r.history()
		for i := range e.Counted {
			structure := &e.Counted[i].Structure
			if structure.Job == nil {
				run.Count(&r.Vector, structure.Device.Slot())
			}
			if structure.Declares && state.CountsDeclarations(r.Vector) {
				run.Count(&r.Vector, format.DeclarationsSlot)
			}
		}
		r.Before, r.Header, r.Tally = line, e.Header, r.Tally.After(line.Head(), e.Counted, &e.Pins)
	}
}

// standsAt reports whether r is as another that has passed the same headers.
func (r *Replayer) standsAt(other *Replayer) bool {
	hasTally := r.Tally.Pins.Hash() == other.Tally.Pins.Hash() && r.Tally.Seen.Hash() == other.Tally.Seen.Hash()
	return r.Policy == other.Policy && r.Vector.Hash() == other.Vector.Hash() && hasTally
}
