//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// This file finds the node for a name. The kernel detaches whatever is mounted on a name that comes
// to mean another node, so an entry keeps its node unless a descriptor needs the version that this shows.
// Even then it does if something is known to be mounted there: see cover.go.

var (
	// errOvertaken says that this mount changed an entry while it was being read.
	errOvertaken = errors.New("overtaken")
	// errClosing says that a file can keep its node if a descriptor that seems closed is released.
	errClosing = errors.New("closing")
)

// The namespace looks names up, lists them and changes them.
type namespace struct {
	*shared
	table    *nodeTable
	reader   *reader
	pages    *pageCache
	updater  *updater
	versions *versions
	saver    *saver

	covers      *coverList
	listings    map[uint64]*listing // guarded by mu
	namesLentAt time.Time           // the same: see lendName
}

func (f *FS) Lookup(h *Request, name string, out *Entry) syscall.Errno {
	return f.serve(byDescriptor, h, func(ctx context.Context, dir *node) error {
		err := f.names.lookupKeepingCovers(ctx, h.Caller, alias{dir, name}, out)
		if err == nil {
			f.names.lendName(alias{dir, name}, out)
			f.names.lendAttributes(out)
		}
		return err
	})
}

// answerLookup describes the node for a name, and returns it with a new reference of the kernel's. It returns nil for a miss.
func (ns *namespace) answerLookup(ctx context.Context, who Caller, asked alias, out *Entry) (*node, error) {
	dir, name := asked.dir, asked.name
	if err := ns.versions.allow(ctx, who, dir, unix.X_OK); err != nil {
		return nil, err
	}
	if len(name) > client.MaxName {
		return nil, syscall.ENAMETOOLONG
	}
	if ns.table.isStranded(dir) {
		return nil, syscall.ESTALE
	}
	n, err := ns.lookup(ctx, proc.Thread(who.PID), dir, name)
	if n == nil && err == nil {
		err = ns.updater.losses.ExplainMiss(path.Join(ns.table.pathOf(dir), name))
	}
	if n == nil {
		return nil, err
	}
	// A draft may have kept n at its old version.
	err = ns.saver.settleName(ctx, dir, name)
	if err == nil {
		err = ns.pages.withFreshPages(ctx, n, func() {
			n.fillEntry(out)
			if who.PID == 0 {
				n.noteHiddenAnswer(asked)
			}
			n.kernelSize.noteLookup(who.PID, n.info.Size)
		})
	}
	if err != nil {
		ns.table.forget(n.id, 1) // The kernel does not get its reference.
		return nil, err
	}
	return n, nil
}

// lookup returns the node for a name, with a new reference of the kernel's, or nil.
func (ns *namespace) lookup(ctx context.Context, thread proc.Thread, dir *node, name string) (n *node, err error) {
	ns.mu.Lock()
	ns.table.retries.asked.note(thread, alias{dir, name})
	ns.mu.Unlock()
	question := finding{alias: alias{dir, name}, thread: thread, asked: time.Now()}
	for awaitsClose := true; ; {
		if err := ns.reader.gatherTwins(ctx, dir); err != nil {
			return nil, err
		}
		if n, err := ns.lookupNew(ctx, dir, name); n != nil || err != nil {
			return n, err
		}
		if err := ns.saver.settleName(ctx, dir, name); err != nil {
			return nil, err
		}
		err = ns.reader.enter(ctx, 1, func() (err error) {
			n, err = ns.lookupSaved(ctx, question, awaitsClose)
			return err
		})
		if err == errClosing {
			ns.table.awaitRelease(ctx, ns.table.child(dir, name), 0)
			awaitsClose = false
		} else if err != errOvertaken {
			return n, err
		}
	}
}

// A finding is what a read has found under a name.
type finding struct {
	alias
	path     string
	info     *client.Info // nil for nothing
	began    uint64       // the last serial before the read
	fromView bool
	thread   proc.Thread // who asks
	asked    time.Time   // and when
	links    []alias     // the other names that it has for the same file: see asker.go
	isRetry  bool        // it may be for the second try of an open
	// hasCovers is set for a directory that the kernel has under another name, with something mounted in it.
	hasCovers bool
}

