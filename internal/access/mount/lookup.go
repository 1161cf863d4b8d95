//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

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

func (f *fileSystem) Lookup(interrupt <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if f.lookupForSync(h.Pid, name, out) {
		return fuse.OK
	}
	return f.serve(interrupt, h, func(ctx context.Context, dir *node) error {
		err := f.lookupKeepingCovers(ctx, caller(h.Caller), alias{dir, name}, out)
		if err == nil {
			f.lendName(alias{dir, name}, out)
		}
		return err
	})
}

// answerLookup describes the node for a name, and returns it with a new reference of the kernel's. It returns nil for a miss.
func (f *fileSystem) answerLookup(ctx context.Context, who caller, asked alias, out *fuse.EntryOut) (*node, error) {
	dir, name := asked.dir, asked.name
	if err := f.allow(ctx, who, dir, fuse.X_OK); err != nil {
		return nil, err
	}
	if len(name) > client.MaxName {
		return nil, syscall.ENAMETOOLONG
	}
	if f.isStranded(dir) {
		return nil, syscall.ESTALE
	}
	n, err := f.lookup(ctx, proc.Thread(who.Pid), dir, name)
	if n == nil && err == nil {
		err = f.losses.ExplainMiss(path.Join(f.pathOf(dir), name))
	}
	if n == nil {
		return nil, err
	}
	// A draft may have kept n at its old version.
	err = f.settleName(ctx, dir, name)
	if err == nil {
		err = f.withFreshPages(ctx, n, func() {
			n.fillEntry(out)
			if who.Pid == 0 {
				n.noteHiddenAnswer(asked)
			}
			n.kernelSize.noteLookup(who.Pid, n.info.Size)
		})
	}
	if err != nil {
		f.Forget(n.id, 1) // The kernel does not get its reference.
		return nil, err
	}
	return n, nil
}

