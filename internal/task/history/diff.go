package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
)

// A Side is what one of two states has at a path.
type Side struct {
	Epoch  uint64
	Tags   format.Path // may differ between the sides, since a directory's own keys change them
	Policy *state.Policy
	Entry  *Entry // nil if there is nothing
}

// A Difference is a path that two states disagree about.
type Difference struct {
	Path          string
	Tags          format.Path // nil if a Retag has come between
	Before, After *Entry      // nil where there is nothing
	Unreadable    error       // why this device cannot look into a directory in which something differs
}

// DiffOptions say what counts as a difference.
type DiffOptions struct {
	All    bool // any change of an entry does, even one that leaves it plain.Alike
	ByName bool // a name that has only got a new tag is one entry, and not a removal and an addition
}

// Diff visits the differences at or below a path, parents first.
func Diff(ctx context.Context, c Client, name string, sides [2]Side, o DiffOptions, visit func(Difference) error) error {
	d := differ{DiffOptions: o, client: c, visit: visit}
	var (
		entries [2]*Entry
		tags    format.Path
		paths   []format.Path
	)
	for i, side := range sides {
		paths = append(paths, side.Tags)
		d.at[i], d.then[i] = side.Epoch, side.Policy
		if side.Entry != nil {
			entries[i], tags = side.Entry, side.Tags
		}
	}
	if entries == [2]*Entry{} {
		return fault.At("diff", name, fault.ErrNotExist)
	}
	if err := d.checkProtected(ctx, paths); err != nil {
		return fault.At("diff", name, err)
	}
	if entries[0] != nil && entries[1] != nil && !slices.Equal(paths[0], paths[1]) {
		if d.isRetagged(paths[0], paths[1]) {
			return d.retagged(ctx, path.Clean(name), entries[0], entries[1])
		}
		// A directory above was emptied and got other keys, so these are two entries of one name.
		if err := d.entry(ctx, path.Clean(name), paths[0], entries[0], nil); err != nil {
			return err
		}
		entries[0] = nil
	}
	return d.entry(ctx, path.Clean(name), tags, entries[0], entries[1])
}

type differ struct {
	DiffOptions
	client Client
	at     [2]uint64
	then   [2]*state.Policy
	visit  func(Difference) error
}

func (d *differ) skip(before, after *Entry) bool {
	return !d.All && before != nil && after != nil && plain.Alike(&before.Entry, &after.Entry)
}

// checkProtected holds both states of each protected directory below some paths against
// its chain. A diff passes over what has the same hash in both, and the hashes above
// such a directory rest on vouches.
func (d *differ) checkProtected(ctx context.Context, paths []format.Path) error {
	for _, rule := range d.client.Device().KnownPolicy().Rules {
		if !rule.Protects() || !slices.ContainsFunc(paths, rule.Path.Within) {
			continue
		}
		for _, size := range d.at {
			_, err := statAt(ctx, d.client, size, rule.Path)
			if err == nil {
				err = d.client.CheckNames(ctx, size, rule.Path)
			}
			if err != nil && !errors.Is(err, fault.ErrUnprotected) {
				return err
			}
		}
	}
	return nil
}

// checkSymlinks fails with fault.ErrUnprotected for a symlink that was on the way to a directory which is protected now.
func (d *differ) checkSymlinks(ctx context.Context, tags format.Path, entries ...*Entry) error {
	for i, entry := range entries {
		if entry == nil || entry.Mode.Type() != fs.ModeSymlink || !verify.ProtectedSince(d.then[i], d.client.Device().KnownPolicy(), tags) {
			continue
		}
		if _, err := statAt(ctx, d.client, d.at[i], tags); err != nil {
			return err
		}
	}
	return nil
}

// unreadable reports a directory that cannot be compared, or returns any other error.
func (d *differ) unreadable(difference Difference, err error) error {
	switch {
	case fault.IsNoReader(err):
		difference.Unreadable = err
	case errors.Is(err, fault.ErrUnprotected) && !errors.Is(err, fault.ErrTampering):
		difference.Unreadable = fault.ErrUnprotected
	default:
		return fault.At("diff", difference.Path, err)
	}
	return d.visit(difference)
}

