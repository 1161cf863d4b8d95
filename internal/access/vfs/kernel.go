//go:build linux

package vfs

import (
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A Kernel sends the requests, and caches nodes, sizes and pages. Package mount/kernel has Linux's, and says more of each method.
type Kernel interface {
	// DropPages has it forget a file's attributes and some of its pages, and hand over the dirty ones first.
	DropPages(node uint64, start, end int64) error
	// DropAttributes has it forget a file's attributes, and ignore those in answers that it is waiting for.
	DropAttributes(node uint64) error
	// Store puts bytes into a file's pages, and raises its size to their end.
	Store(node uint64, offset int64, data []byte) error
	// SyncSize has it lock a file's inode, and take the size that [FS.AnswerSyncSize] gives.
	SyncSize(node uint64) error
	// Size returns the size that it has for a file.
	Size(node uint64) (int64, error)
	// MapsDirectFiles reports whether programs can map a file whose reads bypass the pages.
	MapsDirectFiles() bool
	// FileID returns what programs know a file with an inode number by.
	FileID(inode uint64) proc.FileID

	// Prune has it forget those of some nodes that it is not using.
	Prune(nodes []uint64) error
	// Invalidate has it drop a name.
	Invalidate(dir uint64, name string) error
	// Visit has it walk a path.
	Visit(path string) error
	// CoveredPaths returns the paths on which something is mounted, and WatchCovers tells of each change to them.
	CoveredPaths() ([]string, error)
	WatchCovers(changed func(paths []string)) (stop func())
	// KeepBusy makes an attempt to unmount fail until release is called.
	KeepBusy() (release func(), err error)
}
