package socket

import (
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Set says on which of its connections something has arrived. While it is muted, that wakes no thread.
// Each member has a value of type T. It is safe for concurrent use.
type Set[T any] struct {
	onNews    func()
	listening sync.WaitGroup

	mu       sync.Mutex
	epoll    int   // has all members
	gate     *gate // nil until the first member comes
	members  map[int32]entry[T]
	closed   []T // since the last poll
	events   []unix.EpollEvent
	isMuted  bool
	isClosed bool
}

type entry[T any] struct {
	*Member
	value T
}

// NewSet returns one that calls onNews when there may be something to Poll. That must not block, nor use a member.
func NewSet[T any](onNews func()) *Set[T] {
	return &Set[T]{onNews: onNews, members: map[int32]entry[T]{}}
}

// Add makes a member of a connection that came from Direct, perhaps inside wrappers that have a NetConn method.
// It returns nil, and leaves the connection as it was, if it cannot. Nothing may read or write meanwhile.
// The caller must try to read once, whatever Poll says.
func (s *Set[T]) Add(c net.Conn, value T) *Member {
	d := find(c)
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	fd := -1
	d.raw.Control(func(old uintptr) { fd, _ = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	if fd < 0 {
		return nil
	}
	m := &Member{fd: fd, deadlines: d.deadlines, leave: func() { s.remove(fd) }}
	m.hasNews.Store(true)
	if !s.add(entry[T]{m, value}) {
		syscall.Close(fd)
		return nil
	}
	d.member = m
	d.Conn.Close() // the only way out of Go's poller
	return m
}

func (s *Set[T]) add(e entry[T]) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed || s.gate == nil && !s.open() || watch(s.epoll, e.fd, true) != nil {
		return false
	}
	e.gate = s.gate
	s.members[int32(e.fd)] = e
	return true
}

func (s *Set[T]) open() bool {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return false
	}
	g := newGate()
	if g == nil {
		syscall.Close(epoll)
		return false
	}
	s.epoll, s.gate = epoll, g
	s.events = make([]unix.EpollEvent, 256)
	g.watch(epoll, !s.isMuted)
	s.listening.Go(func() { g.listen(s.onNews) })
	return true
}

// remove is news too, since the member's reader must learn that it has been closed.
func (s *Set[T]) remove(fd int) {
	s.mu.Lock()
	s.closed = append(s.closed, s.members[int32(fd)].value)
	delete(s.members, int32(fd))
	s.mu.Unlock()
	s.onNews()
}

// Poll appends the values of the members that have had news since the last call. Each must then be read until ErrEmpty.
func (s *Set[T]) Poll(ready []T) []T {
	s.mu.Lock()
	defer s.mu.Unlock()
	ready, s.closed = append(ready, s.closed...), nil
	for n := len(s.events); n == len(s.events) && s.gate != nil && !s.isClosed; {
		n = poll(s.epoll, s.events)
		for _, event := range s.events[:n] {
			e, ok := s.members[event.Fd]
			if !ok {
				continue
			}
			if event.Events&^unix.EPOLLIN != 0 {
				e.hasEnded.Store(true)
			}
			e.hasNews.Store(true)
			ready = append(ready, e.value)
		}
	}
	return ready
}

// Mute stops the calls of onNews, but for urgent members, or with false starts them again.
func (s *Set[T]) Mute(isMuted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gate != nil && s.isMuted != isMuted && !s.isClosed {
		s.gate.watch(s.epoll, !isMuted)
	}
	s.isMuted = isMuted
}

// Close ends the news. It does not close the members.
func (s *Set[T]) Close() {
	s.mu.Lock()
	if s.gate != nil && !s.isClosed {
		syscall.Close(s.epoll)
		defer s.listening.Wait()
		defer s.gate.file.Close()
	}
	s.isClosed = true
	s.mu.Unlock()
}

// A gate is an epoll instance inside Go's poller. So whatever it watches wakes a thread.
type gate struct {
	file *os.File
	raw  syscall.RawConn
}

func newGate() *gate {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	syscall.SetNonblock(fd, true) // or the poller would not take it
	g := &gate{file: os.NewFile(uintptr(fd), "gate")}
	if g.raw, err = g.file.SyscallConn(); err != nil || g.file.SetDeadline(time.Time{}) != nil {
		g.file.Close()
		return nil
	}
	return g
}

func (g *gate) watch(fd int, on bool) {
	g.raw.Control(func(epoll uintptr) { watch(int(epoll), fd, on) })
}

// listen returns when the gate is closed.
func (g *gate) listen(onNews func()) {
	g.raw.Read(func(uintptr) bool {
		onNews()
		return false
	})
}

func watch(epoll, fd int, on bool) error {
	if !on {
		return unix.EpollCtl(epoll, unix.EPOLL_CTL_DEL, fd, nil)
	}
	return unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

// poll never blocks, so the scheduler need not know of it.
func poll(epoll int, events []unix.EpollEvent) int {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
