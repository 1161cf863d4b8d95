// Package memnet is a TCP network in memory. Its waits are all ones that let a synctest bubble's time
// advance. A write never waits, however much is unread, so tests of a full socket need a real one.
package memnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// Latency is how long anything takes to arrive. With none, a busy client would keep fake time from advancing.
const Latency = 500 * time.Microsecond

// All bubbles share the one network, which never gives an address twice.
var network = struct {
	sync.Mutex
	listeners    map[string]*listener
	hosts, dials int
}{listeners: map[string]*listener{}}

type listener struct {
	addr    *net.TCPAddr
	changed *sync.Cond // with the network's lock
	waiting []net.Conn
	closed  bool
}

// Listen listens at a new address. That is on loopback, but not where a real test listens.
func Listen() (net.Listener, error) {
	network.Lock()
	network.hosts++
	addr := fmt.Sprintf("127.255.%d.%d:9999", network.hosts/250, 1+network.hosts%250)
	network.Unlock()
	return ListenAt(addr)
}

// ListenAt listens at an IP address and port.
func ListenAt(addr string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	network.Lock()
	defer network.Unlock()
	if network.listeners[addr] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	l := &listener{addr: net.TCPAddrFromAddrPort(parsed), changed: sync.NewCond(&network)}
	network.listeners[addr] = l
	return l, nil
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	network.Lock()
	defer network.Unlock()
	for !l.closed && len(l.waiting) == 0 {
		l.changed.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.waiting[0]
	l.waiting = l.waiting[1:]
	return c, nil
}

func (l *listener) Close() error {
	network.Lock()
	defer network.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	l.closed = true
	delete(network.listeners, l.addr.String())
	for _, c := range l.waiting {
		c.Close()
	}
	l.changed.Broadcast()
	return nil
}

// Dial connects to a listener, or is refused.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	select {
	case <-time.After(Latency):
	case <-ctx.Done():
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	network.Lock()
	defer network.Unlock()
	l := network.listeners[addr]
	if l == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	network.dials++
	from := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 32768 + network.dials%32768}
	up, down := newStream(), newStream()
	l.waiting = append(l.waiting, &conn{in: up, out: down, local: l.addr, remote: from})
	l.changed.Broadcast()
	return &conn{in: down, out: up, local: from, remote: l.addr}, nil
}
