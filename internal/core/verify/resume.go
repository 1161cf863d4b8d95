package verify

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// ErrNoResume is wrapped by the reasons why a device may not leave its history.
var ErrNoResume = errors.New("the alarm stands")

// CheckResume decides whether a device that had one policy may start again on the history whose
// amendments these are. It returns the amendment that began that history's generation, and the policy
// after them all. believed is the newest charter that the device knows, or nil. own is as for CompareBranch.
//
// The root keys must have signed a later generation. They know only what the resumer knew, and the servers could have
// rolled back to before a stolen laptop was revoked. So nothing that this device knows such a laptop to have
// granted may still stand, or have stood after the resumer's audit.
func CheckResume(had *state.Policy, believed *format.Charter, own, amendments []format.Amendment) (*format.Amendment, *state.Policy, error) {
	branch, err := CompareBranch(had, own, amendments)
	if err != nil {
		return nil, nil, err
	}
	if branch.Damage != "" {
		return nil, nil, fmt.Errorf("%w: on the servers' history, %s: an administrator must resume on a history from before that", ErrNoResume, branch.Damage)
	}
	now := branch.Current
	allowed, err := laterGeneration(had, believed, now, amendments)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrNoResume, err)
	}
	if objections := branch.Objections(); len(objections) > 0 {
		return nil, nil, fmt.Errorf("%w: the chosen history gives rights that this device knows to be withdrawn, or that a revoked administrator gave, "+
			"and an administrator must first take them away and resume again: %s", ErrNoResume, strings.Join(objections, "; "))
	}
	if allowed.Number <= branch.Cleared {
		return nil, nil, fmt.Errorf("%w: rights that this device knows to be withdrawn still stood when the head was chosen, "+
			"so their holders could have forged a state since, and an administrator must resume again", ErrNoResume)
	}
	return allowed, now, nil
}

// laterGeneration returns the amendment that began now's generation, if that is later than had's on a word that counts.
func laterGeneration(had *state.Policy, believed *format.Charter, now *state.Policy, amendments []format.Amendment) (*format.Amendment, error) {
	generation := now.Settings.Generation
	if generation <= had.Settings.Generation {
		return nil, fmt.Errorf("no administrator has chosen a head to go on from since generation %d", had.Settings.Generation)
	}
	begins := func(a format.Amendment) bool { return a.Settings != nil && a.Settings.Generation == generation }
	first := &amendments[slices.IndexFunc(amendments, begins)]
	switch {
	case believed == nil:
		// The device has heard of no root keys, so it goes by the administrator who made them, or resumed before that.
		word := slices.IndexFunc(amendments, func(a format.Amendment) bool { return a.Charter != nil || begins(a) })
		signer := &now.Devices[amendments[word].Signer]
		if !slices.ContainsFunc(had.Devices, func(d format.Device) bool { return d.Key == signer.Key && had.Administers(d.ID) }) {
			return nil, fmt.Errorf("the choice of a head rests on %q, who is no administrator in the policy that this device has", now.DeviceName(signer.ID))
		}
		return first, nil
	case now.Charter == nil:
		return nil, errors.New("the root keys have not signed the choice of a head")
	case generation < believed.Generation:
		return nil, fmt.Errorf("the servers show generation %d, and the root keys have since signed generation %d", generation, believed.Generation)
	}
	err := now.Charter.Succeeds(had.FS, believed)
	if errors.Is(err, format.ErrRivalRoots) || errors.Is(err, format.ErrReplacedRoots) {
		err = fmt.Errorf("%w; let an administrator from this device's side resume, or change the root keys as that side did, and resume again", err)
	}
	return first, err
}
