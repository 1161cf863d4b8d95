package branch

import (
	"crypto/rand"
	"math"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// A Draft is an epoch to be added.
type Draft struct {
	// Counted structures that have no place are left out. Their results say only whether they are void.
	Counted []format.Counted
	// Releases are taken on trust.
	Releases []format.Release
	Tickets  format.Hash
	// Owners are the devices for which the tickets pin the new head.
	Owners []format.DeviceID
	// Falsify, if set, changes the finished epoch. The header then gets the hashes of its state and structures.
	Falsify func(*Epoch)
}

// TicketFor returns the draft of an epoch that holds only the ticket of a structure.
func TicketFor(s *format.Structure) Draft {
	return Draft{Tickets: format.Ticket(s.Device, s.Hash()), Owners: []format.DeviceID{s.Device}}
}

// A pin is a head that stays in the tally until its owner has signed past it.
type pin struct {
	size  uint64
	owner format.DeviceID
}

// nobody owns the pins of a copied epoch, so they never end.
const nobody format.DeviceID = format.MaxDevices

// Random returns a root of tickets that no other epoch has.
func Random() (h format.Hash) {
	rand.Read(h[:])
	return h
}

func (h *History) begin(counted []format.Counted) (*Epoch, *state.EpochBuilder) {
	last, e := h.Tip(), new(Epoch)
	apply := last.State.Begin(new(merkle.Walk), &last.Header, h.Head)
	for _, n := range counted {
		s := &n.Structure
		var err error
		if n.Result, err = apply.Apply(s, s.Hash(), n.Result.Status == format.Void); err == nil {
			e.Counted = append(e.Counted, n)
		}
	}
	h.amendments = append(h.amendments, apply.Amendments...)
	return e, apply
}

// Add adds an epoch.
func (h *History) Add(d Draft) *Epoch {
	e, apply := h.begin(d.Counted)
	for i := range d.Releases {
		apply.Release(&d.Releases[i]) // that of a revoked device is left out
	}
	ending := state.Ending{Tickets: d.Tickets}
	apply.RaiseSeen()
	e.pins = h.settlePins(&ending, apply.Tally)
	for _, owner := range d.Owners {
		if !owner.IsJob() {
			e.pins = append(e.pins, pin{h.Size() + 1, owner})
		}
	}
	e.Header, e.list = apply.End(ending)
	e.State = apply.State
	e.PinChanges = apply.PinChanges
	if d.Falsify != nil {
		d.Falsify(e)
		e.rehash()
		e.isFalse = true
	}
	if h.EmptiesLists && e.Header.Touches != format.TouchesAll {
		e.Header.Touches = ""
	}
	h.push(e)
	return e
}

// settlePins says which pins the next epoch adds and drops, and returns those that stay.
func (h *History) settlePins(ending *state.Ending, t format.Tally) (kept []pin) {
	if h.DropsPins {
		for head := range t.Pins.All() {
			ending.Drops = append(ending.Drops, head.Size)
		}
		return nil
	}
	isKept := map[uint64]bool{}
	for _, p := range h.Tip().pins {
		if t.Seen.At(p.owner) < p.size {
			kept = append(kept, p)
			isKept[p.size] = true
		}
	}
	ending.Adds = isKept[h.Size()]
	for _, p := range h.Tip().pins {
		if !isKept[p.size] && p.size < h.Size() {
			ending.Drops = append(ending.Drops, p.size)
		}
	}
	return kept
}

func (e *Epoch) rehash() {
	leaves := make([]format.Hash, len(e.Counted))
	for i, n := range e.Counted {
		leaves[i] = format.CountedLeaf(n.Structure.Hash(), n.Structure.Signature, n.Result)
	}
	e.list = format.NewMerkleList(leaves)
	h, s := &e.Header, &e.State
	h.Counted = e.list.Root()
	h.Files = s.Files.Hash()
	h.Registry = s.Registry.Hash()
	h.Vector = s.Vector.Hash()
	h.Policy = s.Policy.Hash
	h.Roster = format.RosterOf(s.Policy.Devices).HashAfter(format.Hash{})
	h.Pins = s.Tally.Pins.Hash()
	h.Seen = s.Tally.Seen.Hash()
}

// Order adds a true epoch that pins nothing.
func (h *History) Order(tickets format.Hash, counted ...format.Counted) *Epoch {
	return h.Add(Draft{Tickets: tickets, Counted: counted})
}

// TrueSize returns that of the history without the false epochs at its end.
func (h *History) TrueSize() uint64 {
	size := h.Size()
	for h.At(size).isFalse {
		size--
	}
	return size
}

// Copy adds an epoch of a real cluster, and reports whether that gave its header.
func (h *History) Copy(real *proof.Epoch) bool {
	e, apply := h.begin(real.Counted)
	e.Header, e.list = apply.EndAs(&real.Header, &real.Pins)
	e.State = apply.State
	e.PinChanges = apply.PinChanges
	if e.Header.Pinning {
		e.pins = []pin{{e.Header.Size(), nobody}}
	}
	h.push(e)
	return e.Header == real.Header
}

// Forge adds an epoch that says the structures led to s, whether they do or not. Its tally is true.
func (h *History) Forge(s state.State, counted ...format.Counted) {
	h.Add(Draft{Tickets: Random(), Falsify: func(e *Epoch) {
		s.Tally = e.State.Tally.After(format.Head{}, counted, new(format.PinChanges))
		e.State = s
		e.Counted = counted
	}})
}

// Forced returns the state that would follow the tip if each structure were its
// device's next one, and none had been void. Amendments are skipped.
func (h *History) Forced(counted ...format.Counted) state.State {
	var w merkle.Walk
	apply := h.Tip().State.Begin(&w, &h.Tip().Header, h.Head)
	for _, n := range counted {
		s := n.Structure
		s.Counter, s.Prev, s.Settled = apply.Counter(&w, s.Device)+1, apply.Device(&w, s.Device).Last, math.MaxUint32
		if s.Op == format.OpAmend {
			s.Op = format.OpSeal
		}
		apply.Apply(&s, n.Structure.Hash(), false)
	}
	apply.End(state.Ending{})
	return apply.State
}

// WithCounter returns v with one counter replaced, even by a lower one.
func WithCounter(v format.Vector, slot format.Slot, counter uint32) format.Vector {
	counters := make([]uint32, max(v.Len(), int(slot)+1))
	for s, c := range v.All() {
		counters[s] = c
	}
	counters[slot] = counter
	return format.VectorOf(counters...)
}
