//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// This file adds, removes and moves names. The kernel has looked each one up
// just before, and holds the directory's lock.

// newInfo checks that who may add to dir, and describes the new entry.
func (f *fileSystem) newInfo(ctx context.Context, who caller, dir *node, name string, mode fs.FileMode) (client.Info, error) {
	if err := f.permit(ctx, who, dir, fuse.W_OK|fuse.X_OK); err != nil {
		return client.Info{}, err
	}
	now, parent := time.Now(), f.infoOf(dir)
	info := client.Info{Name: name, Mode: mode, UID: who.Uid, GID: who.Gid, ModTime: now, AccessTime: now, ChangeTime: now}
	if parent.Mode&fs.ModeSetgid != 0 {
		info.GID = parent.GID
		if mode.IsDir() {
			info.Mode |= fs.ModeSetgid
		}
	}
	at := path.Join(f.pathOf(dir), name)
	place, err := f.enclosureOf(ctx, at)
	if err != nil {
		return info, err
	}
	info.Chain = place.chain
	info.Zone = place.zone
	// Refuse now what the policy will: many programs do not check close.
	return info, f.client.MayWrite(ctx, at)
}

// chooseInode numbers an entry that is shown before it is saved.
func chooseInode(info *client.Info) { setNumber(info, inodeXattr, 1<<62|rand.Uint64N(1<<62)) }

func attrOf(info client.Info) client.Attr {
	return client.Attr{
		Mode: &info.Mode, UID: &info.UID, GID: &info.GID,
		ModTime: &info.ModTime, AccessTime: &info.AccessTime, ChangeTime: &info.ChangeTime, Xattrs: info.Xattrs,
	}
}

// make saves a new entry, which must not exist yet, and tells the kernel of it.
func (f *fileSystem) make(ctx context.Context, dir *node, info client.Info, out *fuse.EntryOut) error {
	if f.Writeback {
		chooseInode(&info)
	}
	return f.enter(ctx, 1, func() error {
		at := path.Join(f.pathOf(dir), info.Name)
		n := newNode(0, info)
		t := creation(at, info)
		t.made = n
		if f.deferChange(ctx, t, f.planCreate(ctx, at, info)) {
			n.ticket = t
		} else if err := f.makeNow(ctx, n, at, t.changes); err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.register(n, dir, info.Name)
		n.introduce(out)
		return nil
	})
}

// creation returns the change that makes an entry with no content.
func creation(at string, info client.Info) *ticket {
	switch {
	case info.IsDir():
		return newTicket(actionMkdir, at, client.Mkdir(at, attrOf(info)))
	case info.Mode&fs.ModeSymlink != 0:
		return newTicket(actionSymlink+info.Target, at, client.Symlink(at, info.Target, attrOf(info)).IfAbsent())
	}
	return newTicket(actionCreate, at, client.Write(at, nil, attrOf(info)).FromZone(info.Zone).IfAbsent())
}

// makeNow saves the entry of a node that nobody else knows yet.
func (f *fileSystem) makeNow(ctx context.Context, n *node, at string, changes []client.Change) error {
	saved, err := f.apply(ctx, changes...)
	if err != nil {
		return err
	}
	f.learnEnclosure(ctx, n, at)
	n.info.ID = saved.Version(0)
	n.info.Version = n.info.ID
	n.info.Epoch = saved.Epoch
	if n.info.IsDir() {
		f.leaser.want(at) // Whoever makes a directory mostly fills it next.
	}
	return nil
}

func (f *fileSystem) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		info, err := f.newInfo(ctx, caller(in.Caller), dir, name, fs.ModeDir|goMode(in.Mode))
		if err != nil {
			return err
		}
		return f.make(ctx, dir, info, out)
	})
}

func (f *fileSystem) Symlink(interrupt <-chan struct{}, h *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(interrupt, h, func(ctx context.Context, dir *node) error {
		info, err := f.newInfo(ctx, caller(h.Caller), dir, name, fs.ModeSymlink|fs.ModePerm)
		if err != nil {
			return err
		}
		info.Target, info.Size = target, int64(len(target))
		return f.make(ctx, dir, info, out)
	})
}

func (f *fileSystem) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		info, err := f.newInfo(ctx, caller(in.Caller), dir, name, goMode(in.Mode))
		if err != nil {
			return err
		}
		if kind := in.Mode & syscall.S_IFMT; kind != syscall.S_IFREG {
			setNumber(&info, specialXattr, uint64(kind)<<32|uint64(in.Rdev))
		}
		return f.make(ctx, dir, info, out)
	})
}

