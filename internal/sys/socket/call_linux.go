//go:build !race

package socket

import (
	"syscall"
	"unsafe"
)

// These never block, so the scheduler need not know of them.

func read(fd int, b []byte) (int, error)  { return call(syscall.SYS_READ, fd, b) }
func write(fd int, b []byte) (int, error) { return call(syscall.SYS_WRITE, fd, b) }

func call(number uintptr, fd int, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(number, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
