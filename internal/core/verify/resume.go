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

// CheckResume decides whether a device that had one policy may start again on the
// history whose amendments these are. It returns the amendment that allows it,
// and the policy after them all. own is as for CompareBranch.
//
// Being an administrator over there is not enough: the servers could have
// rolled back to before a stolen laptop was revoked. For the same reason, nothing
// that such a laptop granted may still stand, or have stood after the administrator's audit.
func CheckResume(had *state.Policy, own, amendments []format.Amendment) (*format.Amendment, *state.Policy, error) {
	branch, err := CompareBranch(had, own, amendments)
	if err != nil {
		return nil, nil, err
	}
	if branch.Damage != "" {
		return nil, nil, fmt.Errorf("%w: on the servers' history, %s: an administrator must resume on a history from before that", ErrNoResume, branch.Damage)
	}
	now := branch.Current
	var allowed *format.Amendment
	why := fmt.Sprintf("no administrator has chosen a head to go on from since generation %d", had.Settings.Generation)
	for i, generation := 0, had.Settings.Generation; i < len(amendments); i++ {
		a := &amendments[i]
		if a.Settings == nil || a.Settings.Generation <= generation {
			continue
		}
		generation = a.Settings.Generation
		isSigner := func(d format.Device) bool {
			return d.Key == now.Devices[a.Signer].Key && !d.Revoked && had.Users[d.User].Admin
		}
		if slices.ContainsFunc(had.Devices, isSigner) {
			allowed = a
		} else {
			why = fmt.Sprintf("%q chose a head to go on from, and is no administrator in the policy that this device has", now.DeviceName(a.Signer))
		}
	}
	if allowed == nil {
		return nil, nil, fmt.Errorf("%w: %s", ErrNoResume, why)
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
