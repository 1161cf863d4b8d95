package renames

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

func exchange(*os.Root, string, string) error { return errors.ErrUnsupported }

func longPath(root *os.Root, name string) (*uint16, error) {
	if _, err := root.Stat(filepath.Dir(name)); err != nil { // which fails if the way leads out of root
		return nil, err
	}
	path, err := filepath.Abs(filepath.Join(root.Name(), name))
	if err != nil {
		return nil, err
	}
	if len(filepath.VolumeName(path)) == len("C:") {
		path = `\\?\` + path // which lifts the limit of 260 characters
	}
	return windows.UTF16PtrFromString(path)
}

func noReplace(root *os.Root, from, to string) error {
	old, err := longPath(root, from)
	if err != nil {
		return err
	}
	fresh, err := longPath(root, to)
	if err != nil {
		return err
	}
	if err := windows.MoveFileEx(old, fresh, windows.MOVEFILE_WRITE_THROUGH); err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}
