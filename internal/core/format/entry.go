package format

import (
	"encoding/binary"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// Limits of the tree.
const (
	MaxDepth         = 256
	MaxEncryptedName = 400
	MaxSecret        = 4200 // room for a symlink's target
	MaxXattrs        = 8 << 10
	MaxFanout        = 1 << 14
	MaxNames         = 512 // of one file
)

// A Tag is a keyed hash of a name, with its first bit clear. Servers find
// entries by it.
//
// A directory's trie holds subdirectories under their tags, and all else under
// the tag with that bit set. So the way through a directory passes only its
// subdirectories, and costs no more for the thousand files beside them.
type Tag [16]byte

const fileBit = 0x80

// File returns where a trie holds a file or a symlink of the name.
func (t Tag) File() Tag {
	t[0] |= fileBit
	return t
}

// Name undoes File.
func (t Tag) Name() Tag {
	t[0] &^= fileBit
	return t
}

func (t *Tag) Code(c *codec.Coder) { c.Fixed(t[:]) }

// A Path leads from the root to an entry. The empty path is the root.
type Path []Tag

func (p *Path) Code(c *codec.Coder) {
	codec.Arrays(c, (*[]Tag)(p), MaxDepth)
	if slices.ContainsFunc(*p, func(t Tag) bool { return t != t.Name() }) {
		c.Fail("a tag that no name has") // it would be a second way to an entry, past the rules
	}
}

// Within reports whether p is dir or lies below it.
func (p Path) Within(dir Path) bool { return len(p) >= len(dir) && slices.Equal(p[:len(dir)], dir) }

// Key returns an even number that tells p from other paths, unless their writers have
// chosen them to collide. It is for hints alone.
func (p Path) Key() (key uint64) {
	for _, tag := range p {
		key = tag.Below(key)
	}
	return key
}

// Below returns the Key of the path that has t below the one with the given key.
func (t Tag) Below(key uint64) uint64 {
	return (key*0x9e3779b97f4a7c15 + binary.LittleEndian.Uint64(t[:])) &^ 1
}

// A Stamp names one change of one update, and so is unique for ever.
type Stamp uint64

// MaxChanges is how many changes one update may hold.
const MaxChanges = 1 << 12

// NewStamp returns the stamp of an update's change-th change.
func NewStamp(d DeviceID, counter uint32, change int) Stamp {
	return Stamp(d)<<44 | Stamp(counter)<<12 | Stamp(change)
}

func (s Stamp) Device() DeviceID { return DeviceID(s >> 44) }
func (s Stamp) Counter() uint32  { return uint32(s >> 12) }

// A Kind says what an entry is.
type Kind uint8

const (
	File Kind = iota
	Dir
	Symlink
)

// Content names the bytes of a file, or a symlink's target.
type Content struct {
	Size uint64
	// Levels is 0 if there are no blocks, 1 if Root is the only one, and one
	// more for each level of Index blocks.
	Levels uint8
	// Scratch lets servers free the blocks soon after no present file has them. Apply
	// allows it only under a rule that does.
	Scratch bool
	Root    Hash
	Secret  []byte // encrypted: the key of Root, or the target
}

// MaxOverhead returns by how much a file's blocks may exceed its size while there is any quota. Nodes see to that, as apply sees no blocks.
func MaxOverhead(size uint64) uint64 { return size/64 + 64 }

// scratchLevels is added to the levels of a Content that is scratch.
const scratchLevels = 256

func (n *Content) Code(c *codec.Coder) {
	codec.Uint(c, &n.Size)
	levels := uint16(n.Levels)
	if n.Scratch {
		levels += scratchLevels
	}
	codec.Uint(c, &levels)
	if levels >= 2*scratchLevels {
		c.Fail("bad levels")
	}
	if c.Reading() {
		n.Levels = uint8(levels)
		n.Scratch = levels >= scratchLevels
	}
	if n.Levels > 0 {
		n.Root.Code(c)
	}
	c.Bytes(&n.Secret, MaxSecret)
}

// An Index is a block that lists blocks. The names are in the clear so that
// servers can tell which blocks are still in use.
type Index struct {
	Children []Hash
	Secret   []byte // encrypted: each child's key and length
}

func (x *Index) Code(c *codec.Coder) {
	codec.List(c, &x.Children, MaxFanout)
	c.Bytes(&x.Secret, MaxBlock)
}

// Attr is what chmod, chown, utimes and setxattr change.
type Attr struct {
	Mode     uint16 // the low twelve bits of st_mode
	UID, GID uint32
	Mtime    int64  // Unix nanoseconds
	Atime    int64  // 0 if it was never set
	Xattrs   []byte // encrypted
}

func (a *Attr) Code(c *codec.Coder) {
	codec.Uint(c, &a.Mode)
	codec.Uint(c, &a.UID)
	codec.Uint(c, &a.GID)
	codec.Int(c, &a.Mtime)
	codec.Int(c, &a.Atime)
	c.Bytes(&a.Xattrs, MaxXattrs)
}

// Fields selects parts of an Attr.
type Fields uint8

const (
	FieldMode Fields = 1 << iota
	FieldUID
	FieldGID
	FieldMtime
	FieldAtime
	FieldXattrs
	AllFields = FieldXattrs<<1 - 1

	// FieldCtime is no part of an Attr: it says that a change has its own Ctime.
	FieldCtime = AllFields + 1
)

// An Entry is what a directory holds under a tag. A directory's children hang
// beside its entry in the trie, so a change below leaves the entry as it is.
type Entry struct {
	Kind    Kind
	ID      Stamp  // the change that made it; stays through writes and renames
	Version Stamp  // the last change to it, and so its last writer
	Ctime   int64  // when that was, by the writer's clock
	Name    []byte // encrypted
	Attr
	Content Content
	Height  uint8 // of a directory: at least the levels of directories below it, or 255
	// Names is how many names a file or a symlink has if it has several, and otherwise 0.
	// Each of them holds a copy of the entry, with a Name and a Version of its own.
	Names uint16
	// Subdirs is how many directories a directory holds. Linked is how many of its
	// entries have several names, or are directories whose Linked is not 0.
	Subdirs, Linked uint32
	// If ID or Version is a job's stamp, these are the devices that made its token. Otherwise they are 0.
	IDMaker, VersionMaker DeviceID
}

// Creator returns the device that made the entry, or whose token did.
func (e *Entry) Creator() DeviceID { return principal(e.ID, e.IDMaker) }

// Writer returns the device that last changed the entry, or whose token did.
func (e *Entry) Writer() DeviceID { return principal(e.Version, e.VersionMaker) }

func principal(s Stamp, maker DeviceID) DeviceID {
	if s.Device().IsJob() {
		return maker
	}
	return s.Device()
}

// makersFollow is set in an encoded kind unless IDMaker and VersionMaker are both 0.
const makersFollow Kind = 8

func (e *Entry) hasMakers() bool { return e.IDMaker != 0 || e.VersionMaker != 0 }

func (e *Entry) codeMakers(c *codec.Coder) {
	codec.Uint(c, &e.IDMaker)
	codec.Uint(c, &e.VersionMaker)
	if !e.hasMakers() {
		c.Fail("makers that need no room")
	}
}

// namesFollow is set in an encoded kind if Names is not 0, so that other entries need no room for it.
const namesFollow Kind = 4

func (e *Entry) Code(c *codec.Coder) {
	kind := e.Kind
	if e.Names > 0 {
		kind |= namesFollow
	}
	if e.hasMakers() {
		kind |= makersFollow
	}
	codec.Uint(c, &kind)
	if c.Reading() {
		e.Kind = kind &^ (namesFollow | makersFollow)
		e.Names = 0
		e.IDMaker = 0
		e.VersionMaker = 0
	}
	codec.Uint(c, &e.ID)
	codec.Uint(c, &e.Version)
	codec.Int(c, &e.Ctime)
	c.Bytes(&e.Name, MaxEncryptedName)
	e.Attr.Code(c)
	if e.Kind != Dir {
		e.Content.Code(c)
	} else {
		codec.Uint(c, &e.Height)
		codec.Uint(c, &e.Subdirs)
		codec.Uint(c, &e.Linked)
	}
	if kind&namesFollow != 0 {
		codec.Uint(c, &e.Names)
		if c.Reading() && (e.Names < 2 || e.Kind == Dir) {
			c.Fail("a count of names that no entry has")
		}
	}
	if kind&makersFollow != 0 {
		e.codeMakers(c)
	}
}
