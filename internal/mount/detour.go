//go:build linux

package mount

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/mount/kernel"
)

// The kernel holds a directory's lock while it looks up a name to create, so
// threads that fill one directory would make their fresh reads one at a time.
// Such a lookup is instead answered at once, with a symlink to its own name that
// no other call is shown. The kernel lets go of the lock to follow it:
//
//	LOOKUP   (locked)  the link
//	READLINK           waits for the fresh read
//	LOOKUP             is the link still good? No: the name is missing
//	LOOKUP   (locked)  missing
//	CREATE   (locked)
//
// The read may answer those two lookups because they belong to the call that
// waited for it: a walk cannot end between reading a link and looking up its
// target, or between finding an entry bad and looking it up anew. Whatever could
// make the kernel skip one of them spoils the detour, and they ask the servers.
// A thread can be killed at any point, though, and its ID given to another. So
// the answer goes only to a thread with the same mark.

const (
	// A lookup that comes this soon after another thread's create was in line.
	inLine = time.Millisecond
	// crowdLasts is how long detours are made after that.
	crowdLasts = 100 * time.Millisecond
	// crowdKept is how long a crowd is remembered. A walk that outlasts a pause
	// must not be sent on a second detour.
	crowdKept = time.Minute
	// maxCrowd bounds the detours and the threads of one crowd.
	maxCrowd = 1024
)

// A crowd is the threads that create files in one directory. It is guarded by
// fileSystem.mu.
type crowd struct {
	creator uint32    // the thread that created last
	until   time.Time // detours are made
	detours map[string]*detour
	follows map[uint32]bool // whether each thread may be given a link here
}

// A detour is one thread's way to one name.
type detour struct {
	thread  uint32
	link    uint64
	lookups int // that the thread has made since
	missing bool
	mark    string // of the thread that waited for the read
	spoiled bool
}

// noteCreate records that a thread has made a file in dir. The caller holds mu.
func (dir *node) noteCreate(thread uint32) {
	now := time.Now()
	if idle := now.Sub(dir.created); dir.crowd == nil || idle > crowdKept {
		dir.crowd = &crowd{detours: map[string]*detour{}, follows: map[uint32]bool{}}
	} else if idle > crowdLasts { // its threads may be others by now, so look at their mounts again
		maps.DeleteFunc(dir.crowd.follows, func(_ uint32, follows bool) bool { return follows })
	}
	dir.beforeCreate, dir.created, dir.crowd.creator = dir.info.ChangeTime, now, thread
}

// noteLookup must see every lookup before it is answered. If a detour has found the
// name missing, it returns the mark of the thread that may be told so. Or else it
// reports whether a detour should begin.
func (f *fileSystem) noteLookup(thread uint32, dir *node, name string) (missingFor string, crowded bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c, unknown := dir.crowd, dir.children[name] == nil && !f.noDetours
	if c == nil {
		return "", false
	}
	switch d := c.detours[name]; {
	case d == nil:
		now := time.Now()
		if thread != c.creator && now.Sub(dir.created) < inLine {
			c.until = now.Add(crowdLasts)
		}
		return "", unknown && now.Before(c.until) && len(c.detours) < maxCrowd
	case d.thread != thread:
		d.spoiled = true // the answer to this lookup takes the link away
		return "", false
	default:
		if d.lookups++; d.lookups == 2 {
			delete(c.detours, name)
		}
		if !d.missing || d.spoiled || !unknown || f.nodes[d.link] == nil {
			return "", false
		}
		if d.lookups == 2 {
			dir.vanished = false // only under the kernel's lock, or another's create would go by it
		}
		return d.mark, false
	}
}

// divert answers a lookup with a link, if the caller is sure to follow it.
func (f *fileSystem) divert(who caller, dir *node, name string, out *fuse.EntryOut) bool {
	thread := kernel.Thread(who.Pid)
	if flags, ok := thread.Opening(); !ok || flags&(unix.O_CREAT|unix.O_EXCL|unix.O_NOFOLLOW) != unix.O_CREAT {
		return false
	}
	f.mu.Lock()
	c := dir.crowd
	follows, known := c.follows[who.Pid]
	f.mu.Unlock()
	if !known {
		follows = thread.FollowsLinks(fsName) && thread.Mark() != ""
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if len(c.follows) >= maxCrowd {
		clear(c.follows)
	}
	if c.follows[who.Pid] = follows; !follows {
		return false
	}
	// In a sticky directory, only its owner may follow a link.
	link := newNode(f.next(), client.Info{Mode: fs.ModeSymlink | fs.ModePerm, UID: who.Uid, GID: who.Gid, Target: name})
	link.parent, link.name, f.nodes[link.id] = dir, name, link
	c.detours[name] = &detour{thread: who.Pid, link: link.id}
	f.introduce(link, 0, out)
	return true
}

// awaitDetour makes the fresh read, if the link is that of one of the thread's detours.
func (f *fileSystem) awaitDetour(ctx context.Context, thread uint32, link *node) error {
	f.mu.Lock()
	dir := link.parent
	var d *detour
	if dir.crowd != nil {
		d = dir.crowd.detours[link.name]
	}
	f.mu.Unlock()
	if d == nil || d.link != link.id || d.thread != thread {
		return nil
	}
	mark := kernel.Thread(thread).Mark()
	return f.enter(ctx, 1, func() error {
		_, err := f.source.stat(ctx, path.Join(f.pathOf(dir), link.name), false)
		if ctx.Err() != nil {
			return ctx.Err() // the call ends here, so it must leave no answer behind
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if d.missing, d.mark = errors.Is(err, client.ErrNotExist), mark; !d.missing {
			// It gained nothing, and the lookups will find out why. The walk may go
			// on, and has no more links to spare.
			dir.crowd.until, dir.crowd.follows[thread] = time.Time{}, false
		}
		return nil
	})
}
