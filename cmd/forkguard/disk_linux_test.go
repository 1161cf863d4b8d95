package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// smallDisk mounts a disk of 100 MB as the folder name.
func (s shell) smallDisk(name string) {
	dir := filepath.Join(s.dir, name)
	os.MkdirAll(dir, 0o700)
	if err := syscall.Mount("small", dir, "tmpfs", 0, "size=100m"); err != nil {
		skip.Loudly(s, "full disks", "that takes the right to mount")
	}
	s.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
}

func TestFullDiskOfAClient(t *testing.T) {
	s := newShell(t)
	s.smallDisk("c/users")
	s.ok("forkguard dev up c --nodes 1; echo kept | alice put - /f; ! cat /dev/zero >c/users/fill")
	s.exits(1, "head -c 60000 /dev/urandom | alice put - /f", "no space left on device")
	s.prints("rm c/users/fill; alice cat /f; echo more | alice put - /g; bob cat /g", "kept\nmore\n")
}

func TestFullDiskOfAServer(t *testing.T) {
	s := newShell(t)
	s.smallDisk("c/nodes/0/data")
	s.ok("forkguard dev up c --nodes 1; echo kept | alice put - /f")
	s.exits(1, "alice put <(head -c 200000000 /dev/urandom) /big", "full")
	s.prints("bob cat /f", "kept\n")

	// Something else takes the reserve too, for longer than a checkpoint can wait.
	s.ok(`! cat /dev/zero >c/nodes/0/data/fill
		for i in 1 2 3; do head -c 60000 /dev/urandom | alice --timeout 1s put - /lost || sleep 1; done`)
	s.prints("rm c/nodes/0/data/fill; bob cat /f; alice cat /f; alice note | bob compare -", "kept\nkept\nconsistent\n")
}
