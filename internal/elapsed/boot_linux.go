package elapsed

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now returns the time since some fixed moment, by a clock that goes on while the
// machine sleeps.
func Now() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err) // every kernel that Go supports has this clock
	}
	return time.Duration(now.Nano())
}
