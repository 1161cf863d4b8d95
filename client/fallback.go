package client

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/home"
)

// A newcomer never works under a policy that gives a right which its inviter knew to be withdrawn. It keeps that by demanding
// the inviter's policy. If a restore has cut that off, a claim of office may go by the invitation's fallback.
// See journal/bugs/a-new-device-cannot-claim-after-a-restore.md.

// A fallback is the earliest version of the inviter's policy after which no right was withdrawn, but those of a few devices.
type fallback struct {
	policy  verify.Invitation
	revoked []format.PublicKey // none was an administrator's
}

// maxFallbackRevoked keeps an invitation short.
const maxFallbackRevoked = 16

func (f *fallback) Code(c *codec.Coder) {
	f.policy.Code(c)
	codec.List(c, &f.revoked, maxFallbackRevoked)
}

// fallbackOf returns that of a version of the policy, given the amendments that a device has kept.
func fallbackOf(named verify.Invitation, kept []format.Amendment) fallback {
	f := fallback{policy: named}
	if named.Number >= uint64(len(kept)) {
		return f
	}
	kept = kept[:named.Number+1]
	want := named.Policy
	for _, a := range slices.Backward(kept) {
		if a.Hash() != want {
			return f
		}
		want = a.Prev
	}
	for _, a := range slices.Backward(kept[lastWithdrawal(kept)+1:]) {
		revoked := f.revoked
		for _, d := range a.Devices {
			if d.Revoked {
				revoked = append(revoked, d.Key)
			}
		}
		if len(revoked) > maxFallbackRevoked {
			break
		}
		f = fallback{verify.Invitation{Number: a.Number - 1, Policy: a.Prev}, revoked}
	}
	return f
}

// lastWithdrawal returns the number of the last amendment that may have taken a right away, other than by revoking an ordinary device.
func lastWithdrawal(amendments []format.Amendment) uint64 {
	var last uint64
	var settings format.Settings
	var charter *format.Charter
	users, rules := map[format.UserID]format.User{}, map[format.RuleID]format.Rule{}
	for _, a := range amendments {
		withdraws := len(a.Purged) > 0 || slices.ContainsFunc(a.Nodes, func(n format.Node) bool { return n.State == format.NodeRemoved })
		if a.Settings != nil {
			settings.Apply = a.Settings.Apply
			withdraws = withdraws || settings != *a.Settings
			settings = *a.Settings
		}
		if a.Charter != nil {
			withdraws = withdraws || charter == nil || !widensCharter(charter, a.Charter)
			charter = a.Charter
		}
		for _, u := range a.Users {
			old, existed := users[u.ID]
			withdraws = withdraws || existed && !widensUser(&old, &u)
			users[u.ID] = u
		}
		for _, r := range a.Rules {
			old, existed := rules[r.ID]
			withdraws = withdraws || !existed || !widensRule(&old, &r)
			rules[r.ID] = r
		}
		if withdraws {
			last = a.Number
		}
	}
	return max(last, lastDemotion(amendments))
}

func containsAll[T comparable](all, some []T) bool {
	return !slices.ContainsFunc(some, func(v T) bool { return !slices.Contains(all, v) })
}

func widensCharter(old, now *format.Charter) bool {
	return len(now.Roots) == len(old.Roots) && containsAll(now.Admins, old.Admins) && containsAll(now.Nodes, old.Nodes)
}

func widensUser(old, now *format.User) bool {
	return (now.Admin || !old.Admin) && (old.NoVouch || !now.NoVouch) && containsAll(now.Groups, old.Groups)
}

func widensRule(old, now *format.Rule) bool {
	isSameKind := now.Chain == old.Chain && now.Removed == old.Removed && now.Scratch == old.Scratch
	return isSameKind && widensSet(&old.Writers, &now.Writers) && widensSet(old.Readers, now.Readers)
}

func widensSet(old, now *format.UserSet) bool {
	if old == nil || now == nil {
		return old == now
	}
	return now.Everyone || !old.Everyone && containsAll(now.Users, old.Users) && containsAll(now.Groups, old.Groups)
}

var errInvitationCutOff = because(ErrInvalid, "the servers' history lacks the policy that the invitation names, as after a restore, and may give rights that were withdrawn: "+
	"claim on a colleague's device, or join with an invitation from before the backup")

// fallBack keeps a newcomer from taking office on a history that it must refuse. It returns nil if p needs no fallback.
func (r *Root) fallBack(p *state.Policy) (*fallback, error) {
	c := r.client
	if named := c.device.Invitation(); !c.device.IsNewcomer() || p.HasVersion(named.Number, named.Policy) {
		return nil, nil
	}
	f, err := c.invitedFallback()
	if err == nil && (f == nil || !p.HasVersion(f.policy.Number, f.policy.Policy)) {
		return nil, errInvitationCutOff
	}
	return f, err
}

// invitedFallback returns that of the device's own invitation, or nil.
func (c *Client) invitedFallback() (*fallback, error) {
	settings, err := c.keys.home.Settings()
	if err != nil || len(settings.Fallback) == 0 {
		return nil, err
	}
	f := new(fallback)
	if codec.Decode(settings.Fallback, f) != nil {
		return nil, ErrBrokenHome
	}
	return f, nil
}

// revokeAgain repeats the revocations of the fallback by which the device has taken office, before it gets any key.
// Its claim cannot do that, since only an enrolled device can anchor what they had saved in protected directories.
func (c *Client) revokeAgain(ctx context.Context) error {
	settings, err := c.keys.home.Settings()
	if err != nil || len(settings.UsedFallback) == 0 {
		return err
	}
	var f fallback
	if codec.Decode(settings.UsedFallback, &f) != nil {
		return ErrBrokenHome
	}
	return c.editAsAdmin(ctx, "claim", "", func(d *draft) error {
		d.isPart, d.interim = true, true // all keys are replaced next
		for i := range d.Devices {
			if slices.Contains(f.revoked, d.Devices[i].Key) {
				d.Devices[i].Revoked = true
			}
		}
		return nil
	})
}

// moveInvitation lets the device work under p, whose amendments these are, if its own claim has enrolled it there.
func (r *Root) moveInvitation(f *fallback, p *state.Policy, amendments []format.Amendment) error {
	c := r.client
	isOwn := func(a format.Amendment) bool { return p.Devices[a.Signer].Key == c.key.Public() }
	if !slices.ContainsFunc(amendments, isOwn) {
		return errInvitationCutOff
	}
	moved := verify.Invitation{Number: p.Number, Policy: p.Hash}
	err := c.keys.home.ChangeSettings(func(s *home.Settings) error {
		s.Invited = codec.Encode(&moved)
		s.UsedFallback = codec.Encode(f)
		return nil
	})
	if err != nil {
		return err
	}
	c.device.ReplaceInvitation(moved)
	c.log.Warn(`the servers' history lacks changes that the invitation's maker has seen: if they were restored from a backup, run "forkguard resume"; if not, they have forked it`)
	return nil
}
