//go:build linux

// Package kernel is the mount's side of Linux: it mounts, and carries requests
// between /dev/fuse and go-fuse. It knows nothing of Forkguard.
package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// attach mounts on dir and returns the descriptor that requests come from.
func attach(dir, name string, options []string) (int, error) {
	if os.Geteuid() == 0 {
		fd, err := attachAsRoot(dir, name, options)
		if !errors.Is(err, unix.EPERM) {
			return fd, err
		}
	}
	return attachWithHelper(dir, append(options, "fsname="+name, "subtype="+name))
}

func attachAsRoot(dir, name string, options []string) (int, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("/dev/fuse: %w", err)
	}
	data := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=%d,%s", fd, os.Getegid(), strings.Join(options, ","))
	if err = unix.Mount(name, dir, "fuse."+name, unix.MS_NOSUID|unix.MS_NODEV, data); err != nil {
		unix.Close(fd)
	}
	return fd, err
}

// attachWithHelper has fusermount3 mount, and send the descriptor back.
func attachWithHelper(dir string, options []string) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	defer theirs.Close()
	helper := exec.Command("fusermount3", "-o", strings.Join(options, ","), "--", dir)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	if out, err := helper.CombinedOutput(); errors.Is(err, exec.ErrNotFound) {
		return 0, errors.New("fusermount3 is missing: install the package fuse3")
	} else if err != nil {
		return 0, fmt.Errorf("%w: %s", err, bytes.TrimSpace(out))
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return 0, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:n]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, errors.New("fusermount3 sent no descriptor")
}

// deviceOf returns the number of the file system that dir shows, without a request to it.
func deviceOf(dir string) (uint64, error) { return deviceAt(unix.AT_FDCWD, dir) }

func deviceAt(fd int, path string) (uint64, error) {
	var st unix.Statx_t
	err := unix.Statx(fd, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, 0, &st)
	return unix.Mkdev(st.Dev_major, st.Dev_minor), err
}

// Detach takes a mount out of sight at once. The kernel lets go of it when its
// last file is closed.
func Detach(dir string) error {
	if unix.Unmount(dir, unix.MNT_DETACH) == nil {
		return nil
	}
	if out, err := exec.Command("fusermount3", "-u", "-z", "--", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", dir, err, bytes.TrimSpace(out))
	}
	return nil
}

// DetachDead detaches every mount on dir whose process has been killed.
func DetachDead(dir string) error {
	for {
		if dead, err := proc.IsOnDeadMount(dir); !dead {
			return err
		}
		if err := Detach(dir); err != nil {
			return err
		}
	}
}
