package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A restore from a backup cuts off later purges. Whoever resumes repeats those that were ordered in that home, of which a survey warns.
// Nobody repeats others, not even those of the same key, since a thief's or a colleague's may be the very reason for the restore.

// ownCutOffPurges returns the roots that one policy has purged, by an order from this home, and another has not.
func (c *Client) ownCutOffPurges(known, chosen *state.Policy) []format.Hash {
	ordered, err := c.keys.home.Purges()
	if err != nil {
		c.log.Warn("cannot tell which purges were made here", "error", err)
	}
	slices.SortFunc(ordered, func(a, b format.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.DeleteFunc(slices.Compact(ordered), func(root format.Hash) bool { return !known.IsPurged(root) || chosen.IsPurged(root) })
}

func (c *Client) announceRepeatedPurges(chosen *state.Policy) {
	if own := c.ownCutOffPurges(c.device.KnownPolicy(), chosen); len(own) > 0 {
		c.log.Warn("going on from this history repeats the purges that were made here; if those were mistakes, first delete the file",
			"versions", len(own), "file", c.keys.home.PurgesFile())
	}
}

// purgedFact is how a policy's differences name a root.
const purgedFact = "contents %.8s are purged"

// repeatPurges only warns if it fails, since the device has recovered by then. known is the policy that it has left.
func (c *Client) repeatPurges(ctx context.Context, known *state.Policy, r *Recovery) {
	own := c.ownCutOffPurges(known, c.device.KnownPolicy())
	if err := c.purgeAgain(ctx, own); err != nil {
		c.log.Warn("contents that were purged here can be read again", "error", err)
	}
	repeated := slices.DeleteFunc(own, func(root format.Hash) bool { return !c.isPurged(root) })
	for _, root := range repeated {
		fact := fmt.Sprintf(purgedFact, root)
		r.Differences = slices.DeleteFunc(r.Differences, func(line string) bool { return strings.HasSuffix(line, fact) })
	}
	if len(repeated) > 0 {
		c.log.Warn("the purges that were made here have been repeated; if those were mistakes, keep the backup, and restore it again", "versions", len(repeated))
	}
}

func (c *Client) warnOfCutOffPurges(known *state.Policy) {
	if undone := slices.DeleteFunc(slices.Clone(known.Purged), c.isPurged); len(undone) > 0 {
		c.log.Warn(`purges were cut off; if those were meant, an administrator must run "forkguard purge PATH" again`, "versions", len(undone))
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
