//go:build linux

// Package loopdisk gives a test a small disk of its own, which can fill up or lose power.
package loopdisk

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// New mounts a new ext4 file system. losePower drops all that was not synced.
func New(t *testing.T) (dir string, losePower func() error) {
	dir = t.TempDir()
	d, err := harm.NewDisk(filepath.Join(t.TempDir(), "image"), dir, 16<<20)
	if err != nil {
		skip.Loudly(t, "power cuts", "that takes the right to mount")
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return dir, d.LosePower
}
