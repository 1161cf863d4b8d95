//go:build linux

package mount

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// An entry's extended attributes are stored as one set. So a set is saved only on condition that the entry
// is still the version that it was made from, and a draft keeps edits of single names, and never a set.

// maxXattrs bounds the names and values of one entry.
const maxXattrs = 7 << 10

// visibleXattr reports whether programs may use an extended attribute. Access
// control lists and security labels would be stored but not obeyed.
func visibleXattr(name string) bool {
	return strings.HasPrefix(name, "user.") || strings.HasPrefix(name, "trusted.")
}

// readXattrs replies with what pick takes from a node's extended attributes.
func (f *fileSystem) readXattrs(interrupt <-chan struct{}, h *fuse.InHeader, want uint32, dest []byte,
	pick func(map[string][]byte) ([]byte, error)) (size uint32, status fuse.Status) {
	status = f.serve(interrupt, h, func(ctx context.Context, n *node) error {
		if err := cmp.Or(f.refresh(ctx, n), f.allow(ctx, caller(h.Caller), n, want)); err != nil {
			return err
		}
		value, err := pick(f.xattrsOf(n))
		if size = uint32(len(value)); copy(dest, value) < len(value) {
			return syscall.ERANGE
		}
		return err
	})
	return size, status
}

func (f *fileSystem) GetXAttr(interrupt <-chan struct{}, h *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if !visibleXattr(name) {
		return 0, fuse.ENOTSUP
	}
	return f.readXattrs(interrupt, h, fuse.R_OK, dest, func(xattrs map[string][]byte) ([]byte, error) {
		value, ok := xattrs[name]
		if !ok {
			return nil, syscall.Errno(fuse.ENOATTR)
		}
		return value, nil
	})
}

func (f *fileSystem) ListXAttr(interrupt <-chan struct{}, h *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	return f.readXattrs(interrupt, h, 0, dest, func(xattrs map[string][]byte) (names []byte, _ error) {
		for _, name := range slices.Sorted(maps.Keys(xattrs)) {
			if strings.HasPrefix(name, "user.") || visibleXattr(name) && h.Uid == 0 {
				names = append(append(names, name...), 0)
			}
		}
		return names, nil
	})
}

// The flags of setxattr.
const (
	xattrCreate = 1 << iota
	xattrReplace
)

func (f *fileSystem) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return f.writeXattr(interrupt, &in.InHeader, name, append([]byte{}, value...), in.Flags)
}

func (f *fileSystem) RemoveXAttr(interrupt <-chan struct{}, h *fuse.InHeader, name string) fuse.Status {
	return f.writeXattr(interrupt, h, name, nil, xattrReplace)
}

// writeXattr sets an extended attribute, or removes it if value is nil.
func (f *fileSystem) writeXattr(interrupt <-chan struct{}, h *fuse.InHeader, name string, value []byte, flags uint32) fuse.Status {
	if !visibleXattr(name) || h.NodeId == fuse.FUSE_ROOT_ID { // The root has no entry to keep them in.
		return fuse.ENOTSUP
	}
	return f.serveChange(interrupt, h, func(ctx context.Context, n *node) error {
		if err := cmp.Or(f.refresh(ctx, n), f.allow(ctx, caller(h.Caller), n, fuse.W_OK)); err != nil {
			return err
		}
		if info := f.infoOf(n); info.IsDir() && info.Mode&fs.ModeSticky != 0 && !caller(h.Caller).owns(&info) {
			return syscall.EPERM
		}
		e := xattrEdit{name, value, flags}
		return f.admitted(ctx, n, ofAttributes, func() error {
			err := errBehind
			for err == errBehind {
				err = f.editXattr(ctx, n, e)
			}
			return err
		})
	})
}

// An xattrEdit is a program's call that sets one attribute, or removes it if value is nil.
type xattrEdit struct {
	name  string
	value []byte
	flags uint32
}

