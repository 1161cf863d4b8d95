package state

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// An update to a protected directory takes two steps: an announcement gives its
// writer the turn, and then the link signs a view that holds that announcement.
// Readers wait out a turn, so none that finishes on the shorter chain can have
// begun after that view. See verify/chain.go for what they make of it.

// LinkTag returns the place of a chain's n-th link. Place 0 repeats the last.
func LinkTag(r format.RuleID, n uint32) format.Tag { return recordTag('l', uint32(r), n) }

// link returns the n-th link of a chain, the last if n is 0, or nil.
func (s *State) link(w *merkle.Walk, r format.RuleID, n uint32) *format.PlacedLink {
	var l format.PlacedLink
	if !s.record(w, LinkTag(r, n), &l) {
		return nil
	}
	return &l
}

// ReservationTag returns the place of a chain's turn.
func ReservationTag(r format.RuleID) format.Tag { return recordTag('t', uint32(r), 0) }

// Reservation returns a chain's turn, which may have lapsed.
func (s *State) Reservation(w *merkle.Walk, r format.RuleID) (t format.Reservation) {
	s.record(w, ReservationTag(r), &t)
	return t
}

func (e *EpochBuilder) announce(s *format.Structure) format.Status {
	a := s.Update.Reserve
	if len(s.Update.Changes) > 0 || s.Update.Link != nil || int(a.Rule) >= len(e.Policy.Rules) {
		return format.Invalid
	}
	r, now := &e.Policy.Rules[a.Rule], e.header.Number
	turn := format.Reservation{Device: s.Device, Epoch: now, Until: now + uint64(a.Epochs)}
	switch {
	case !r.Protects():
		return format.Invalid
	case a.Move == 0 && a.Length == 0 && e.Policy.Administers(s.Device):
		turn.Epoch = turn.Until
	case !e.Policy.mayLink(s.Device, r):
		return format.Denied
	case a.Move != 0:
		return e.requeue(r, s.Device, a.Move)
	case a.Length != e.Vector.At(r.Slot())+1, e.Reservation(e.walk, r.ID).Open(now):
		return format.StaleLink
	default:
		isFirst := e.leaveQueueFirst(r, s.Device)
		if !isFirst {
			return format.StaleLink
		}
	}
	e.setRecord(e.walk, ReservationTag(r.ID), &turn)
	return format.OK
}

// extendChain adds an update's link, if it says truly what the update did.
func (e *EpochBuilder) extendChain(ed *editor, s *format.Structure) format.Status {
	r, l := ed.protected, s.Update.Link
	if r == nil || l == nil || l.Rule != r.ID {
		return format.StaleLink
	}
	var prev format.Hash
	if tip := e.link(e.walk, r.ID, 0); tip != nil {
		prev = tip.Hash()
	}
	if l.Length != e.Vector.At(r.Slot())+1 || l.Prev != prev {
		return format.StaleLink
	}
	if turn := e.Reservation(e.walk, r.ID); !turn.Open(e.header.Number) || turn.Device != s.Device || s.View.Size <= turn.Epoch {
		return format.StaleLink
	}
	dir, _ := descend(e.walk, ed.root, r.Path, nil)
	if l.Root != dir.Hash() || l.View != s.View || l.Device != s.Device {
		return format.Invalid
	}
	if key := e.Policy.Devices[s.Device].Key; !key.Signed(e.Policy.LinkClaim(l), l.Signature) {
		if key.Signed(l.Claim(e.Policy.FS), l.Signature) {
			return format.StaleLink // it was signed just before the version of apply rose
		}
		return format.Invalid
	}
	placed := &format.PlacedLink{ChainLink: *l, Epoch: e.header.Number}
	e.setRecord(e.walk, LinkTag(r.ID, l.Length), placed)
	e.setRecord(e.walk, LinkTag(r.ID, 0), placed)
	e.Registry = e.walk.Set(e.Registry, ReservationTag(r.ID), nil)
	e.raise(r.Slot())
	return format.OK
}
