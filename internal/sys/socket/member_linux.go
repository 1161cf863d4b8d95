package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Member is a connection in a Set, until it is closed. Go's poller no longer knows its descriptor.
// A read or a write that must wait does so on a copy of that, which it gives to the poller meanwhile.
type Member struct {
	gate  *gate
	leave func()

	hasNews    atomic.Bool // something may have arrived since a read last took all
	hasEnded   atomic.Bool // of which there is news only once
	neverWaits bool        // belongs to the reader

	mu        sync.Mutex // held during each system call, so that the number of a closed descriptor is never used
	fd        int        // or -1
	isUrgent  bool
	deadlines [2]time.Time
	waiters   [2]*os.File
}

// SetWaits says whether reads wait, as they do at first, or give ErrEmpty. Only the reader may call it.
func (m *Member) SetWaits(waits bool) { m.neverWaits = !waits }

// SetUrgent says whether the member is heard while its set is muted.
func (m *Member) SetUrgent(isUrgent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fd >= 0 && m.isUrgent != isUrgent {
		m.isUrgent = isUrgent
		m.gate.watch(m.fd, isUrgent)
	}
}

func (m *Member) read(b []byte) (int, error) {
	if m.neverWaits && !m.hasNews.Swap(false) && !m.hasEnded.Load() {
		return 0, ErrEmpty
	}
	n, err := m.try(reading, read, b)
	if err == syscall.EAGAIN {
		if m.neverWaits {
			return 0, ErrEmpty
		}
		n, err = m.await(reading, (*os.File).Read, b)
	}
	if n == len(b) {
		m.hasNews.Store(true)
	}
	return n, err
}

func (m *Member) write(b []byte) (int, error) {
	n, err := m.try(writing, write, b)
	if n == len(b) || err != nil && err != syscall.EAGAIN {
		return n, err
	}
	more, err := m.await(writing, (*os.File).Write, b[n:])
	return n + more, err
}

func (m *Member) try(way int, call func(int, []byte) (int, error), b []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fd < 0 {
		return 0, net.ErrClosed
	}
	if deadline := m.deadlines[way]; !deadline.IsZero() && time.Until(deadline) <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return call(m.fd, b)
}

func (m *Member) await(way int, call func(*os.File, []byte) (int, error), b []byte) (int, error) {
	waiter, err := m.newWaiter(way)
	if err != nil {
		return 0, err
	}
	defer waiter.Close()
	n, err := call(waiter, b)
	if errors.Is(err, os.ErrClosed) {
		err = net.ErrClosed
	} else if failed, ok := err.(*os.PathError); ok {
		err = failed.Err
	}
	return n, err
}

func (m *Member) newWaiter(way int) (*os.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fd < 0 {
		return nil, net.ErrClosed
	}
	fd, err := unix.FcntlInt(uintptr(m.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	m.waiters[way] = os.NewFile(uintptr(fd), "socket")
	return m.waiters[way], m.waiters[way].SetDeadline(m.deadlines[way])
}

func (m *Member) setDeadline(way int, t time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.deadlines[way] = t
	m.waiters[way].SetDeadline(t) // which fails if it is nil or closed
}

func (m *Member) close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	fd := m.fd
	if fd < 0 {
		return net.ErrClosed
	}
	m.fd = -1
	m.hasEnded.Store(true)
	m.leave()
	for _, waiter := range m.waiters {
		waiter.Close()
	}
	return syscall.Close(fd)
}
