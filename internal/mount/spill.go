//go:build linux

package mount

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A spillFile holds the bytes of a large draft, and is not synced. If the kernel fails to write
// some of its pages and then drops them, it reads them as zeros, and tells only those who ask.
type spillFile struct {
	*os.File
	// await waits for the kernel's writes of a range, and reports once if any write has failed.
	await func(fd int, offset, size int64) error

	mu     sync.Mutex
	failed error
}

func newSpillFile(file *os.File) *spillFile {
	s := &spillFile{File: file, await: awaitWrites}
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil || system.Type == unix.OVERLAYFS_SUPER_MAGIC {
		s.await = syncData // An overlay does not pass the cheaper call on.
	}
	return s
}

func awaitWrites(fd int, offset, size int64) error {
	err := unix.SyncFileRange(fd, offset, size, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
	if err == unix.ENOSYS || err == unix.EPERM { // as in some sandboxes
		return unix.Fdatasync(fd)
	}
	return err
}

func syncData(fd int, _, _ int64) error { return unix.Fdatasync(fd) }

// ReadAt fails for good once the kernel has failed to write any part of the file.
func (s *spillFile) ReadAt(p []byte, off int64) (int, error) {
	n, err := s.File.ReadAt(p, off)
	if failed := s.check(off, int64(len(p))); failed != nil {
		return 0, failed
	}
	return n, err
}

func (s *spillFile) check(offset, size int64) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	err = raw.Control(func(fd uintptr) {
		if err := s.await(int(fd), offset, size); err != nil {
			s.failed = fmt.Errorf("the home's disk failed to keep what was written: %w", err)
		}
	})
	if err != nil {
		return err
	}
	return s.failed
}
