package plain

import (
	"cmp"
	"io/fs"
	"math"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Attr is client.Attr.
type Attr struct {
	Mode                *fs.FileMode
	Umask               fs.FileMode
	UID, GID            *uint32
	ModTime, AccessTime *time.Time
	ChangeTime          *time.Time
	Xattrs              map[string][]byte
}

// with sets attributes. mode is the default for a new entry.
func (h Change) with(attr Attr, mode uint16) Change {
	fields, to := &h.Bare.Fields, &h.Bare.Attr
	to.Mode = mode &^ posixMode(attr.Umask)
	if attr.Mode != nil {
		*fields, to.Mode = *fields|format.FieldMode, posixMode(*attr.Mode)
	}
	if attr.UID != nil {
		*fields, to.UID = *fields|format.FieldUID, *attr.UID
	}
	if attr.GID != nil {
		*fields, to.GID = *fields|format.FieldGID, *attr.GID
	}
	if to.Mtime = time.Now().UnixNano(); attr.ModTime != nil {
		*fields, to.Mtime = *fields|format.FieldMtime, Nanoseconds(*attr.ModTime)
	}
	if h.Bare.Action <= format.WriteSymlink {
		*fields |= format.FieldMtime
	}
	if attr.AccessTime != nil {
		*fields, to.Atime = *fields|format.FieldAtime, cmp.Or(Nanoseconds(*attr.AccessTime), AtimeZero)
	}
	if attr.ChangeTime != nil {
		*fields, h.Bare.Ctime = *fields|format.FieldCtime, Nanoseconds(*attr.ChangeTime)
	}
	if attr.Xattrs != nil {
		*fields, h.Xattrs = *fields|format.FieldXattrs, EncodeXattrs(attr.Xattrs)
	}
	return h
}

// Rewriting has a write that makes a new entry start with the mode and owners of a file.
func (h Change) Rewriting(file *Entry) Change {
	fields, to := h.Bare.Fields, &h.Bare.Attr
	if fields&format.FieldMode == 0 {
		to.Mode = posixMode(file.Mode)
	}
	if fields&format.FieldUID == 0 {
		to.UID = file.UID
	}
	if fields&format.FieldGID == 0 {
		to.GID = file.GID
	}
	return h
}

// AtimeZero stands for the start of 1970, since an atime of 0 is one that was never set.
const AtimeZero = math.MinInt64

// Nanoseconds clamps t to the years 1678 to 2262.
func Nanoseconds(t time.Time) int64 {
	switch {
	case t.Before(time.Unix(0, math.MinInt64+1)):
		return math.MinInt64 + 1
	case t.After(time.Unix(0, math.MaxInt64)):
		return math.MaxInt64
	}
	return t.UnixNano()
}

// DefaultFileMode is that of a new file.
const DefaultFileMode = 0o644

var specialBits = [...]struct {
	posix uint16
	mode  fs.FileMode
}{{0o4000, fs.ModeSetuid}, {0o2000, fs.ModeSetgid}, {0o1000, fs.ModeSticky}}

// FileMode converts the permissions and special bits of an entry.
func FileMode(posix uint16) fs.FileMode {
	mode := fs.FileMode(posix).Perm()
	for _, bit := range specialBits {
		if posix&bit.posix != 0 {
			mode |= bit.mode
		}
	}
	return mode
}

func posixMode(mode fs.FileMode) uint16 {
	posix := uint16(mode.Perm())
	for _, bit := range specialBits {
		if mode&bit.mode != 0 {
			posix |= bit.posix
		}
	}
	return posix
}
