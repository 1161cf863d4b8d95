package client

import (
	"context"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A restore from a backup cuts off later purges. Each home repeats those that were ordered in it.
// It repeats no others, not even those of its own key, since a thief's may be the very reason for the restore.

// cutOffPurges returns the roots that one policy has purged and another has not: this home's, and how many others.
func (c *Client) cutOffPurges(known, chosen *state.Policy) (own []format.Hash, others int) {
	ordered, err := c.keys.home.Purges()
	if err != nil {
		c.log.Warn("cannot tell which purges were made here", "error", err)
	}
	isOwn := map[format.Hash]bool{}
	for _, root := range ordered {
		isOwn[root] = true
	}
	for _, root := range known.Purged {
		switch {
		case chosen.IsPurged(root):
		case isOwn[root]:
			own = append(own, root)
		default:
			others++
		}
	}
	return own, others
}

func (c *Client) announceRepeatedPurges(chosen *state.Policy) {
	if own, _ := c.cutOffPurges(c.device.KnownPolicy(), chosen); len(own) > 0 {
		c.log.Warn("going on from this history repeats the purges that were made here; if those were mistakes, first delete the file",
			"versions", len(own), "file", c.keys.home.PurgesFile())
	}
}

// repeatPurges only warns if it fails, since the device has recovered by then.
func (c *Client) repeatPurges(ctx context.Context, known, chosen *state.Policy) {
	own, others := c.cutOffPurges(known, chosen)
	if others > 0 {
		c.log.Warn(`purges that were made elsewhere were cut off; if those were meant, recover there, or run "forkguard purge PATH" again`, "versions", others)
	}
	if err := c.purgeAgain(ctx, own); err != nil {
		c.log.Warn(`contents that were purged here can be read again: remove their files, and run "forkguard purge PATH" again`, "error", err)
	}
}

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
