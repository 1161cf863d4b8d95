package verify

import (
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
)

// ErrNoResume is wrapped by the reasons why a device may not leave its history.
var ErrNoResume = errors.New("the alarm stands")

// Resumed decides whether a device that had one policy may start again on the
// history whose amendments these are. It returns the amendment that allows it,
// and the policy after them all.
//
// Being an administrator over there is not enough: the servers could have
// rolled back to before a stolen laptop was revoked.
func Resumed(had *state.Policy, amendments []format.Amendment) (*format.Amendment, *state.Policy, error) {
	if len(amendments) == 0 {
		return nil, nil, badProof("a policy has no amendments")
	}
	now, err := OldPolicy(amendments, had.FS, amendments[len(amendments)-1].Hash())
	if err != nil {
		return nil, nil, err
	}
	if now.Number+1 != uint64(len(amendments)) {
		return nil, nil, badProof("a policy repeats an amendment")
	}
	var allowed *format.Amendment
	why := fmt.Sprintf("no administrator has chosen a head to go on from since generation %d", had.Settings.Generation)
	for i, generation := 0, had.Settings.Generation; i < len(amendments); i++ {
		a := &amendments[i]
		if a.Settings == nil || a.Settings.Generation <= generation {
			continue
		}
		generation = a.Settings.Generation
		isSigner := func(d format.Device) bool {
			return d.Key == now.Devices[a.Admin].Key && !d.Revoked && had.Users[d.User].Admin
		}
		if slices.ContainsFunc(had.Devices, isSigner) {
			allowed = a
		} else {
			why = fmt.Sprintf("%q chose a head to go on from, and is no administrator in the policy that this device has", now.DeviceName(a.Admin))
		}
	}
	if allowed == nil {
		return nil, nil, fmt.Errorf("%w: %s", ErrNoResume, why)
	}
	if revived := Revived(had, now); len(revived) > 0 {
		return nil, nil, fmt.Errorf("%w: %q was revoked, and is not on the chosen history: an administrator must revoke it again",
			ErrNoResume, now.DeviceName(revived[0]))
	}
	return allowed, now, nil
}

// Revived returns the devices that one policy had revoked and another admits.
func Revived(had, now *state.Policy) (revived []format.DeviceID) {
	revoked := map[format.PublicKey]bool{}
	for _, d := range had.Devices {
		revoked[d.Key] = d.Revoked
	}
	for _, d := range now.Devices {
		if revoked[d.Key] && !d.Revoked {
			revived = append(revived, d.ID)
		}
	}
	return revived
}
