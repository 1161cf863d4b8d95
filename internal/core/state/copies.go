package state

import (
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// The registry holds the latest declarations of the last few devices to make one, in a
// short list. A device has one place in it, so declaring again and again pushes no other
// out. Every device's latest is also in a page. No client reads those, since they would
// swell its replies, but histories that hold them must go on replaying.
const (
	devicesPerPage = 1024 // a full page must fit in one value of a trie
	recentDevices  = 16
)

func pageTag(page uint32) format.Tag { return recordTag('c', page, 0) }

func recentTag() format.Tag { return recordTag('r', 0, 0) }

// A numberedDeclaration is one that number others came before.
type numberedDeclaration struct {
	format.Declaration
	number uint32
}

func (d *numberedDeclaration) Code(c *codec.Coder) {
	d.Declaration.Code(c)
	codec.Uint(c, &d.number)
}

// recentDeclarations are of distinct devices, oldest first.
type recentDeclarations []numberedDeclaration

func (r *recentDeclarations) Code(c *codec.Coder) {
	codec.List(c, (*[]numberedDeclaration)(r), recentDevices)
}

// CountsDeclarations reports whether a vector still has room to count them. One
// user can use that up, and it must not stop anybody. Later declarations are not
// recorded, so the table of copies proves nothing from then on.
func CountsDeclarations(v format.Vector) bool { return v.At(format.DeclarationsSlot) < math.MaxUint32 }

// declare records that the structure with hash h starts a copy's use of the counter.
func (e *EpochBuilder) declare(device format.DeviceID, h format.Hash) {
	if !CountsDeclarations(e.Vector) {
		return
	}
	declaration := format.Declaration{Device: device, Copy: format.CopyIDOf(h)}
	tag := pageTag(uint32(device) / devicesPerPage)
	var page format.CopyTable
	e.record(e.walk, tag, &page)
	page = page.With(declaration)
	e.setRecord(e.walk, tag, &page)

	var recent recentDeclarations
	e.record(e.walk, recentTag(), &recent)
	recent = slices.DeleteFunc(recent, func(d numberedDeclaration) bool { return d.Device == device })
	recent = append(recent, numberedDeclaration{declaration, e.Vector.At(format.DeclarationsSlot)})
	recent = recent[max(len(recent)-recentDevices, 0):]
	e.setRecord(e.walk, recentTag(), &recent)
	e.raise(format.DeclarationsSlot)
}

// CopyTable returns the table of copies, which names only the last few devices to declare.
func (s *State) Copies(w *merkle.Walk) (table format.CopyTable) {
	var recent recentDeclarations
	s.record(w, recentTag(), &recent)
	for _, d := range recent {
		table = table.With(d.Declaration)
	}
	return table
}

// HoldsCounter reports whether a table of copies shows that a copy was the last to take
// over a device's counter. A full table says nothing of a device that it leaves out.
func HoldsCounter(table format.CopyTable, device format.DeviceID, id format.CopyID) bool {
	return table.Of(device) == id && (id != format.CopyID{} || len(table) < recentDevices)
}
