//go:build linux

package vfs

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A cover is whatever is mounted on a name of this file system, such as a private file over a shared one. The kernel
// detaches every cover at or below a name unless its lookup gives the same node, EINTR or ENOMEM. So two rules hold:
//
//   - A name on the way to a cover gets one of those three answers.
//   - If that name no longer means that node's entry, the node is stranded: it leads to its covers, and any other
//     request that may have come by a path fails with ESTALE.
//
// See journal/a-covered-name-keeps-its-node.md.

// kernelNames has the node that the kernel was last given for each name. Unlike a directory's children,
// it does not change when the mount learns of another machine's change. It is guarded by mu.
type kernelNames map[alias]*node

// set records that the kernel has n under a name, or nothing if n is nil.
func (k kernelNames) set(name alias, n *node) {
	old := k[name]
	if old == n {
		return
	}
	if old != nil {
		old.knownAs = deleteItem(old.knownAs, name)
		delete(k, name)
	}
	if n != nil {
		n.knownAs = append(n.knownAs, name)
		k[name] = n
	}
}

// forget records that the kernel has let go of n.
func (k kernelNames) forget(n *node) {
	for _, name := range n.knownAs {
		delete(k, name)
	}
	n.knownAs = nil
	n.stranded = false
}

// coverWays has the names through which the kernel reaches covers, by their nodes.
type coverWays map[*node][]alias

func (w coverWays) leadThrough(n *node, name alias) bool { return slices.Contains(w[n], name) }

// waysToCovers asks the kernel, as no request says that something has been mounted.
func (ns *namespace) waysToCovers() (coverWays, error) {
	paths, err := ns.conn.CoveredPaths()
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ways := coverWays{}
	for _, covered := range paths {
		n := ns.table.nodes[Root]
		for step := range strings.SplitSeq(strings.TrimPrefix(covered, "/"), "/") {
			name := alias{n, step}
			n = ns.table.kernelNames[name]
			if n == nil {
				break
			}
			ways[n] = append(ways[n], name)
		}
	}
	return ways, err
}

// heldUnder returns the node that the kernel has under a name, or nil.
func (nt *nodeTable) heldUnder(name alias) *node {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	return nt.kernelNames[name]
}

// lookupKeepingCovers answers a lookup, but never so that a cover is detached.
func (ns *namespace) lookupKeepingCovers(ctx context.Context, who Caller, name alias, out *Entry) error {
	held := ns.table.heldUnder(name)
	found, err := ns.answerLookup(ctx, who, name, out)
	held = cmp.Or(ns.table.heldUnder(name), held)
	var ways coverWays
	var tableErr error
	if held != nil && held != found {
		ways, tableErr = ns.waysToCovers()
	}
	hasMoved := len(ways[held]) > 0 && !ways.leadThrough(held, name) && ns.table.infoOf(held).IsDir()
	if tableErr == nil && !hasMoved && !ways.leadThrough(held, name) {
		if err == nil {
			ns.noteAnswer(name, found)
		}
		return err
	}

	if found != nil {
		defer ns.table.forget(found.id, 1) // The kernel does not get its reference.
	}
	switch err = cmp.Or(tableErr, err); {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && err != syscall.ESTALE:
		ns.Logger.Error("a lookup fails with ENOMEM, since any other error would detach what is mounted there", "path", ns.table.pathOf(held), "error", err)
		return syscall.ENOMEM
	case hasMoved:
		return ns.vacate(name, held)
	case ns.table.infoOf(held).IsDir() && !kernel.IsCaller(proc.Thread(who.PID)):
		if err := ns.moveCovers(ctx, name, held); err != nil {
			return err
		}
	}
	ns.keepName(name, held, found, who, out)
	return nil
}

// noteAnswer records that a name truly leads to n, which is nil for a miss.
func (ns *namespace) noteAnswer(name alias, n *node) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for _, freed := range []*node{ns.table.kernelNames[name], n} {
		if freed != nil {
			freed.stranded = false
		}
	}
	ns.table.kernelNames.set(name, n)
}

// keepName answers a lookup with the node that the kernel holds, though it has found another, or nil.
func (ns *namespace) keepName(name alias, held, found *node, who Caller, out *Entry) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	isSibling := found != nil && slices.Contains(ns.table.siblings(found), held)
	if isSibling {
		held.addName(name.dir, name.name)
	} else if !held.stranded {
		ns.Logger.Warn("another machine has changed a name that leads to a mount point, so other calls there fail with ESTALE until that is unmounted",
			"path", path.Join(name.dir.path(), name.name))
	}
	held.stranded = !isSibling
	ns.pages.withholdSize(held)
	held.introduce(out)
	held.kernelSize.noteLookup(who.PID, held.info.Size)
}

// moveCovers has the kernel move a directory, with its covers, to where another machine has put it. It returns
// the answer to the lookup of its old name, or nil if it must stay there.
func (ns *namespace) moveCovers(ctx context.Context, old alias, dir *node) error {
	if ns.reader.enter(ctx, 1, func() error { return ns.reader.relocate(ctx, dir, ns.table.pathOf(dir)) }) != nil {
		return nil
	}
	visited := make(chan struct{})
	go func() {
		defer close(visited)
		_ = ns.conn.Visit(ns.table.pathOf(dir)) // The table shows whether it has had its effect.
	}()
	select {
	case <-visited:
	case <-time.After(briefWait):
		return syscall.EINTR // The visit may be waiting for a lock that this lookup's call has.
	}
	if ways, err := ns.waysToCovers(); err != nil || ways.leadThrough(dir, old) {
		return nil
	}
	return ns.vacate(old, dir)
}

// vacate answers a lookup of a name from which the kernel has moved a directory with covers. If the kernel began it
// before that move, it applies the answer to the directory. So all that come for a while are told to try again.
func (ns *namespace) vacate(old alias, dir *node) error {
	time.Sleep(briefWait)
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.table.kernelNames[old] == dir {
		ns.table.kernelNames.set(old, nil)
	}
	return syscall.EINTR
}

// refusesAsStranded reports whether a request may have reached n by a name that it has lost. The caller holds mu.
func (nt *nodeTable) refusesAsStranded(n *node, kind callKind) bool {
	if !n.stranded {
		return false
	}
	switch kind {
	case byDescriptor:
		return false
	case forAttributes:
		isForWalk := nt.AllowOther && n.info.IsDir()
		return !n.isOpen() && !isForWalk
	}
	return true
}

func (nt *nodeTable) isStranded(n *node) bool {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	return n.stranded
}
