// Package unnamed writes many files that get their names only once they are whole and on the disk.
// Neither a kill nor a loss of power leaves any part of one behind, and one flush of the disk serves them all.
//
// Only Linux offers that, and it is used only on local disks. journal/fetching-a-tree.md has the numbers.
package unnamed

import "os"

// A Dir is a folder in which such files can be made. It is safe for concurrent use.
type Dir struct {
	file   *os.File
	device uint64
}

// Close leaves the files open that were made in d.
func (d *Dir) Close() error { return d.file.Close() }

// A File vanishes when it is closed, unless it has been given a name.
type File struct {
	*os.File
	dir *Dir
}
