// Package plain has changes before they are encrypted, and entries after they are decrypted.
// Package client wraps them as its Change and Info, and the packages of internal/task use them as they are.
package plain

import (
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/secret"
)

// MaxTarget is the length of the longest target of a symlink.
const MaxTarget = 4095

// A Change is one step of an update. The functions that make one are described in package client.
type Change struct {
	Op         string
	Path, To   string
	Bare       format.Change // complete but for what needs keys
	Ref        content.Ref
	Block      []byte // the only one, if it has not been stored
	IsUploaded bool   // the contents are straight from an upload, so no edit has sliced them
	Target     string
	Xattrs     []byte
	// KeepsHistory says that its contents are not scratch, whatever the rule.
	KeepsHistory bool
	// ZoneDepth is that of the zone that it was last sealed for.
	ZoneDepth uint16
	// MinZoneDepth refuses it if its zone, at the time when it is sealed, is further out.
	MinZoneDepth uint16
}

func newChange(op string, action format.Action, path string) Change {
	return Change{Op: op, Path: path, Bare: format.Change{Action: action}}
}

func Write(path string, attr Attr) Change {
	return newChange("write", format.WriteFile, path).with(attr, DefaultFileMode)
}

func Symlink(path, target string, attr Attr) Change {
	h := newChange("symlink", format.WriteSymlink, path).with(attr, 0o777)
	h.Target = target
	return h
}

func Mkdir(path string, attr Attr) Change {
	return newChange("mkdir", format.MakeDir, path).with(attr, 0o755)
}

func EnsureDir(path string, attr Attr) Change {
	return newChange("mkdir", format.EnsureDir, path).with(attr, 0o755)
}

func SetAttr(path string, attr Attr) Change {
	return newChange("setattr", format.SetAttr, path).with(attr, 0)
}

func Rename(from, to string) Change {
	h := newChange("rename", format.Rename, from)
	h.To = to
	return h
}

func RenameNoReplace(from, to string) Change {
	h := Rename(from, to)
	h.Bare.Action = format.RenameFresh
	return h
}

func Link(from, to string) Change {
	h := newChange("link", format.HardLink, from)
	h.To = to
	return h
}

func Remove(path string) Change { return newChange("remove", format.Remove, path) }

func Unlink(path string) Change { return newChange("remove", format.RemoveFile, path) }

func Rmdir(path string) Change { return newChange("remove", format.RemoveDir, path) }

func RemoveAll(path string) Change { return newChange("remove", format.RemoveTree, path) }

func Check(path string) Change { return newChange("check", format.Check, path) }

// When replaces any condition that h has.
func (h Change) When(condition format.Condition, stamp uint64) Change {
	h.Bare.If, h.Bare.Stamp = condition, format.Stamp(stamp)
	return h
}

func (h Change) IfAbsent() Change                { return h.When(format.IfAbsent, 0) }
func (h Change) IfVersion(version uint64) Change { return h.When(format.IfVersion, version) }
func (h Change) IfID(id uint64) Change           { return h.When(format.IfID, id) }

// Size returns the number of bytes that h writes to a file.
func (h *Change) Size() int64 { return int64(h.Ref.Size) }

// Validate refuses a target or extended attributes that no entry can have.
func (h *Change) Validate() error {
	symlink := h.Bare.Action == format.WriteSymlink
	switch {
	case symlink && len(h.Target) > MaxTarget:
		return fault.ErrNameTooLong
	case symlink && (h.Target == "" || strings.Contains(h.Target, "\x00")):
		return fault.Because(fault.ErrInvalid, "a target cannot be empty or hold NUL")
	case len(h.Xattrs) > MaxXattrs:
		return fault.Because(fault.ErrNoSpace, "extended attributes can take at most %d bytes", MaxXattrs)
	}
	return nil
}

// Code is the layout in which a home keeps a change, without its Block.
func (h *Change) Code(c *codec.Coder) {
	const maxPath = format.MaxDepth * (secret.MaxName + 1)
	c.String(&h.Op, 16)
	c.String(&h.Path, maxPath)
	c.String(&h.To, maxPath)
	h.Bare.Code(c)
	c.String(&h.Target, MaxTarget)
	c.Bytes(&h.Xattrs, MaxXattrs)
	codec.Uint(c, &h.ZoneDepth)
	ref := &h.Ref
	codec.Uint(c, &ref.Size)
	if codec.Uint(c, &ref.Levels); ref.Levels > 0 {
		ref.Root.Code(c)
		c.Fixed(ref.Key[:])
	}
}
