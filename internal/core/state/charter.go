package state

import (
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// From version 4 of apply on, a policy has a charter. Administrators decide everything but who
// administers, which keys sign heads, and when a generation begins. They can take away without one.

// The reasons, besides those of package format, why an amendment fails for its charter. All wrap format.ErrCharter.
var (
	ErrNeedsCharter = fmt.Errorf("%w: a new node, administrator's device or generation needs a charter that lists it, signed by the root keys", format.ErrCharter)
	ErrOldCharter   = fmt.Errorf("%w: the policy already has this one or a later one", format.ErrCharter)
	ErrMovedBase    = fmt.Errorf("%w: it begins a generation on another history, or the policy has been amended since it was drafted", format.ErrCharter)
)

// IsChartered reports whether a key may sign heads under the policy. Without a charter, any of its nodes may.
func (p *Policy) IsChartered(node format.PublicKey) bool {
	return p.Charter == nil || slices.Contains(p.Charter.Nodes, node)
}

// DraftCharter returns the unsigned successor of the policy's charter, with its administrators' devices
// as they are now. If there is none, it returns a first one, which still needs its Roots.
func (p *Policy) DraftCharter() *format.Charter {
	draft := &format.Charter{Number: 1, Generation: p.Settings.Generation, Start: p.Settings.Resume}
	if p.Charter != nil {
		draft = p.Charter.Next()
	}
	draft.Admins = nil
	for i := range p.Devices {
		if d := &p.Devices[i]; p.Administers(d.ID) {
			draft.Admins = append(draft.Admins, d.Key)
		}
	}
	for _, n := range p.Nodes {
		if p.Charter == nil {
			draft.Nodes = append(draft.Nodes, n.Key)
		}
	}
	return draft
}

// Bearer returns the device that signs an amendment, if the amendment's charter names it as its bearer.
// That is an enrolled device, or the next one, which the amendment enrols. It checks no signature.
// A policy without a charter has no root keys to ask, and so knows no bearer.
func (p *Policy) Bearer(a *format.Amendment) *format.Device {
	if a.Charter == nil || p.Charter == nil || a.Charter.Bearer == (format.PublicKey{}) {
		return nil
	}
	d := p.Device(a.Signer)
	if int(a.Signer) == len(p.Devices) {
		if i := slices.IndexFunc(a.Devices, func(d format.Device) bool { return d.ID == a.Signer }); i >= 0 {
			d = &a.Devices[i]
		}
	}
	if d == nil || d.Key != a.Charter.Bearer {
		return nil
	}
	return d
}

// Author returns the device whose key must have signed a counted structure, or nil if it has no place.
func (p *Policy) Author(s *format.Structure) *format.Device {
	d := p.Device(s.Device)
	if s.Op != format.OpAmend || s.Amendment.Charter == nil || s.Amendment.Signer != s.Device {
		return d
	}
	if d == nil {
		return p.Bearer(s.Amendment)
	}
	// A node checks a bearer's signature before another device may take the number that it meant to have.
	if slices.ContainsFunc(s.Amendment.Devices, func(e format.Device) bool { return e.ID == d.ID && e.Key != d.Key }) {
		return nil
	}
	return d
}

// checkCharter judges the charter of an amendment that is about to be made.
func (p *Policy) checkCharter(a *format.Amendment) error {
	next, old := a.Charter, p.Charter
	if old == nil {
		old = p.DraftCharter()
		old.Number = 0
		old.Roots = next.Roots
	}
	if err := next.Follows(p.FS, old); err != nil {
		return err
	}
	isDropped := func(key format.PublicKey) bool { return !slices.Contains(next.Nodes, key) }
	switch {
	case slices.ContainsFunc(next.CurrentRoots().Keys, func(k format.RootKey) bool { return !plainName(k.Name) }):
		return ErrIdentity
	case next.Number <= old.Number || next.Generation < old.Generation:
		return ErrOldCharter
	case next.Generation > old.Generation && next.Base != a.Prev:
		return ErrMovedBase
	case next.Generation > old.Generation:
		return nil
	case next.Start != old.Start || next.Base != old.Base:
		return ErrMovedBase
	case slices.ContainsFunc(old.Nodes, isDropped):
		return fmt.Errorf("%w: only a new generation can drop a node's key", format.ErrCharter)
	}
	return nil
}

// appoints reports whether some edits make a user an administrator, or enrol a device for one.
func (p *Policy) appoints(e *format.Edits) bool {
	wasAdmin := func(id format.UserID) bool { return int(id) < len(p.Users) && p.Users[id].Admin }
	if slices.ContainsFunc(e.Users, func(u format.User) bool { return u.Admin && !wasAdmin(u.ID) }) {
		return true
	}
	return slices.ContainsFunc(e.Devices, func(d format.Device) bool { return int(d.ID) >= len(p.Devices) && wasAdmin(d.User) })
}

// editUnderCharter is edit that also takes the amendment's charter, and holds the policy to its own.
func (p *Policy) editUnderCharter(a *format.Amendment) error {
	if a.Charter != nil {
		if err := p.checkCharter(a); err != nil {
			return err
		}
		p.Charter = a.Charter
	} else if p.Charter != nil && p.appoints(&a.Edits) {
		return ErrNeedsCharter
	}
	knownNodes := len(p.Nodes)
	if err := p.edit(&a.Edits); err != nil {
		return err
	}
	if (p.Charter != nil) != (p.Settings.Apply >= format.ApplyCharter) {
		return fmt.Errorf("%w: a policy has one from version %d of apply on, and not before", format.ErrCharter, format.ApplyCharter)
	}
	if p.Charter == nil {
		return nil
	}
	isUnlisted := func(n format.Node) bool {
		return (n.State != format.NodeRemoved || int(n.ID) >= knownNodes) && !p.IsChartered(n.Key)
	}
	keepsGeneration := p.Settings.Generation == p.Charter.Generation && p.Settings.Resume == p.Charter.Start
	if !keepsGeneration || (a.Charter != nil || len(a.Nodes) > 0) && slices.ContainsFunc(p.Nodes, isUnlisted) {
		return ErrNeedsCharter
	}
	return nil
}
