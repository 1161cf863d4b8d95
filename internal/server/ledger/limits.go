package ledger

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
)

// Limits say what may be thrown away. They go through the log, so all nodes
// agree on them at each entry. They only rise, and are no part of the history.
type Limits struct {
	// The states before size Horizon have expired, as Marks prove.
	Horizon      uint64
	Attestations proof.TimeAttestations
	// An update is void if its blocks were checked before the history had size
	// Fence. They may have been swept since.
	SweepFence uint64

	// chain is the history that has left the ledgers. It is coded apart, since an item only adds to it: see Cooling.
	chain cold.Chain
}

func (m *Limits) Code(c *codec.Coder) {
	codec.Uint(c, &m.Horizon)
	m.Attestations.Code(c)
	codec.Uint(c, &m.SweepFence)
}

// raise reports whether the horizon rose.
func (m *Limits) raise(to *Limits) bool {
	if to == nil {
		return false
	}
	m.SweepFence = max(m.SweepFence, to.SweepFence)
	if to.Horizon <= m.Horizon {
		return false
	}
	m.Horizon = to.Horizon
	m.Attestations = to.Attestations
	return true
}

// voids reports whether an entry comes too late: it counts on blocks, or names
// a state as a snapshot, that some node may have freed.
func (m *Limits) voids(e *Entry, p *state.Policy) bool {
	if a := e.Structure.Amendment; a != nil {
		return slices.ContainsFunc(a.Snapshots, func(s format.Snapshot) bool {
			return s.Size > 0 && s.Size < m.Horizon && !p.IsSnapshot(s.Size)
		})
	}
	return e.Checked > 0 && e.Checked < m.SweepFence
}

// Saved returns the size of the history at the last checkpoint.
func (hist *History) Saved() uint64 {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.saved.Size()
}

// Limits returns those in force at the tip.
func (hist *History) Limits() Limits {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.limits
}

// Horizon returns the size of the history at the oldest state that is served,
// snapshots aside.
func (hist *History) Horizon() uint64 { return max(hist.Limits().Horizon, 1) }

// SavedHorizon is the Horizon of the last checkpoint, which Prune and Contents go by.
func (hist *History) SavedHorizon() uint64 { return max(hist.savedBounds().Horizon, 1) }

// ErrExpired means that a state is before the horizon, and no snapshot.
var ErrExpired = errors.New("that state has expired")

func (hist *History) retained(size uint64) error {
	if size < hist.Horizon() && !hist.Tip().State.Policy.IsSnapshot(size) {
		return ErrExpired
	}
	return nil
}

// Horizon proves the horizon to a client whose head has a size.
func (a Archive) HorizonProof(head uint64) (*proof.Horizon, error) {
	limits := a.Past.history.Limits()
	horizon, err := a.startProof(max(limits.Horizon, 1), head)
	if err == nil {
		horizon.Attestations = limits.Attestations
	}
	return horizon, err
}

// startProof shows a state for a replay to start from.
func (a Archive) startProof(size, head uint64) (*proof.Horizon, error) {
	if size > head {
		return nil, errors.New("the head is older than the first state that can be shown")
	}
	v, err := a.view(size)
	if err != nil {
		return nil, err
	}
	past, err := a.Past.HeaderProof(size-1, head)
	return &proof.Horizon{HeaderProof: past, Vector: v.Vector.Delta(), Tally: v.Tally}, err
}
