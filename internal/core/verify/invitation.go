package verify

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// An Invitation names the version of the policy that a newcomer's colleague
// held. Without it, the servers could start the newcomer on an old policy, and
// have keys that were revoked since enrol it and vouch for anything.
type Invitation struct {
	Number uint64
	Policy format.Hash
}

func (i *Invitation) Code(c *codec.Coder) {
	codec.Uint(c, &i.Number)
	i.Policy.Code(c)
}

// InviterDates stand in for the dated epochs that a newcomer does not have yet.
type InviterDates struct {
	Generation uint32 // a later one may go on from another branch, whose epochs are older
	Epochs     DatedEpochs
}

func (d *InviterDates) Code(c *codec.Coder) {
	codec.Uint(c, &d.Generation)
	d.Epochs.Code(c)
}

// InviterAllows is DatedEpochs.Allow for the inviter's dates.
func (c *Client) InviterAllows(horizon uint64, retention time.Duration, now time.Time) error {
	if c.Head.Generation > c.InviterDates.Generation || c.InviterDates.Epochs.Allow(horizon, retention, now) == nil {
		return nil
	}
	return &DateError{Retention: retention, why: "epochs are said to have expired that the maker of this device's invitation saw made lately"}
}

// checkInvitation drops the invitation once the policy has come as far.
func (k *check) checkInvitation() error {
	if k.Invited == nil || k.Policy.Number < k.Invited.Number {
		return nil
	}
	if !k.Policy.HasVersion(k.Invited.Number, k.Invited.Policy) {
		return badProof("the policy is not the one that the invitation names; if an administrator has ended a fork since, ask for a new invitation")
	}
	k.Invited = nil
	// Until now, notes were judged by the nodes that the invitation lists, which nobody has signed.
	k.PendingNotes = slices.DeleteFunc(slices.Clone(k.PendingNotes), func(floor Note) bool {
		_, _, err := k.admit(&floor, k.Charter())
		return err != nil
	})
	return nil
}

// checkOwnNumber refuses a receipt that is not for this very device, whose pin another device could end.
// A newcomer has only the servers' word for its number. A job has no pin.
func (k *check) checkOwnNumber() error {
	devices := k.Policy.Devices
	isOwn := int(k.Device) < len(devices) && devices[k.Device].Key == k.Key.Public()
	if k.reply.Receipt != nil && !isOwn && k.Job == nil {
		return badProof("a receipt is for another device")
	}
	return nil
}
