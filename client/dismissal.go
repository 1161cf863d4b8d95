package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A stolen key can enrol so many devices, or make so many zones, that no one amendment holds its
// revocation. That is then made in parts: first all rights are taken away, and then every key is replaced.
// If it is interrupted, repeating it finds nobody left to dismiss, and replaces every key for that reason.

const (
	// editsPerPart devices, keys or escrows take a few megabytes at most.
	editsPerPart = 10_000
	// userEdits is how many of those a user counts for, who may be in maxGroups groups.
	userEdits = 20
	// With more than manyRules, replacing every key can take minutes, for which a thief must not keep his rights.
	manyRules = 1000
	// The rules of all protected directories fit in any part, if they list no more than maxListed users and groups.
	maxListed = 1 << 18
	// They list no more if each of their four lists is short.
	shortList = maxListed / format.MaxProtected / 4
)

// amendOrSplit is amend for an edit that revokes devices and demotes users. If the draft is a part, all else that it does must be small.
func (c *Client) amendOrSplit(ctx context.Context, op, user string, edit func(*draft) error) error {
	err := c.editAsAdmin(ctx, op, user, func(d *draft) error {
		err := edit(d)
		if err == nil && d.rotate && len(d.Rules) > manyRules && c.keepsItsRights(d) {
			return ErrTooLarge
		}
		return err
	})
	if errors.Is(err, ErrTooLarge) {
		return c.dismissInParts(ctx, op, user, edit)
	}
	return err
}

func (c *Client) keepsItsRights(d *draft) bool {
	me := c.key.Public()
	return slices.ContainsFunc(d.Devices, func(device format.Device) bool { return device.Key == me && d.Administers(device.ID) })
}

func (c *Client) dismissInParts(ctx context.Context, op, user string, edit func(*draft) error) error {
	for isBegun, isWhole := false, false; !isWhole; isBegun = true {
		var err error
		isWhole, err = c.dismissPart(ctx, op, user, edit, false)
		if errors.Is(err, ErrTooLarge) {
			isWhole, err = c.dismissPart(ctx, op, user, edit, true)
		}
		if err != nil && isBegun {
			return fail(op, user, fmt.Errorf("only a part of that is done, and no key has been replaced, so repeat it: %w", err))
		}
		if err != nil {
			return err
		}
	}
	err := c.replaceKeysInParts(ctx)
	if errors.Is(err, ErrTooLarge) {
		// The parts that took the rights may have needed no cut, as when there were none left to take.
		// The keys are then replaced from the start, since a cut can take readers from any zone.
		_, err = c.dismissPart(ctx, op, user, edit, true)
		if err == nil {
			err = c.replaceKeysInParts(ctx)
		}
	}
	if err != nil {
		return fail(op, user, fmt.Errorf("the rights are gone, but some old keys may be in use until that is repeated, if need be with the appointees: %w", err))
	}
	return nil
}

// dismissPart takes away as many rights as one amendment can, and reports whether that was all.
func (c *Client) dismissPart(ctx context.Context, op, user string, edit func(*draft) error, mayCut bool) (isWhole bool, err error) {
	isCut := false
	err = c.editAsAdmin(ctx, op, user, func(d *draft) error {
		d.isPart = true
		if err := edit(d); err != nil {
			return err
		}
		if !c.keepsItsRights(d) {
			return because(ErrTooLarge, "that takes several amendments, so it must be done from a device that keeps its rights")
		}
		d.interim = true
		isWhole = d.keepFirstDismissals(d.users[user], c.keys.editsPerPart)
		isCut = d.shrinkRules(mayCut)
		return nil
	})
	if err == nil && isCut {
		c.log.Warn("the rules of protected directories were too large for that, so the longest have lost their newest users and groups: check them")
	}
	return isWhole, err
}

// shrinkRules makes the rules of protected directories small, since an amendment repeats each whose anchor it
// changes. It leaves out what names nobody or repeats a name. If it may cut, the longest lists also lose
// their newest users and groups until all fit, and it reports whether any has.
func (d *draft) shrinkRules(mayCut bool) (isCut bool) {
	var sets []*format.UserSet
	for i := range d.Rules {
		rule := &d.Rules[i]
		if !rule.Protects() {
			continue
		}
		sets = append(sets, &rule.Writers)
		if rule.Readers != nil {
			readers := *rule.Readers
			rule.Readers = &readers
			sets = append(sets, &readers)
		}
	}
	for longest := format.MaxDevices; ; longest /= 2 {
		listed := 0
		for _, set := range sets {
			set.Users = oldest(set.Users, len(d.Users), longest)
			set.Groups = oldest(set.Groups, len(d.Groups), longest)
			listed += len(set.Users) + len(set.Groups)
		}
		if !mayCut || listed <= maxListed {
			return longest < format.MaxDevices
		}
	}
}

// oldest returns at most some of the IDs in a list that exist, once each. A short list stays as it is.
func oldest[ID ~uint32](list []ID, existing, most int) []ID {
	if len(list) <= shortList {
		return list
	}
	list = slices.DeleteFunc(slices.Clone(list), func(id ID) bool { return int(id) >= existing })
	slices.Sort(list)
	list = slices.Compact(list)
	return list[:min(len(list), most)]
}

// keepFirstDismissals undoes the revocations and demotions that find no room, and reports whether all
// have found some. Those of one user come first. Other users come last, since whether a device counts
// as an appointee can depend on its user's being an administrator.
func (d *draft) keepFirstDismissals(first format.UserID, room int) bool {
	isWhole := true
	fits := func(edits int) bool {
		isWhole = isWhole && room > 0
		room -= edits
		return isWhole
	}
	for _, isFirst := range []bool{true, false} {
		for i, before := range d.before.Devices {
			if (before.User == first) == isFirst && d.Devices[i].Revoked != before.Revoked && !fits(1) {
				d.Devices[i] = before
			}
		}
	}
	for i, before := range d.before.Users {
		if before.ID != first && d.Users[i].Admin != before.Admin && !fits(userEdits) {
			d.Users[i] = before
		}
	}
	return isWhole
}

// replaceKeysInParts gives every zone a new key, in as many amendments as that takes.
func (c *Client) replaceKeysInParts(ctx context.Context) error {
	for next, isLast := 0, false; !isLast; {
		from := next
		err := c.editAsAdmin(ctx, "replace", "keys", func(d *draft) error {
			d.rotate = true
			d.isPart = true
			for next = from; next < len(d.Rules) && c.keys.hasRoomForAZone(d); next++ {
				if zone := &d.Rules[next]; zone.Readers != nil {
					if err := c.keys.shareKey(ctx, d, zone); err != nil {
						return err
					}
				}
			}
			isLast = next == len(d.Rules)
			d.interim = !isLast
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *keyring) hasRoomForAZone(d *draft) bool {
	edits := len(d.Keys) - len(d.before.Keys) + len(d.escrow)
	return edits < k.editsPerPart && len(d.grants) < k.grantsPerRequest
}
