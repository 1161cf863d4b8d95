package client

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
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/secret"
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
	return v.diffWith(ctx, to, name, differ{skip: alike, visit: visit, byName: true})
}

// DiffEntries is Diff that visits every entry that has changed in any way, such as in its
// ID or its links, and the directories above those.
func (v *View) DiffEntries(ctx context.Context, to *View, name string, visit func(Difference) error) error {
	return v.diff(ctx, to, name, func(_, _ *Info) bool { return false }, visit)
}

func (v *View) diff(ctx context.Context, to *View, name string, skip func(before, after *Info) bool, visit func(Difference) error) error {
	return v.diffWith(ctx, to, name, differ{skip: skip, visit: visit})
}

func (v *View) diffWith(ctx context.Context, to *View, name string, d differ) error {
	d.client, d.at = v.client, [2]uint64{v.epoch, to.epoch}
	var (
		infos [2]*Info
		tags  format.Path
		paths []format.Path // in each view, since a directory's own keys change the tags
	)
	for i, view := range []*View{v, to} {
		a, err := view.query(ctx, name, format.Query{Kind: format.Stat}, device.ReadRequest{})
		if err != nil {
			return fail("diff", name, err)
		}
		paths = append(paths, a.tags)
		d.then[i] = a.policy
		if a.Status == format.OK {
			infos[i], tags = new(a.entry()), a.tags
		}
	}
	if infos == [2]*Info{} {
		return fail("diff", name, ErrNotExist)
	}
	if err := d.checkProtected(ctx, paths); err != nil {
		return fail("diff", name, err)
	}
	if infos[0] != nil && infos[1] != nil && !slices.Equal(paths[0], paths[1]) {
		if d.isRetagged(paths[0], paths[1]) {
			return d.retagged(ctx, path.Clean(name), infos[0], infos[1])
		}
		// A directory above was emptied and got other keys, so these are two entries of one name.
		if err := d.entry(ctx, path.Clean(name), paths[0], infos[0], nil); err != nil {
			return err
		}
		infos[0] = nil
	}
	return d.entry(ctx, path.Clean(name), tags, infos[0], infos[1])
}

type differ struct {
	client *Client
	at     [2]uint64
	skip   func(before, after *Info) bool
	visit  func(Difference) error
	then   [2]*state.Policy
	byName bool // a name that has only got a new tag is one entry, and not a removal and an addition
}

// checkProtected holds both states of each protected directory below some paths against
// its chain. A diff passes over what has the same hash in both, and the hashes above
// such a directory rest on vouches.
func (d *differ) checkProtected(ctx context.Context, paths []format.Path) error {
	for _, rule := range d.client.device.KnownPolicy().Rules {
		if !rule.Protects() || !slices.ContainsFunc(paths, rule.Path.Within) {
			continue
		}
		for _, size := range d.at {
			_, err := d.client.device.Read(ctx, device.ReadRequest{At: size, Queries: []format.Query{{Kind: format.Stat, Path: rule.Path}}})
			if err == nil {
				err = d.client.checkNames(ctx, size, rule.Path)
			}
			if err != nil && !errors.Is(err, ErrUnprotected) {
				return err
			}
		}
	}
	return nil
}

// checkSymlinks fails with ErrUnprotected for a symlink that was on the way to a directory which is protected now.
func (d *differ) checkSymlinks(ctx context.Context, tags format.Path, infos ...*Info) error {
	for i, info := range infos {
		if info == nil || info.Mode.Type() != fs.ModeSymlink || !verify.ProtectedSince(d.then[i], d.client.device.KnownPolicy(), tags) {
			continue
		}
		if _, err := d.client.device.Read(ctx, device.ReadRequest{At: d.at[i], Queries: []format.Query{{Kind: format.Stat, Path: tags}}}); err != nil {
			return err
		}
	}
	return nil
}

