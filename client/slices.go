package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/device/content"
)

// An edit leaves the segments that it has replaced in their leaves. A quota does not count those, so nodes then allow only
// a few. A purge would not erase them. So for both, such leaves are stored anew.

// A slicing says how many of a file's leaves may be only partly used.
type slicing uint8

const (
	sliceFreely slicing = iota
	sliceWithinQuota
	sliceNothing
)

// resliced returns f's bytes with no more slices than s allows, or nil if it has no more.
func (f *File) resliced(ctx context.Context, path string, s slicing) (*Content, error) {
	reader := content.NewReader(f.info.ref, f.source(keepBlocks))
	var hasMore bool
	var err error
	if s == sliceNothing {
		hasMore, err = reader.IsSliced(ctx)
	} else {
		hasMore, err = f.client.writer.IsWasteful(ctx, reader)
	}
	if !hasMore {
		return nil, fail("read", f.path, err)
	}
	size := f.info.Size
	return f.rewrite(ctx, path, Edit{Size: size, Kept: size, Bytes: boundReader{ctx, f}}, s)
}

// mayBeSliced reports whether a change writes a copy of a stored file, or an edit that was made while no quota was known.
func mayBeSliced(h Change) bool {
	return h.content.ref.Levels > 1 && (h.content.uploadedFor == nil || h.content.savedAs != nil)
}

// mayHaveMetFirstQuota is asked about an update that was void, and was made while no quota was known.
func (c *Client) mayHaveMetFirstQuota(ctx context.Context, changes []Change) bool {
	if !slices.ContainsFunc(changes, mayBeSliced) {
		return false
	}
	policy, err := c.freshPolicy(ctx)
	return err == nil && policy.HasQuotas()
}

// countable returns changes whose files the nodes will take, though there is a quota.
// A file that cannot be read is left for them to judge.
func (c *Client) countable(ctx context.Context, changes []Change) []Change {
	if !slices.ContainsFunc(changes, mayBeSliced) || !c.KnowsOfQuotas() {
		return changes
	}
	changes = slices.Clone(changes)
	for i, h := range changes {
		if !mayBeSliced(h) {
			continue
		}
		file := c.OpenInfo(Info{Name: h.path, Size: h.content.Size(), ref: h.content.ref, unsent: h.content.unsent})
		if whole, _ := file.resliced(ctx, h.path, sliceWithinQuota); whole != nil {
			changes[i].content = *whole
			if h.content.savedAs != nil {
				h.content.savedAs.Store(whole)
			}
		}
	}
	return changes
}

// dropReplacedSegments saves a present file again if it uses leaves in part. They are freed once its last version has expired.
// Each try uploads those leaves, and any save meanwhile spoils it. So it gives up on a file that is busy.
func (c *Client) dropReplacedSegments(ctx context.Context, path string) error {
	for triesLeft := 1; ; triesLeft-- {
		info, err := c.Stat(ctx, path)
		if err != nil || !info.Mode.IsRegular() {
			return err
		}
		whole, err := c.OpenInfo(info).resliced(ctx, path, sliceNothing)
		if whole == nil {
			return err
		}
		_, err = c.Apply(ctx, Write(path, whole, Attr{ModTime: &info.ModTime}).IfVersion(info.Version))
		if !errors.Is(err, ErrConflict) || triesLeft == 0 {
			return err
		}
	}
}