func (ns *namespace) lookupSaved(ctx context.Context, found finding, awaitsClose bool) (*node, error) {
	dir, name := found.dir, found.name
	known := ns.table.child(dir, name)
	confirmed := ns.reader.leaseConfirms(known) && (dir.isRoot() || ns.reader.leaseConfirms(dir))
	ns.mu.Lock()
	found.began = ns.table.serial
	if confirmed && dir.children[name] == known && ns.table.renamer(known, &found) == nil {
		defer ns.mu.Unlock()
		known.fromView = false
		known.noteAsker(&found)
		known.lookups++
		return known, nil
	}
	ns.mu.Unlock()
	if err := ns.readName(ctx, &found); err != nil {
		return nil, err
	}
	if err := ns.confirmLinks(ctx, &found); err != nil {
		return nil, err
	}
	moved, err := ns.findRenamedDir(ctx, &found)
	if err != nil {
		return nil, err
	}

	ns.mu.Lock()
	defer ns.mu.Unlock()
	named := dir.children[name]
	same := named != nil && found.info != nil && meta.IsSameEntry(&named.info, found.info)
	if named != nil && named.isNew {
		return nil, errOvertaken
	}
	if named != nil && named.changed > found.began && (!same || named.draft == nil) {
		return nil, errOvertaken
	}
	if found.info == nil {
		if named != nil {
			named.dropName(dir, name)
		}
		return nil, nil
	}
	if found.info.ID == 0 && !same && max(dir.renamed, ns.table.identified) > found.began {
		return nil, errOvertaken // A node for it might never learn its ID, and could then not follow it.
	}
	if same {
		ns.reader.noteSeen(named, found.path, found.info)
	}
	var n *node
	switch {
	case same && (found.info.IsDir() || named.draft != nil):
		n = named
	case !found.info.IsDir():
		n, err = ns.nodeForFile(&found, named)
	case slices.Contains(ns.table.nodesOf(found.info), moved) && !dir.isWithin(moved) && moved.path() == found.path:
		// The kernel may have forgotten it meanwhile, and it is then no longer among those.
		n = moved
	case found.hasCovers:
		err = syscall.ESTALE // A second node would lack them.
	}
	if n != nil {
		n, err = ns.keepApart(n, &found)
	}
	if err != nil {
		return nil, err
	}
	losesNode := same && n != named && !found.isRetry && !named.withheld
	if losesNode && awaitsClose && ns.table.seemsClosed(named, 0) {
		return nil, errClosing
	}
	return ns.giveName(n, &found), nil
}

// readName fills in what has a name. Whatever a stale view must not decide is read afresh.
func (ns *namespace) readName(ctx context.Context, found *finding) (err error) {
	// Most lookups come before an open, so a small file's bytes come along,
	// unless the last few were made by something like ls -l or git status.
	fetch := ns.reader.unopened.Load() < 8
	found.fromView = ns.At == nil && ns.reader.snapshot.Usable()
	found.info, found.path, err = ns.reader.readIn(ctx, ns.reader.source, found.dir, found.name, fetch)
	if err == nil && found.fromView && ns.reader.needsConfirming(found) {
		shown := found.info
		found.info, found.path, err = ns.reader.readIn(ctx, ns.reader.planned, found.dir, found.name, false)
		found.fromView = shown != nil // A file that leaves this name before it is opened is not followed either.
		if isSameDir(shown, found.info) {
			found.info = shown // What has changed below it is not shown, so the view lasts.
		}
		ns.reader.expireIfChanged(shown, found.info)
	}
	if found.info != nil && found.info.Mode.IsRegular() {
		ns.reader.unopened.Add(1)
	}
	return err
}

