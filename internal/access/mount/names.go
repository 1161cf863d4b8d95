//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// This file adds, removes and moves names. The kernel has looked each one up
// just before, and holds the directory's lock.

// newInfo checks that who may add to dir, and describes the new entry.
func (f *fileSystem) newInfo(ctx context.Context, who caller, dir *node, name string, mode fs.FileMode) (client.Info, error) {
	if err := cmp.Or(f.allow(ctx, who, dir, fuse.W_OK|fuse.X_OK), f.checkUncovered(dir, name)); err != nil {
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
	var chainErr, zoneErr error
	info.Chain, chainErr = f.client.ChainOf(ctx, at)
	info.Zone, zoneErr = f.client.ZoneOf(ctx, at)
	if err := cmp.Or(chainErr, zoneErr); err != nil {
		return info, err
	}
	// Refuse now what the policy will: many programs do not check close.
	return info, f.client.MayWrite(ctx, at)
}

// make saves a new entry, which must not exist yet, and tells the kernel of it.
func (f *fileSystem) make(ctx context.Context, dir *node, info client.Info, out *fuse.EntryOut) error {
	if f.Writeback {
		meta.ChooseInode(&info)
	}
	return f.enter(ctx, 1, func() error {
		at := path.Join(f.pathOf(dir), info.Name)
		n := newNode(0, info)
		t := creation(at, info)
		t.Created = f.creationOf(n, at)
		if f.deferChange(ctx, t, f.planIn(ctx, t, f.planCreate(ctx, at, info), dir)) {
			n.ticket = t
		} else if err := f.makeNow(ctx, n, dir); err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.register(n, dir, info.Name)
		n.introduce(out)
		f.kernelNames.set(alias{dir, info.Name}, n)
		return nil
	})
}

// creation returns the change that makes an entry with no content.
func creation(at string, info client.Info) *writeback.Ticket {
	switch {
	case info.IsDir():
		return writeback.NewTicket(writeback.ActionMkdir, at, client.Mkdir(at, meta.AttrOf(info)))
	case info.Mode&fs.ModeSymlink != 0:
		return writeback.NewTicket(writeback.ActionSymlink+info.Target, at, client.Symlink(at, info.Target, meta.AttrOf(info)).IfAbsent())
	}
	return writeback.NewTicket(writeback.ActionCreate, at, client.Write(at, nil, meta.AttrOf(info)).FromZone(info.Zone).IfAbsent())
}

// makeNow saves the entry of a node that nobody else knows yet.
func (f *fileSystem) makeNow(ctx context.Context, n, dir *node) error {
	var at string
	saved, err := f.change(ctx, update{on: []*node{dir}, changes: func(paths []string) []client.Change {
		at = path.Join(paths[0], n.info.Name)
		return creation(at, n.info).Changes
	}})
	if err != nil {
		return err
	}
	f.learnEnclosure(ctx, n, at)
	n.info.ID = saved.version
	n.info.Version = saved.version
	n.info.Epoch = saved.epoch
	if n.info.IsDir() {
		f.queue.WantLease(at) // Whoever makes a directory mostly fills it next.
	}
	return nil
}

func (f *fileSystem) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		info, err := f.newInfo(ctx, caller(in.Caller), dir, name, fs.ModeDir|meta.GoMode(in.Mode))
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
		info, err := f.newInfo(ctx, caller(in.Caller), dir, name, meta.GoMode(in.Mode))
		if err != nil {
			return err
		}
		if kind := in.Mode & syscall.S_IFMT; kind != syscall.S_IFREG {
			meta.SetNumber(&info, meta.SpecialXattr, uint64(kind)<<32|uint64(in.Rdev))
		}
		return f.make(ctx, dir, info, out)
	})
}

// Create saves nothing until the file is closed, unless it has to claim the name.
func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.serveChange(interrupt, &in.InHeader, func(ctx context.Context, dir *node) error {
		info, err := f.newInfo(ctx, caller(in.Caller), dir, name, meta.GoMode(in.Mode))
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
		meta.ChooseInode(&info)
		f.mu.Lock()
		defer f.mu.Unlock()
		if dir.gone { // The lookup just before has found out.
			return syscall.ENOENT
		}
		n := f.add(dir, name, info)
		dir.beforeCreate = dir.info.ChangeTime
		dir.created = time.Now()
		n.draft = f.newDraft(n)
		n.draft.positioned = replaces
		n.draft.truncated = replaces
		n.isNew = true
		f.open(n, caller(in.Caller), in.Flags, &out.OpenOut)
		f.noteAuthor(ctx, n)
		n.introduce(&out.EntryOut)
		f.kernelNames.set(alias{dir, name}, n)
		return nil
	})
}

// child returns what the kernel last found under a name, or nil.
func (f *fileSystem) child(dir *node, name string) *node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return dir.children[name]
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
		if err := cmp.Or(f.permitRemove(ctx, caller(h.Caller), dir, n), f.checkUncovered(dir, name), f.gatherTwins(ctx, n)); err != nil {
			return err
		}
		return n.with(ctx, func() error {
			return f.enter(ctx, 1, func() error { return f.removeName(ctx, n, alias{dir, name}, change) })
		})
	})
}