// Create saves nothing until the file is closed, unless it has to claim the name.
func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		info, err := f.newInfo(ctx, caller(in.Caller), dir, name, goMode(in.Mode))
		if err != nil {
			return err
		}
		if in.Flags&syscall.O_EXCL != 0 {
			if err := f.make(ctx, dir, info, &out.EntryOut); err != nil {
				return err
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			f.open(f.nodes[out.NodeId], caller(in.Caller), in.Flags, &out.OpenOut)
			return nil
		}
		replaces := in.Flags&(syscall.O_TRUNC|syscall.O_APPEND) == syscall.O_TRUNC
		if !replaces {
			if err := f.confirmAbsent(ctx, dir, name, in.Pid); err != nil {
				return err
			}
		}
		madeIn, err := f.identifyDir(ctx, dir)
		if err != nil {
			return err
		}
		chooseInode(&info)
		f.mu.Lock()
		defer f.mu.Unlock()
		if dir.vanished {
			return errDirGone
		}
		n := f.add(dir, name, info)
		dir.beforeCreate = dir.info.ChangeTime
		dir.created = time.Now()
		n.draft = f.newDraft(n)
		n.draft.positioned = replaces
		n.draft.truncated = replaces
		n.isNew = true
		n.madeIn = madeIn
		f.open(n, caller(in.Caller), in.Flags, &out.OpenOut)
		f.noteAuthor(ctx, n)
		n.introduce(&out.EntryOut)
		return nil
	})
}

// child returns what the kernel last found under a name, or nil.
func (f *fileSystem) child(dir *node, name string) *node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return dir.children[name]
}

// bury marks a node whose name has been removed or taken. The caller holds mu.
func (n *node) bury() {
	n.detach()
	n.gone, n.info.ChangeTime = true, time.Now()
}

func (f *fileSystem) Unlink(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return f.remove(interrupt, h, name, client.Unlink)
}

func (f *fileSystem) Rmdir(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return f.remove(interrupt, h, name, client.Rmdir)
}

func (f *fileSystem) remove(interrupt <-chan struct{}, h *fuse.InHeader, name string, change func(string) client.Change) fuse.Status {
	return f.serveChange(interrupt, h, func(ctx context.Context, dir *node) error {
		n := f.child(dir, name)
		if n == nil {
			return syscall.ESTALE
		}
		if err := f.permitRemove(ctx, caller(h.Caller), dir, n); err != nil {
			return err
		}
		anchors, err := f.anchorsOf(ctx, dir)
		if err != nil {
			return err
		}
		return n.with(ctx, func() error {
			return f.enter(ctx, 1, func() error {
				f.mu.Lock()
				at, isNew, isDir := path.Join(dir.path(), name), n.isNew, n.info.IsDir()
				f.mu.Unlock()
				if isDir {
					if err := f.checkEmpty(n); err != nil {
						return err
					}
				}
				names, err := f.countNames(ctx, n, at)
				if err != nil {
					return err
				}
				t := newTicket(actionRemove, at, change(at))
				if !isNew && !f.deferChange(ctx, t, f.planAnchored(ctx, anchors, f.planRemove(ctx, n, at))) {
					if _, err := f.displaceAnchored(ctx, anchors, n, alias{dir, name}, change(at)); err != nil {
						return err
					}
				}
				f.mu.Lock()
				defer f.mu.Unlock()
				f.unlinked(n, dir, name, names)
				return nil
			})
		})
	})
}

func (f *fileSystem) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	const noReplace = 1
	if in.Flags&^noReplace != 0 {
		return fuse.EINVAL
	}
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		f.mu.Lock()
		r := renaming{node: dir.children[from], from: dir, oldName: from, to: f.nodes[in.Newdir], name: to, noReplace: in.Flags == noReplace}
		if r.to != nil {
			r.replaced = r.to.children[to]
		}
		f.mu.Unlock()
		if r.node == nil || r.to == nil {
			return syscall.ESTALE
		}
		if r.node == r.replaced {
			return nil // the file changed between the kernel's two lookups of one name
		}
		if r.replaced != nil && isSameFile(f.infoOf(r.node), f.infoOf(r.replaced)) {
			return syscall.ESTALE // Once the kernel has looked again, it knows that there is nothing to do.
		}
		if err := f.permitRename(ctx, caller(in.Caller), &r); err != nil {
			return err
		}
		// Whoever finds the new name must find what was written under the old.
		if err := f.flush(ctx, r.node); err != nil {
			return err
		}
		anchors, err := f.anchorsOf(ctx, r.from, r.to)
		if err != nil {
			return err
		}
		r.anchors = anchors
		return r.node.with(ctx, func() error {
			if r.replaced == nil {
				return f.rename(ctx, &r)
			}
			return r.replaced.with(ctx, func() error { return f.rename(ctx, &r) })
		})
	})
}

// A renaming moves node from one directory to a name in another.
type renaming struct {
	node, from, to *node
	oldName, name  string
	replaced       *node // may be nil
	noReplace      bool
	anchors        []anchor
}

