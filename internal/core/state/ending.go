package state

import "forkguard.dev/forkguard/internal/core/format"

// Release applies a release. The caller checks its signature and its view. Its device must have been
// enrolled when the epoch began, so its place among the structures does not matter.
func (e *EpochBuilder) Release(r *format.Release) error {
	if e.firstPolicy.Device(r.Device) == nil {
		return ErrNotEnrolled
	}
	e.note(r.Device, progress{seen: r.View.Size})
	e.PinChanges.Releases = append(e.PinChanges.Releases, *r)
	return nil
}

// An Ending is what nodes decide of an epoch.
type Ending struct {
	Tickets format.Hash
	Adds    bool     // pins the head just before the epoch
	Drops   []uint64 // the sizes of the pins that end

	// Base, unless 0, ends the epoch as releases from before touch lists did, with a Lag. It counts
	// for no less than the last one, and no more than the epoch's size.
	Base uint64
}

// End returns the epoch's header and its list of counted structures. After it,
// e.State is the new state, and e.PinChanges is whole.
func (e *EpochBuilder) End(ending Ending) (format.Header, format.MerkleList) {
	h, list := e.endStructures(ending.Tickets)
	e.RaiseSeen()
	listed := len(e.firstPolicy.Devices)
	if !h.Pinning {
		listed = 0
	}
	h.Pinning = true
	h.Roster = format.RosterOf(e.Policy.Devices[listed:]).HashAfter(h.Roster)
	h.Vector = e.Vector.Hash()

	h.Listing = ending.Base == 0
	h.Touches, h.Lag = e.touchList, 0
	if !h.Listing {
		h.Touches, h.Lag = "", e.lag(ending.Base)
	}
	if ending.Adds {
		e.Tally.Pins = e.Tally.Pins.With(e.history())
	}
	e.Tally.Pins = e.Tally.Pins.Without(ending.Drops...)
	e.PinChanges.Adds = ending.Adds
	e.PinChanges.Drops = ending.Drops
	h.Pins = e.Tally.Pins.Hash()
	h.Seen = e.Tally.Seen.Hash()
	h.Releases = e.PinChanges.Hash()
	return h, list
}

// lag returns that of an epoch with no list.
func (e *EpochBuilder) lag(base uint64) uint64 {
	if len(e.Amendments) > 0 {
		return 0
	}
	return min(e.header.Lag+1, e.header.Size()-min(base, e.header.Size()))
}

// EndAs ends an epoch as the one with header h is said to have ended. If that is true, it returns the same header.
func (e *EpochBuilder) EndAs(h *format.Header, c *format.PinChanges) (format.Header, format.MerkleList) {
	if !h.Pinning && !e.header.Pinning {
		return e.endBeforePins(h.Tickets)
	}
	for i := range c.Releases {
		e.Release(&c.Releases[i]) // one that has no place is left out, so the headers differ
	}
	ending := Ending{Tickets: h.Tickets, Adds: c.Adds, Drops: c.Drops}
	if !h.Listing {
		ending.Base = h.Size() - h.Lag
	}
	return e.End(ending)
}

// endBeforePins ends an epoch as earlier releases did.
func (e *EpochBuilder) endBeforePins(tickets format.Hash) (format.Header, format.MerkleList) {
	h, list := e.endStructures(tickets)
	if len(e.placed) > 0 {
		h.Vector = e.Vector.FlatHash()
	}
	e.Tally = format.Tally{}
	return h, list
}

func (e *EpochBuilder) endStructures(tickets format.Hash) (format.Header, format.MerkleList) {
	e.raiseCounters()
	e.makeLists()
	list, h := e.countedList, e.header
	h.Counted, h.Tickets = list.Root(), tickets
	if len(e.placed) > 0 {
		h.Files, h.Registry, h.Policy = e.Files.Hash(), e.Registry.Hash(), e.Policy.Hash
	}
	return h, list
}
