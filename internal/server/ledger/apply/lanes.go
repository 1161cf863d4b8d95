package apply

import "runtime"

// One goroutine decides what each structure does, in the log's order, with the very code that a voucher runs. All else
// of a large epoch is shared among lanes: opening the tries beforehand, hashing and storing them, the pins and the vector.
// So no result, cost or header can depend on how many lanes a node has.
const (
	// laneWeight is how much of an epoch takes longer than another goroutine takes to start.
	laneWeight = 6
	maxLanes   = 6
)

// lanesFor returns how many share the work for structures of some weight. It leaves a core to the rest of the node.
func lanesFor(weight int) int {
	return max(min(weight/laneWeight, maxLanes, runtime.GOMAXPROCS(0)-1), 1)
}
