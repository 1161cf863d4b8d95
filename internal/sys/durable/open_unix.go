//go:build unix

package durable

import (
	"os"
	"syscall"
)

// errNotOffered is what a disk says that cannot sync a folder.
const errNotOffered = syscall.EINVAL

func create(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

func openDir(path string) (*os.File, error) { return os.Open(path) }

// openIn does not wait for a FIFO that has taken the name.
func openIn(root *os.Root, name string) (*os.File, error) {
	return root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// renameOpen returns a file that is open under the new name, at its end.
func renameOpen(f *os.File, to string) (*os.File, error) { return f, Rename(f.Name(), to) }
