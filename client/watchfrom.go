package client

import (
	"context"
	"fmt"
)

// Bookmark says how far w has reported, for [Client.WatchFrom].
func (w *Watcher) Bookmark() string { return fmt.Sprintf("%d.%d", w.reported, w.oldestPolicy) }

// WatchFrom is Watch that goes on where a Watcher of the same path has left off, on this client or another.
func (c *Client) WatchFrom(ctx context.Context, path, bookmark string) (*Watcher, error) {
	w, err := c.Watch(ctx, path)
	if err != nil {
		return nil, err
	}
	if _, err := fmt.Sscanf(bookmark, "%d.%d", &w.reported, &w.oldestPolicy); err != nil {
		return nil, fail("watch", path, because(ErrInvalid, "%q is no bookmark", bookmark))
	}
	w.hadLinks = true
	return w, nil
}
