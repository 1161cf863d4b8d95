package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
)

// mayHaveHadFiles reports whether anything may have been inside a directory at a path, under the keys of the zone above.
// It also looks at the paths from which one was moved there, unless those have been seen. What it cannot know counts as yes.
func (c *Client) mayHaveHadFiles(ctx context.Context, dir string, seen map[string]bool) (had bool, err error) {
	seen[dir] = true
	var moves []Version
	var until uint64 // the last state that has the version at hand, or 0 for the present
	log := c.Log(dir)
	log.showsUnprotected = true
	failure := log.Each(ctx, func(v Version) bool {
		isDir := v.Info != nil && v.Info.IsDir()
		if isDir && v.cause != nil && v.cause.Action.Moves() {
			moves = append(moves, v)
		}
		if isInAState := until == 0 || until >= v.Epoch; isDir && isInAState {
			had, err = c.wasFilled(ctx, dir, until, v.Info)
		}
		had = had || isDir && v.Info.Tree != [32]byte{}
		until = max(v.Epoch-1, 1)
		return !had && err == nil
	})
	err = cmp.Or(err, failure)
	policy := c.device.KnownPolicy()
	for _, snapshot := range policy.Snapshots {
		if !had && err == nil && snapshot.Name != "" && snapshot.Size < log.Horizon {
			had, err = c.wasFilled(ctx, dir, snapshot.Size, nil)
		}
	}
	for _, v := range moves {
		if had || err != nil {
			break
		}
		var from string
		from, err = c.spellAt(ctx, policy, slices.Concat(v.cause.Path, v.tags[len(v.cause.To):]), v.Epoch-1)
		if isUnnamed := slices.Contains(strings.Split(from, "/"), "?"); isUnnamed {
			return true, nil
		}
		if err == nil && !seen[from] {
			had, err = c.mayHaveHadFiles(ctx, from, seen)
		}
	}
	if errors.Is(err, ErrLostHistory) || isUnknowable(err) {
		return true, nil
	}
	return had, err
}

// wasFilled reports whether a state has a directory at a path that is no zone, and holds something
// or has done so since a version, which may be nil. Its ChangeTime moves whenever a name comes or goes.
func (c *Client) wasFilled(ctx context.Context, dir string, epoch uint64, since *Info) (bool, error) {
	a, err := (&View{client: c, epoch: epoch}).query(ctx, dir, format.Query{Kind: format.Stat}, device.ReadRequest{ShowsUnprotected: true})
	if err != nil || a.Status != format.OK || a.Entry.Kind != format.Dir || len(a.policy.Zone(a.tags).Path) == len(a.tags) {
		return false, err
	}
	return a.Tree != format.Hash{} || since != nil && a.Entry.Ctime != since.ChangeTime.UnixNano(), nil
}
