//go:build unix

package backup

import (
	"os"
	"syscall"
)

// lockForReading takes the kind of lock that Pebble does.
func lockForReading(f *os.File) error {
	return syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK})
}
