//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// This file adds, removes and moves names. The kernel has looked each one up
// just before, and holds the directory's lock.

// newInfo checks that who may add to dir, and describes the new entry.
func (ns *namespace) newInfo(ctx context.Context, who Caller, dir *node, name string, mode fs.FileMode) (client.Info, error) {
	if err := cmp.Or(ns.versions.allow(ctx, who, dir, unix.W_OK|unix.X_OK), ns.checkUncovered(dir, name)); err != nil {
		return client.Info{}, err
	}
	now, parent := time.Now(), ns.table.infoOf(dir)
	info := client.Info{Name: name, Mode: mode, UID: who.UID, GID: who.GID, ModTime: now, AccessTime: now, ChangeTime: now}
	if parent.Mode&fs.ModeSetgid != 0 {
		info.GID = parent.GID
		if mode.IsDir() {
			info.Mode |= fs.ModeSetgid
		}
	}
	at := path.Join(ns.table.pathOf(dir), name)
	var chainErr, zoneErr error
	info.Chain, chainErr = ns.client.ChainOf(ctx, at)
	info.Zone, zoneErr = ns.client.ZoneOf(ctx, at)
	if err := cmp.Or(chainErr, zoneErr); err != nil {
		return info, err
	}
	// Refuse now what the policy will: many programs do not check close.
	return info, ns.client.MayWrite(ctx, at)
}

