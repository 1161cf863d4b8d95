package load

import (
	"syscall"
	"time"
)

// nap sleeps in the kernel. It may return early.
func nap(d time.Duration) {
	t := syscall.NsecToTimespec(int64(d))
	syscall.Nanosleep(&t, nil)
}
