package localhttp

import (
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"time"
)

// A server that moves to another process must cut off no request, even if it is never idle. So it first takes no
// new ones for a moment. Those wait in the port's backlog, for whichever process accepts next.

// A Group is the servers of one process. Its zero value is ready for use.
type Group struct {
	lulling sync.Mutex
	pause   time.Duration // of the last lull, if that failed
	ended   time.Time

	mu     sync.Mutex
	inlets map[*inlet]bool
}

const (
	// A lull that fails is followed by as long a time of service, and then by one that is twice as long.
	firstPause, longestPause = 2 * time.Second, 8 * time.Second
	lullPoll                 = 5 * time.Millisecond
)

// Lull reports whether it has brought about a moment with no request under way. If so, the servers accept nothing for
// a little longer, in which the caller can stop them. If not, they go on, and it can be called again at any rate.
func (g *Group) Lull() bool {
	g.lulling.Lock()
	defer g.lulling.Unlock()
	rested := time.Since(g.ended)
	if rested < g.pause {
		g.mu.Lock()
		defer g.mu.Unlock()
		return len(g.inlets) == 0
	}
	if rested > time.Minute {
		g.pause = 0
	}
	pause := min(max(2*g.pause, firstPause), longestPause)
	for end := time.Now().Add(pause); time.Now().Before(end); time.Sleep(lullPoll) {
		if g.shutUntil(time.Now().Add(firstPause)) {
			g.pause = 0
			return true
		}
	}
	g.shutUntil(time.Time{})
	g.pause, g.ended = pause, time.Now()
	return false
}

// shutUntil reports whether all the servers are idle.
func (g *Group) shutUntil(end time.Time) (isIdle bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	isIdle = true
	for in := range g.inlets {
		isIdle = in.shutUntil(end) && isIdle
	}
	return isIdle
}

// join returns the listener on which server must serve.
func (g *Group) join(server *http.Server, l *net.TCPListener) (_ net.Listener, leave func()) {
	in := &inlet{TCPListener: l, server: server, conns: map[net.Conn]bool{}}
	server.ConnState = in.note
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.inlets == nil {
		g.inlets = map[*inlet]bool{}
	}
	g.inlets[in] = true
	return in, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.inlets, in)
	}
}

// An inlet is a listener that can be shut for a time.
type inlet struct {
	*net.TCPListener
	server *http.Server

	mu          sync.Mutex
	opens       time.Time
	isAccepting bool
	isClosed    bool
	conns       map[net.Conn]bool // that are open
}

func (in *inlet) shutUntil(end time.Time) (isIdle bool) {
	in.mu.Lock()
	in.opens = end
	in.SetDeadline(time.Now()) // which ends a call of Accept, unless the listener is closed
	isIdle = !in.isAccepting && len(in.conns) == 0
	in.mu.Unlock()
	in.server.SetKeepAlivesEnabled(end.IsZero()) // which closes the connections that are between requests
	return isIdle
}

func (in *inlet) Accept() (net.Conn, error) {
	for {
		in.mu.Lock()
		isOpen := in.isClosed || time.Now().After(in.opens)
		if in.isAccepting = isOpen; isOpen {
			in.SetDeadline(time.Time{}) // If the listener is closed, Accept says so.
			in.server.SetKeepAlivesEnabled(true)
		}
		in.mu.Unlock()
		if !isOpen {
			time.Sleep(lullPoll)
			continue
		}
		c, err := in.TCPListener.Accept()
		in.mu.Lock()
		if in.isAccepting = false; err == nil {
			in.conns[c] = true
		}
		in.mu.Unlock()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return c, err
		}
	}
}

func (in *inlet) Close() error {
	defer func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.isClosed = true
	}()
	return in.TCPListener.Close()
}

func (in *inlet) note(c net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.conns, c)
	}
}
