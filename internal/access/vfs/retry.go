//go:build linux

package vfs

import (
	"errors"
	"maps"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// An open is refused with ESTALE if others have opened its node at an older version. The kernel then looks the name up
// again, but tries only twice. So that lookup gets a new node, which is withheld from all others until it has been opened.

// hiddenRetryTime is how long second tries are expected of threads that have no number, being outside the mount's
// PID namespace. Nothing tells theirs from first tries, so nothing says when they are over.
const hiddenRetryTime = 5 * time.Second

// retries has the calls that the kernel may yet try again. It is guarded by mu.
type retries struct {
	byThread map[proc.Thread]*node // what each was refused, until its next open
	hidden   map[uint64]race       // by the file's ID
	asked    *lastAsked            // for lookups that may be a rename's: see asker.go
}

// A race is when a file was last seen to change while it was open.
type race struct {
	at   time.Time
	tree [32]byte // the version that was seen then
}

func (r race) isOver() bool { return time.Since(r.at) >= hiddenRetryTime }

func newRetries() retries {
	return retries{
		byThread: map[proc.Thread]*node{},
		hidden:   map[uint64]race{},
		asked:    &lastAsked{byThread: map[proc.Thread]askedNames{}},
	}
}

// noteOpen records how an open of n has ended.
func (nt *nodeTable) noteOpen(n *node, thread proc.Thread, status syscall.Errno, cause error) {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	r := nt.retries
	tookNoName := r.byThread[thread] == n // This was the second try, and no lookup came between.
	delete(r.byThread, thread)
	switch {
	case status != syscall.ESTALE:
		n.withheld = false
	case n.gone, errors.Is(cause, client.ErrUntraced): // No version was at fault, and the programs that write to what has its name now should share one node.
	case thread == 0:
		maps.DeleteFunc(r.hidden, func(_ uint64, last race) bool { return last.isOver() })
		r.hidden[n.info.ID] = race{time.Now(), n.info.Tree}
	case !tookNoName:
		maps.DeleteFunc(r.byThread, func(other proc.Thread, _ *node) bool { return other.HasEnded() })
		r.byThread[thread] = n
	}
}

// expects reports whether a lookup that has found a file may be for a second try.
func (r retries) expects(found *finding, isOpen bool) bool {
	if found.thread != 0 {
		refused := r.byThread[found.thread]
		return refused != nil && (refused.name == found.name || meta.IsSameEntry(&refused.info, found.info))
	}
	last := r.hidden[found.info.ID]
	if last.isOver() {
		return false
	}
	if isOpen && last.tree != found.info.Tree {
		r.hidden[found.info.ID] = race{time.Now(), found.info.Tree}
	}
	return true
}
