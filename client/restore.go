package client

import (
	"context"

	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/task/restore"
)

// Restore makes a path, and all below it, what it was in v, and removes what has
// been added there since. It uploads nothing, and touches only what differs. A
// large restore takes several updates, and calls progress after each with the
// number of changes. If it stops halfway, call it again. Scratch files are left as they are now.
//
// A name that it restores is parted from any other names that its file has now, so no contents
// outside the path change. Names inside it are one file just if they were, unless rules part them.
//
// If a directory has lost readers of its own since, so that anything would come back
// to people who could not read it, it fails with [ErrPermission] and changes nothing.
// It leaves alone the entries that it cannot restore, and fails at the end with the reason of one:
// [ErrPurged], [ErrUnprotected], [ErrPinned], [ErrOverQuota] for a subdirectory, [ErrPermission] for want of keys or rights,
// [ErrNotSaved] if the servers lack the contents, or [ErrInvalid] for a symlink that no honest client could have saved.
func (v *View) Restore(ctx context.Context, name string, progress func(changes int)) error {
	if progress == nil {
		progress = func(int) {}
	}
	return fail("restore", name, restore.Tree(ctx, taskClient{v.client}, taskView{v}, name, progress))
}

// RestoreVersion puts back at a path a version of a file or a symlink from that path's [Log].
// Like [View.Restore], it changes no other name of the file, gives it no new readers, and replaces no scratch file.
func (c *Client) RestoreVersion(ctx context.Context, name string, version Info) error {
	return fail("restore", name, restore.Version(ctx, taskClient{c}, name, version.plain()))
}

func (t taskClient) Stored(ctx context.Context, ref content.Ref) (bool, error) {
	return t.c.OpenInfo(Info{ref: ref}).Stored(ctx)
}

func (t taskClient) RemoveEntries(ctx context.Context, dir string) error {
	_, err := t.c.removeEntries(ctx, parts{}, dir)
	return err
}
