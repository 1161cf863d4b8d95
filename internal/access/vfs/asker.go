//go:build linux

package vfs

import (
	"context"
	"maps"
	"slices"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// For a rename, a thread looks up the old name and then the new one. If both give one node, the kernel takes them for
// links, sends no request, and reports success. Another machine's rename between the two would so have a second winner.
// Therefore a thread is not given a node under a second name by its very next lookup, unless it has used it, or both names are still links to it.
// Threads with no number cannot be told apart, so for them no lookup is the next one. They get another node instead.

const (
	// hiddenAskTime is how long a lookup counts if its thread has no number, so that nothing says when it has been used.
	hiddenAskTime = 5 * time.Second
	// manyAskers is the number at which a node's askers are searched for threads that have ended.
	manyAskers = 64
)

// An asker is a thread that was given a node under a name, and has made no request of that entry since.
type asker struct {
	thread   proc.Thread
	name     alias
	at       time.Time // is set only for a thread with no number
	viewedAt string    // the path at which a stale view has shown the node, if one has
	serial   uint64    // the last before its lookup
	links    int       // how many names the entry had then
	refused  bool      // it has been refused the node under another name once
}

// lastAsked has the last two names that each thread has looked up. It is guarded by mu.
type lastAsked struct {
	byThread map[proc.Thread]askedNames
	sweepAt  int // the size at which threads that have ended are next removed
}

type askedNames struct{ previous, last alias }

// note comes before a lookup. The kernel may ask for one name twice.
func (l *lastAsked) note(thread proc.Thread, name alias) {
	if len(l.byThread) >= l.sweepAt {
		maps.DeleteFunc(l.byThread, func(other proc.Thread, _ askedNames) bool { return other.HasEnded() })
		l.sweepAt = 2*len(l.byThread) + manyAskers
	}
	if names := l.byThread[thread]; names.last != name {
		l.byThread[thread] = askedNames{names.last, name}
	}
}

// noteAsker records that a lookup is answered with n. The caller holds mu.
func (n *node) noteAsker(found *finding) {
	thread, name := found.thread, found.alias
	crowded := len(n.askers) >= manyAskers
	n.askers = slices.DeleteFunc(n.askers, func(a asker) bool {
		if a.thread == 0 {
			return thread == 0 && (a.name == name || crowded && time.Since(a.at) > hiddenAskTime)
		}
		return a.thread == thread || crowded && a.thread.HasEnded()
	})
	a := asker{thread: thread, name: name, serial: found.began, links: n.info.Links}
	if thread == 0 {
		a.at = time.Now()
	}
	if found.fromView && n.info.IsDir() {
		a.viewedAt = found.path
	}
	n.askers = append(n.askers, a)
}

// wasJustGivenTo reports whether a thread may have looked n up, and has made no request of it since. The caller holds mu.
func (n *node) wasJustGivenTo(thread proc.Thread) bool {
	return slices.ContainsFunc(n.askers, func(a asker) bool {
		return a.thread == thread && (thread != 0 || time.Since(a.at) < hiddenAskTime)
	})
}

// noteHiddenAnswer records that a lookup by a thread with no number is only now answered. The caller holds mu.
func (n *node) noteHiddenAnswer(name alias) {
	for i, a := range n.askers {
		if a.thread == 0 && a.name == name {
			n.askers[i].at = time.Now()
		}
	}
}

// hasMisled reports whether a stale view has just led a thread to n by a path that n is now known to have left. The caller holds mu.
func (n *node) hasMisled(thread proc.Thread) bool {
	return thread != 0 && slices.ContainsFunc(n.askers, func(a asker) bool {
		return a.thread == thread && a.viewedAt != "" && a.viewedAt != n.path() && !n.wasMovedHereSince(a.serial)
	})
}

// wasMovedHereSince reports whether this mount has renamed n, or a directory above it, after a serial. The caller holds mu.
func (n *node) wasMovedHereSince(serial uint64) bool {
	return n != nil && (n.lostName > serial || n.parent.wasMovedHereSince(serial))
}

// noteUse records that a thread has made a request of n's entry, and so is not between a rename's lookups. The caller holds mu.
func (nt *nodeTable) noteUse(n *node, thread proc.Thread) {
	if thread == 0 {
		return
	}
	n.forgetAsker(thread)
	for _, other := range nt.byID[n.info.ID] {
		other.forgetAsker(thread)
	}
}

func (n *node) forgetAsker(thread proc.Thread) {
	n.askers = slices.DeleteFunc(n.askers, func(a asker) bool { return a.thread == thread })
}

// forgetAskersOf comes when this mount takes a name from n. The kernel has locked its directory for that. The caller holds mu.
func (n *node) forgetAskersOf(name alias) {
	n.askers = slices.DeleteFunc(n.askers, func(a asker) bool { return a.name == name })
}

// renamer returns the asker for whom a lookup may be the second of a rename of n, or nil. The caller holds mu.
func (nt *nodeTable) renamer(n *node, found *finding) *asker {
	for i, a := range n.askers {
		isRecent := a.name == nt.retries.asked.byThread[found.thread].previous
		if a.thread == 0 {
			isRecent = found.asked.Sub(a.at) < hiddenAskTime
		}
		wereLinks := !n.info.IsDir() && found.leadsTo(n) && found.info.Links < a.links // A rename keeps the count.
		areLinks := slices.Contains(found.links, a.name)
		if a.thread == found.thread && a.name != found.alias && isRecent && !wereLinks && !areLinks {
			return &n.askers[i]
		}
	}
	return nil
}

// confirmLinks finds which of the names that a lookup's thread has for a linked file still lead to it. The caller is inside the gate.
func (ns *namespace) confirmLinks(ctx context.Context, found *finding) error {
	if found.info == nil || !found.info.IsLinked() {
		return nil
	}
	var names []alias
	ns.mu.Lock()
	for _, n := range ns.table.nodesOf(found.info) {
		for _, a := range n.askers {
			isPast := a.thread == 0 && found.asked.Sub(a.at) >= hiddenAskTime
			if a.thread == found.thread && a.name != found.alias && !isPast {
				names = appendNew(names, a.name)
			}
		}
	}
	ns.mu.Unlock()
	for _, name := range names {
		there, _, err := ns.reader.readIn(ctx, ns.reader.planned, name.dir, name.name, false)
		if err == nil && there != nil && meta.IsSameEntry(there, found.info) {
			found.links = append(found.links, name)
		}
	}
	return ctx.Err()
}

// keepApart comes when a lookup has found n, and sees to it that the answer cannot be the second of a rename. It returns n, or nil
// for a new node, or fails. On ESTALE the kernel starts a call again, so a rename then misses its old name, and other calls get n.
// It does not for the name that a call is to create. The caller holds mu.
func (ns *namespace) keepApart(n *node, found *finding) (*node, error) {
	a := ns.table.renamer(n, found)
	switch {
	case a == nil, found.thread.IsNotRenaming():
		return n, nil
	case found.thread == 0 && n.draft == nil && !found.hasCovers:
		return nil, nil
	case found.thread == 0: // A new node would lack those.
	case ns.table.kernelNames[found.alias] != nil && !a.refused:
		a.refused = true // On an error for a name that it has, the kernel only repeats the lookup.
	default:
		n.forgetAsker(found.thread)
	}
	return nil, syscall.ESTALE
}