func (d *differ) entry(ctx context.Context, name string, tags format.Path, before, after *Entry) error {
	difference := Difference{Path: name, Tags: tags, Before: before, After: after}
	if err := d.checkSymlinks(ctx, tags, before, after); err != nil {
		return d.unreadable(difference, err)
	}
	if !d.skip(before, after) {
		if err := d.visit(difference); err != nil {
			return err
		}
	}
	if before == nil || after == nil || !before.IsDir() || !after.IsDir() || before.Tree == after.Tree {
		return nil
	}
	pairs, err := d.children(ctx, tags)
	if err != nil {
		return d.unreadable(difference, err)
	}
	for i := 0; err == nil && i < len(pairs); i++ {
		p := &pairs[i]
		if i+1 < len(pairs) && p.comesBackAs(&pairs[i+1]) && d.isRetagged(append(slices.Clip(tags), p.tag), append(slices.Clip(tags), pairs[i+1].tag)) {
			i++
			err = d.retagged(ctx, path.Join(name, p.name), p.entries[0], pairs[i].entries[1])
			continue
		}
		err = d.entry(ctx, path.Join(name, p.name), append(slices.Clip(tags), p.tag), p.entries[0], p.entries[1])
	}
	return err
}

type pair struct {
	name    string
	tag     format.Tag
	entries [2]*Entry
}

// children returns the entries that differ in a directory, sorted by name.
func (d *differ) children(ctx context.Context, dir format.Path) (pairs []pair, err error) {
	for after, more := (*format.Tag)(nil), true; more; {
		c, err := d.client.Device().Differences(ctx, d.at, dir, after)
		if err != nil {
			return nil, err
		}
		var sides [2]func(*state.Child) *Entry
		for i, policy := range c.Policies {
			if sides[i], err = d.client.OpenDir(ctx, policy, dir, d.at[i]); err != nil {
				return nil, err
			}
		}
		for _, difference := range c.Page {
			pairs, after = appendPair(pairs, &sides, difference), &cmp.Or(difference[0], difference[1]).Tag
		}
		more = c.More
	}
	// A name has two tags if the directory's keys changed. The old one goes first.
	slices.SortFunc(pairs, func(a, b pair) int {
		if a.name == b.name && a.entries[0] != nil {
			return -1
		}
		return cmp.Or(strings.Compare(a.name, b.name), 1)
	})
	// A file that gave way to a directory, or the reverse, is one difference.
	for i := len(pairs) - 1; i > 0; i-- {
		if pairs[i].tag == pairs[i-1].tag && pairs[i].name == pairs[i-1].name {
			pairs[i-1].entries[1] = pairs[i].entries[1]
			pairs = slices.Delete(pairs, i, i+1)
		}
	}
	return removalsFirst(pairs), nil
}

// appendPair gives an entry with a false name its stand-in. One whose name has become
// false, or true, is removed under the one and added under the other.
func appendPair(pairs []pair, sides *[2]func(*state.Child) *Entry, difference state.Difference) []pair {
	var p pair
	for i, child := range difference {
		if child == nil {
			continue
		}
		entry := sides[i](child)
		if p.name != "" && p.name != entry.Name {
			pairs = append(pairs, p)
			p = pair{}
		}
		p.name = entry.Name
		p.tag = child.Tag.Name()
		p.entries[i] = entry
	}
	return append(pairs, p)
}

// removalsFirst moves to the front each removal whose tag another name has after it.
func removalsFirst(pairs []pair) []pair {
	added := map[format.Tag]bool{}
	for _, p := range pairs {
		added[p.tag] = added[p.tag] || p.entries[0] == nil
	}
	var first, rest []pair
	for _, p := range pairs {
		if p.entries[1] == nil && added[p.tag] {
			first = append(first, p)
		} else {
			rest = append(rest, p)
		}
	}
	return append(first, rest...)
}
