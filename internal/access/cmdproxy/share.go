// Package cmdproxy lets the process that holds a home run commands for others.
//
// The host listens on a Unix socket in the home. A guest sends its arguments
// and then relays the command's standard streams. Their descriptors are not passed:
// a host cannot interrupt a read of someone else's pipe, and it must be able to
// tell the end of the input from the death of the guest.
package cmdproxy

import (
	"encoding/gob"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/sys/fileid"
)

const (
	protocol   = 2 // Processes that differ in it run no command for each other.
	socketName = "socket"
	chunk      = 256 << 10 // the most data in one message
)

// A Request is a command to run.
type Request struct {
	Protocol int // is set by Ask
	// Command is the arguments. A host of the first protocol knows no such field, so it runs nothing.
	Command []string
	// Findings are what the guest has found out for the command, such as the contents of a small input.
	Findings map[string][]byte
	Dir      string // the guest's working directory
	Files    string // see FilesID
	Group    int    // that of the files which the guest would make
	Umask    uint32
	Zone     TimeZone // in which the command prints times
	Columns  int      // of the guest's terminal, or 0
	// Endless is set if the command may not end by itself: it streams an input that
	// has not ended, or runs until it is signalled. In the second case, Stays is set too.
	Endless, Stays bool
	Input          string // see PipeID
	// Repeatable is set if the guest starts the command again should its host hang up.
	Repeatable bool
	// Resumes is set if such a command starts again elsewhere when its host ends.
	Resumes bool
	// Claims is set if this is no command, but a mount that needs the home itself.
	Claims bool
	// Movable is set if the command can go on elsewhere from a bookmark, and Moved if it is doing so from Bookmark.
	Movable, Moved bool
	Bookmark       string
	Luggage        []byte   // see Streams
	port           *os.File // see port.go
	// SwapsNotes is set for note and compare, which wait for no server and for no reader.
	SwapsNotes bool
}

// FilesID is the same for two processes only if a local path means the same to both:
// they are one user's, under one root and in one mount namespace.
func FilesID() string {
	var root fileid.Stat
	if info, err := os.Stat("/"); err == nil && runtime.GOOS != "windows" { // where each drive has a root
		root = fileid.StatOf(info)
	}
	namespace, _ := os.Readlink("/proc/self/ns/mnt")
	return fmt.Sprint(os.Geteuid(), root.Device, root.Inode, namespace)
}

// PipeID is the same for both ends of a pipe, and is empty for any other file.
func PipeID(f *os.File) string {
	info, err := f.Stat()
	if err != nil || info.Mode()&os.ModeNamedPipe == 0 || runtime.GOOS == "windows" {
		return ""
	}
	pipe := fileid.StatOf(info)
	return fmt.Sprint(pipe.Device, pipe.Inode)
}

type kind int

const (
	// From the host.
	accepted kind = iota + 1
	stdout
	stderr
	wantInput // input is read only when asked for, so a shell's loop keeps its own
	exited
	// From the guest.
	input
	inputEnded
	inputFailed
	interrupted
	// From the host, before exited.
	movesOn
	bookmark
	luggage
)

type message struct {
	Kind     kind
	Data     []byte
	Code     int // of an exit, or the protocol of a host that accepts
	Bookmark string
}

// A link carries messages. Any goroutine may send, and one may receive.
type link struct {
	net.Conn
	in  *gob.Decoder
	mu  sync.Mutex
	out *gob.Encoder

	sending *atomic.Int32 // counts the calls of send that are under way, on all of a host's links
}

func newLink(c net.Conn) *link {
	return &link{Conn: c, in: gob.NewDecoder(c), out: gob.NewEncoder(c), sending: new(atomic.Int32)}
}

func (l *link) send(v any) error {
	l.sending.Add(1)
	defer l.sending.Add(-1)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.out.Encode(v)
}

func (l *link) receive() (m message, err error) {
	err = l.in.Decode(&m)
	return m, err
}

// atSocket calls use with a name for the home's socket that fits in a socket
// address, which holds only about 100 bytes.
func atSocket(home string, use func(name string) error) error {
	if name := filepath.Join(home, socketName); len(name) < 100 {
		return use(name)
	}
	dir, err := os.Open(home)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), socketName))
}