// removeName removes what has a name, which was n at the lookup. The caller holds n's lock, and is inside the gate.
func (f *fileSystem) removeName(ctx context.Context, n *node, name alias, change func(string) client.Change) error {
	if err := f.checkEmpty(n); err != nil {
		return err
	}
	names := f.countNames(n)
	at := path.Join(f.pathOf(name.dir), name.name)
	t := writeback.NewTicket(writeback.ActionRemove, at, change(at))
	settled := n.isNew || f.deferChange(ctx, t, f.planIn(ctx, t, f.planRemove(ctx, n, at), name.dir))
	if !settled {
		_, err := f.conclude(ctx, update{on: append([]*node{name.dir}, f.viewedDirs(n)...), changes: func(paths []string) []client.Change {
			return []client.Change{change(path.Join(paths[0], name.name))}
		}})
		if errors.Is(err, client.ErrTooLarge) {
			err = f.removeAlone(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	f.unlinked(ctx, n, name, names, settled)
	return nil
}

// removeAlone removes a name of a file whose others are too costly to reach. Only an update with a single
// change can. So its condition is the version that the name has in its directory.
func (f *fileSystem) removeAlone(ctx context.Context, name alias) error {
	found, at, err := f.readIn(ctx, f.planned, name.dir, name.name, false)
	if found == nil {
		return cmp.Or(err, client.ErrNotExist)
	}
	_, err = f.apply(ctx, client.Unlink(at).IfVersion(found.Version))
	return err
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
		if r.node == r.replaced && from == to {
			return nil // the file changed between the kernel's two lookups of one name
		}
		if r.replaced != nil && meta.IsSameEntry(new(f.infoOf(r.node)), new(f.infoOf(r.replaced))) {
			f.mu.Lock()
			defer f.mu.Unlock()
			r.node.dropName(dir, from) // or each name would keep its own node
			r.replaced.dropName(r.to, to)
			return syscall.ESTALE // Once the kernel has looked again, it knows that there is nothing to do.
		}
		if err := f.permitRename(ctx, caller(in.Caller), &r); err != nil {
			return err
		}
		if err := f.publish(ctx, r.node, r.replaced != nil); err != nil {
			return err
		}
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
}

func (f *fileSystem) permitRename(ctx context.Context, who caller, r *renaming) error {
	err := cmp.Or(f.permitRemove(ctx, who, r.from, r.node), f.allow(ctx, who, r.to, fuse.W_OK|fuse.X_OK))
	err = cmp.Or(err, f.checkUncovered(r.from, r.oldName), f.checkUncovered(r.to, r.name))
	if err == nil && r.replaced != nil {
		err = cmp.Or(f.permitRemove(ctx, who, r.to, r.replaced), f.gatherTwins(ctx, r.replaced))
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
		var replacedNames int
		if r.replaced != nil {
			replacedNames = f.countNames(r.replaced)
			if err := f.checkEmpty(r.replaced); err != nil {
				return err
			}
		}
		// The ctime that programs are shown now is the one that must be saved.
		now := time.Now()
		epoch, err := f.move(ctx, r, now)
		if err != nil {
			return err
		}
		if r.replaced != nil {
			f.unlinked(ctx, r.replaced, alias{r.to, r.name}, replacedNames, epoch == 0 || r.replaced.isNew)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.takeName(n, alias{r.from, r.oldName})
		n.addName(r.to, r.name)
		f.kernelNames.set(alias{r.to, r.name}, f.kernelNames[alias{r.from, r.oldName}])
		f.kernelNames.set(alias{r.from, r.oldName}, nil)
		n.info.ChangeTime = now
		n.info.Epoch = max(n.info.Epoch, epoch)
		f.noteOwnChange(n)
		return nil
	})
}

// move saves a rename or defers it, in which case the epoch is 0.
func (f *fileSystem) move(ctx context.Context, r *renaming, now time.Time) (epoch uint64, err error) {
	rename := client.Rename
	if r.noReplace {
		rename = client.RenameNoReplace
	}
	changes := func(dirs []string) []client.Change {
		from, to := path.Join(dirs[0], r.oldName), path.Join(dirs[1], r.name)
		if f.infoOf(r.node).IsLinked() {
			return []client.Change{rename(from, to)} // Setting attributes would need the right to write at every name.
		}
		return []client.Change{rename(from, to), client.SetAttr(to, client.Attr{ChangeTime: &now})}
	}
	dirs := []string{f.pathOf(r.from), f.pathOf(r.to)}
	from, to := path.Join(dirs[0], r.oldName), path.Join(dirs[1], r.name)
	t := writeback.NewRename(from, to, changes(dirs)...)
	if f.deferFor(ctx, r.node, t, f.planIn(ctx, t, f.planRename(ctx, r, from, to, now), r.from, r.to)) {
		return 0, nil
	}
	on := append([]*node{r.from, r.to}, f.viewedDirs(r.node, r.replaced)...)
	saved, err := f.conclude(ctx, update{on: on, changes: changes})
	return saved.epoch, err
}

// conclude saves a removal or a rename, unless deferred work before it has failed.
func (f *fileSystem) conclude(ctx context.Context, u update) (outcome, error) {
	if err := f.checkEarlier(ctx); err != nil {
		return outcome{}, err
	}
	return f.change(ctx, u)
}
