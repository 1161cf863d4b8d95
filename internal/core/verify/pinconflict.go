package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A PinConflict is a signed head, and the window of another that rules it out. The nodes have forked
// the history, or else they have dropped a pin, which is how they would hide that.
type PinConflict struct {
	Receipt format.Receipt // it needs a ticket only if the window has no root at its size
	Window  Window
	Head    format.Checkpoint // that the window leads to
}

func (x *PinConflict) Code(c *codec.Coder) {
	x.Receipt.Code(c)
	x.Window.Code(c)
	x.Head.Code(c)
}

func (x *PinConflict) holds() bool {
	return x.Window.leadsTo(x.Head.Head()) && x.Window.rulesOut(&x.Receipt)
}

// isAbsence reports whether the window lacks the pin, and has no other root in its place.
func (x *PinConflict) isAbsence() bool {
	_, isKnown := x.Window.root(x.Receipt.Size())
	return !isKnown
}

// findPinConflict returns what shows that one note's history cannot hold a head of the other, or nil.
func findPinConflict(a, b *Note) *PinConflict {
	for _, pair := range [][2]*Note{{a, b}, {b, a}} {
		judged, judge := pair[0], pair[1]
		if judge.Window == nil {
			continue
		}
		for _, r := range []*format.Receipt{{Checkpoint: judged.Head}, judged.Receipt} {
			if r != nil && r.Size() > 1 && judge.Window.rulesOut(r) {
				return &PinConflict{*r, *judge.Window, judge.Head}
			}
		}
	}
	return nil
}

// holdsReceipt reports whether n's history holds all from which another note's author has given out results.
func (n *Note) holdsReceipt(other *Note) bool {
	return n.Window != nil && other.Receipt != nil && n.Window.holds(&other.Receipt.Checkpoint)
}

// findRosterConflict returns what shows that a later generation has given one of the client's device numbers to another key, or to none.
// The counter and the seen size of that number could then hide the fork.
func (c *Client) findRosterConflict(theirs *Note) *HeadConflict {
	isLater := theirs.Head.Generation > c.Head.Generation && theirs.Head.Size() >= c.Size()
	if !isLater || len(theirs.Roster) == 0 || c.Size() == 1 {
		return nil
	}
	own := format.RosterOf(c.Policy.Devices)
	if len(own) <= len(theirs.Roster) && slices.Equal(own, theirs.Roster[:len(own)]) {
		return nil
	}
	return &HeadConflict{{Checkpoint: *c.SignedHead()}, {Checkpoint: theirs.Head}}
}
