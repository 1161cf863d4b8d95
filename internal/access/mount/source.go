//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"syscall"

	"forkguard.dev/forkguard/client"
)

// A source is where the mount reads the tree. Its methods are called inside the gate.
type source interface {
	// stat fails with ESTALE if it is the directory that is missing. With
	// fetch, a small file's bytes are put in the client's cache on the way.
	stat(ctx context.Context, path string, fetch bool) (client.Info, error)
	list(ctx context.Context, dir string) iter.Seq2[client.Info, error]
}

// errDirGone is ESTALE for a path on which nothing is in the place of a directory.
var errDirGone = fmt.Errorf("a directory is gone: %w", syscall.ESTALE)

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
	info, dirs, err := s.client.Probe(ctx, at, fetch)
	switch {
	case errors.Is(err, client.ErrNotDir):
		err = syscall.ESTALE
	case errors.Is(err, client.ErrNotExist) && dirs < strings.Count(at, "/"):
		err = errDirGone
	}
	return info, err
}

func (s fresh) list(ctx context.Context, dir string) iter.Seq2[client.Info, error] {
	return s.client.List(ctx, dir)
}

func failed(err error) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) { yield(client.Info{}, err) }
}
