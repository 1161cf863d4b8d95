package apply

import (
	"runtime"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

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

// usualCost is a moving average of that of each unit of weight. Only how much is opened ahead depends on it.
type usualCost int

func (u *usualCost) note(s *format.Structure, cost int) {
	*u += (usualCost(cost/epoch.Weight(s)) - *u) / 32
}

// room returns about how much more weight an epoch takes.
func (u usualCost) room(cost int) int { return (epochCost-cost)/max(int(u), 1) + 1 }

// endingLanes returns how many store the epoch.
func (b *epochBuilder) endingLanes() int {
	return lanesFor(max(len(b.Counted), b.cost/(2*epoch.CostPerWeight))) // in plain updates
}