// make saves a new entry, which must not exist yet, and tells the kernel of it.
func (ns *namespace) make(ctx context.Context, dir *node, info client.Info, out *Entry) error {
	if ns.Writeback {
		meta.ChooseInode(&info)
	}
	return ns.reader.enter(ctx, 1, func() error {
		at := path.Join(ns.table.pathOf(dir), info.Name)
		n := newNode(0, info)
		t := creation(at, info)
		t.Created = ns.updater.creationOf(n, at)
		if ns.updater.deferChange(ctx, t, ns.updater.planIn(ctx, t, ns.updater.planCreate(ctx, at, info), dir)) {
			n.ticket = t
		} else if err := ns.makeNow(ctx, n, dir); err != nil {
			return err
		}
		ns.mu.Lock()
		defer ns.mu.Unlock()
		ns.table.register(n, dir, info.Name)
		n.introduce(out)
		ns.table.kernelNames.set(alias{dir, info.Name}, n)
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
func (ns *namespace) makeNow(ctx context.Context, n, dir *node) error {
	var at string
	saved, err := ns.updater.change(ctx, update{on: []*node{dir}, changes: func(paths []string) []client.Change {
		at = path.Join(paths[0], n.info.Name)
		return creation(at, n.info).Changes
	}})
	if err != nil {
		return err
	}
	ns.reader.learnEnclosure(ctx, n, at)
	n.info.ID = saved.version
	n.info.Version = saved.version
	n.info.Epoch = saved.epoch
	if n.info.IsDir() {
		ns.reader.queue.WantLease(at) // Whoever makes a directory mostly fills it next.
	}
	return nil
}

func (f *FS) Mkdir(in *MakeRequest, name string, out *Entry) syscall.Errno {
	return f.serveChange(&in.Request, func(ctx context.Context, dir *node) error {
		info, err := f.names.newInfo(ctx, in.Caller, dir, name, fs.ModeDir|meta.GoMode(in.Mode))
		if err != nil {
			return err
		}
		return f.names.make(ctx, dir, info, out)
	})
}

func (f *FS) Symlink(h *Request, target, name string, out *Entry) syscall.Errno {
	return f.serveChange(h, func(ctx context.Context, dir *node) error {
		info, err := f.names.newInfo(ctx, h.Caller, dir, name, fs.ModeSymlink|fs.ModePerm)
		if err != nil {
			return err
		}
		info.Target, info.Size = target, int64(len(target))
		return f.names.make(ctx, dir, info, out)
	})
}

func (f *FS) Mknod(in *MakeRequest, name string, out *Entry) syscall.Errno {
	return f.serveChange(&in.Request, func(ctx context.Context, dir *node) error {
		info, err := f.names.newInfo(ctx, in.Caller, dir, name, meta.GoMode(in.Mode))
		if err != nil {
			return err
		}
		if kind := in.Mode & syscall.S_IFMT; kind != syscall.S_IFREG {
			meta.SetNumber(&info, meta.SpecialXattr, uint64(kind)<<32|uint64(in.Device))
		}
		return f.names.make(ctx, dir, info, out)
	})
}

// Create saves nothing until the file is closed, unless it has to claim the name.
func (f *FS) Create(in *MakeRequest, name string, out *Entry, opened *Opened) syscall.Errno {
	return f.serveChange(&in.Request, func(ctx context.Context, dir *node) error {
		info, err := f.names.newInfo(ctx, in.Caller, dir, name, meta.GoMode(in.Mode))
		if err != nil {
			return err
		}
		if in.Flags&syscall.O_EXCL != 0 {
			if err := f.names.make(ctx, dir, info, out); err != nil {
				return err
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			f.editor.open(f.table.nodes[out.Node], in.Caller, in.Flags, opened)
			return nil
		}
		replaces := in.Flags&(syscall.O_TRUNC|syscall.O_APPEND) == syscall.O_TRUNC
		meta.ChooseInode(&info)
		f.mu.Lock()
		defer f.mu.Unlock()
		if dir.gone { // The lookup just before has found out.
			return syscall.ENOENT
		}
		n := f.table.add(dir, name, info)
		dir.beforeCreate = dir.info.ChangeTime
		dir.created = time.Now()
		n.begin(f.versions.newDraft(n))
		n.draft.positioned = replaces
		n.draft.truncated = replaces
		n.isNew = true
		f.editor.open(n, in.Caller, in.Flags, opened)
		f.locks.noteAuthor(ctx, n)
		n.introduce(out)
		f.table.kernelNames.set(alias{dir, name}, n)
		return nil
	})
}

// child returns what the kernel last found under a name, or nil.
func (nt *nodeTable) child(dir *node, name string) *node {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	return dir.children[name]
}

func (f *FS) Unlink(h *Request, name string) syscall.Errno {
	return f.remove(h, name, client.Unlink)
}

func (f *FS) Rmdir(h *Request, name string) syscall.Errno {
	return f.remove(h, name, client.Rmdir)
}

func (f *FS) remove(h *Request, name string, change func(string) client.Change) syscall.Errno {
	return f.serveChange(h, func(ctx context.Context, dir *node) error {
		n := f.table.child(dir, name)
		if n == nil {
			return syscall.ESTALE
		}
		if err := cmp.Or(f.versions.permitRemove(ctx, h.Caller, dir, n), f.names.checkUncovered(dir, name), f.reader.gatherTwins(ctx, n)); err != nil {
			return err
		}
		return n.with(ctx, func() error {
			return f.reader.enter(ctx, 1, func() error { return f.names.removeName(ctx, n, alias{dir, name}, change) })
		})
	})
}

// removeName removes what has a name, which was n at the lookup. The caller holds n's lock, and is inside the gate.
func (ns *namespace) removeName(ctx context.Context, n *node, name alias, change func(string) client.Change) error {
	if err := ns.table.checkEmpty(n); err != nil {
		return err
	}
	names := ns.table.countNames(n)
	at := path.Join(ns.table.pathOf(name.dir), name.name)
	t := writeback.NewTicket(writeback.ActionRemove, at, change(at))
	settled := n.isNew || ns.updater.deferChange(ctx, t, ns.updater.planIn(ctx, t, ns.updater.planRemove(ctx, n, at), name.dir))
	if !settled {
		_, err := ns.updater.conclude(ctx, update{on: append([]*node{name.dir}, ns.reader.viewedDirs(n)...), changes: func(paths []string) []client.Change {
			return []client.Change{change(path.Join(paths[0], name.name))}
		}})
		if errors.Is(err, client.ErrTooLarge) {
			err = ns.removeAlone(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	ns.unlinked(ctx, n, name, names, settled)
	return nil
}

// removeAlone removes a name of a file whose others are too costly to reach. Only an update with a single
// change can. So its condition is the version that the name has in its directory.
func (ns *namespace) removeAlone(ctx context.Context, name alias) error {
	found, at, err := ns.reader.readIn(ctx, ns.reader.planned, name.dir, name.name, false)
	if found == nil {
		return cmp.Or(err, client.ErrNotExist)
	}
	_, err = ns.updater.apply(ctx, client.Unlink(at).IfVersion(found.Version))
	return err
}

func (f *FS) Rename(in *RenameRequest, from, to string) syscall.Errno {
	const noReplace = 1
	if in.Flags&^noReplace != 0 {
		return syscall.EINVAL
	}
	return f.serveChange(&in.Request, func(ctx context.Context, dir *node) error {
		f.mu.Lock()
		r := renaming{node: dir.children[from], from: dir, oldName: from, to: f.table.nodes[in.NewDir], name: to, noReplace: in.Flags == noReplace}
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
		if r.replaced != nil && meta.IsSameEntry(new(f.table.infoOf(r.node)), new(f.table.infoOf(r.replaced))) {
			f.mu.Lock()
			defer f.mu.Unlock()
			r.node.dropName(dir, from) // or each name would keep its own node
			r.replaced.dropName(r.to, to)
			return syscall.ESTALE // Once the kernel has looked again, it knows that there is nothing to do.
		}
		if err := f.names.permitRename(ctx, in.Caller, &r); err != nil {
			return err
		}
		if err := f.saver.publish(ctx, r.node, r.replaced != nil); err != nil {
			return err
		}
		return r.node.with(ctx, func() error {
			if r.replaced == nil {
				return f.names.rename(ctx, &r)
			}
			return r.replaced.with(ctx, func() error { return f.names.rename(ctx, &r) })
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

func (ns *namespace) permitRename(ctx context.Context, who Caller, r *renaming) error {
	err := cmp.Or(ns.versions.permitRemove(ctx, who, r.from, r.node), ns.versions.allow(ctx, who, r.to, unix.W_OK|unix.X_OK))
	err = cmp.Or(err, ns.checkUncovered(r.from, r.oldName), ns.checkUncovered(r.to, r.name))
	if err == nil && r.replaced != nil {
		err = cmp.Or(ns.versions.permitRemove(ctx, who, r.to, r.replaced), ns.reader.gatherTwins(ctx, r.replaced))
	}
	if err == nil && r.from != r.to && ns.table.infoOf(r.node).IsDir() {
		err = ns.versions.allow(ctx, who, r.node, unix.W_OK) // for its ".."
	}
	return err
}

func (ns *namespace) rename(ctx context.Context, r *renaming) error {
	n, weight := r.node, int64(1)
	if ns.table.infoOf(n).IsDir() {
		weight = wholeGate // every path below it changes
	}
	return ns.reader.enter(ctx, weight, func() error {
		var replacedNames int
		if r.replaced != nil {
			replacedNames = ns.table.countNames(r.replaced)
			if err := ns.table.checkEmpty(r.replaced); err != nil {
				return err
			}
		}
		// The ctime that programs are shown now is the one that must be saved.
		now := time.Now()
		epoch, err := ns.move(ctx, r, now)
		if err != nil {
			return err
		}
		if r.replaced != nil {
			ns.unlinked(ctx, r.replaced, alias{r.to, r.name}, replacedNames, epoch == 0 || r.replaced.isNew)
		}
		ns.mu.Lock()
		defer ns.mu.Unlock()
		ns.table.takeName(n, alias{r.from, r.oldName})
		n.addName(r.to, r.name)
		ns.table.kernelNames.set(alias{r.to, r.name}, ns.table.kernelNames[alias{r.from, r.oldName}])
		ns.table.kernelNames.set(alias{r.from, r.oldName}, nil)
		n.info.ChangeTime = now
		n.info.Epoch = max(n.info.Epoch, epoch)
		ns.table.noteOwnChange(n)
		return nil
	})
}

// move saves a rename or defers it, in which case the epoch is 0.
func (ns *namespace) move(ctx context.Context, r *renaming, now time.Time) (epoch uint64, err error) {
	rename := client.Rename
	if r.noReplace {
		rename = client.RenameNoReplace
	}
	changes := func(dirs []string) []client.Change {
		from, to := path.Join(dirs[0], r.oldName), path.Join(dirs[1], r.name)
		if ns.table.infoOf(r.node).IsLinked() {
			return []client.Change{rename(from, to)} // Setting attributes would need the right to write at every name.
		}
		return []client.Change{rename(from, to), client.SetAttr(to, client.Attr{ChangeTime: &now})}
	}
	dirs := []string{ns.table.pathOf(r.from), ns.table.pathOf(r.to)}
	from, to := path.Join(dirs[0], r.oldName), path.Join(dirs[1], r.name)
	t := writeback.NewRename(from, to, changes(dirs)...)
	if ns.updater.deferFor(ctx, r.node, t, ns.updater.planIn(ctx, t, ns.updater.planRename(ctx, r, from, to, now), r.from, r.to)) {
		return 0, nil
	}
	on := append([]*node{r.from, r.to}, ns.reader.viewedDirs(r.node, r.replaced)...)
	saved, err := ns.updater.conclude(ctx, update{on: on, changes: changes})
	return saved.epoch, err
}

// conclude saves a removal or a rename, unless deferred work before it has failed.
func (up *updater) conclude(ctx context.Context, u update) (outcome, error) {
	if err := up.checkEarlier(ctx); err != nil {
		return outcome{}, err
	}
	return up.change(ctx, u)
}
