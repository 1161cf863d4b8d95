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
	"forkguard.dev/forkguard/internal/sys/proc"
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

// takeName is dropName for a name that this mount has removed or renamed. The caller holds mu.
func (f *fileSystem) takeName(n *node, name alias) {
	n.dropName(name.dir, name.name)
	for _, member := range append(f.siblings(n), n) {
		member.forgetAskersOf(name)
		member.lostName = f.next()
	}
	name.dir.renamed = f.next()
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

// unlinked records that this mount has removed or replaced a name, which the last lookup had found to be one
// of n's, among so many. If n is open, its writes must go nowhere only if it is proved to have none left: another
// machine may have given it one, or this one to another file. The caller holds n's lock, and is inside the gate.
func (f *fileSystem) unlinked(ctx context.Context, n *node, name alias, names int, proved bool) {
	f.mu.Lock()
	f.takeName(n, name)
	f.kernelNames.set(name, nil)
	n.changed = f.next()
	needsProof := !proved && slices.ContainsFunc(append(f.siblings(n), n), (*node).isOpen)
	at := n.path()
	f.mu.Unlock()
	if needsProof {
		_ = f.relocate(ctx, n, at) // If it fails, the file's next save tries again.
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if names == 1 && !needsProof {
		f.buryAll(n)
	}
	n.info.Links = max(names-1, 1)
	n.info.ChangeTime = time.Now()
}

// countNames returns how many names n had at its last lookup.
func (f *fileSystem) countNames(n *node) int {
	if info := f.infoOf(n); info.IsLinked() {
		return info.Links
	}
	return 1
}

// Link is never deferred, and neither is any change to a file with several names.
func (f *fileSystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		f.mu.Lock()
		n := f.nodes[in.Oldnodeid]
		if n != nil {
			f.noteUse(n, proc.Thread(in.Pid))
		}
		f.mu.Unlock()
		if n == nil {
			return syscall.ESTALE
		}
		if err := f.permitLink(ctx, caller(in.Caller), n); err != nil {
			return err
		}
		if err := f.allow(ctx, caller(in.Caller), dir, fuse.W_OK|fuse.X_OK); err != nil {
			return err
		}
		if err := f.publish(ctx, n, true); err != nil {
			return err
		}
		// A link puts a file into place as a rename does.
		if err := f.checkEarlier(ctx); err != nil {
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
	names := f.countNames(n)
	_, err := f.change(ctx, update{on: []*node{n, dir}, changes: func(paths []string) []client.Change {
		return []client.Change{client.Link(paths[0], path.Join(paths[1], name))}
	}})
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.addName(dir, name)
	n.info.Links = names + 1
	n.info.ChangeTime = time.Now()
	f.noteOwnChange(n)
	n.introduce(out)
	f.kernelNames.set(alias{dir, name}, n)
	return nil
}
