package plain

import (
	"bytes"
	"cmp"
	"io/fs"
	"maps"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/content"
)

// An Entry is one version of a file, directory or symlink. client.Info describes the fields that it has too.
type Entry struct {
	Name                string
	ID, Version         uint64
	Mode                fs.FileMode
	Size                int64
	Links               int
	ModTime, ChangeTime time.Time
	UID, GID            uint32
	Writer, Target      string
	Xattrs              map[string][]byte
	Tree                [32]byte
	Scratch             bool
	Epoch               uint64

	Ref        content.Ref
	HoldsLinks bool // a directory has a file with several names somewhere inside
	// Dir and Tag say where it was read. Tag is zero if that is not known.
	Dir format.Path
	Tag format.Tag
}

// IsDir reports whether e is a directory.
func (e *Entry) IsDir() bool { return e.Mode.IsDir() }

// IsLinked reports whether e is a file or a symlink with several names.
func (e *Entry) IsLinked() bool { return e.Links > 1 && !e.IsDir() }

// Alike reports whether two entries have the same bytes or target, and the same attributes. The times of directories do not count.
func Alike(a, b *Entry) bool {
	return a != nil && b != nil && a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID && a.Target == b.Target &&
		maps.EqualFunc(WithoutInode(a.Xattrs), WithoutInode(b.Xattrs), bytes.Equal) && (a.IsDir() || a.Tree == b.Tree && a.ModTime.Equal(b.ModTime))
}

// Attr returns the attributes that make an entry like e. It has the inode number of present, which may be nil.
func (e *Entry) Attr(present *Entry) Attr {
	return Attr{Mode: &e.Mode, UID: &e.UID, GID: &e.GID, ModTime: &e.ModTime, Xattrs: withInodeOf(cmp.Or(present, new(Entry)), e.Xattrs)}
}

// Recreate puts at a path a new entry that is like e. A directory comes without its entries.
func Recreate(path string, e Entry) Change { return Rewrite(path, e, nil) }

// Rewrite is Recreate for a path whose present entry stays, and so keeps its inode number.
func Rewrite(path string, e Entry, present *Entry) Change {
	switch attr := e.Attr(present); {
	case e.IsDir():
		return Mkdir(path, attr)
	case e.Mode.IsRegular():
		h := Write(path, attr)
		h.Ref = e.Ref
		return h
	default:
		return Symlink(path, e.Target, attr)
	}
}
