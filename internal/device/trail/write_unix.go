//go:build unix

package trail

import (
	"io"
	"syscall"
)

// writeFileAt runs for most replies, so it makes no new os.File, which takes five more system calls.
func writeFileAt(path string, data []byte, offset int64) error {
	fd, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(fd)
	written, err := syscall.Pwrite(fd, data, offset)
	if err == nil && written < len(data) {
		return io.ErrShortWrite
	}
	return err
}
