package target

import (
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"syscall"

	"forkguard.dev/forkguard/internal/lab/load/check"
)

// A Directory is any mounted file system. The users share its mounts, and so
// their caches. A write is create, write, fsync, close; other updates are not
// synced, as programs rarely do that.
//
// POSIX lets a reader see half a write and gives updates no order, so
// operations that meet on a file or on a directory's names take turns.
type Directory struct {
	Root string // this client's mount
	*turns
}

// turns is what the clients of one Directory share.
type turns struct {
	roots   []string
	tree    sync.RWMutex // held alone to move or remove a directory
	files   stripes
	names   stripes
	updates atomic.Uint64
	threads chan struct{} // bounds the system calls in progress
}

type stripes [4096]sync.RWMutex

var stripeSeed = maphash.MakeSeed()

func (s *stripes) index(key string) uint64 { return maphash.String(stripeSeed, key) % uint64(len(s)) }

// lock takes the locks of two keys in a fixed order, and returns their release.
func (s *stripes) lock(a, b string) (unlock func()) {
	i, j := min(s.index(a), s.index(b)), max(s.index(a), s.index(b))
	s[i].Lock()
	if i == j {
		return s[i].Unlock
	}
	s[j].Lock()
	return func() { s[j].Unlock(); s[i].Unlock() }
}

func (s *stripes) share(key string) (unlock func()) {
	l := &s[s.index(key)]
	l.RLock()
	return l.RUnlock
}

// NewDirectory returns the system whose tree is below each of roots.
func NewDirectory(roots ...string) *Directory {
	return &Directory{roots[0], &turns{roots: roots, threads: make(chan struct{}, 1024)}}
}

func (d *Directory) Connect(_ context.Context, places []Place) ([]Client, error) {
	clients := make([]Client, len(places))
	for i := range clients {
		clients[i] = &Directory{d.roots[i%len(d.roots)], d.turns}
	}
	return clients, nil
}

func (d *Directory) Usage() Usage                { return Usage{} }
func (d *Directory) Close(context.Context) error { return nil }

// do runs f on one of a bounded number of threads.
func (d *Directory) do(ctx context.Context, tree sync.Locker, f func() error) error {
	select {
	case d.threads <- struct{}{}:
		defer func() { <-d.threads }()
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrNoEffect, ctx.Err())
	}
	tree.Lock()
	defer tree.Unlock()
	return f()
}

func (d *Directory) Read(ctx context.Context, p string, w io.Writer) error {
	return d.do(ctx, d.tree.RLocker(), func() error {
		defer d.files.share(p)()
		data, err := os.ReadFile(d.Root + p)
		w.Write(data)
		return err
	})
}

func (d *Directory) Stat(ctx context.Context, p string) (size int64, err error) {
	err = d.do(ctx, d.tree.RLocker(), func() error {
		defer d.files.share(p)()
		info, err := os.Lstat(d.Root + p)
		if size = check.SizeOfDir; err == nil && !info.IsDir() {
			size = info.Size()
		}
		return err
	})
	return size, err
}

func (d *Directory) List(ctx context.Context, p string, answer *check.Record) error {
	return d.do(ctx, d.tree.RLocker(), func() error {
		defer d.names.share(p)()
		entries, err := os.ReadDir(d.Root + p)
		for _, e := range entries {
			answer.Listed(e.Name(), sizeless(e.IsDir()))
		}
		return err
	})
}

func sizeless(dir bool) int64 {
	if dir {
		return check.SizeOfDir
	}
	return check.SizeUnknown
}

func (d *Directory) Write(ctx context.Context, p string, content *check.Content) (place uint64, err error) {
	err = d.do(ctx, d.tree.RLocker(), func() error {
		defer d.files.lock(p, p)()
		unlock := d.names.lock(path.Dir(p), path.Dir(p))
		f, err := os.Create(d.Root + p)
		place = d.updates.Add(1)
		if len(d.roots) > 1 {
			defer unlock() // other mounts need not show the name before the close
		} else {
			unlock()
		}
		if err != nil {
			return err
		}
		return fillAndClose(f, content, f.Sync)
	})
	return place, err
}

func fillAndClose(f *os.File, content *check.Content, sync func() error) error {
	defer f.Close()
	buffer := make([]byte, max(1, min(content.Size, 1<<20)))
	if _, err := io.CopyBuffer(struct{ io.Writer }{f}, content, buffer); err != nil {
		return err
	}
	if err := sync(); err != nil {
		return err
	}
	return f.Close()
}

// change runs an update of the names a and b, if need be with the tree to itself.
func (d *Directory) change(ctx context.Context, a, b string, f func() error) (place uint64, err error) {
	alone, again := false, false
	update := func() error {
		defer d.files.lock(a, b)()
		defer d.names.lock(path.Dir(a), path.Dir(b))()
		if info, err := os.Lstat(d.Root + a); err == nil && info.IsDir() && !alone {
			again = true
			return nil
		}
		place = d.updates.Add(1)
		return f()
	}
	if err = d.do(ctx, d.tree.RLocker(), update); again {
		alone = true
		err = d.do(ctx, &d.tree, update)
	}
	return place, err
}

func (d *Directory) Rename(ctx context.Context, from, to string) (uint64, error) {
	return d.change(ctx, from, to, func() error { return syscall.Rename(d.Root+from, d.Root+to) })
}

func (d *Directory) Remove(ctx context.Context, p string) (uint64, error) {
	return d.change(ctx, p, p, func() error { return os.Remove(d.Root + p) })
}

func (d *Directory) Mkdir(ctx context.Context, p string) (place uint64, err error) {
	err = d.do(ctx, d.tree.RLocker(), func() error {
		defer d.files.lock(p, p)()
		defer d.names.lock(path.Dir(p), p)()
		place = d.updates.Add(1)
		return os.Mkdir(d.Root+p, 0o777)
	})
	return place, err
}

func (d *Directory) Plant(ctx context.Context, seeds []Seed) error {
	for _, s := range seeds {
		if err := d.plant(s); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (d *Directory) plant(s Seed) error {
	if s.Size == check.SizeOfDir {
		return os.Mkdir(d.Root+s.Path, 0o777)
	}
	f, err := os.Create(d.Root + s.Path)
	if err != nil {
		return err
	}
	return fillAndClose(f, &s.Content, func() error { return nil })
}
