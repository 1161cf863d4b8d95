package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// ErrLostPurge means that a history lacks a purge, so that the contents could be read or saved again there.
// Say what is to become of it in [Resumption.LostPurges].
var ErrLostPurge = errors.New("this history lacks a purge, so erased contents could be read or saved again")

// A PurgeChoice says what a resume does about purges that the chosen history lacks. Only a person can know:
// a restore that brings back a leaked secret looks the same as one that undoes a thief's or a mistaken purge.
type PurgeChoice uint8

const (
	RefuseLostPurges PurgeChoice = iota // fail with [ErrLostPurge]
	RepeatLostPurges                    // erase those contents again, but for any that a present file holds: see [Recovery.Unpurged]
	DropLostPurges                      // let those contents be read again
)

// lostPurges returns the versions that one policy has purged, and another has not.
func lostPurges(had, now *state.Policy) []format.Hash {
	return slices.DeleteFunc(slices.Clone(had.Purged), now.IsPurged)
}

// searchPresentFor finds the present files that hold any of some versions.
func (c *Client) searchPresentFor(ctx context.Context, roots []format.Hash) (*versionSearch, error) {
	s := newVersionSearch(c)
	for _, root := range roots {
		s.versions[root] = Info{}
	}
	return s, s.searchPresent(ctx)
}

// repeatPurges purges those of some versions that no present file holds.
func (c *Client) repeatPurges(ctx context.Context, roots []format.Hash) error {
	s, err := c.searchPresentFor(ctx, roots)
	if err != nil {
		return err
	}
	plan := &Purge{searchedTo: s.searchedTo}
	for _, root := range roots {
		if !s.inUse[root] {
			plan.Versions = append(plan.Versions, PurgedVersion{root: root})
		}
	}
	return c.purge(ctx, plan, c.checkPlan) // it names every version, so there is no sweep to wait for
}

// holdersOf returns the paths of the present files that hold any of some versions.
func (c *Client) holdersOf(ctx context.Context, roots []format.Hash) (names []string, _ error) {
	if len(roots) == 0 {
		return nil, nil
	}
	s, err := c.searchPresentFor(ctx, roots)
	if err != nil {
		return nil, err
	}
	for _, tags := range s.holders {
		name, err := c.spell(ctx, c.device.KnownPolicy(), tags)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
