package punctual

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An alarm is a kernel timer that Go's network poller watches. Nobody reads it:
// it only ends the runtime's sleep, which then finds its own timer due. If there
// is no file to spare, that timer is merely late.
type alarm struct{ file *os.File }

func newAlarm() alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return alarm{}
	}
	return alarm{os.NewFile(uintptr(fd), "alarm")}
}

func (a alarm) set(wait time.Duration) {
	if raw, err := a.file.SyscallConn(); err == nil && wait > 0 {
		raw.Control(func(fd uintptr) {
			unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
		})
	}
}

func (a alarm) close() { a.file.Close() }
