package tip

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// AgeVoteOf returns a node's latest vote, which has only zeros if there is none.
func (hist *History) AgeVoteOf(node format.NodeID) epoch.AgeVote {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.ages.Of(node)
}

// AgreedAge returns the size of the history that a majority of the nodes find a
// whole retention period old, and the date that a majority say it is at least.
func (hist *History) AgreedAge() (old uint64, date time.Time) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	old, nanos := hist.ages.Agreed(hist.tip().State.Policy)
	return old, time.Unix(0, nanos)
}

// HorizonDate returns the date by which the nodes judged the horizon's marks, in
// Unix nanoseconds. A client whose clock is well before it cannot accept them.
func (hist *History) HorizonDate() int64 {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.ages.HorizonDate
}

// Chain returns the cold history as of the tip.
func (hist *History) Chain() cold.Chain { return hist.Limits().Chain }

// Limits returns those in force at the tip.
func (hist *History) Limits() epoch.Limits {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.limits
}

// Horizon returns the size of the history at the oldest state that is served,
// snapshots aside.
func (hist *History) Horizon() uint64 { return max(hist.Limits().Horizon, 1) }

// CheckRetained fails with store.ErrExpired unless the state at a size is served.
func (hist *History) CheckRetained(size uint64) error {
	if size < hist.Horizon() && !hist.Tip().State.Policy.IsSnapshot(size) {
		return store.ErrExpired
	}
	return nil
}