// lookup returns the node for a name, with a new reference of the kernel's, or nil.
func (f *fileSystem) lookup(ctx context.Context, thread proc.Thread, dir *node, name string) (n *node, err error) {
	f.mu.Lock()
	f.retries.asked.note(thread, alias{dir, name})
	f.mu.Unlock()
	question := finding{alias: alias{dir, name}, thread: thread, asked: time.Now()}
	for awaitsClose := true; ; {
		if err := f.gatherTwins(ctx, dir); err != nil {
			return nil, err
		}
		if n, err := f.lookupNew(ctx, dir, name); n != nil || err != nil {
			return n, err
		}
		if err := f.settleName(ctx, dir, name); err != nil {
			return nil, err
		}
		err = f.enter(ctx, 1, func() (err error) {
			n, err = f.lookupSaved(ctx, question, awaitsClose)
			return err
		})
		if err == errClosing {
			f.awaitRelease(ctx, f.child(dir, name), 0)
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

func (f *fileSystem) lookupSaved(ctx context.Context, found finding, awaitsClose bool) (*node, error) {
	dir, name := found.dir, found.name
	known := f.child(dir, name)
	confirmed := f.leaseConfirms(known) && (dir.isRoot() || f.leaseConfirms(dir))
	f.mu.Lock()
	found.began = f.serial
	if confirmed && dir.children[name] == known && f.renamer(known, &found) == nil {
		defer f.mu.Unlock()
		known.fromView = false
		known.noteAsker(&found)
		known.lookups++
		return known, nil
	}
	f.mu.Unlock()
	if err := f.readName(ctx, &found); err != nil {
		return nil, err
	}
	if err := f.confirmLinks(ctx, &found); err != nil {
		return nil, err
	}
	moved, err := f.findRenamedDir(ctx, &found)
	if err != nil {
		return nil, err
	}

	f.mu.Lock()
	defer f.mu.Unlock()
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
	if found.info.ID == 0 && !same && max(dir.renamed, f.identified) > found.began {
		return nil, errOvertaken // A node for it might never learn its ID, and could then not follow it.
	}
	if same {
		f.noteSeen(named, found.path, found.info)
	}
	var n *node
	switch {
	case same && (found.info.IsDir() || named.draft != nil):
		n = named
	case !found.info.IsDir():
		n, err = f.nodeForFile(&found, named)
	case slices.Contains(f.nodesOf(found.info), moved) && !dir.isWithin(moved) && moved.path() == found.path:
		// The kernel may have forgotten it meanwhile, and it is then no longer among those.
		n = moved
	case found.hasCovers:
		err = syscall.ESTALE // A second node would lack them.
	}
	if n != nil {
		n, err = f.keepApart(n, &found)
	}
	if err != nil {
		return nil, err
	}
	losesNode := same && n != named && !found.isRetry && !named.withheld
	if losesNode && awaitsClose && f.seemsClosed(named, 0) {
		return nil, errClosing
	}
	return f.giveName(n, &found), nil
}

// readName fills in what has a name. Whatever a stale view must not decide is read afresh.
func (f *fileSystem) readName(ctx context.Context, found *finding) (err error) {
	// Most lookups come before an open, so a small file's bytes come along,
	// unless the last few were made by something like ls -l or git status.
	fetch := f.unopened.Load() < 8
	found.fromView = f.At == nil && f.snapshot.Usable()
	found.info, found.path, err = f.readIn(ctx, f.source, found.dir, found.name, fetch)
	if err == nil && found.fromView && f.needsConfirming(found) {
		shown := found.info
		found.info, found.path, err = f.readIn(ctx, f.planned, found.dir, found.name, false)
		found.fromView = shown != nil // A file that leaves this name before it is opened is not followed either.
		if isSameDir(shown, found.info) {
			found.info = shown // What has changed below it is not shown, so the view lasts.
		}
		f.expireIfChanged(shown, found.info)
	}
	if found.info != nil && found.info.Mode.IsRegular() {
		f.unopened.Add(1)
	}
	return err
}

// giveName has a name lead to n, or to a new node if that is nil. The caller holds mu.
func (f *fileSystem) giveName(n *node, found *finding) *node {
	if n == nil {
		n = f.add(found.dir, found.name, *found.info)
		n.withheld = found.isRetry
	} else {
		f.learn(n, found.info, found.began)
	}
	isItsName := n.parent == found.dir && n.name == found.name && n.movedTo == ""
	if !isItsName && !found.info.IsLinked() {
		n.detach()
	}
	n.addName(found.dir, found.name)
	n.fromView = found.fromView
	n.noteAsker(found)
	f.noteSeen(n, found.path, found.info)
	n.lookups++
	return n
}

// nodeForFile returns the node that can best stand for a version of a file, or nil. The caller holds mu.
func (f *fileSystem) nodeForFile(found *finding, named *node) (best *node, err error) {
	nodes := f.nodesOf(found.info)
	if named != nil && meta.IsSameEntry(&named.info, found.info) {
		nodes = slices.Insert(nodes, 0, named) // so that it wins a tie
	}
	found.isRetry = f.retries.expects(found, slices.ContainsFunc(nodes, (*node).isOpen))
	var bestRank int
	for _, n := range nodes {
		if n.changed > found.began && n.draft == nil || n.lostName > found.began {
			return nil, errOvertaken
		}
		if rank := f.rank(n, found); rank > bestRank {
			best = n
			bestRank = rank
		}
	}
	if best != nil && best.appended {
		best.addName(found.dir, found.name)
		return nil, errOvertaken // Its appends must be saved before it can show those of others.
	}
	return best, nil
}

// rank says how well n can stand for a version of its file, and is 0 if it cannot. The caller holds mu.
func (f *fileSystem) rank(n *node, found *finding) int {
	info := found.info
	switch {
	case n.refused, n.appendsStuck, n.stranded, f.isFollowedLog(n), meta.FileType(&n.info) != meta.FileType(info):
		return 0
	case n.draft != nil:
		return 3
	case found.isRetry || n.withheld:
		return 0
	case n.opens == 0:
		return 1
	case n.info.Tree == info.Tree || n.isNewerThan(info) || !f.keepsVersion(n, 0):
		return 2
	}
	return 0
}

// findRenamedDir returns the node of a directory that another machine has renamed, once that is proved, or nil.
//
// To move a node to another parent, the kernel needs locks for which a lookup may not wait, and it fails the call if any program has
// one. So unless it has covers, such a directory gets a second node, and the first goes on following it for whoever has that.
func (f *fileSystem) findRenamedDir(ctx context.Context, found *finding) (*node, error) {
	if found.info == nil || !found.info.IsDir() {
		return nil, nil
	}
	f.mu.Lock()
	nodes := f.nodesOf(found.info)
	isNamed := slices.Contains(nodes, found.dir.children[found.name])
	inSameParent := slices.IndexFunc(nodes, func(n *node) bool { return n.parent == found.dir })
	f.mu.Unlock()
	if isNamed || len(nodes) == 0 {
		return nil, nil
	}
	prove := func(n *node) error {
		if at := f.pathOf(n); at != found.path {
			return f.relocate(ctx, n, at)
		}
		return nil
	}
	ways, err := f.waysToCovers()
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
func (f *fileSystem) leaseConfirms(n *node) bool {
	if n == nil || f.snapshot.Usable() {
		return false
	}
	f.mu.Lock()
	known, at := n.info, n.path()
	f.mu.Unlock()
	if !known.IsDir() || f.queue.Decides(at) {
		return false
	}
	found, ok := f.client.Ancestor(at)
	return ok && found.ID == known.ID && found.Version == known.Version
}
