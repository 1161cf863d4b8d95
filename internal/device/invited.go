package device

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
)

// InvitedNodes are those that an invitation names.
type InvitedNodes struct {
	Policy uint64 // the number of the one under which it was made
	Nodes  []format.Node
}

// rereadInvitation comes while no node answers. The home may have been given a new invitation for that reason.
func (se *session) rereadInvitation() {
	if reread := se.config.LatestInvitation; reread != nil {
		if latest, err := reread(); err == nil {
			se.reinvited.Store(&latest)
		}
	}
}

// newlyInvited returns the nodes of an invitation that was made under a later policy than the one with
// a number, and that are not among the known ones. Those may all be gone.
func (d *core) newlyInvited(policy uint64, known []format.Node) []format.Node {
	invited := d.reinvited.Load()
	if invited == nil && d.config.Invited != nil {
		invited = &InvitedNodes{d.config.Invited.Number, d.config.Nodes}
	}
	if invited == nil || invited.Policy <= policy {
		return nil
	}
	return slices.DeleteFunc(serving(invited.Nodes), func(n format.Node) bool {
		return slices.ContainsFunc(known, func(m format.Node) bool { return m.Key == n.Key && m.Addr == n.Addr })
	})
}

// IsNewcomer reports whether the device has yet to meet its invitation.
func (d *Device) IsNewcomer() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.Policy == nil || d.verifier.Invited != nil
}

// ReplaceInvitation gives a newcomer another to meet in this run.
func (d *Device) ReplaceInvitation(i verify.Invitation) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.verifier.Invited = &i
}

// DatesForNewcomer returns the device's dated epochs, but for those at which its clock seemed fast. With none, it passes on its inviter's.
func (d *Device) DatesForNewcomer() verify.InviterDates {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.evidence.datedEpochs) == 0 {
		return d.verifier.InviterDates
	}
	wasAhead := func(e verify.DatedEpoch) bool { return e.Ahead != 0 }
	return verify.InviterDates{Generation: d.verifier.Head.Generation, Epochs: slices.DeleteFunc(slices.Clone(d.evidence.datedEpochs), wasAhead)}
}
