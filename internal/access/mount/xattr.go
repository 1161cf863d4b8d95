//go:build linux

package mount

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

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
		value, err := pick(f.infoOf(n).Xattrs)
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
	if !visibleXattr(name) {
		return fuse.ENOTSUP
	}
	return f.serveChange(interrupt, h, func(ctx context.Context, n *node) error {
		if err := cmp.Or(f.refresh(ctx, n), f.allow(ctx, caller(h.Caller), n, fuse.W_OK)); err != nil {
			return err
		}
		if info := f.infoOf(n); info.IsDir() && info.Mode&fs.ModeSticky != 0 && !caller(h.Caller).owns(&info) {
			return syscall.EPERM
		}
		return f.admitted(ctx, n, ofAttributes, func() error {
			newest, err := f.newestXattrs(ctx, n)
			if err != nil {
				return err
			}
			xattrs := map[string][]byte{}
			maps.Copy(xattrs, newest)
			switch _, exists := xattrs[name]; {
			case exists && flags&xattrCreate != 0:
				return syscall.EEXIST
			case !exists && flags&xattrReplace != 0:
				return syscall.Errno(fuse.ENOATTR)
			case value == nil:
				delete(xattrs, name)
			default:
				xattrs[name] = value
			}
			size := 0
			for name, value := range xattrs {
				if name != holesXattr && name != savesXattr { // There is room for those beyond the limit.
					size += len(name) + len(value) + 4
				}
			}
			if size > maxXattrs {
				return syscall.ENOSPC
			}
			return f.setAttr(ctx, n, client.Attr{Xattrs: xattrs})
		})
	})
}

// xattrEdits has new values for some extended attributes. A nil value removes one.
type xattrEdits map[string][]byte

// applyTo returns a copy of xattrs with the edits.
func (e xattrEdits) applyTo(xattrs map[string][]byte) map[string][]byte {
	edited := map[string][]byte{}
	maps.Copy(edited, xattrs)
	for name, value := range e {
		if value == nil {
			delete(edited, name)
		} else {
			edited[name] = value
		}
	}
	return edited
}

// hiddenEdits returns what saving content changes in the attributes that the mount keeps
// for itself. The caller holds n's lock and mu.
func (n *node) hiddenEdits(content *client.Content) xattrEdits {
	edits := xattrEdits{}
	if record := n.draft.holesRecord(content); record != nil {
		edits[holesXattr] = record
	}
	if _, wasSpecial := n.info.Xattrs[specialXattr]; wasSpecial {
		edits[specialXattr] = nil // or it would be again once it is empty
	}
	return edits
}

// newestXattrs returns the attributes that a change to one of them must keep, since they
// are saved as one set. The caller holds n's lock.
func (f *fileSystem) newestXattrs(ctx context.Context, n *node) (map[string][]byte, error) {
	f.mu.Lock()
	known := n.info.Xattrs
	onlyHere := n.isRoot() || n.draft != nil && n.unsaved.Xattrs != nil
	f.mu.Unlock()
	if onlyHere {
		return known, nil
	}
	newest, err := f.readAnew(ctx, f.planned, n, nil)
	if newest == nil {
		return known, err
	}
	return newest.Xattrs, nil
}
