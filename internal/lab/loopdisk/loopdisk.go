//go:build linux

// Package loopdisk gives a test a small disk of its own, which can fill up or lose power.
package loopdisk

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// New mounts a new ext4 file system. losePower drops all that was not synced.
func New(t *testing.T) (dir string, losePower func() error) {
	dir = t.TempDir()
	image := filepath.Join(t.TempDir(), "image")
	attach := func() error { return exec.Command("mount", "-o", "loop", image, dir).Run() }
	if err := errors.Join(exec.Command("mkfs.ext4", "-q", image, "16M").Run(), attach()); err != nil {
		skip.Loudly(t, "power cuts", "that takes the right to mount")
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return dir, func() error {
		const shutDown, noLogFlush = 0x8004587d, 2
		root, err := os.Open(dir)
		if err != nil {
			return err
		}
		err = unix.IoctlSetPointerInt(int(root.Fd()), shutDown, noLogFlush)
		return errors.Join(err, root.Close(), unix.Unmount(dir, 0), attach())
	}
}
