//go:build linux

package vfs

import (
	"time"

	"forkguard.dev/forkguard/client"
)

// Root is the number of the root's node. A kernel gets all others from lookups.
const Root = 1

// A Caller is the thread that has made a request. PID is that thread's number, or 0 if it cannot be seen.
type Caller struct{ UID, GID, PID uint32 }

// A Request is what all calls of a kernel have.
type Request struct {
	Node uint64
	Caller
	// Interrupt, which may be nil, is closed when the caller gets any signal.
	Interrupt <-chan struct{}
}

// A HandleRequest is about an open file or directory.
type HandleRequest struct {
	Request
	Handle uint64
	Owner  uint64 // the kernel's number for the caller's process, or 0 if it gave none
}

// An OpenRequest opens a file.
type OpenRequest struct {
	Request
	Flags          uint32 // as for open(2)
	DropsPrivilege bool   // a truncation must take away setuid and setgid
}

// A MakeRequest makes an entry in a directory.
type MakeRequest struct {
	Request
	Mode   uint32 // as st_mode
	Device uint32 // for mknod(2)
	Flags  uint32 // for open(2)
}

// A RenameRequest moves an entry out of a directory.
type RenameRequest struct {
	Request
	NewDir uint64
	Flags  uint32 // as for renameat2(2)
}

// A ReadRequest asks for bytes of a file.
type ReadRequest struct {
	Request
	Handle, Offset uint64
	Direct         bool // it bypasses the kernel's pages
}

// A WriteRequest comes with Size bytes for a file.
type WriteRequest struct {
	Request
	Handle, Owner, Offset uint64
	Size                  uint32
	Flags                 uint32 // that the descriptor has now
	Mapped                bool   // they are a mapping's pages, so it has no caller and any handle
	DropsPrivilege        bool
}

// An AllocateRequest is fallocate(2).
type AllocateRequest struct {
	Request
	Handle, Offset, Length uint64
	Mode                   uint32
}

// A SetAttrRequest sets the attributes that are not nil.
type SetAttrRequest struct {
	Request
	Handle                        uint64 // 0 unless it truncates through a descriptor
	Size                          *uint64
	Mode, NewUID, NewGID          *uint32
	ModTime, AccessTime           *time.Time
	ModTimeIsNow, AccessTimeIsNow bool // the caller has not chosen them
	DropsPrivilege                bool
	// IsEmpty says that it asks for nothing at all, as a chown does that keeps the owner, and as the kernel may before a write.
	IsEmpty bool
}

// A LockRequest takes, releases or tests a range. One with a Kind of FileLock belongs to its handle, and any other to its Owner.
type LockRequest struct {
	Request
	Handle, Owner uint64
	Kind          client.LockKind
	Lock
	Unlock bool
}

// A Lock is a range that a process holds or wants. Process is 0 if that cannot be seen.
type Lock struct {
	client.Range
	Process uint32
}

// An Attr is what stat shows.
type Attr struct {
	Inode, Size, Blocks             uint64
	Mode, Links, UID, GID, Device   uint32
	AccessTime, ModTime, ChangeTime time.Time
}

// An Entry answers a lookup, and gives the kernel a reference to a node until [FS.Forget]. Node is 0 for a miss.
type Entry struct {
	Node uint64
	Attr
	Timeout     time.Duration // for which the kernel may keep the name
	AttrTimeout time.Duration // and the attributes
}

// An Opened is a new handle. The kernel keeps the file's pages.
type Opened struct {
	Handle  uint64
	Direct  bool // its reads and writes must bypass those
	NoFlush bool // its closes need no request
}

// A DirEntry is a name in a listing.
type DirEntry struct {
	Name  string
	Inode uint64
	Mode  uint32
}

// Space is what df shows, in bytes and in files.
type Space struct{ Bytes, Files Capacity }
