//go:build linux

package vfs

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

	"golang.org/x/sys/unix"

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
func (f *FS) readXattrs(h *Request, want uint32, dest []byte,
	pick func(map[string][]byte) ([]byte, error)) (size uint32, status syscall.Errno) {
	status = f.serve(byPath, h, func(ctx context.Context, n *node) error {
		if err := cmp.Or(f.versions.refresh(ctx, n), f.versions.allow(ctx, h.Caller, n, want)); err != nil {
			return err
		}
		value, err := pick(f.table.xattrsOf(n))
		if size = uint32(len(value)); copy(dest, value) < len(value) {
			return syscall.ERANGE
		}
		return err
	})
	return size, status
}

func (f *FS) GetXAttr(h *Request, name string, dest []byte) (uint32, syscall.Errno) {
	if !visibleXattr(name) {
		return 0, syscall.ENOTSUP
	}
	return f.readXattrs(h, unix.R_OK, dest, func(xattrs map[string][]byte) ([]byte, error) {
		value, ok := xattrs[name]
		if !ok {
			return nil, syscall.ENODATA
		}
		return value, nil
	})
}

func (f *FS) ListXAttr(h *Request, dest []byte) (uint32, syscall.Errno) {
	return f.readXattrs(h, 0, dest, func(xattrs map[string][]byte) (names []byte, _ error) {
		for _, name := range slices.Sorted(maps.Keys(xattrs)) {
			if strings.HasPrefix(name, "user.") || visibleXattr(name) && h.UID == 0 {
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

func (f *FS) SetXAttr(h *Request, name string, value []byte, flags uint32) syscall.Errno {
	return f.writeXattr(h, name, append([]byte{}, value...), flags)
}

func (f *FS) RemoveXAttr(h *Request, name string) syscall.Errno {
	return f.writeXattr(h, name, nil, xattrReplace)
}

// writeXattr sets an extended attribute, or removes it if value is nil.
func (f *FS) writeXattr(h *Request, name string, value []byte, flags uint32) syscall.Errno {
	if !visibleXattr(name) || h.Node == Root { // The root has no entry to keep them in.
		return syscall.ENOTSUP
	}
	return f.serveChange(h, func(ctx context.Context, n *node) error {
		if err := cmp.Or(f.versions.refresh(ctx, n), f.versions.allow(ctx, h.Caller, n, unix.W_OK)); err != nil {
			return err
		}
		if info := f.table.infoOf(n); info.IsDir() && info.Mode&fs.ModeSticky != 0 && !h.Caller.owns(&info) {
			return syscall.EPERM
		}
		e := xattrEdit{name, value, flags}
		return f.saver.admitted(ctx, n, ofAttributes, func() error {
			err := errBehind
			for err == errBehind {
				err = f.editor.editXattr(ctx, n, e)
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
		return nil, syscall.ENODATA
	}
	edited := meta.XattrEdits{e.name: e.value}.ApplyTo(xattrs)
	size := 0
	for name, value := range edited {
		if name != holesXattr && !meta.HoldsSaveCounts(name) { // There is room for those beyond the limit.
			size += len(name) + len(value) + 4
		}
	}
	if size > maxXattrs && e.value != nil {
		return nil, syscall.ENOSPC
	}
	return edited, nil
}

// editXattr makes one attempt at an edit, which joins n's draft if there is one. The caller holds n's lock.
func (ed *editor) editXattr(ctx context.Context, n *node, e xattrEdit) error {
	newest, err := ed.versions.readAnew(ctx, ed.reader.planned, n, nil)
	if err != nil {
		return err
	}
	if newest != nil && n.draft == nil {
		return ed.reader.enter(ctx, 1, func() error { return ed.saveXattr(ctx, n, newest, e) })
	}
	xattrs, err := e.applyTo(ed.table.xattrsOf(n))
	if err != nil {
		return err
	}
	if err := ed.setAttr(ctx, n, client.Attr{}); err != nil {
		return err
	}
	ed.mu.Lock()
	defer ed.mu.Unlock()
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
func (ed *editor) saveXattr(ctx context.Context, n *node, base *client.Info, e xattrEdit) error {
	xattrs, err := e.applyTo(base.Xattrs)
	if err != nil {
		return err
	}
	attr := client.Attr{Xattrs: xattrs, ChangeTime: new(time.Now())}
	at := ed.table.pathOf(n)
	t := writeback.NewTicket(writeback.ActionSetAttr, at, client.SetAttr(at, attr))
	isDeferred := ed.updater.deferFor(ctx, n, t, func() []writeback.Effect {
		if found := ed.reader.entryOf(ctx, n, at); found == nil || !maps.EqualFunc(found.Xattrs, base.Xattrs, bytes.Equal) {
			return nil
		}
		return ed.updater.planSetAttr(ctx, t, n, attr)()
	})
	var saved client.Saved
	switch {
	case isDeferred:
	case base.Version == 0: // Its own save is still deferred.
		return cmp.Or(ed.reader.queue.Drain(ctx), errBehind)
	default:
		if saved, err = ed.updater.apply(ctx, client.SetAttr(at, attr).IfVersion(base.Version)); meta.IsElsewhere(err) {
			return errBehind
		} else if err != nil {
			return err
		}
	}
	ed.mu.Lock()
	defer ed.mu.Unlock()
	n.takeVisibleXattrs(xattrs)
	n.info.ChangeTime = *attr.ChangeTime
	n.info.Epoch = max(n.info.Epoch, saved.Epoch)
	ed.table.noteOwnChange(n)
	return nil
}

// xattrsOf returns those of n's entry, with any edits that are yet to be saved.
func (nt *nodeTable) xattrsOf(n *node) map[string][]byte {
	nt.mu.Lock()
	defer nt.mu.Unlock()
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
