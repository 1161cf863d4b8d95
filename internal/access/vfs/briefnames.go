//go:build linux

package vfs

import (
	"cmp"
	"time"
)

// Most requests are lookups of the directories on a path. With Stale,
// the kernel may keep such a name for a moment while a lease holds it in place. The lease is released only after that.
//
// The kernel's timeouts count no sleep, and start late if the caller stalls. So such a directory counts as reached through a
// stale view: whatever is then asked of it checks its path, and has the kernel walk again. See journal/names-in-the-kernel.md.

const (
	nameTimeout = 10 * time.Millisecond
	// nameLife adds the two ticks by which the kernel may round that up.
	nameLife = nameTimeout + 20*time.Millisecond
)

func (o *Options) lendsNames() bool { return o.Stale >= nameLife && o.At == nil }

// lendName lets the kernel keep the answer to a lookup, if it may.
func (ns *namespace) lendName(name alias, out *Entry) {
	if !ns.lendsNames() {
		return
	}
	ns.mu.Lock()
	n := name.dir.children[name.name]
	isAnswer := n != nil && n.id == out.Node && !n.stranded
	// The kernel would not notice a change that is made through a second node of the parent.
	if !isAnswer || !n.info.IsDir() || len(ns.table.nodesOfDir(name.dir)) > 1 {
		ns.mu.Unlock()
		return
	}
	at, known, isFresh := n.path(), n.info, !n.fromView
	ns.mu.Unlock()
	lease := ns.client.Owned(at)
	if lease == nil || !isFresh {
		found, _ := ns.client.Ancestor(at)
		if !isFresh && (!isSameDir(&found, &known) || ns.reader.queue.Decides(at)) {
			return
		}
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

// lendAttributes lets the kernel keep those in the answer to a lookup, if it is for a plain file that nobody here has open. That spares
// the request which would follow. The name is not lent, so each call with a path still gets them afresh.
//
// Of two answers that are under way the kernel keeps the first to arrive, which may be the older. So it
// must drop what it was lent before it is told anything else.
func (ns *namespace) lendAttributes(out *Entry) {
	if !ns.lendsNames() || ns.AllowOther {
		return
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n := ns.table.nodes[out.Node]
	switch {
	case n == nil:
	case n.lent != nil && *n.lent != out.Attr:
		lent := n.lent
		ns.mu.Unlock()
		_ = ns.conn.DropAttributes(n.id) // It fails if the kernel has no such inode.
		ns.mu.Lock()
		if n.lent == lent {
			n.lent = nil
		}
	case n.info.Mode.IsRegular() && !n.info.IsLinked() && n.opens == 0 && n.draft == nil && !n.stranded && n.attr() == out.Attr:
		n.lent = cmp.Or(n.lent, new(out.Attr))
		out.AttrTimeout = nameTimeout
	}
}

// outwaitNames returns once the kernel has dropped all the names that it was lent before the call.
func (ns *namespace) outwaitNames() {
	ns.mu.Lock()
	left := nameLife - time.Since(ns.namesLentAt)
	ns.mu.Unlock()
	time.Sleep(left)
}