// giveName has a name lead to n, or to a new node if that is nil. The caller holds mu.
func (ns *namespace) giveName(n *node, found *finding) *node {
	if n == nil {
		n = ns.table.add(found.dir, found.name, *found.info)
		n.withheld = found.isRetry
	} else {
		ns.versions.learn(n, found.info, found.began)
	}
	isItsName := n.parent == found.dir && n.name == found.name && n.movedTo == ""
	if !isItsName && !found.info.IsLinked() {
		n.detach()
	}
	n.addName(found.dir, found.name)
	n.fromView = found.fromView
	n.noteAsker(found)
	ns.reader.noteSeen(n, found.path, found.info)
	n.lookups++
	return n
}

// nodeForFile returns the node that can best stand for a version of a file, or nil. The caller holds mu.
func (ns *namespace) nodeForFile(found *finding, named *node) (best *node, err error) {
	nodes := ns.table.nodesOf(found.info)
	if named != nil && meta.IsSameEntry(&named.info, found.info) {
		nodes = slices.Insert(nodes, 0, named) // so that it wins a tie
	}
	found.isRetry = ns.table.retries.expects(found, slices.ContainsFunc(nodes, (*node).isOpen))
	var bestRank int
	for _, n := range nodes {
		if n.changed > found.began && n.draft == nil || n.lostName > found.began {
			return nil, errOvertaken
		}
		if rank := ns.rank(n, found); rank > bestRank {
			best = n
			bestRank = rank
		}
	}
	if best != nil && best.onlyAppends() {
		best.addName(found.dir, found.name)
		return nil, errOvertaken // Its appends must be saved before it can show those of others.
	}
	return best, nil
}

// rank says how well n can stand for a version of its file, and is 0 if it cannot. The caller holds mu.
func (ns *namespace) rank(n *node, found *finding) int {
	info := found.info
	switch {
	case n.refused, n.state == stuck, n.stranded, ns.table.isFollowedLog(n), meta.FileType(&n.info) != meta.FileType(info):
		return 0
	case n.draft != nil:
		return 3
	case found.isRetry || n.withheld:
		return 0
	case n.opens == 0:
		return 1
	case n.info.Tree == info.Tree || n.isNewerThan(info) || !ns.table.keepsVersion(n, 0):
		return 2
	}
	return 0
}

// findRenamedDir returns the node of a directory that another machine has renamed, once that is proved, or nil.
//
// To move a node to another parent, the kernel needs locks for which a lookup may not wait, and it fails the call if any program has
// one. So unless it has covers, such a directory gets a second node, and the first goes on following it for whoever has that.
func (ns *namespace) findRenamedDir(ctx context.Context, found *finding) (*node, error) {
	if found.info == nil || !found.info.IsDir() {
		return nil, nil
	}
	ns.mu.Lock()
	nodes := ns.table.nodesOf(found.info)
	isNamed := slices.Contains(nodes, found.dir.children[found.name])
	inSameParent := slices.IndexFunc(nodes, func(n *node) bool { return n.parent == found.dir })
	ns.mu.Unlock()
	if isNamed || len(nodes) == 0 {
		return nil, nil
	}
	prove := func(n *node) error {
		if at := ns.table.pathOf(n); at != found.path {
			return ns.reader.relocate(ctx, n, at)
		}
		return nil
	}
	ways, err := ns.waysToCovers()
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(nodes, func(n *node) bool { return len(ways[n]) > 0 }); i >= 0 {
		found.hasCovers = true
		if prove(nodes[i]) != nil {
			return nil, cmp.Or(ctx.Err(), error(syscall.ESTALE))
		}
		return nodes[i], nil
	}
	if inSameParent < 0 || prove(nodes[inSameParent]) != nil {
		return nil, nil
	}
	return nodes[inSameParent], nil
}

// leaseConfirms reports whether a lease shows that n, which may be nil, is a directory
// that still has its name and mode. It says nothing of the times, which is enough
// for a walk, as the kernel keeps no attributes. The caller is inside the gate.
func (rd *reader) leaseConfirms(n *node) bool {
	if n == nil || rd.snapshot.Usable() {
		return false
	}
	rd.mu.Lock()
	known, at := n.info, n.path()
	rd.mu.Unlock()
	if !known.IsDir() || rd.queue.Decides(at) {
		return false
	}
	found, ok := rd.client.Ancestor(at)
	return ok && found.ID == known.ID && found.Version == known.Version
}