func (f *fileSystem) permitRename(ctx context.Context, who caller, r *renaming) error {
	err := cmp.Or(f.permitRemove(ctx, who, r.from, r.node), f.permit(ctx, who, r.to, fuse.W_OK|fuse.X_OK))
	if err == nil && r.replaced != nil {
		err = f.permitRemove(ctx, who, r.to, r.replaced)
	}
	if err == nil && r.from != r.to && f.infoOf(r.node).IsDir() {
		err = f.allow(ctx, who, r.node, fuse.W_OK) // for its ".."
	}
	return err
}

func (f *fileSystem) rename(ctx context.Context, r *renaming) error {
	n, weight := r.node, int64(1)
	if f.infoOf(n).IsDir() {
		weight = wholeGate // every path below it changes
	}
	return f.enter(ctx, weight, func() error {
		f.mu.Lock()
		from, to := path.Join(r.from.path(), r.oldName), path.Join(r.to.path(), r.name)
		f.mu.Unlock()
		if r.replaced != nil && weight == wholeGate {
			if err := f.checkEmpty(r.replaced); err != nil {
				return err
			}
		}
		var replacedNames int
		if r.replaced != nil {
			var err error
			replacedNames, err = f.countNames(ctx, r.replaced, to)
			if err != nil {
				return err
			}
		}
		// The ctime that programs are shown now is the one that must be saved.
		now := time.Now()
		epoch, err := f.move(ctx, r, from, to, now)
		if err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if r.replaced != nil {
			f.unlinked(r.replaced, r.to, r.name, replacedNames)
		}
		n.dropName(r.from, r.oldName)
		n.addName(r.to, r.name)
		n.info.ChangeTime = now
		n.info.Epoch = max(n.info.Epoch, epoch)
		n.changed = f.next()
		return nil
	})
}

// move saves a rename or defers it, in which case the epoch is 0.
func (f *fileSystem) move(ctx context.Context, r *renaming, from, to string, now time.Time) (epoch uint64, err error) {
	rename := client.Rename
	if r.noReplace {
		rename = client.RenameNoReplace
	}
	changes := []client.Change{rename(from, to), client.SetAttr(to, client.Attr{ChangeTime: &now})}
	if f.infoOf(r.node).IsLinked() {
		changes = changes[:1] // Setting attributes would need the right to write at every name.
	}
	t := &ticket{record: record{action: actionRename, paths: []string{from, to}}, changes: changes}
	if f.deferFor(ctx, r.node, t, f.planAnchored(ctx, r.anchors, f.planRename(ctx, r, from, to, now))) {
		return 0, nil
	}
	saved, err := f.displaceAnchored(ctx, r.anchors, r.replaced, alias{r.to, r.name}, changes...)
	return saved.Epoch, err
}

// displace concludes changes that remove or replace what has a name, which was n at the
// lookup, or nothing if that is nil. If n is open and another machine has given the name to
// another file since, or n a further name, n is marked as having escaped, or its writes would go nowhere.
func (f *fileSystem) displace(ctx context.Context, n *node, name alias, changes ...client.Change) (client.Saved, error) {
	if n == nil || !f.isOpenFile(n) {
		return f.conclude(ctx, changes...)
	}
	if err := f.queue.drain(ctx); err != nil { // which gives an ID to a new file
		return client.Saved{}, err
	}
	info := f.infoOf(n)
	at := path.Join(f.pathOf(name.dir), name.name)
	check := client.Check(at).IfID(info.ID)
	saved, err := f.conclude(ctx, append([]client.Change{check}, changes...)...)
	if err == nil && n.countedAt != 0 && f.hasWriter(n) {
		n.escaped = f.mayHaveGainedName(ctx, trail{id: info.ID, enclosure: enclosing(&info), path: at, epoch: n.countedAt})
	}
	refusal, _ := errors.AsType[*client.Error](err)
	if !isElsewhere(err) || refusal == nil || refusal.Change != 0 {
		return saved, err
	}
	saved, err = f.conclude(ctx, changes...)
	n.escaped = err == nil
	return saved, err
}

// isOpenFile reports whether n is a file with an entry, of which any node is open.
func (f *fileSystem) isOpenFile(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	isOpen := func(n *node) bool { return n.opens > 0 }
	return !n.info.IsDir() && !n.isNew && (isOpen(n) || slices.ContainsFunc(f.siblings(n), isOpen))
}

// hasWriter reports whether any node of n's file is open for writing.
func (f *fileSystem) hasWriter(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.writers > 0 || slices.ContainsFunc(f.siblings(n), func(s *node) bool { return s.writers > 0 })
}

// conclude saves a removal or a rename, unless deferred work before it has failed.
func (f *fileSystem) conclude(ctx context.Context, changes ...client.Change) (client.Saved, error) {
	if err := f.queue.checkEarlier(ctx); err != nil {
		return client.Saved{}, err
	}
	return f.apply(ctx, changes...)
}
