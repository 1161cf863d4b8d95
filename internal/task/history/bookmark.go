package history

import (
	"context"
	"fmt"
	"regexp"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
)

// After a restore or a fork, other epochs have the same numbers. So a bookmark also has a head that covers
// what was reported. Those of earlier releases lack it, and are good until the first resume.

var bookmarkForm = regexp.MustCompile(`^\d+\.\d+(\.\d+\.[0-9a-f]{64})?$`)

var errOtherHistory = fault.Because(fault.ErrExpired, "the bookmark is from a history that was lost in a restore or a fork: read the path afresh, and watch it from now on")

// Bookmark says how far w has reported.
func (w *Watcher) Bookmark() string {
	head := w.client.Device().Head()
	return fmt.Sprintf("%d.%d.%d.%x", w.reported, w.oldestPolicy, head.Size, head.Root[:])
}

// GoOnFrom takes a new Watcher back to a bookmark.
func (w *Watcher) GoOnFrom(ctx context.Context, bookmark string) error {
	var (
		head format.Head
		root []byte
	)
	fields, _ := fmt.Sscanf(bookmark, "%d.%d.%d.%x", &w.reported, &w.oldestPolicy, &head.Size, &root)
	if !bookmarkForm.MatchString(bookmark) || fields < 2 || w.reported == 0 {
		return fault.At("watch", w.path, fault.Because(fault.ErrInvalid, "%q is no bookmark", bookmark))
	}
	w.hadLinks = true
	d := w.client.Device()
	isOwn, err := w.seen.Policy.Settings.Generation == 0, error(nil)
	if copy(head.Root[:], root) > 0 {
		isOwn, err = d.HasPassed(ctx, head)
	}
	if err == nil && (!isOwn || w.reported > d.Head().Size) {
		err = errOtherHistory
	}
	return fault.At("watch", w.path, err)
}
