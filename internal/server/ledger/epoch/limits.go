package epoch

import (
	"cmp"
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

	// Chain is the history that has left the ledgers. It is coded apart, since an item only adds to it: see Cooling.
	Chain cold.Chain
}

func (m *Limits) Code(c *codec.Coder) {
	codec.Uint(c, &m.Horizon)
	m.Attestations.Code(c)
	codec.Uint(c, &m.SweepFence)
}

// Raise reports whether the horizon rose.
func (m *Limits) Raise(to *Limits) bool {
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

// Voids reports whether an entry comes too late: it counts on blocks, or names
// a state as a snapshot, that some node may have freed.
func (m *Limits) Voids(e *Entry, p *state.Policy) bool {
	if a := e.Structure.Amendment; a != nil {
		return slices.ContainsFunc(a.Snapshots, func(s format.Snapshot) bool {
			return s.Size > 0 && s.Size < m.Horizon && !p.IsSnapshot(s.Size)
		})
	}
	return e.Checked > 0 && e.Checked < m.SweepFence
}

// A Cooling adds a run to the chain, or puts a merged link in place of its parts. One node has stored the
// link's blocks, and counted all their copies.
type Cooling struct {
	// Checked is the size of the history before those were stored. As for an update, the sweep fence may void it.
	Checked uint64
	Link    cold.Link
}

func (g *Cooling) Code(c *codec.Coder) {
	codec.Uint(c, &g.Checked)
	g.Link.Code(c)
}

// ServedWarmFrom returns the size of the first state that is warm and has not expired.
func (m *Limits) ServedWarmFrom() uint64 { return max(m.WarmFrom(), m.Horizon) }

// WarmFrom returns the size of the state from which on a ledger keeps everything.
func (m *Limits) WarmFrom() uint64 { return cmp.Or(m.Chain.End(), m.Horizon, 1) }

// Cool applies an item to the chain. A run that does not begin at WarmFrom is void: its maker may have pruned meanwhile.
func (m *Limits) Cool(it *Item, p *state.Policy) {
	switch g := it.Cooling; {
	case g == nil || g.Checked < m.SweepFence:
	case g.Link.Level > 0:
		m.Chain = m.Chain.WithMerged(g.Link)
	case g.Link.From == m.WarmFrom() && g.Link.From < g.Link.To && g.Link.To <= g.Checked:
		m.Chain = append(slices.Clip(m.Chain), g.Link)
	}
	if it.Limits != nil {
		m.Chain = m.Chain.Trimmed(m.Retained(p))
	}
}

// Retained returns the horizon, and the cold snapshots before it.
func (m *Limits) Retained(p *state.Policy) cold.Retained {
	r := cold.Retained{Horizon: max(m.Horizon, 1)}
	for _, s := range p.Snapshots {
		if s.Size < r.Horizon && m.Chain.Holds(s.Size) {
			r.Snapshots = append(r.Snapshots, s.Size)
		}
	}
	slices.Sort(r.Snapshots)
	r.Snapshots = slices.Compact(r.Snapshots)
	return r
}

// ColdSnapshots returns, in order, the sizes of those that the chain holds.
func (m *Limits) ColdSnapshots(p *state.Policy) []uint64 {
	all := Limits{Horizon: m.Chain.End(), Chain: m.Chain}
	return all.Retained(p).Snapshots
}

// Bases returns, in order, the sizes of the states from which all that a ledger keeps follows.
func (m *Limits) Bases(policy *state.Policy) []uint64 { return m.BasesBefore(m.WarmFrom(), policy) }

// BasesBefore returns the sizes of the snapshots before a size that are not cold, and then that size.
func (m *Limits) BasesBefore(size uint64, policy *state.Policy) []uint64 {
	sizes := []uint64{size}
	for _, s := range policy.Snapshots {
		if s.Size > 0 && s.Size < size && !m.Chain.Holds(s.Size) {
			sizes = append(sizes, s.Size)
		}
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}
