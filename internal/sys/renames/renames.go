// Package renames moves files inside a folder in ways that destroy nothing, whatever other programs do there meanwhile.
package renames

import (
	"errors"
	"io/fs"
	"os"
	"sync"
)

// looking keeps this process from finding two names free that the disk takes for one, and moving an entry to each.
var looking sync.Mutex

// NoReplace moves an entry. It fails with fs.ErrExist if the disk takes to for a name that it has.
func NoReplace(root *os.Root, from, to string) error {
	err := noReplace(root, from, to)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	// NFS and many FUSE disks cannot do it in one call.
	if err = root.Link(from, to); err == nil {
		return root.Remove(from)
	}
	// Where there are no links either, a file that another program makes between these two calls is replaced.
	looking.Lock()
	defer looking.Unlock()
	if _, err := root.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		if err == nil {
			err = &os.LinkError{Op: "rename", Old: from, New: to, Err: fs.ErrExist}
		}
		return err
	}
	return root.Rename(from, to)
}

// Replace moves from to the name to, and keeps what was there, under the name from or spare. If the
// disk can swap two names, to is never missing. Otherwise it can be after an error.
func Replace(root *os.Root, from, to, spare string) error {
	err := exchange(root, from, to)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if err := root.Rename(to, spare); err != nil {
		return err
	}
	return NoReplace(root, from, to)
}
