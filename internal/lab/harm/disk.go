// Package harm has the faults of disks and processes that the campaign, the recorders and some tests inflict.
// It judges nothing, and imports nothing else of this project, so the recorders stay independent of what they check.
package harm

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// From linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze    = 0xc0045877
	ioctlThaw      = 0xc0045878
	ioctlShutdown  = 0x8004587d
	flushNoJournal = 2
)

// A Disk is a real ext4 file system in a sparse file, which can fill up, hang or lose power. It takes root.
type Disk struct {
	image, dir string
	size       int64
}

// NewDisk makes one in the file image, with further options for mkfs.ext4, and mounts it at dir.
func NewDisk(image, dir string, size int64, options ...string) (*Disk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := Run("mkfs.ext4", append(options, "-q", image, fmt.Sprint(size>>10, "k"))...); err != nil {
		return nil, err
	}
	d := &Disk{image, dir, size}
	return d, d.Mount()
}

// Mount mounts a disk again, after Unmount.
func (d *Disk) Mount() error { return Run("mount", "-o", "loop,noinit_itable", d.image, d.dir) }

// Unmount allows time for a killed process to close its files.
func (d *Disk) Unmount() error {
	err := unix.Unmount(d.dir, 0)
	for began := time.Now(); err == unix.EBUSY && time.Since(began) < time.Minute; err = unix.Unmount(d.dir, 0) {
		time.Sleep(10 * time.Millisecond)
	}
	return os.NewSyscallError("unmount "+d.dir, err)
}

// Halt drops all that was not synced, as ext4's own crash tests do. The disk takes nothing more until it is mounted again.
func (d *Disk) Halt() error { return d.tell(ioctlShutdown, flushNoJournal) }

// LosePower halts the disk and mounts it again. Nothing may be using it.
func (d *Disk) LosePower() error {
	if err := errors.Join(d.Halt(), d.Unmount()); err != nil {
		return err
	}
	return d.Mount()
}

// Freeze has every write wait until Thaw.
func (d *Disk) Freeze() error { return d.tell(ioctlFreeze, 0) }

// Thaw ends a Freeze.
func (d *Disk) Thaw() error { return d.tell(ioctlThaw, 0) }

// tell sends a request to the disk, and never to the file system beneath it.
func (d *Disk) tell(request uint, argument int) error {
	root, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	var own, beneath syscall.Stat_t
	if err := errors.Join(syscall.Fstat(int(root.Fd()), &own), syscall.Stat(filepath.Dir(d.dir), &beneath)); err != nil {
		return err
	}
	if own.Dev == beneath.Dev {
		return fmt.Errorf("no disk is mounted at %s", d.dir)
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), request, argument)
}

// Fill takes all the free space but for some bytes, until Free.
func (d *Disk) Fill(leave int64) error {
	if leave == 0 { // ask for too much, and keep what that got
		Run("fallocate", "-l", fmt.Sprint(d.size), d.filler())
		_, err := os.Stat(d.filler())
		return err
	}
	var s unix.Statfs_t
	if err := unix.Statfs(d.dir, &s); err != nil {
		return err
	}
	return Run("fallocate", "-l", fmt.Sprint(int64(s.Bavail)*int64(s.Bsize)-leave), d.filler())
}

// Free ends a Fill.
func (d *Disk) Free() error { return errors.Join(os.Remove(d.filler()), Flush(d.dir)) }

func (d *Disk) filler() string { return filepath.Join(d.dir, "filler") }

// Flush syncs the whole file system that holds a folder.
func Flush(dir string) error { return Run("sync", "-f", dir) }

// Empty wipes a folder. It leaves the folder itself, which may be a mount.
func Empty(dir string) error {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if err := os.RemoveAll(filepath.Join(dir, e.Name())); err != nil {
			return err
		}
	}
	return nil
}

// Run runs a program. If that fails, the error has its output.
func Run(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, out)
	}
	return nil
}