// unreadable reports a directory that cannot be compared, or returns any other error.
func (d *differ) unreadable(difference Difference, err error) error {
	switch {
	case isNoReader(err):
		difference.why = err
	case errors.Is(err, ErrUnprotected) && !errors.Is(err, ErrTampering):
		difference.why = ErrUnprotected
	default:
		return fail("diff", difference.Path, err)
	}
	for _, info := range []*Info{difference.Before, difference.After} {
		if info != nil {
			info.Target = ""
		}
	}
	difference.Unreadable = true
	return d.visit(difference)
}

func (d *differ) entry(ctx context.Context, name string, tags format.Path, before, after *Info) error {
	for _, info := range []*Info{before, after} {
		if info != nil {
			info.origin = originAt(tags)
			info.Chain = chainAt(d.client.device.KnownPolicy(), tags)
			info.setZone(d.client.device.KnownPolicy(), tags[:max(len(tags)-1, 0)])
		}
	}
	difference := Difference{Path: name, Before: before, After: after}
	if len(tags) > 0 {
		difference.tag = tags[len(tags)-1]
	}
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
			err = d.retagged(ctx, path.Join(name, p.name), p.infos[0], pairs[i].infos[1])
			continue
		}
		err = d.entry(ctx, path.Join(name, p.name), append(slices.Clip(tags), p.tag), p.infos[0], p.infos[1])
	}
	return err
}

type pair struct {
	name  string
	tag   format.Tag
	infos [2]*Info
}

// children returns the entries that differ in a directory, sorted by name.
func (d *differ) children(ctx context.Context, dir format.Path) (pairs []pair, err error) {
	for after, more := (*format.Tag)(nil), true; more; {
		c, err := d.client.device.Differences(ctx, d.at, dir, after)
		if err != nil {
			return nil, err
		}
		var sides [2]decoder
		for i, policy := range c.Policies {
			sides[i] = decoder{client: d.client, policy: policy, epoch: d.at[i]}
			if sides[i].zone, err = d.client.keys.zone(ctx, policy, policy.Zone(dir)); err != nil {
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
		if a.name == b.name && a.infos[0] != nil {
			return -1
		}
		return cmp.Or(strings.Compare(a.name, b.name), 1)
	})
	// A file that gave way to a directory, or the reverse, is one difference.
	for i := len(pairs) - 1; i > 0; i-- {
		if pairs[i].tag == pairs[i-1].tag && pairs[i].name == pairs[i-1].name {
			pairs[i-1].infos[1] = pairs[i].infos[1]
			pairs = slices.Delete(pairs, i, i+1)
		}
	}
	return removalsFirst(pairs), nil
}

// appendPair gives an entry with a false name its stand-in. One whose name has become
// false, or true, is removed under the one and added under the other.
func appendPair(pairs []pair, sides *[2]decoder, difference state.Difference) []pair {
	var p pair
	for i, child := range difference {
		if child == nil {
			continue
		}
		name, err := sides[i].zone.DecryptName(child.Entry.Name, child.Tag)
		if err != nil {
			name = secret.StandIn(child.Tag)
		}
		if p.name != "" && p.name != name {
			pairs = append(pairs, p)
			p = pair{}
		}
		p.name = name
		p.tag = child.Tag.Name()
		p.infos[i] = new(sides[i].info(name, &child.Entry, child.Tree))
	}
	return append(pairs, p)
}

// removalsFirst moves to the front each removal whose tag another name has after it.
func removalsFirst(pairs []pair) []pair {
	added := map[format.Tag]bool{}
	for _, p := range pairs {
		added[p.tag] = added[p.tag] || p.infos[0] == nil
	}
	var first, rest []pair
	for _, p := range pairs {
		if p.infos[1] == nil && added[p.tag] {
			first = append(first, p)
		} else {
			rest = append(rest, p)
		}
	}
	return append(first, rest...)
}

func alike(a, b *Info) bool {
	compared := func(i *Info) *plain.Entry {
		return &plain.Entry{Mode: i.Mode, UID: i.UID, GID: i.GID, Target: i.Target, Xattrs: i.Xattrs, Tree: i.Tree, ModTime: i.ModTime}
	}
	return a != nil && b != nil && plain.Alike(compared(a), compared(b))
}
