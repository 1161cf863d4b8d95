//go:build linux

package mount

import (
	"context"
	"path"

	"forkguard.dev/forkguard/client"
)

// A source is where the mount reads the tree. Its methods are called inside the gate.
type source interface {
	// With fetch, a small file's bytes are put in the client's cache on the way.
	stat(ctx context.Context, path string, fetch bool) (client.Info, error)
	// statIn also returns what was in the place of the path's directory at the same moment, even if
	// it fails. Of that, only the ID, the enclosure and the type need be right.
	statIn(ctx context.Context, path string, fetch bool) (dir, info client.Info, err error)
	// list calls each until that returns false, and returns the directory that it has listed.
	list(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error)
}

// source returns where to read from now. The caller is inside the gate.
func (f *fileSystem) source() source {
	if f.queue.isEmpty() {
		return f.savedTree()
	}
	return withOverlay{queue: f.queue, saved: f.savedTree}
}

func (f *fileSystem) savedTree() source {
	if f.snapshot.usable() {
		return f.snapshot
	}
	return fresh{f.client}
}

// fresh gives answers that reflect every update that was saved before the call.
type fresh struct{ client *client.Client }

func (s fresh) stat(ctx context.Context, at string, fetch bool) (client.Info, error) {
	return s.client.Visit(ctx, at, fetch)
}

func (s fresh) statIn(ctx context.Context, at string, fetch bool) (dir, info client.Info, err error) {
	if path.Dir(at) != "/" {
		return s.client.ProbeIn(ctx, at, fetch)
	}
	info, err = s.stat(ctx, at, fetch)
	return client.Info{Mode: rootMode}, info, err
}

func (s fresh) list(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error) {
	return s.client.ListWithDir(ctx, dir, each)
}

// statApart is statIn for a source that nothing changes between two reads.
func statApart(ctx context.Context, s source, at string, fetch bool) (dir, info client.Info, err error) {
	dir = client.Info{Mode: rootMode}
	if path.Dir(at) != "/" {
		dir, err = s.stat(ctx, path.Dir(at), false)
	}
	if err == nil {
		info, err = s.stat(ctx, at, fetch)
	}
	return dir, info, err
}
