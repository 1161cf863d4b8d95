package state

import (
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/tree"
)

// The registry holds declarations twice: the latest of each device in pages, and
// the last few of all devices in a ring. The ring lets a client that is nearly up
// to date follow without being sent the pages again.
const (
	devicesPerPage = 1024 // a full page must fit in one value of a trie
	ringSize       = 16
)

func pageTag(page uint32) format.Tag { return recordTag('c', page, 0) }

// ringTag returns the place of the declaration that n others came before.
func ringTag(n uint32) format.Tag { return recordTag('r', n%ringSize, 0) }

// declare records that the structure with hash h starts a copy's use of the counter.
func (e *Epoch) declare(device format.DeviceID, h format.Hash) {
	declaration := format.Declaration{Device: device, Copy: format.CopyIDOf(h)}
	tag := pageTag(uint32(device) / devicesPerPage)
	var page format.Copies
	e.record(e.walk, tag, &page)
	page = page.With(declaration)
	e.setRecord(e.walk, tag, &page)
	e.setRecord(e.walk, ringTag(e.Vector.At(format.DeclarationsSlot)), &declaration)
	e.raise(format.DeclarationsSlot)
}

// Copies returns the table of a state that holds `to` declarations. known is the
// table as it was after the first `from` of them.
func (s *State) Copies(w *tree.Walk, known format.Copies, from, to uint32) format.Copies {
	if to-from > ringSize {
		return s.allCopies(w)
	}
	for n := from; n < to; n++ {
		var declaration format.Declaration
		s.record(w, ringTag(n), &declaration)
		known = known.With(declaration)
	}
	return known
}

func (s *State) allCopies(w *tree.Walk) (all format.Copies) {
	for n := 0; n*devicesPerPage < len(s.Policy.Devices); n++ {
		var page format.Copies
		s.record(w, pageTag(uint32(n)), &page)
		all = append(all, page...)
	}
	return all
}
