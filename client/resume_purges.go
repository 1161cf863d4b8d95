package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/task/purge"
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

// repeatPurges purges those of some versions that no present file holds.
func (c *Client) repeatPurges(ctx context.Context, roots []format.Hash) error {
	unused, searchedTo, err := purge.Unused(ctx, taskClient{c}, roots)
	if err != nil {
		return err
	}
	plan := &Purge{searchedTo: searchedTo, Versions: mapped(unused, func(root *format.Hash) PurgedVersion { return PurgedVersion{root: *root} })}
	return c.purge(ctx, plan, c.checkPlan) // it names every version, so there is no sweep to wait for
}
