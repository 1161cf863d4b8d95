//go:build linux

package vfs

import (
	"bytes"
	"context"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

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
func (nt *nodeTable) takeName(n *node, name alias) {
	n.dropName(name.dir, name.name)
	for _, member := range append(nt.siblings(n), n) {
		member.forgetAskersOf(name)
		member.lostName = nt.next()
	}
	name.dir.renamed = nt.next()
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
func (ns *namespace) unlinked(ctx context.Context, n *node, name alias, names int, proved bool) {
	ns.mu.Lock()
	ns.table.takeName(n, name)
	ns.table.kernelNames.set(name, nil)
	n.changed = ns.table.next()
	needsProof := !proved && slices.ContainsFunc(append(ns.table.siblings(n), n), (*node).isOpen)
	at := n.path()
	ns.mu.Unlock()
	if needsProof {
		_ = ns.reader.relocate(ctx, n, at) // If it fails, the file's next save tries again.
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if names == 1 && !needsProof {
		ns.table.buryAll(n)
	}
	n.info.Links = max(names-1, 1)
	n.info.ChangeTime = time.Now()
}

// countNames returns how many names n had at its last lookup.
func (nt *nodeTable) countNames(n *node) int {
	if info := nt.infoOf(n); info.IsLinked() {
		return info.Links
	}
	return 1
}

// Link is never deferred, and neither is any change to a file with several names.
func (f *FS) Link(in *Request, file uint64, name string, out *Entry) syscall.Errno {
	return f.serveChange(in, func(ctx context.Context, dir *node) error {
		f.mu.Lock()
		n := f.table.nodes[file]
		if n != nil {
			f.table.noteUse(n, proc.Thread(in.PID))
		}
		f.mu.Unlock()
		if n == nil {
			return syscall.ESTALE
		}
		if err := f.names.permitLink(ctx, in.Caller, n); err != nil {
			return err
		}
		if err := f.versions.allow(ctx, in.Caller, dir, unix.W_OK|unix.X_OK); err != nil {
			return err
		}
		if err := f.saver.publish(ctx, n, true); err != nil {
			return err
		}
		// A link puts a file into place as a rename does.
		if err := f.updater.checkEarlier(ctx); err != nil {
			return err
		}
		return n.with(ctx, func() error {
			return f.reader.enter(ctx, 1, func() error { return f.names.link(ctx, n, dir, name, out) })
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
func (ns *namespace) permitLink(ctx context.Context, who Caller, n *node) error {
	info := ns.table.infoOf(n)
	if !protectsLinks() || who.owns(&info) {
		return nil
	}
	err := ns.versions.allow(ctx, who, n, unix.R_OK|unix.W_OK)
	if err == syscall.EACCES {
		return syscall.EPERM
	}
	return err
}

func (ns *namespace) link(ctx context.Context, n, dir *node, name string, out *Entry) error {
	names := ns.table.countNames(n)
	_, err := ns.updater.change(ctx, update{on: []*node{n, dir}, changes: func(paths []string) []client.Change {
		return []client.Change{client.Link(paths[0], path.Join(paths[1], name))}
	}})
	if err != nil {
		return err
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n.addName(dir, name)
	n.info.Links = names + 1
	n.info.ChangeTime = time.Now()
	ns.table.noteOwnChange(n)
	n.introduce(out)
	ns.table.kernelNames.set(alias{dir, name}, n)
	return nil
}
