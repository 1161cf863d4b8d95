package format

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A home can be copied or restored, so several copies may sign with one device's
// key and counter. Any run of a device may be such a copy, so each sets
// Structure.Declares in the first structure that it signs, and in a small team in nearly all.
// Replies show the hashes of the latest declarations, which tell apart what a counter cannot.

// SmallTeam is the most devices with which honest notes are found consistent with no server. Nearly every structure is then
// a declaration, each save brings the vector, and an idle device keeps its last pin. With more, those cost everybody too much.
const SmallTeam = 64

// DeclarationsSlot is where the vector counts the declarations of all devices.
const DeclarationsSlot Slot = MaxProtected

// A CopyID names a copy of a home by the structure that declared it. The zero
// value stands for a home that has never made a declaration.
type CopyID [8]byte

// CopyIDOf returns the id that the structure with hash h declares.
func CopyIDOf(h Hash) CopyID { return CopyID(h[:]) }

func (id *CopyID) Code(c *codec.Coder) { c.Fixed(id[:]) }

// A Declaration says which copy of a home has taken over its device's counter.
type Declaration struct {
	Device DeviceID
	Copy   CopyID
}

func (d *Declaration) Code(c *codec.Coder) {
	codec.Uint(c, &d.Device)
	d.Copy.Code(c)
}

// CopyTable holds the latest declaration of each of some devices, in the
// order of the devices. It is replaced, and never changed in place.
type CopyTable []Declaration

func (cs *CopyTable) Code(c *codec.Coder) { codec.List(c, (*[]Declaration)(cs), MaxDevices) }

func (cs CopyTable) find(d DeviceID) (int, bool) {
	return slices.BinarySearchFunc(cs, d, func(e Declaration, d DeviceID) int { return cmp.Compare(e.Device, d) })
}

// Of returns the copy that a device declared last, or zero.
func (cs CopyTable) Of(d DeviceID) CopyID {
	i, found := cs.find(d)
	if !found {
		return CopyID{}
	}
	return cs[i].Copy
}

// With returns the table after one more declaration.
func (cs CopyTable) With(d Declaration) CopyTable {
	i, found := cs.find(d.Device)
	rest := cs[i:]
	if found {
		rest = rest[1:]
	}
	return slices.Concat(cs[:i], CopyTable{d}, rest)
}
