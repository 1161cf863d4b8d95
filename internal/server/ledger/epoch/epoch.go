package epoch

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// Weight estimates the work of applying a structure.
func Weight(s *format.Structure) int { return max(len(s.Update.Changes), 1) }

// An Epoch is one that has been applied. It is immutable.
type Epoch struct {
	Header  format.Header
	Counted []format.Counted
	List    format.MerkleList // over Counted
	Pins    format.PinChanges

	// Only the newest epochs have these.
	State     *state.State
	Tickets   format.MerkleList // over the items' roots
	Proposers []format.NodeID   // those at which something of its entry waits for vouches
	PinCount  int               // of the heads in its tally
	Pinned    []format.DeviceID // those with tickets in it, perhaps several times each
	Costs     []int             // of each of Counted
	Bytes     []int             // about what each of Counted adds to a replay, with its witness
	TreeBytes int               // the memory that this state and the recent ones take
	Unflushed int               // how much of that MakeRoom can be expected to free
	// Took is how long that entry kept this node busy. Only its last epoch says so.
	Took time.Duration

	Version    *triestore.Version // of State
	Summary    format.Summary     // with its list
	KeptTally  *format.Tally      // in some of those whose states have left memory
	Raised     []format.Slot
	Amendments []format.Amendment // that applied in it; set only when it is made
	Grants     []format.Grant
	Weight     int
	Replay     func() (*proof.Epoch, error)
	// TakeEdits, unless it is nil, returns what the epoch did to the tree. It returns nil after the first time.
	TakeEdits func() *layers.Edits
}

// Size returns that of the history which ends with e.
func (e *Epoch) Size() uint64 { return e.Header.Number + 1 }

// CostPerWeight turns a cost into the unit of Weight, as a measure of memory.
const CostPerWeight = 8 << 10

// SizeOf returns a little more than the bytes that structures take.
func SizeOf(counted []format.Counted) (bytes int) {
	for i := range counted {
		bytes += state.StructureSize(&counted[i].Structure)
	}
	return bytes
}

// SetVersion makes a version the epoch's state.
func (e *Epoch) SetVersion(v *triestore.Version) {
	e.Version, e.State.Files, e.State.Registry = v, v.Roots[layers.FilesRoot], v.Roots[layers.RegistryRoot]
}

// View returns the state after a recent epoch.
func (e *Epoch) View() *View { return &View{Header: e.Header, State: e.State, Version: e.Version} }

// HasRecords reports whether an epoch has all that its header names. A tip that was loaded may not.
func (e *Epoch) HasRecords() bool {
	hasCounted := len(e.Counted) > 0 || e.Header.Counted == format.Hash{}
	return hasCounted && (e.ChangesPins() || e.Header.Releases == format.Hash{})
}

// ChangesPins reports whether the epoch adds, releases or drops one.
func (e *Epoch) ChangesPins() bool { return e.Pins.Adds || len(e.Pins.Releases)+len(e.Pins.Drops) > 0 }

// New returns an epoch that has its structures and their list, but no state.
func New(header format.Header, counted []format.Counted) *Epoch {
	leaves := make([]format.Hash, len(counted))
	for i := range counted {
		n := &counted[i]
		leaves[i] = format.CountedLeaf(n.Structure.Hash(), n.Structure.Signature, n.Result)
	}
	return &Epoch{Header: header, Counted: counted, List: format.NewMerkleList(leaves)}
}

// CountedList codes an epoch's structures and results.
func CountedList(list *[]format.Counted) codec.Value {
	return codec.Func(func(c *codec.Coder) { codec.List(c, list, proof.MaxCounted) })
}

// StampOf returns a structure's place: its device and its counter.
func StampOf(s *format.Structure) format.Stamp { return format.NewStamp(s.Device, s.Counter, 0) }

// HeaderBytes is about what an epoch with nothing in it takes in memory.
const HeaderBytes = 512

// ReplaySize returns about how many bytes a replay takes.
func ReplaySize(e *proof.Epoch) int {
	const releaseBytes = 140
	return releaseBytes*len(e.Pins.Releases) + len(e.Files) + len(e.Registry) + len(e.Views)*len(format.Hash{}) + SizeOf(e.Counted)
}

// IndexOf returns that of the structure at a place, or -1.
func (e *Epoch) IndexOf(place format.Stamp) int {
	for i := range e.Counted {
		if StampOf(&e.Counted[i].Structure) == place {
			return i
		}
	}
	return -1
}
