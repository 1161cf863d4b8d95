// Package purge finds the versions that a purge would erase, and the files that it would harm. It changes nothing.
// Any doubt whether a present file has one of the versions stops the purge.
package purge

import (
	"cmp"
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task/history"
)

// A Client is what a search needs.
type Client = history.Client

// A Plan has the fields that client.Purge describes.
type Plan struct {
	Versions, Shared []Version
	Kept             []string
	Partial          bool
	SearchedTo       uint64 // the size of the history that Kept is for
}

// A Version is client.PurgedVersion.
type Version struct {
	Root    format.Hash
	Epoch   uint64
	Time    time.Time
	User    string
	Size    int64
	FirstAt string
}

// NewPlan is client.Client.PlanPurge.
func NewPlan(ctx context.Context, c Client, path string) (*Plan, error) {
	s := newVersionSearch(c)
	if err := s.run(ctx, path); err != nil {
		return nil, err
	}
	policy := c.Device().KnownPolicy()
	kept, err := spellAll(ctx, c, s.holders)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Kept: kept, Partial: s.isPartial, SearchedTo: s.searchedTo}
	for root, v := range s.versions {
		switch first, isShared := s.earlier[root]; {
		case s.inUse[root] || policy.IsPurged(root):
		case isShared:
			if v.FirstAt, err = spell(ctx, c, policy, first.path, first.epoch); err != nil {
				return nil, err
			}
			plan.Shared = append(plan.Shared, v)
		case s.isPartial:
			v.FirstAt = "(lost history)"
			plan.Shared = append(plan.Shared, v)
		default:
			plan.Versions = append(plan.Versions, v)
		}
	}
	byEpoch := func(a, b Version) int { return cmp.Compare(a.Epoch, b.Epoch) }
	slices.SortFunc(plan.Versions, byEpoch)
	slices.SortFunc(plan.Shared, byEpoch)
	return plan, nil
}

func spellAll(ctx context.Context, c Client, paths []format.Path) (names []string, _ error) {
	for _, tags := range paths {
		name, err := spell(ctx, c, c.Device().KnownPolicy(), tags, 0)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func newSearchFor(c Client, roots []format.Hash) *versionSearch {
	s := newVersionSearch(c)
	for _, root := range roots {
		s.versions[root] = Version{}
	}
	return s
}

var errPlanOutdated = fault.Because(fault.ErrConflict, "nothing is purged, since one of the versions has been saved again since the plan was made; make a new plan")

// CheckUnused fails if a file has been given one of some versions since the history had some size. It returns how far it has searched.
func CheckUnused(ctx context.Context, c Client, roots []format.Hash, since uint64) (searchedTo uint64, _ error) {
	s := newSearchFor(c, roots)
	s.searchedTo = since
	err := s.searchSince(ctx)
	if err == nil && len(s.inUse) > 0 {
		err = errPlanOutdated
	}
	return s.searchedTo, err
}

// Unused returns those of some versions that no present file holds, and how far it has searched.
func Unused(ctx context.Context, c Client, roots []format.Hash) (unused []format.Hash, searchedTo uint64, _ error) {
	s := newSearchFor(c, roots)
	if err := s.searchPresent(ctx); err != nil {
		return nil, 0, err
	}
	return slices.DeleteFunc(slices.Clone(roots), func(root format.Hash) bool { return s.inUse[root] }), s.searchedTo, nil
}

// Holders returns the paths of the present files that hold any of some versions.
func Holders(ctx context.Context, c Client, roots []format.Hash) ([]string, error) {
	if len(roots) == 0 {
		return nil, nil
	}
	s := newSearchFor(c, roots)
	if err := s.searchPresent(ctx); err != nil {
		return nil, err
	}
	return spellAll(ctx, c, s.holders)
}
