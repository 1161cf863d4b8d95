//go:build linux

package mount

import (
	"bytes"
	"context"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// This file has the hard links. All the names of a file share one node, and so one
// inode of the kernel's, one page cache and one draft. The node's own parent and name
// are those that were looked up last, and changes are sent by that path.

// An alias is a further name under which a node was found.
type alias struct {
	dir  *node
	name string
}

func (a alias) leadsTo(n *node) bool { return a.dir != nil && a.dir.children[a.name] == n }

// addName makes a name the one that n goes by, and keeps its others. The caller holds mu.
func (n *node) addName(dir *node, name string) {
	added, former := alias{dir, name}, alias{n.parent, n.name}
	n.aliases = slices.DeleteFunc(n.aliases, func(a alias) bool { return a == added || a == former || !a.leadsTo(n) })
	if former != added && former.leadsTo(n) {
		n.aliases = append(n.aliases, former)
	}
	n.attach(dir, name)
}

// goBy has changes to a file sent by a name that was just found to lead to it. Another
// machine may have removed the one that it went by. The caller holds mu.
func (n *node) goBy(dir *node, name string) {
	if n.parent != dir || n.name != name {
		n.addName(dir, name)
	}
}

// otherPaths returns the further names under which n was found. The caller holds mu.
func (n *node) otherPaths() (paths []string) {
	for _, a := range n.aliases {
		paths = append(paths, path.Join(a.dir.path(), a.name))
	}
	return paths
}

// dropName keeps lookups of one name from finding n, which goes by another from then
// on if one is known. The caller holds mu.
func (n *node) dropName(dir *node, name string) {
	if dir.children[name] == n {
		delete(dir.children, name)
	}
	if n.parent != dir || n.name != name {
		return
	}
	if i := slices.IndexFunc(n.aliases, func(a alias) bool { return a.leadsTo(n) }); i >= 0 {
		n.addName(n.aliases[i].dir, n.aliases[i].name)
	}
}

// dropAliases keeps lookups of n's further names from finding it. The caller holds mu.
func (n *node) dropAliases() {
	for _, a := range n.aliases {
		if a.leadsTo(n) {
			delete(a.dir.children, a.name)
		}
	}
	n.aliases = nil
}

// unlinked records that this mount has removed or replaced one of the names of n. They were
// counted before: a lookup of another may have seen the change since. The caller holds n's
// lock and mu.
func (f *fileSystem) unlinked(n, dir *node, name string, names int) {
	if n.escaped {
		n.escaped = false
		n.dropName(dir, name)
		return
	}
	if names == 1 {
		for _, sibling := range f.siblings(n) {
			sibling.bury()
		}
		n.bury()
		return
	}
	n.dropName(dir, name)
	n.info.Links = names - 1
	n.info.ChangeTime = time.Now()
	n.changed = f.next()
}

// countNames returns how many names n has, before the one at a path goes. A lookup
// does not ask about a file with a draft, which must still be saved if another machine
// has given it a name. The draft may have been saved since the lookup, and a stale view
// may not show the name, so any open file is asked about. The caller holds n's lock, and is inside the gate.
func (f *fileSystem) countNames(ctx context.Context, n *node, at string) (int, error) {
	info := f.infoOf(n)
	if f.isOpenFile(n) {
		newest, err := f.planned().stat(ctx, at, false)
		if err != nil && !isMissing(err) {
			return 0, err
		}
		if isSameFile(newest, info) {
			info = newest
		}
	}
	n.countedAt = 0
	if !info.IsLinked() {
		n.countedAt = info.Epoch
		return 1, nil
	}
	return info.Links, nil
}

// Link is never deferred, and neither is any change to a file with several names.
func (f *fileSystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		f.mu.Lock()
		n := f.nodes[in.Oldnodeid]
		f.mu.Unlock()
		if n == nil {
			return syscall.ESTALE
		}
		if err := f.permitLink(ctx, caller(in.Caller), n); err != nil {
			return err
		}
		if err := f.permit(ctx, caller(in.Caller), dir, fuse.W_OK|fuse.X_OK); err != nil {
			return err
		}
		// Whoever finds the new name must find what was written under the old.
		if err := f.flush(ctx, n); err != nil {
			return err
		}
		// A file that was created lately has no ID until the queue has been saved. And a
		// link puts a file into place as a rename does.
		if err := f.queue.checkEarlier(ctx); err != nil {
			return err
		}
		return n.with(ctx, func() error {
			return f.enter(ctx, 1, func() error { return f.link(ctx, n, dir, name, out) })
		})
	})
}

// protectsLinks reports whether this machine has fs.protected_hardlinks on, as most do.
var protectsLinks = sync.OnceValue(func() bool {
	setting, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks")
	return !bytes.HasPrefix(setting, []byte("0"))
})

// permitLink does the part of that protection that needs modes to be checked: only its
// owner may link a file without the rights to read and write it.
func (f *fileSystem) permitLink(ctx context.Context, who caller, n *node) error {
	info := f.infoOf(n)
	if !protectsLinks() || who.owns(&info) {
		return nil
	}
	err := f.allow(ctx, who, n, fuse.R_OK|fuse.W_OK)
	if err == syscall.EACCES {
		return syscall.EPERM
	}
	return err
}

func (f *fileSystem) link(ctx context.Context, n, dir *node, name string, out *fuse.EntryOut) error {
	if err := f.learnID(ctx, n); err != nil {
		return err
	}
	f.mu.Lock()
	change := client.Link(n.path(), path.Join(dir.path(), name))
	id := n.info.ID
	names := linkCount(&n.info)
	gone := n.gone
	f.mu.Unlock()
	if gone {
		return syscall.ENOENT
	}
	if id != 0 {
		change = change.IfID(id)
	}
	_, err := f.apply(ctx, change)
	if isElsewhere(err) {
		return syscall.ESTALE // The kernel looks both names up again.
	}
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.addName(dir, name)
	n.info.Links = names + 1
	n.info.ChangeTime = time.Now()
	n.changed = f.next()
	n.introduce(out)
	return nil
}

// linkCount returns info.Links, which is not set in an entry that this mount has made.
func linkCount(info *client.Info) int {
	if info.IsDir() {
		return max(info.Links, 2)
	}
	return max(info.Links, 1)
}

// isSameFile reports whether two entries are names of one file.
func isSameFile(a, b client.Info) bool {
	return a.ID != 0 && a.ID == b.ID && a.Chain == b.Chain && a.Zone == b.Zone
}
