package client

import (
	"context"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// purgeAgain repeats the purge of some roots, on a history that may lack it, as after a restore from a backup.
// Like any purge it harms no present file. It erases the other versions, and then fails with those files' names.
func (c *Client) purgeAgain(ctx context.Context, roots []format.Hash) error {
	s := newVersionSearch(c)
	for _, root := range roots {
		if !c.isPurged(root) {
			s.versions[root] = Info{}
		}
	}
	if len(s.versions) == 0 {
		return nil
	}
	if err := s.searchPresent(ctx); err != nil {
		return err
	}
	plan := &Purge{searchedTo: s.searchedTo}
	for root := range s.versions {
		if !s.inUse[root] {
			plan.Versions = append(plan.Versions, PurgedVersion{root: root})
		}
	}
	if err := c.Purge(ctx, plan); err != nil || len(s.holders) == 0 {
		return err
	}
	var names []string
	for _, tags := range s.holders {
		name, err := c.spell(ctx, c.device.KnownPolicy(), tags)
		if err != nil {
			return err
		}
		names = append(names, name)
	}
	return fmt.Errorf("present files hold them: %q", slices.Compact(slices.Sorted(slices.Values(names))))
}

// ownPurges returns the roots that this device has purged. Other devices' purges are left to
// them, since a thief's may be the very reason for a restore.
func (c *Client) ownPurges() (roots []format.Hash) {
	had := c.device.KnownPolicy()
	for _, a := range c.device.KeptAmendments() {
		if len(a.Purged) > 0 && had.Devices[a.Signer].Key == c.key.Public() {
			roots = append(roots, a.Purged...)
		}
	}
	return roots
}
