//go:build race

package socket

import "syscall"

// The race detector learns only from package syscall that a message orders its sender and its receiver.

func read(fd int, b []byte) (int, error) {
	n, err := syscall.Read(fd, b)
	return max(n, 0), err
}

func write(fd int, b []byte) (int, error) {
	n, err := syscall.Write(fd, b)
	return max(n, 0), err
}
