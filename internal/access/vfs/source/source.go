//go:build linux

// Package source has the ways in which a mount reads the tree: fresh, or from one verified view.
package source

import (
	"context"
	"iter"
	"path"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A Tree is where the mount reads the tree. Its methods are called inside the gate.
type Tree interface {
	// With fetch, a small file's bytes are put in the client's cache on the way.
	Stat(ctx context.Context, path string, fetch bool) (client.Info, error)
	// StatIn also returns what was in the place of the path's directory at the same moment, even if
	// it fails. Of that, only the ID, the enclosure and the type need be right.
	StatIn(ctx context.Context, path string, fetch bool) (dir, info client.Info, err error)
	// List calls each until that returns false, and returns the directory that it has listed.
	List(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error)
}

// fresh gives answers that reflect every update that was saved before the call.
type fresh struct{ client *client.Client }

// Fresh returns the source whose every answer is fresh.
func Fresh(c *client.Client) Tree { return fresh{c} }

func (s fresh) Stat(ctx context.Context, at string, fetch bool) (client.Info, error) {
	return s.client.Visit(ctx, at, fetch)
}

func (s fresh) StatIn(ctx context.Context, at string, fetch bool) (dir, info client.Info, err error) {
	if path.Dir(at) != "/" {
		return s.client.ProbeIn(ctx, at, fetch)
	}
	info, err = s.Stat(ctx, at, fetch)
	return client.Info{Mode: meta.RootMode}, info, err
}

func (s fresh) List(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error) {
	return s.client.ListWithDir(ctx, dir, each)
}

// StatApart is statIn for a source that nothing changes between two reads.
func StatApart(ctx context.Context, s Tree, at string, fetch bool) (dir, info client.Info, err error) {
	dir = client.Info{Mode: meta.RootMode}
	if path.Dir(at) != "/" {
		dir, err = s.Stat(ctx, path.Dir(at), false)
	}
	if err == nil {
		info, err = s.Stat(ctx, at, fetch)
	}
	return dir, info, err
}

// ListWay yields those of some names in a directory that exist.
func ListWay(dir string, way []string, stat func(string) (client.Info, error)) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		for _, name := range way {
			info, err := stat(path.Join(dir, name))
			if !meta.IsMissing(err) && !yield(info, err) {
				return
			}
		}
	}
}
