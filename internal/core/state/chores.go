package state

import (
	"iter"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// No structure's result depends on the pages of the vector, on the seen sizes, or on the lists in the header. So applying
// only notes what goes into them. They are made once, at the epoch's end, where a node can do that on other cores.

// tallying is what an epoch has noted for its end, and what has been made of that.
type tallying struct {
	progress map[format.DeviceID]progress
	placed   []placed

	hasCounters, hasSeen, hasLists bool

	leaves      []format.Hash // of the first of placed
	countedList format.MerkleList
	touchList   format.TouchList
}

// progress is a device's latest counter in an epoch, and its largest view there. Either may be 0.
type progress struct {
	counter uint32
	seen    uint64
}

// placed is what the list of counted structures has of one.
type placed struct {
	hash      format.Hash
	signature format.Signature
	result    format.Result
}

// Expect makes room for so many structures, before the first.
func (e *EpochBuilder) Expect(structures int) {
	e.progress = make(map[format.DeviceID]progress, structures)
	e.placed = slices.Grow(e.placed, structures)
	e.Raised = slices.Grow(e.Raised, structures)
	e.touched = slices.Grow(e.touched, structures)
}

func (e *EpochBuilder) note(d format.DeviceID, now progress) {
	if e.progress == nil {
		e.progress = map[format.DeviceID]progress{}
	}
	last := e.progress[d]
	e.progress[d] = progress{max(last.counter, now.counter), max(last.seen, now.seen)}
}

// Counter is State.Counter with the epoch so far.
func (e *EpochBuilder) Counter(w *merkle.Walk, d format.DeviceID) uint32 {
	if latest := e.progress[d].counter; latest > 0 {
		return latest
	}
	return e.State.Counter(w, d)
}

// Seen returns a device's seen size, with the epoch so far.
func (e *EpochBuilder) Seen(d format.DeviceID) uint64 {
	return max(e.progress[d].seen, e.Tally.Seen.At(d))
}

// Views yields, in no order, the size of the largest view that each device has signed in the epoch.
func (e *EpochBuilder) Views() iter.Seq2[format.DeviceID, uint64] {
	return func(yield func(format.DeviceID, uint64) bool) {
		for d, now := range e.progress {
			if !yield(d, now.seen) {
				return
			}
		}
	}
}

// Chores returns parts of End that may be done beforehand, each on its own goroutine, and beside Views.
// Nothing may be applied or released afterwards.
func (e *EpochBuilder) Chores() []func() {
	hashSeen := func() {
		e.RaiseSeen()
		e.Tally.Seen.Hash() // the pages keep their hashes
	}
	hashVector := func() {
		e.raiseCounters()
		e.Vector.Hash()
	}
	return []func(){hashSeen, hashVector, e.makeLists}
}

// RaiseSeen brings the seen sizes in e.Tally up to date. Nothing may be applied or released afterwards.
func (e *EpochBuilder) RaiseSeen() {
	if e.hasSeen {
		return
	}
	e.hasSeen = true
	var run format.Run
	for d, size := range e.Views() {
		if size > e.Tally.Seen.At(d) {
			run.See(&e.Tally.Seen, d, size)
		}
	}
}

func (e *EpochBuilder) raiseCounters() {
	if e.hasCounters {
		return
	}
	e.hasCounters = true
	var run format.Run
	for _, slot := range e.Raised {
		if slot > format.DeclarationsSlot { // the others were raised at once
			run.Count(&e.Vector, slot)
		}
	}
}

func (e *EpochBuilder) makeLists() {
	if e.hasLists {
		return
	}
	e.hasLists = true
	e.countedList = format.NewMerkleList(e.hashPlaced())
	if e.touchList = format.TouchesAll; len(e.Amendments) == 0 {
		e.touchList = format.NewTouchList(e.touched)
	}
}

// hashPlaced returns the leaves of the structures so far.
func (e *EpochBuilder) hashPlaced() []format.Hash {
	e.leaves = slices.Grow(e.leaves, len(e.placed)-len(e.leaves))
	for _, p := range e.placed[len(e.leaves):] {
		e.leaves = append(e.leaves, format.CountedLeaf(p.hash, p.signature, p.result))
	}
	return e.leaves
}
