//go:build linux

package vfs

import (
	"time"
)

// Most of a writer's requests are lookups of the directories on its paths. With both Writeback and Stale,
// the kernel may keep such a name for a moment while a lease holds it in place. The lease is released only after that.
//
// The kernel's timeouts count no sleep, and start late if the caller stalls. So such a directory counts as reached through a
// stale view: whatever is then asked of it checks its path, and has the kernel walk again. See journal/what-a-writer-waits-for.md.

const (
	nameTimeout = 10 * time.Millisecond
	// nameLife adds the two ticks by which the kernel may round that up.
	nameLife = nameTimeout + 20*time.Millisecond
)

// lendName lets the kernel keep the answer to a lookup, if it may.
func (ns *namespace) lendName(name alias, out *Entry) {
	if ns.reader.queue == nil || ns.Stale < nameLife {
		return
	}
	ns.mu.Lock()
	n := name.dir.children[name.name]
	isFresh := n != nil && n.id == out.Node && !n.stranded && !n.fromView
	// The kernel would not notice a change that is made through a second node of the parent.
	isFit := isFresh && n.info.IsDir() && len(ns.table.nodesOfDir(name.dir)) == 1
	ns.mu.Unlock()
	if !isFit {
		return
	}
	at := ns.table.pathOf(n)
	lease := ns.client.Owned(at)
	if lease == nil {
		found, _ := ns.client.Ancestor(at)
		lease = found.Lease
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if lease.Remaining() > nameLife {
		n.fromView = true
		ns.namesLentAt = time.Now()
		out.Timeout = nameTimeout
	}
}

// outwaitNames returns once the kernel has dropped all the names that it was lent before the call.
func (ns *namespace) outwaitNames() {
	ns.mu.Lock()
	left := nameLife - time.Since(ns.namesLentAt)
	ns.mu.Unlock()
	time.Sleep(left)
}