// applyTo returns a copy of xattrs with the edit, or why the call fails.
func (e xattrEdit) applyTo(xattrs map[string][]byte) (map[string][]byte, error) {
	switch _, exists := xattrs[e.name]; {
	case exists && e.flags&xattrCreate != 0:
		return nil, syscall.EEXIST
	case !exists && e.flags&xattrReplace != 0:
		return nil, syscall.Errno(fuse.ENOATTR)
	}
	edited := meta.XattrEdits{e.name: e.value}.ApplyTo(xattrs)
	size := 0
	for name, value := range edited {
		if name != holesXattr && name != meta.SavesXattr { // There is room for those beyond the limit.
			size += len(name) + len(value) + 4
		}
	}
	if size > maxXattrs && e.value != nil {
		return nil, syscall.ENOSPC
	}
	return edited, nil
}

// editXattr makes one attempt at an edit, which joins n's draft if there is one. The caller holds n's lock.
func (f *fileSystem) editXattr(ctx context.Context, n *node, e xattrEdit) error {
	newest, err := f.readAnew(ctx, f.planned, n, nil)
	if err != nil {
		return err
	}
	if newest != nil && n.draft == nil {
		return f.enter(ctx, 1, func() error { return f.saveXattr(ctx, n, newest, e) })
	}
	xattrs, err := e.applyTo(f.xattrsOf(n))
	if err != nil {
		return err
	}
	if err := f.setAttr(ctx, n, client.Attr{}); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if d := n.draft; d == nil { // It was removed.
		n.info.Xattrs = xattrs
	} else if d.xattrs == nil {
		d.xattrs = meta.XattrEdits{e.name: e.value}
	} else {
		d.xattrs[e.name] = e.value
	}
	return nil
}

// saveXattr saves an edit of one version of n's entry, or fails with errBehind. The caller holds n's lock, and is inside the gate.
func (f *fileSystem) saveXattr(ctx context.Context, n *node, base *client.Info, e xattrEdit) error {
	xattrs, err := e.applyTo(base.Xattrs)
	if err != nil {
		return err
	}
	attr := client.Attr{Xattrs: xattrs, ChangeTime: new(time.Now())}
	at := f.pathOf(n)
	t := writeback.NewTicket(writeback.ActionSetAttr, at, client.SetAttr(at, attr))
	isDeferred := f.deferFor(ctx, n, t, func() []writeback.Effect {
		if found := f.entryOf(ctx, n, at); found == nil || !maps.EqualFunc(found.Xattrs, base.Xattrs, bytes.Equal) {
			return nil
		}
		return f.planSetAttr(ctx, t, n, attr)()
	})
	var saved client.Saved
	switch {
	case isDeferred:
	case base.Version == 0: // Its own save is still deferred.
		return cmp.Or(f.queue.Drain(ctx), errBehind)
	default:
		if saved, err = f.apply(ctx, client.SetAttr(at, attr).IfVersion(base.Version)); meta.IsElsewhere(err) {
			return errBehind
		} else if err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.takeVisibleXattrs(xattrs)
	n.info.ChangeTime = *attr.ChangeTime
	n.info.Epoch = max(n.info.Epoch, saved.Epoch)
	f.noteOwnChange(n)
	return nil
}

// xattrsOf returns those of n's entry, with any edits that are yet to be saved.
func (f *fileSystem) xattrsOf(n *node) map[string][]byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.draft == nil {
		return n.info.Xattrs
	}
	return n.draft.xattrs.ApplyTo(n.info.Xattrs)
}

// takeVisibleXattrs has n show those of a newer version. The hidden ones describe its contents, and stay. The caller holds mu.
func (n *node) takeVisibleXattrs(newer map[string][]byte) {
	xattrs := map[string][]byte{}
	for name, value := range n.info.Xattrs {
		if !visibleXattr(name) {
			xattrs[name] = value
		}
	}
	for name, value := range newer {
		if visibleXattr(name) {
			xattrs[name] = value
		}
	}
	n.info.Xattrs = xattrs
}

// xattrEditsFor returns the draft's edits, and what saving content changes in the attributes that the mount keeps
// for itself. The caller holds n's lock and mu.
func (n *node) xattrEditsFor(content *client.Content) meta.XattrEdits {
	edits := meta.XattrEdits{}
	maps.Copy(edits, n.draft.xattrs)
	if record := n.draft.holesRecord(content); record != nil {
		edits[holesXattr] = record
	}
	if _, wasSpecial := n.info.Xattrs[meta.SpecialXattr]; wasSpecial {
		edits[meta.SpecialXattr] = nil // or it would be again once it is empty
	}
	return edits
}
