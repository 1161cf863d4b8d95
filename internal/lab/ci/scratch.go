//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// diskCount is large enough that a job which writes much holds up few others.
const diskCount = 8

// A scratch holds the jobs' files. If the machine has the memory, they stay off its disk,
// where one job's writes would hold up every other's syncs for longer than a lease lasts.
type scratch struct {
	work   string   // for programs and logs
	memory bool     // whether work is in memory
	disks  []string // ext4 file systems in memory
	turn   int
}

func newScratch(canMount bool) (s *scratch, err error) {
	s = &scratch{memory: memoryHasRoom()}
	parent := os.TempDir()
	if s.memory {
		parent = "/dev/shm"
	}
	if s.work, err = os.MkdirTemp(parent, ""); err != nil {
		return nil, err
	}
	for i := 0; s.memory && canMount && i < diskCount; i++ {
		if err := s.addDisk(); err != nil {
			fmt.Println("no disk in memory:", err)
			break
		}
	}
	return s, os.Chmod(s.work, os.ModeSticky|0o777) // some tests run as another user
}

// memoryHasRoom reports whether /dev/shm is large, runs programs and takes Ceph's direct writes.
func memoryHasRoom() bool {
	var fs unix.Statfs_t
	if unix.Statfs("/dev/shm", &fs) != nil || fs.Flags&unix.ST_NOEXEC != 0 || fs.Bavail*uint64(fs.Bsize) < 48<<30 {
		return false
	}
	probe, err := unix.Open("/dev/shm", unix.O_TMPFILE|unix.O_WRONLY|unix.O_DIRECT, 0o600)
	return err == nil && unix.Close(probe) == nil
}

func (s *scratch) addDisk() error {
	dir, err := os.MkdirTemp("", "")
	if err != nil {
		return err
	}
	image := filepath.Join(s.work, "disk")
	defer os.Remove(image) // Its memory is then free once it is unmounted.
	const script = `mkfs.ext4 -q -N 1000000 -J size=64 -E lazy_itable_init "$0" 64G && mount -o loop,discard,noinit_itable "$0" "$1" && chmod 1777 "$1"`
	if output, err := exec.Command("sh", "-c", script, image, dir).CombinedOutput(); err != nil {
		os.Remove(dir)
		return fmt.Errorf("%w: %s", err, output)
	}
	s.disks = append(s.disks, dir)
	return nil
}

// A place is where a job's temporary files go.
type place int

const (
	inMemory place = iota // the cheapest
	onDisk                // where a sync takes time, and the number of a removed file is used again
)

// folder returns a TMPDIR for the next job.
func (s *scratch) folder(p place) string {
	switch {
	case p == inMemory && s.memory:
		return s.work
	case len(s.disks) > 0:
		s.turn++
		return s.disks[s.turn%len(s.disks)]
	default:
		return os.TempDir()
	}
}

func (s *scratch) close() {
	for _, dir := range s.disks {
		unix.Unmount(dir, unix.MNT_DETACH)
		os.Remove(dir)
	}
	os.RemoveAll(s.work)
}
