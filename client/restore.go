package client

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/state"
)

// Recreate puts at a path what an Info describes, uploading nothing. A
// directory comes without its entries, and is refused if there is one already.
func Recreate(path string, info Info) Change {
	info.Xattrs = withoutInode(info.Xattrs)
	return put(path, info)
}

func put(path string, info Info) Change {
	switch attr := attrOf(&info); {
	case info.IsDir():
		return Mkdir(path, attr)
	case info.Mode.IsRegular():
		return Write(path, &Content{ref: info.withKey().ref}, attr)
	default:
		return Symlink(path, info.Target, attr)
	}
}

// rewrite is Recreate for a path whose present entry stays, and so keeps its inode number.
func rewrite(path string, info Info, present *Info) Change {
	info.Xattrs = withInodeOf(present, info.Xattrs)
	return put(path, info)
}

// InodeXattr holds the inode number that a mount gave an entry before it had an ID.
// Programs take entries with one number for the same, so [Recreate] does not copy
// it, and [View.Diff] ignores it.
const InodeXattr = "forkguard.inode"

// SpecialXattr makes a mount show an empty file as a FIFO, a socket or a device. A [Write] keeps it.
const SpecialXattr = "forkguard.special"

func withoutInode(xattrs map[string][]byte) map[string][]byte {
	xattrs = maps.Clone(xattrs)
	for _, name := range inodeXattrs {
		delete(xattrs, name)
	}
	return xattrs
}

func withInodeOf(present *Info, xattrs map[string][]byte) map[string][]byte {
	kept := map[string][]byte{}
	maps.Copy(kept, withoutInode(xattrs))
	for _, name := range inodeXattrs {
		if value, ok := present.Xattrs[name]; ok {
			kept[name] = value
		}
	}
	return kept
}

func attrOf(info *Info) Attr {
	attr := Attr{Mode: &info.Mode, UID: &info.UID, GID: &info.GID, ModTime: &info.ModTime, Xattrs: info.Xattrs}
	if attr.Xattrs == nil {
		attr.Xattrs = map[string][]byte{}
	}
	return attr
}

// Restore makes a path, and all below it, what it was in v, and removes what has
// been added there since. It uploads nothing, and touches only what differs. A
// large restore takes several updates, and calls progress after each with the
// number of changes. If it stops halfway, call it again. Scratch files are left as they are now.
//
// A name that it restores is parted from any other names that its file has now, so
// nothing outside the path changes. Restored names that were of one file are again.
//
// If a directory has lost readers of its own since, so that anything would come back
// to people who could not read it, it fails with [ErrPermission] and changes nothing.
// A symlink that no honest client could have saved is left out, with [ErrInvalid] at the end.
func (v *View) Restore(ctx context.Context, name string, progress func(changes int)) error {
	c := v.client
	now, err := c.ViewOf(ctx, name)
	if err != nil {
		return err
	}
	old, err := v.Stat(ctx, name)
	if err != nil {
		return err
	}
	if old.Scratch {
		return fail("restore", name, errScratch)
	}
	then, err := v.policy(ctx)
	if err != nil {
		return fail("restore", name, err)
	}
	if !sameZones(then, c.device.KnownPolicy()) {
		dryRun := &restorer{view: v, policy: then, progress: progress, dry: true}
		if err := dryRun.run(ctx, now, path.Clean(name)); err != nil {
			return err
		}
	}
	r := &restorer{view: v, policy: then, progress: progress}
	if err := r.run(ctx, now, path.Clean(name)); err != nil {
		return err
	}
	if len(r.purged) > 0 {
		return fail("restore", r.purged[0], because(ErrPurged, "%v; all but %d entries were restored", ErrPurged, len(r.purged)+len(r.impossible)))
	}
	if len(r.impossible) == 0 {
		return nil
	}
	return fail("restore", r.impossible[0], because(ErrInvalid, "no symlink can have its target; all but %d such entries were restored", len(r.impossible)))
}

// RestoreVersion puts back at a path a version of a file or a symlink from that path's [Log].
// Like [View.Restore], it changes no other name of the file, and gives it no new readers.
func (c *Client) RestoreVersion(ctx context.Context, name string, version Info) error {
	if version.Scratch {
		return fail("restore", name, errScratch)
	}
	present, err := c.Stat(ctx, name)
	if err != nil && !errors.Is(err, ErrNotExist) {
		return err
	}
	then := &View{client: c, epoch: version.Epoch}
	if err := then.checkExposure(ctx, name, name); err != nil {
		return fail("restore", name, err)
	}
	changes := []Change{Recreate(name, version)}
	if present.IsLinked() {
		changes = slices.Insert(changes, 0, Unlink(name))
	} else if err == nil {
		changes[0] = rewrite(name, version, &present)
	}
	_, err = c.Apply(ctx, changes...)
	return err
}

