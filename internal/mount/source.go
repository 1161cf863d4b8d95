//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

// A source is where the mount reads the tree: fresh, or a snapshot. But for
// covers and expire, its methods are called inside the gate.
type source interface {
	// covers reports whether a call that began then may be answered.
	covers(began time.Time) bool
	// advance moves to a fresh head, and expire makes that necessary.
	advance(context.Context) error
	expire()
	// lease is how long the kernel may keep an answer.
	lease() time.Duration

	// stat fails with ESTALE if it is the directory that is missing. With
	// fetch, a small file's bytes are put in the client's cache on the way.
	stat(ctx context.Context, path string, fetch bool) (client.Info, error)
	list(ctx context.Context, dir string) iter.Seq2[client.Info, error]

	// prepare comes before this mount changes an entry, and one of the others
	// afterwards, so that reads see the change.
	prepare(ctx context.Context, path string) error
	put(path string, info client.Info)
	alter(path string, change func(*client.Info))
	remove(path string)
	move(from, to string)
}

// errDirGone is ESTALE for a path on which nothing is in the place of a directory.
var errDirGone = fmt.Errorf("a directory is gone: %w", syscall.ESTALE)

// fresh asks the servers every time.
type fresh struct {
	client *client.Client
	queue  *queue
}

func (s fresh) stat(ctx context.Context, at string, fetch bool) (client.Info, error) {
	if err := s.queue.drain(ctx); err != nil {
		return client.Info{}, err
	}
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
	if err := s.queue.drain(ctx); err != nil {
		return failed(err)
	}
	return s.client.List(ctx, dir)
}

func failed(err error) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) { yield(client.Info{}, err) }
}

func (fresh) covers(time.Time) bool                 { return true }
func (fresh) advance(context.Context) error         { return nil }
func (fresh) expire()                               {}
func (fresh) lease() time.Duration                  { return 0 }
func (fresh) prepare(context.Context, string) error { return nil }
func (fresh) put(string, client.Info)               {}
func (fresh) alter(string, func(*client.Info))      {}
func (fresh) remove(string)                         {}
func (fresh) move(string, string)                   {}
