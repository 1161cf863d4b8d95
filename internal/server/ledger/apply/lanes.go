package apply

import (
	"runtime"
	"sync"
)

// One goroutine decides what each structure does, in the log's order, with the very code that a voucher runs. All
// else of a large epoch is shared among lanes: hashing and storing the tries, the pins, the vector and the witness.
// So no result, cost or header can depend on how many lanes a node has.
const (
	// laneWeight is how much of an epoch takes longer to finish than another goroutine takes to start.
	laneWeight = 4
	maxLanes   = 4
)

// lanesFor returns how many store an epoch of some weight.
func lanesFor(weight int) int {
	if weight < 2*laneWeight {
		return 1
	}
	return min(weight/laneWeight, maxLanes, runtime.GOMAXPROCS(0))
}

// inLane starts some work of the epoch, if that has lanes, and returns what waits for it. Whoever
// waits does the work itself unless it has begun.
func (b *epochBuilder) inLane(work func()) (wait func()) {
	wait = sync.OnceFunc(work)
	if lanesFor(b.Weight) > 1 {
		go wait()
	}
	return wait
}
