package wire

import (
	"container/list"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Anyone can open a connection. Until its handler trusts it, it is a stranger's,
// and is held to these limits. The handshake counts towards them.
const (
	untrustedBytes = 8 << 10
	untrustedTime  = 5 * time.Second
	maxUntrusted   = 2048 // at one listener
)

var errUntrusted = errors.New("a peer that is not known has sent too much")

// untrustedSet holds a listener's connections that are not trusted yet.
type untrustedSet struct {
	mu     sync.Mutex
	byHost map[string]*list.List // of *screened, the oldest first
	count  int
	turns  handshakeTurns
}

// untrustedSocket socket keeps a stranger within its limits.
type untrustedSocket struct {
	net.Conn
	set      *untrustedSet
	host     string
	place    *list.Element // guarded by the lobby's mutex
	deadline *time.Timer
	trusted  atomic.Bool
	hasTurn  atomic.Bool
	left     int // bytes that may still be read
	extra    int // beyond strangerBytes: see Allow
}

// enter admits a socket. If the lobby is full, the host with the most connections
// loses its oldest, so a flood from a few addresses keeps nobody else out.
func (l *untrustedSet) enter(socket net.Conn) *untrustedSocket {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	s := &untrustedSocket{Conn: socket, set: l, host: host, left: untrustedBytes}
	s.deadline = time.AfterFunc(untrustedTime, func() { socket.Close() })
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count == maxUntrusted {
		evicted := l.busiest().Front().Value.(*untrustedSocket)
		evicted.Close()
		l.remove(evicted)
	}
	if l.byHost[host] == nil {
		l.byHost[host] = list.New()
	}
	s.place = l.byHost[host].PushBack(s)
	l.count++
	return s
}

func (l *untrustedSet) busiest() (most *list.List) {
	for _, sockets := range l.byHost {
		if most == nil || sockets.Len() > most.Len() {
			most = sockets
		}
	}
	return most
}

func (l *untrustedSet) remove(s *untrustedSocket) {
	if s.place == nil {
		return
	}
	sockets := l.byHost[s.host]
	sockets.Remove(s.place)
	if sockets.Len() == 0 {
		delete(l.byHost, s.host)
	}
	s.place = nil
	l.count--
}

// leave gives up the socket's place in the lobby, and its deadline.
func (s *untrustedSocket) leave() {
	s.deadline.Stop()
	s.set.mu.Lock()
	defer s.set.mu.Unlock()
	s.set.remove(s)
}

func (s *untrustedSocket) Read(b []byte) (int, error) {
	if s.trusted.Load() {
		return s.Conn.Read(b)
	}
	if s.left == 0 {
		return 0, errUntrusted
	}
	n, err := s.Conn.Read(b[:min(len(b), s.left)])
	s.left -= n
	return n, err
}

// Trust lifts the limits that Screen puts on a stranger's connection.
func (c *Conn) Trust() {
	if c.untrusted != nil {
		c.untrusted.trusted.Store(true)
		c.untrusted.leave()
	}
}

// Allow lets a stranger send some more bytes, in the same time. The caller must do
// that for only a few at once, and while nothing reads from the connection.
func (c *Conn) Allow(bytes int) {
	if c.untrusted != nil {
		c.untrusted.left += bytes
		c.untrusted.extra += bytes
	}
}

// refuses reports whether a frame is too large for a peer that is still a stranger.
func (c *Conn) refuses(size int) bool {
	return c.untrusted != nil && !c.untrusted.trusted.Load() && size > untrustedBytes+c.untrusted.extra
}

// Drain discards what the peer sends until it hangs up, or for a time at most, and
// closes the connection. Closing on unread bytes would reset the connection, and
// could take the last frame with it. A stranger's bytes beyond its limit stay unread.
func (c *Conn) Drain(limit time.Duration) {
	defer c.Close()
	deadline := time.Now().Add(limit)
	c.socket.SetReadDeadline(deadline)
	var source io.Reader = c.socket
	if c.untrusted != nil {
		source = c.untrusted
	}
	if _, err := io.Copy(io.Discard, struct{ io.Reader }{source}); !errors.Is(err, errUntrusted) {
		return
	}
	select {
	case <-time.After(time.Until(deadline)):
	case <-c.open.Done():
	}
}
