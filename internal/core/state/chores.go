package state

import (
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

	advanced    []format.DeviceID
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

// Chores returns parts of End that may be done beforehand, each on its own goroutine, and beside one call of Advanced.
// Nothing may be applied or released afterwards.
func (e *EpochBuilder) Chores() []func() {
	hashVector := func() {
		e.raiseCounters()
		e.Vector.Hash() // the pages keep their hashes
	}
	return []func(){hashVector, e.makeLists}
}

// Advanced brings the seen sizes in e.Tally up to date, and returns the devices whose sizes the epoch has raised, in no
// order. Nothing may be applied or released afterwards.
func (e *EpochBuilder) Advanced() []format.DeviceID {
	if e.hasSeen {
		return e.advanced
	}
	e.hasSeen, e.advanced = true, make([]format.DeviceID, 0, len(e.progress))
	var run format.Run
	for d, now := range e.progress {
		if now.seen > e.Tally.Seen.At(d) {
			run.See(&e.Tally.Seen, d, now.seen)
			e.advanced = append(e.advanced, d)
		}
	}
	return e.advanced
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
