package punctual

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A waker is a kernel timer that Go's network poller watches. Nobody reads it:
// it only ends the runtime's sleep, which then finds its own timer due. If there
// is no file to spare, that timer is merely late.
type waker struct{ file *os.File }

func newWaker() waker {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return waker{}
	}
	return waker{os.NewFile(uintptr(fd), "waker")}
}

func (a waker) set(wait time.Duration) {
	if raw, err := a.file.SyscallConn(); err == nil && wait > 0 {
		raw.Control(func(fd uintptr) {
			unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
		})
	}
}

func (a waker) close() { a.file.Close() }
