package load

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/target"
)

// A memory is a file system behind one lock, with bugs to be planted. It shares
// no code with the checker's model.
type memory struct {
	delay time.Duration // the most, before and after each operation
	bug   string
	every int // chances for the bug, of which it takes one

	mu       sync.Mutex
	root     *inode
	updates  uint64
	chances  int
	struck   int
	previous map[string][]byte
}

type inode struct {
	data     []byte
	children map[string]*inode // nil for a file
}

func newDir() *inode { return &inode{children: map[string]*inode{}} }

func newMemory(bug string) *memory {
	return &memory{bug: bug, every: 20, root: newDir(), previous: map[string][]byte{}}
}

func (m *memory) strikes(bug string) bool {
	if m.bug != bug {
		return false
	}
	if m.chances++; m.chances%m.every != 0 {
		return false
	}
	m.struck++
	return true
}

func (m *memory) Connect(_ context.Context, places []target.Place) ([]target.Client, error) {
	return slices.Repeat([]target.Client{m}, len(places)), nil
}

func (m *memory) Usage() target.Usage         { return target.Usage{} }
func (m *memory) Close(context.Context) error { return nil }

func (m *memory) dawdle() {
	if runtime.Gosched(); m.delay > 0 {
		time.Sleep(rand.N(m.delay))
	}
}

func (m *memory) atomically(f func() error) error {
	m.dawdle()
	defer m.dawdle()
	m.mu.Lock()
	defer m.mu.Unlock()
	return f()
}

var errTimeout = errors.New("no answer")

func (m *memory) update(f func() error) (place uint64, err error) {
	err = m.atomically(func() error {
		m.updates++
		place = m.updates
		switch {
		case m.strikes("silent before"):
			return errTimeout
		case m.strikes("silent after"):
			f()
			return errTimeout
		case m.strikes("silent and late"):
			go m.atomically(f)
			return errTimeout
		case m.strikes("false refusal"):
			return fs.ErrNotExist
		case m.strikes("false order"):
			place /= 2
		}
		return f()
	})
	return place, err
}

func (m *memory) find(p string) *inode {
	n := m.root
	for name := range strings.SplitSeq(p, "/") {
		if n != nil && name != "" {
			n = n.children[name]
		}
	}
	return n
}

// parent returns the entries of p's directory, or nil.
func (m *memory) parent(p string) map[string]*inode {
	if n := m.find(path.Dir(p)); n != nil {
		return n.children
	}
	return nil
}

func (n *inode) size() int64 {
	if n.children != nil {
		return check.SizeOfDir
	}
	return int64(len(n.data))
}

func (m *memory) Read(_ context.Context, p string, w io.Writer) error {
	return m.atomically(func() error {
		n := m.find(p)
		if n == nil {
			return fs.ErrNotExist
		}
		data := n.data
		if old, ok := m.previous[p]; ok && m.strikes("stale read") {
			data = old
		}
		if len(data) > 0 && m.strikes("wrong byte") {
			data = slices.Clone(data)
			data[rand.N(len(data))] ^= 1
		}
		if len(data) > 0 && m.strikes("short read") {
			data = data[:len(data)-1]
		}
		_, err := w.Write(data)
		return err
	})
}

func (m *memory) Stat(_ context.Context, p string) (size int64, err error) {
	err = m.atomically(func() error {
		n := m.find(p)
		if n == nil || p != "/" && m.strikes("hidden file") {
			return fs.ErrNotExist
		}
		size = n.size()
		return nil
	})
	return size, err
}

func (m *memory) List(_ context.Context, p string, answer *check.Record) error {
	return m.atomically(func() error {
		n := m.find(p)
		if n == nil || n.children == nil {
			return fs.ErrNotExist
		}
		skip := len(n.children) > 0 && m.strikes("short listing")
		for name, child := range n.children {
			if !skip {
				answer.Listed(name, child.size())
			}
			skip = false
		}
		return nil
	})
}

func (m *memory) Write(_ context.Context, p string, content *check.Content) (uint64, error) {
	data, _ := io.ReadAll(content)
	return m.update(func() error {
		dir := m.parent(p)
		if dir == nil {
			return fs.ErrNotExist
		}
		if old := dir[path.Base(p)]; old != nil {
			m.previous[p] = old.data
		}
		if !m.strikes("lost save") {
			dir[path.Base(p)] = &inode{data: data}
		}
		return nil
	})
}

func (m *memory) Mkdir(_ context.Context, p string) (uint64, error) {
	return m.update(func() error {
		switch {
		case m.find(p) != nil:
			return fs.ErrExist
		case m.parent(p) == nil:
			return fs.ErrNotExist
		}
		m.parent(p)[path.Base(p)] = newDir()
		return nil
	})
}

func (m *memory) Remove(_ context.Context, p string) (uint64, error) {
	return m.update(func() error {
		switch n := m.find(p); {
		case n == nil:
			return fs.ErrNotExist
		case len(n.children) > 0:
			return syscall.ENOTEMPTY
		}
		delete(m.parent(p), path.Base(p))
		return nil
	})
}

func (m *memory) Rename(_ context.Context, from, to string) (uint64, error) {
	return m.update(func() error {
		n, old, dir := m.find(from), m.find(to), m.parent(to)
		switch {
		case n == nil || dir == nil:
			return fs.ErrNotExist
		case old != nil && old != n && len(old.children) > 0:
			return syscall.ENOTEMPTY
		}
		delete(m.parent(from), path.Base(from))
		dir[path.Base(to)] = n
		return nil
	})
}

func (m *memory) Plant(_ context.Context, seeds []target.Seed) error {
	return m.atomically(func() error {
		for _, s := range seeds {
			n := newDir()
			if s.Size != check.SizeOfDir {
				n = new(inode)
				n.data, _ = io.ReadAll(&s.Content)
			}
			m.parent(s.Path)[path.Base(s.Path)] = n
		}
		return nil
	})
}
