package bench

import (
	"os"
	"syscall"
)

const ramDisk = "/dev/shm"

func inMemory(dir string) bool {
	const tmpfs = 0x01021994 // on Linux
	var fs syscall.Statfs_t
	return syscall.Statfs(dir, &fs) == nil && int64(fs.Type) == tmpfs
}

// diskDir returns a place for temporary files where a sync costs what it should.
func diskDir() string {
	if _, err := os.Stat("/var/tmp"); err == nil && inMemory(os.TempDir()) {
		return "/var/tmp"
	}
	return os.TempDir()
}

// makeHomes returns a new folder, on the RAM disk if that has room.
func makeHomes() (dir string, onRAMDisk bool, err error) {
	const room = 2 << 30
	var fs syscall.Statfs_t
	if syscall.Statfs(ramDisk, &fs) == nil && uint64(fs.Bavail)*uint64(fs.Bsize) >= room {
		dir, _ = os.MkdirTemp(ramDisk, "forkguard-homes-")
	}
	if dir == "" {
		dir, err = os.MkdirTemp("", "forkguard-homes-")
	}
	return dir, inMemory(dir), err
}
