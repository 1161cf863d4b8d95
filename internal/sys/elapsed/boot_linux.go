package elapsed

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func sinceBoot() time.Duration {
	var now unix.Timespec
	// unix.ClockGettime would tell the scheduler that it may block, which wakes a thread.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); err != 0 {
		panic(err) // every kernel that Go supports has this clock
	}
	return time.Duration(now.Nano())
}
