package client

import (
	"context"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/task/history"
)

// A Difference is a path that two views disagree about. A directory that only
// one of them has stands for all that is in it.
type Difference struct {
	Path          string
	Before, After *Info // nil where there is nothing
	// Unreadable means a directory in which something differs, but that this
	// device has no keys to, or that a view hides with [ErrUnprotected].
	Unreadable bool

	why error      // it is unreadable
	tag format.Tag // of the last name
}

// Diff calls visit for each difference at or below a path, from v to another
// view, parents first, until it fails. An entry differs if its bytes, target or
// attributes do, or it is a file with another ModTime. The cost follows what has
// changed, not the size of the tree or of any directory.
func (v *View) Diff(ctx context.Context, to *View, name string, visit func(Difference) error) error {
	return v.diff(ctx, to, name, history.DiffOptions{ByName: true}, visit)
}

// DiffEntries is Diff that visits every entry that has changed in any way, such as in its
// ID or its links, and the directories above those.
func (v *View) DiffEntries(ctx context.Context, to *View, name string, visit func(Difference) error) error {
	return v.diff(ctx, to, name, history.DiffOptions{All: true}, visit)
}

func (v *View) diff(ctx context.Context, to *View, name string, o history.DiffOptions, visit func(Difference) error) error {
	var sides [2]history.Side
	for i, view := range []*View{v, to} {
		a, err := view.query(ctx, name, format.Query{Kind: format.Stat}, device.ReadRequest{})
		if err != nil {
			return fail("diff", name, err)
		}
		sides[i] = history.Side{Epoch: view.epoch, Tags: a.tags, Policy: a.policy}
		if a.Status == format.OK {
			sides[i].Entry = historyEntry(a.entry())
		}
	}
	return history.Diff(ctx, taskClient{v.client}, name, sides, o, func(found history.Difference) error {
		d := Difference{Path: found.Path, Before: infoOf(found.Before), After: infoOf(found.After), Unreadable: found.Unreadable != nil, why: found.Unreadable}
		for _, info := range []*Info{d.Before, d.After} {
			if info != nil && found.Tags != nil {
				info.placeAt(v.client.device.KnownPolicy(), found.Tags)
				d.tag = info.origin.tag
			}
			if info != nil && d.Unreadable {
				info.Target = ""
			}
		}
		return visit(d)
	})
}
