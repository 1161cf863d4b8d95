package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/device/content"
)

// An edit leaves the segments that it has replaced in their leaves. A quota would not count those, and a purge
// would not erase them. So for both, such leaves are stored anew.

// withWholeLeaves returns f's bytes with no leaf that is only partly used, or nil if it has none.
func (f *File) withWholeLeaves(ctx context.Context, path string) (*Content, error) {
	isSliced, err := content.NewReader(f.info.ref, f.source(keepBlocks)).IsSliced(ctx)
	if !isSliced {
		return nil, fail("read", f.path, err)
	}
	size := f.info.Size
	return f.rewrite(ctx, path, Edit{Size: size, Kept: size, Bytes: boundReader{ctx, f}}, true)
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
		if whole, _ := file.withWholeLeaves(ctx, h.path); whole != nil {
			changes[i].content = *whole
			if h.content.savedAs != nil {
				h.content.savedAs.Store(whole)
			}
		}
	}
	return changes
}

// dropReplacedSegments saves a present file again if it uses leaves in part. They are freed once its last version has expired.
func (c *Client) dropReplacedSegments(ctx context.Context, path string) error {
	for {
		info, err := c.Stat(ctx, path)
		if err != nil || !info.Mode.IsRegular() {
			return err
		}
		whole, err := c.OpenInfo(info).withWholeLeaves(ctx, path)
		if whole == nil {
			return err
		}
		_, err = c.Apply(ctx, Write(path, whole, Attr{ModTime: &info.ModTime}).IfVersion(info.Version))
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}
