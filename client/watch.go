package client

import (
	"context"

	"forkguard.dev/forkguard/internal/task/history"
)

// A Watcher reports the changes at and below a path. It makes one read every
// 100 ms, and fetches the history only for the epochs in between two
// reads that differ. It is not safe for concurrent use.
type Watcher struct{ watcher *history.Watcher }

// Watch starts to watch a path, which need not exist yet.
func (c *Client) Watch(ctx context.Context, path string) (*Watcher, error) {
	w, err := history.Watch(ctx, taskClient{c}, path)
	if err != nil {
		return nil, err
	}
	return &Watcher{w}, nil
}

// WatchFrom is Watch that goes on where a Watcher of the same path has left off, on this client or another.
// It fails with [ErrExpired] if the history in which the bookmark was made has since been lost in a restore or a fork.
func (c *Client) WatchFrom(ctx context.Context, path, bookmark string) (*Watcher, error) {
	w, err := c.Watch(ctx, path)
	if err == nil {
		err = w.watcher.GoOnFrom(ctx, bookmark)
	}
	if err != nil {
		return nil, err
	}
	return w, nil
}

// Bookmark says how far w has reported, for [Client.WatchFrom].
func (w *Watcher) Bookmark() string { return w.watcher.Bookmark() }

// Next waits for changes that it has not returned yet, and returns them oldest
// first. Each is proved to be in the history that this device has accepted. A
// directory that is moved or removed is one change, even if it is above the path.
// A write through a hard link outside the path is reported under the name that it used.
func (w *Watcher) Next(ctx context.Context) ([]RecentChange, error) {
	changes, err := w.watcher.Next(ctx)
	if err != nil {
		return nil, err
	}
	return mapped(changes, publicChange), nil
}
