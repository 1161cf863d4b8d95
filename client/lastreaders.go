package client

import (
	"context"
	"math"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
)

// lastReaders is the resave.Privacy of a history that a device leaves.
type lastReaders struct {
	policy *state.Policy
	// tags returns those of a directory, as far as each of the two histories' keys give them.
	tags  func(dir string) []format.Path
	found map[string][]format.Path
	// movedUntil has, for each zone out of which a directory with files was made private since the
	// split, the size of the history up to which a colleague may have moved a file there.
	movedUntil map[format.RuleID]uint64
}

// lastReaders is for a move to next's history, which has these amendments.
func (c *Client) lastReaders(ctx context.Context, next *Client, amendments []format.Amendment) (*lastReaders, error) {
	known, own := c.device.KnownPolicy(), c.device.KeptAmendments()
	branch, err := verify.CompareBranch(known, own, amendments)
	if err != nil {
		return nil, err
	}
	r := &lastReaders{policy: known, found: map[string][]format.Path{}, movedUntil: map[format.RuleID]uint64{}}
	hasLost := c.lostAmendments(next)
	r.tags = func(dir string) []format.Path { // c may have had no time to fetch its last keys. Either may fail part of the way.
		now, _ := next.keys.locate(ctx, next.device.KnownPolicy(), dir)
		if !hasLost {
			return []format.Path{now.tags}
		}
		before, _ := c.keys.locate(ctx, known, dir)
		return []format.Path{now.tags, before.tags}
	}
	for _, zone := range brokenByResumes(amendments[branch.Common.Number+1:]) {
		if int(zone) < len(branch.Common.Rules) {
			r.movedUntil[zone] = math.MaxUint64
		}
	}
	for _, zone := range known.Rules {
		isOuter := func(k format.ZoneKey) bool { return k.Zone == zone.ID }
		if zone.Break == nil || int(zone.Break.Since) < len(branch.Common.Keys) || !slices.ContainsFunc(known.Keys[:zone.Break.Since], isOuter) {
			continue
		}
		r.movedUntil[zone.ID] = c.device.OthersRenamed()
		if i := slices.IndexFunc(own, announces(zone.Break.Since)); i >= 0 {
			r.movedUntil[zone.ID] = min(r.movedUntil[zone.ID], own[i].Position.Epoch+1)
		}
	}
	return r, nil
}

// brokenByResumes returns the zones whose break was cut off, as those who resumed knew, and has been begun again.
func brokenByResumes(amendments []format.Amendment) (zones []format.RuleID) {
	resumedAt := uint64(math.MaxUint64)
	for _, a := range slices.Backward(amendments) {
		if a.Charter != nil && a.Charter.Base == a.Prev {
			resumedAt = a.Charter.Start.Size
		}
		for _, r := range a.Rules {
			if a.Position.Epoch >= resumedAt && r.IsUnfinished() && announces(r.Break.Since)(a) {
				zones = append(zones, r.ID)
			}
		}
	}
	return zones
}

func (r *lastReaders) tagsAbove(name string) []format.Path {
	dir := path.Dir(name)
	if r.found[dir] == nil {
		r.found[dir] = r.tags(dir)
	}
	return r.found[dir]
}

func (r *lastReaders) Around(name string) (dirs []string) {
	names := strings.Split(name, "/")
	for _, tags := range r.tagsAbove(name) {
		for zone := r.policy.Zone(tags); len(zone.Path) > 0; zone = r.policy.Zone(zone.Path[:len(zone.Path)-1]) {
			if !zone.Readers.Everyone {
				dirs = append(dirs, strings.Join(names[:len(zone.Path)+1], "/"))
			}
		}
	}
	return dirs
}

func (r *lastReaders) MayHaveMoved(name string, size uint64) bool {
	zone := r.policy.Zone(nil)
	for _, tags := range r.tagsAbove(name) {
		if inner := r.policy.Zone(tags); len(inner.Path) > len(zone.Path) {
			zone = inner
		}
	}
	until, isBroken := r.movedUntil[zone.ID]
	return isBroken && size <= until
}
