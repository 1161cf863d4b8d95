package bench

import (
	"fmt"
	"os"
	"syscall"
)

const ramDisk = "/dev/shm"

func inMemory(dir string) bool {
	const tmpfs = 0x01021994 // on Linux
	var fs syscall.Statfs_t
	return syscall.Statfs(dir, &fs) == nil && int64(fs.Type) == tmpfs
}

// checkFileLimit fails early if the clients cannot each have a lock, a journal
// and a socket open. Go has already raised the soft limit to the hard one.
func checkFileLimit(users int) error {
	var limit syscall.Rlimit
	if need := 3*users + 200; syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && uint64(limit.Cur) < uint64(need) {
		return fmt.Errorf("%d users need %d open files or more, and the limit is %d: raise it with ulimit -n, or split them with --share", users, need, limit.Cur)
	}
	return nil
}

// diskDir returns a place for temporary files where a sync costs what it should.
func diskDir() string {
	if _, err := os.Stat("/var/tmp"); err == nil && inMemory(os.TempDir()) {
		return "/var/tmp"
	}
	return os.TempDir()
}

// makeHomes returns a new folder, on the RAM disk if that has room.
func makeHomes() (dir string, err error) {
	const room = 2 << 30
	var fs syscall.Statfs_t
	if syscall.Statfs(ramDisk, &fs) == nil && uint64(fs.Bavail)*uint64(fs.Bsize) >= room {
		dir, _ = os.MkdirTemp(ramDisk, "forkguard-homes-")
	}
	if dir == "" {
		dir, err = os.MkdirTemp("", "forkguard-homes-")
	}
	return dir, err
}
