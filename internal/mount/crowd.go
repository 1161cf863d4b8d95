//go:build linux

package mount

import (
	"context"
	"errors"
	"path"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/mount/kernel"
)

// To create a file the kernel looks its name up while it holds the directory's
// lock, so threads that fill one directory would wait in line for a fresh read
// each. Instead, such a lookup starts its read and answers ESTALE at once. The
// kernel lets go of the lock and walks the path again within the same open. The
// thread waits for the read on its way down, and then the lookup is answered
// from it. The read began after the open did, so it is as fresh as any.

const (
	// A directory is crowded for crowdFor after its last crowdAbove creates were
	// each made by another thread than the one before.
	crowdAbove = 4
	crowdFor   = 250 * time.Millisecond
	// A second walk comes at once, or never if the path has changed outside the
	// mount. A read that was not asked for within earlyFor is not used.
	earlyFor = 250 * time.Millisecond
	maxEarly = 1024
)

// A crowd is who has been creating files in a directory.
type crowd struct {
	last  uint32 // thread
	turns int
	when  time.Time
}

// noteCreate counts a create that saved nothing. The caller holds mu.
func (f *fileSystem) noteCreate(thread uint32, dir *node) {
	if f.Stale > 0 {
		return // lookups ask no server
	}
	if dir.crowd == nil {
		dir.crowd = &crowd{}
	}
	c := dir.crowd
	if c.turns++; thread == c.last {
		c.turns = 0
	}
	c.last, c.when = thread, time.Now()
}

// An early read was started for a thread's second walk.
type early struct {
	dir   *node
	name  string
	at    string
	until time.Time

	done chan struct{}
	err  error
}

// sendAround starts an early read, and reports whether the lookup is to fail with ESTALE.
func (f *fileSystem) sendAround(thread uint32, dir *node, name string) bool {
	f.mu.Lock()
	c := dir.crowd
	crowded := c != nil && c.turns >= crowdAbove && time.Since(c.when) < crowdFor && dir.children[name] == nil && !f.rewalking[thread]
	f.mu.Unlock()
	if !crowded {
		return false
	}
	// Some other calls would hand ESTALE on to the program.
	if flags, ok := kernel.Thread(thread).Opening(); !ok || flags&syscall.O_CREAT == 0 {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.early) >= maxEarly {
		clear(f.early) // they are of threads that died on the way
	}
	e := &early{dir: dir, name: name, at: path.Join(dir.path(), name), until: time.Now().Add(earlyFor), done: make(chan struct{})}
	f.early[thread] = e
	go func() {
		defer close(e.done)
		ctx, cancel := context.WithDeadline(f.life, e.until)
		defer cancel()
		e.err = f.enter(ctx, 1, func() error {
			_, err := f.source.stat(ctx, e.at, false)
			return err
		})
	}()
	return true
}

// answerEarly answers a lookup of a thread's second walk, if its early read found
// all the directories and not the name. Anything else is looked up as usual.
func (f *fileSystem) answerEarly(thread uint32, dir *node, name string, out *fuse.EntryOut) bool {
	f.mu.Lock()
	e := f.early[thread]
	delete(f.early, thread)
	f.mu.Unlock()
	if e == nil {
		return false
	}
	<-e.done

	f.mu.Lock()
	defer f.mu.Unlock()
	switch n := dir.children[name]; {
	case !errors.Is(e.err, client.ErrNotExist), time.Now().After(e.until), path.Join(e.dir.path(), e.name) != e.at:
	case n == nil && dir == e.dir && name == e.name:
		dir.vanished = false
		return true
	case n != nil && n.holds(e.dir) && time.Since(n.leased) < dirLease:
		// The kernel would not have asked on a first walk. The lease gets no longer.
		n.lookups++
		out.NodeId = n.id
		fillAttr(n, &out.Attr)
		out.SetEntryTimeout(max(0, dirLease-time.Since(n.leased)))
		f.early[thread] = e
		return true
	}
	return false
}

// holds reports whether dir is n or lies below it. The caller holds mu.
func (n *node) holds(dir *node) bool {
	for ; dir != nil && dir != n; dir = dir.parent {
	}
	return dir == n
}
