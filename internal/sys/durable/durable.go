// Package durable changes files so that a crash leaves the old or the new.
package durable

import (
	"cmp"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path with one that only its owner can read.
func WriteFile(path string, data []byte) error {
	f, err := Replace(path, data)
	if err != nil {
		return err
	}
	return f.Close()
}

// Replace is WriteFile that leaves the file open, at its end.
func Replace(path string, data []byte) (*os.File, error) {
	return ReplaceWith(path, func(string) []byte { return data })
}

// ReplaceWith is Replace for contents that depend on the new file itself. That
// exists, under another name, when contents is called.
func ReplaceWith(path string, contents func(newFile string) []byte) (*os.File, error) {
	f, err := create(path + ".new")
	if err != nil {
		return nil, err
	}
	if _, err = f.Write(contents(f.Name())); err == nil {
		err = f.Sync()
	}
	if err == nil {
		f, err = renameOpen(f, path)
	}
	if err != nil {
		f.Close()
		os.Remove(path + ".new")
		return nil, err
	}
	return f, nil
}

// Rename moves a file or a folder within its folder.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// SyncDir makes the names in a folder outlive a crash.
func SyncDir(path string) error {
	dir, err := openDir(path)
	if err != nil {
		return err
	}
	return cmp.Or(dir.Sync(), dir.Close())
}

// SyncDirIn is SyncDir for a folder of the user's, whose disk may not offer that.
func SyncDirIn(root *os.Root, name string) error {
	dir, err := openIn(root, name)
	if err != nil {
		return err
	}
	return syncAndClose(dir)
}
