package apply

import (
	"cmp"
	"runtime"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/crew"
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

// soonWeight is about as much as is decided while helpers wake.
const soonWeight = 24

// A foresight is what a writer guesses of its next work, so that helpers are awake for it. Nothing else depends on it.
type foresight struct {
	usualCost    int       // for each unit of weight: a moving average
	began, ended time.Time // the last entry
	isBusy       bool      // applying takes over two thirds of the time
}

func (f *foresight) begin(now time.Time) {
	f.isBusy = 2*now.Sub(f.ended) < f.ended.Sub(f.began)
	f.began = now
}

// lanesAhead returns how many lanes are called beforehand for some weight. They spin until it is due, which is worth the CPU only to a busy writer.
func (f *foresight) lanesAhead(weight int) int {
	if !f.isBusy {
		return 0
	}
	return lanesFor(weight)
}

func (f *foresight) noteCost(s *format.Structure, cost int) {
	f.usualCost += (cost/epoch.Weight(s) - f.usualCost) / 32
}

// room returns about how much more weight an epoch takes.
func (f *foresight) room(cost int) int { return (epochCost-cost)/max(f.usualCost, 1) + 1 }

// callLanes is called before each structure, with the number that are left of the entry.
func (b *epochBuilder) callLanes(left int) {
	left = min(left, b.writer.foresight.room(b.cost))
	if !b.hasCalled && left <= soonWeight {
		b.hasCalled = true
		b.writer.lanes.Expect(b.writer.foresight.lanesAhead(len(b.Counted) + left))
	}
}

// endingTeam returns the team that stores the epoch, if so many structures are left of its entry.
func (b *epochBuilder) endingTeam(left int) crew.Team {
	work := max(len(b.Counted), b.cost/(2*epoch.CostPerWeight)) // in plain updates
	return crew.Team{Lanes: &b.writer.lanes, Size: lanesFor(work), Next: b.writer.foresight.lanesAhead(cmp.Or(left, work))}
}