func (r *restorer) run(ctx context.Context, now *View, name string) error {
	r.firstNames = map[uint64]string{}
	r.copies = map[string]Change{}
	if _, err := now.Stat(ctx, path.Dir(name)); errors.Is(err, ErrNotExist) {
		for dir := path.Dir(name); dir != "/"; dir = path.Dir(dir) {
			r.queue = slices.Insert(r.queue, 0, EnsureDir(dir, Attr{}))
		}
	}
	if err := now.Diff(ctx, r.view, name, func(d Difference) error { return r.revert(ctx, d) }); err != nil {
		return err
	}
	return r.add(ctx)
}

type restorer struct {
	view       *View
	policy     *state.Policy // the view's
	dry        bool          // it only checks, and saves nothing
	progress   func(int)
	queue      []Change
	impossible []string // the symlinks that it has left out
	purged     []string // and the files

	firstNames map[uint64]string // where each linked file of the view has been put
	copies     map[string]Change // what to put at a further name if it cannot be linked
}

func (r *restorer) revert(ctx context.Context, d Difference) error {
	switch {
	case d.Unreadable:
		return fail("restore", d.Path, errNotReader)
	case d.After == nil:
		return r.add(ctx, RemoveAll(d.Path))
	case r.leavesOut(d.Path, d.After):
		return nil
	case d.Before != nil && d.Before.IsDir() && d.After.IsDir():
		if err := r.checkExposure(ctx, d.Path); err != nil {
			return err
		}
		attr := attrOf(d.After)
		attr.Xattrs = withInodeOf(d.Before, attr.Xattrs)
		return r.add(ctx, SetAttr(d.Path, attr))
	case d.Before != nil && (d.Before.IsDir() != d.After.IsDir() || d.Before.IsLinked() || d.After.IsLinked()):
		r.queue = append(r.queue, RemoveAll(d.Path))
	case d.Before != nil:
		if err := r.checkExposure(ctx, d.Path); err != nil {
			return err
		}
		return r.add(ctx, rewrite(d.Path, *d.After, d.Before))
	}
	return r.recreate(ctx, d.Path, d.After)
}

// leavesOut reports whether an entry cannot be restored, and notes it unless that was to be expected.
func (r *restorer) leavesOut(name string, info *Info) bool {
	switch {
	case info.Scratch:
	case isImpossible(info):
		r.impossible = append(r.impossible, name)
	case r.view.client.isPurged(info.ref.Root):
		r.purged = append(r.purged, name)
	default:
		return false
	}
	return true
}

// isImpossible reports whether an entry is a symlink whose target this client would refuse to save.
func isImpossible(info *Info) bool {
	link := Symlink(info.Name, info.Target, Attr{})
	return info.Mode.Type() == fs.ModeSymlink && link.check() != nil
}

func (r *restorer) checkExposure(ctx context.Context, name string) error {
	return fail("restore", name, r.view.client.checkExposure(ctx, r.policy, name, name))
}

func (r *restorer) recreate(ctx context.Context, name string, info *Info) error {
	if r.leavesOut(name, info) {
		return nil
	}
	if err := r.checkExposure(ctx, name); err != nil {
		return err
	}
	if err := r.add(ctx, r.relink(name, info)); err != nil || !info.IsDir() {
		return err
	}
	for child, err := range r.view.List(ctx, name) {
		if err == nil {
			err = r.recreate(ctx, path.Join(name, child.Name), &child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// relink is Recreate, but links a name to its file if that has been restored already.
func (r *restorer) relink(name string, info *Info) Change {
	recreate := Recreate(name, *info)
	if !info.IsLinked() {
		return recreate
	}
	first, restored := r.firstNames[info.ID]
	if !restored {
		r.firstNames[info.ID] = name
		return recreate
	}
	r.copies[name] = recreate
	return Link(first, name)
}

const restoreBatch = 256

// add queues changes, and saves the queue if it is full or there are no more.
func (r *restorer) add(ctx context.Context, changes ...Change) error {
	if r.queue = append(r.queue, changes...); len(r.queue) == 0 || len(changes) > 0 && len(r.queue) < restoreBatch {
		return nil
	}
	batch := r.queue
	r.queue = nil
	if !r.dry {
		return r.save(ctx, batch)
	}
	if r.progress != nil {
		r.progress(0)
	}
	return nil
}

// save splits a batch that reaches into a protected directory and out of it, or
// that is too much work for one update.
func (r *restorer) save(ctx context.Context, batch []Change) error {
	_, err := r.view.client.Apply(ctx, batch...)
	if half := len(batch) / 2; half > 0 && (errors.Is(err, ErrCrossZone) || errors.Is(err, ErrTooLarge)) {
		if err := r.save(ctx, batch[:half]); err != nil {
			return err
		}
		return r.save(ctx, batch[half:])
	}
	if errors.Is(err, ErrTooLarge) {
		err = r.view.client.ApplyInParts(ctx, batch...)
	} else if errors.Is(err, ErrCrossZone) && batch[0].op == "link" {
		_, err = r.view.client.Apply(ctx, r.copies[batch[0].to])
	}
	if err == nil && r.progress != nil {
		r.progress(len(batch))
	}
	return err
}
