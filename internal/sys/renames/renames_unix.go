//go:build linux || darwin

package renames

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func noReplace(root *os.Root, from, to string) error { return rename(root, from, to, flagNoReplace) }

func exchange(root *os.Root, from, to string) error { return rename(root, from, to, flagExchange) }

func rename(root *os.Root, from, to string, flag uint32) error {
	fromDir, err := root.OpenFile(filepath.Dir(from), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer fromDir.Close()
	toDir, err := root.OpenFile(filepath.Dir(to), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer toDir.Close()
	err = unix.EINTR
	for err == unix.EINTR {
		err = renameAt(int(fromDir.Fd()), filepath.Base(from), int(toDir.Fd()), filepath.Base(to), flag)
	}
	if err == unix.EINVAL { // as a disk answers that knows no flags
		return errors.ErrUnsupported
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}
