//go:build linux

package kernel

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Linux gives an orphan a new parent, and keeps no record of the old one. But it tells a
// listener of every fork, through its process events connector (linux/cn_proc.h).

const (
	processEvents = 1 // the connector's index, its value and its multicast group
	opListen      = 1
	opIgnore      = 2

	eventAck  = 0
	eventFork = 1

	// eventRoom is for the events of a time in which this process does not run.
	eventRoom = 8 << 20
	// eventPause lets events gather, so that a busy machine does not wake the listener for each.
	eventPause = 20 * time.Millisecond
	// spareBirths keeps a small genealogy from being swept often.
	spareBirths = 1024
)

type connectorHeader struct {
	Netlink                 unix.NlMsghdr
	Index, Value, Seq, Echo uint32
	Length, Flags           uint16
}

type processEvent struct {
	Header    connectorHeader
	What, CPU uint32
	Time      uint64
	Data      [4]uint32
}

// A Process names one for ever, which its ID does not. No process is 0.
type Process uint64

// A Genealogy knows the ancestors that processes were born with. A nil one knows nothing.
type Genealogy struct {
	socket syscall.RawConn

	mu      sync.Mutex
	last    Process
	births  map[uint32]*birth // of the living processes, and of some that have ended
	gaps    int               // how often Linux has dropped events
	sweepAt int               // so many births are due for a sweep
}

// A birth is what is known of one process.
type birth struct {
	line []Process     // it, followed by its ancestors
	seen time.Duration // a time of the monotonic clock at which it existed
	gaps int           // that it is known to have outlived
}

// WatchForks keeps a genealogy until ctx ends. It returns nil where Linux tells of no forks:
// in a container, and before Linux 6.6 to anybody but root.
func WatchForks(ctx context.Context) *Genealogy {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_CONNECTOR)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), "process events")
	socket, err := file.SyscallConn()
	if err != nil || !subscribe(fd) {
		file.Close()
		return nil
	}
	context.AfterFunc(ctx, func() {
		_ = request(fd, opIgnore, 0) // Otherwise Linux only goes on making events for nobody.
		file.Close()
	})
	g := &Genealogy{socket: socket, births: map[uint32]*birth{}}
	go g.listen()
	return g
}

// subscribe reports whether Linux has agreed to send events, which it says before the request returns.
func subscribe(fd int) bool {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, eventRoom) != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, eventRoom) // as far as this user may
	}
	echo := rand.Uint32()
	if unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: processEvents}) != nil || request(fd, opListen, echo) != nil {
		return false
	}
	for {
		event, err := nextEvent(fd)
		if err != nil && err != unix.ENOBUFS {
			return false
		}
		if event.What == eventAck && event.Header.Echo == echo+1 {
			return event.Data[0] == 0
		}
	}
}

func request(fd int, op, echo uint32) error {
	message := struct {
		connectorHeader
		Op uint32
	}{connectorHeader{Index: processEvents, Value: processEvents, Echo: echo, Length: 4}, op}
	message.Netlink = unix.NlMsghdr{Len: uint32(binary.Size(message)), Type: unix.NLMSG_DONE}
	bytes, _ := binary.Append(nil, binary.NativeEndian, message) // It has a fixed size.
	_, err := unix.Write(fd, bytes)
	return err
}

// nextEvent returns an event that is waiting. It fails with EAGAIN if there is none, and with
// ENOBUFS if some were dropped, which are later than those that are still waiting.
func nextEvent(fd int) (event processEvent, err error) {
	var buffer [128]byte
	if _, err := unix.Read(fd, buffer[:]); err != nil {
		return event, err
	}
	_, err = binary.Decode(buffer[:], binary.NativeEndian, &event)
	return event, err
}

// listen takes in events until the socket is closed.
func (g *Genealogy) listen() {
	takeIn := func(fd uintptr) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		found := g.catchUp(fd)
		if len(g.births) >= g.sweepAt {
			g.sweep(fd)
		}
		return found
	}
	for g.socket.Read(takeIn) == nil {
		time.Sleep(eventPause)
	}
}

// catchUp takes in the events that are waiting, and reports whether there were any. The caller holds mu.
func (g *Genealogy) catchUp(fd uintptr) (found bool) {
	var gaps int
	for ; ; found = true {
		event, err := nextEvent(int(fd))
		// A thread whose ID is that of its process is the first one.
		switch ids := event.Data; {
		case err == unix.ENOBUFS:
			gaps++
		case err != nil:
			g.gaps += gaps
			return found
		case event.What == eventFork && ids[2] == ids[3]:
			g.add(ids[3], g.lineOf(ids[1]), time.Duration(event.Time))
		}
	}
}

// sweep forgets the processes that have ended. Events do not tell that: they may be
// dropped, and a process can outlive its first thread. The caller holds mu.
func (g *Genealogy) sweep(fd uintptr) {
	ended := maps.Clone(g.births)
	maps.DeleteFunc(ended, func(id uint32, _ *birth) bool { return !Thread(id).HasEnded() })
	g.catchUp(fd) // Their last children need them still.
	maps.DeleteFunc(g.births, func(id uint32, b *birth) bool { return ended[id] == b })
	g.sweepAt = 2*len(g.births) + spareBirths
}

// add records a process that existed at a time. The caller holds mu.
func (g *Genealogy) add(id uint32, ancestors []Process, seen time.Duration) {
	g.last++
	line := slices.Concat([]Process{g.last}, ancestors[:min(len(ancestors), maxLineage)])
	g.births[id] = &birth{line: line, seen: seen, gaps: g.gaps}
}

// knows reports whether the process with an ID has a record. While events were
// dropped, the ID may have gone to another process. The caller holds mu.
func (g *Genealogy) knows(id uint32) bool {
	b := g.births[id]
	if b == nil {
		return false
	}
	if b.gaps < g.gaps && Thread(id).startedAfter(b.seen) {
		delete(g.births, id)
		return false
	}
	b.gaps = g.gaps
	return true
}

// lineOf returns a process and its ancestors. Of one whose birth was not seen, those are
// the ones that it has now. The caller holds mu.
func (g *Genealogy) lineOf(id uint32) []Process {
	if g.knows(id) {
		return g.births[id].line
	}
	var line []Process
	for _, process := range slices.Backward(Thread(id).Lineage()) {
		if !g.knows(process) {
			g.add(process, line, readClock(unix.CLOCK_MONOTONIC))
		}
		line = g.births[process].line
	}
	return line
}

// Line returns the living process with an ID, followed by its ancestors, living or not.
func (g *Genealogy) Line(id uint32) []Process {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	_ = g.socket.Control(func(fd uintptr) { g.catchUp(fd) }) // It fails only once the watch has ended.
	return g.lineOf(id)
}
