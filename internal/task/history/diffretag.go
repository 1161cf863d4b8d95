package history

import (
	"context"
	"maps"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A name that its zone lacked at a Retag has another tag when it comes back. The tree cannot pair those two, so a diff does that by name.

func (p *pair) comesBackAs(next *pair) bool {
	return p.name == next.name && p.entries[1] == nil && next.entries[0] == nil
}

// isRetagged reports whether two paths of the same names, one in each view, part in a zone that has had a Retag between those.
func (d *differ) isRetagged(before, after format.Path) bool {
	depth := 0
	for depth < len(before) && before[depth] == after[depth] {
		depth++
	}
	was, is := d.then[0].Zone(before[:depth]), d.then[1].Zone(after[:depth])
	hasSameKeys := d.then[1].MayHoldKeysOf(is, was.ID) || d.then[0].MayHoldKeysOf(was, is.ID)
	return d.ByName && hasSameKeys && d.then[0].LastRetag(was) != d.then[1].LastRetag(is)
}

// retagged is entry for a path whose tags differ between the views. It lists both sides whole.
func (d *differ) retagged(ctx context.Context, name string, before, after *Entry) error {
	difference := Difference{Path: name, Before: before, After: after}
	if !d.skip(before, after) {
		if err := d.visit(difference); err != nil {
			return err
		}
	}
	if before == nil || after == nil || !before.IsDir() || !after.IsDir() {
		return nil
	}
	children := map[string][2]*Entry{}
	for side, epoch := range d.at {
		entries, err := d.client.ListAll(ctx, epoch, name)
		if err != nil {
			return d.unreadable(difference, err)
		}
		for _, entry := range entries {
			both := children[entry.Name]
			both[side] = entry
			children[entry.Name] = both
		}
	}
	for _, child := range slices.Sorted(maps.Keys(children)) {
		if err := d.retagged(ctx, path.Join(name, child), children[child][0], children[child][1]); err != nil {
			return err
		}
	}
	return nil
}
