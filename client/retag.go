package client

import (
	"context"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// BeginRetag gives a zone a new key for its tags, which no former reader has. The function that it returns moves each entry to its new tag.
func (c *Client) BeginRetag(ctx context.Context, dir string) (move func() error, err error) {
	var old *secret.Zone
	err = c.editAsAdmin(ctx, "retag", dir, func(d *draft) error {
		at, err := c.keys.locate(ctx, d.before, dir)
		if err != nil {
			return err
		}
		zone := d.ruleAt(at.tags)
		if old, err = c.keys.zone(ctx, d.before, zone); err != nil {
			return err
		}
		tagKey := secret.New()
		readers, _, _ := d.readersOf(zone)
		zone.Break = &format.KeyBreak{Since: format.KeyID(len(d.Keys)), Tags: tagKey.Check(), Retagged: true}
		d.isPart = true
		return d.newKey(zone.ID, []secret.Secret{tagKey, old.Newest().Secret()}, readers)
	})
	return func() error { return c.moveToNewTags(ctx, old, dir) }, err
}

func (c *Client) moveToNewTags(ctx context.Context, old *secret.Zone, dir string) error {
	var renames []Change
	var subdirs []string
	for page, err := range c.fresh().pages(ctx, dir) {
		if err != nil {
			return err
		}
		for _, child := range page.Children {
			e := child.Decode(new(format.Entry))
			name, err := old.DecryptName(e.Name, child.Tag)
			if err != nil {
				continue
			}
			renames = append(renames, RenameNoReplace(path.Join(dir, secret.StandIn(child.Tag)), path.Join(dir, name)))
			if e.Kind == format.Dir {
				subdirs = append(subdirs, path.Join(dir, name))
			}
		}
	}
	for part := range slices.Chunk(renames, MaxChanges) {
		if _, err := c.Apply(ctx, part...); err != nil {
			return err
		}
	}
	for _, subdir := range subdirs {
		if err := c.moveToNewTags(ctx, old, subdir); err != nil {
			return err
		}
	}
	return nil
}
