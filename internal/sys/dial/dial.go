// Package dial opens TCP connections, and looks names up apart from that. A resolver
// gives a silent name server five seconds before it asks the next, which is longer than any
// dial here may take. So a lookup outlives the dial that began it, and its result serves later ones.
package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/sys/bubble"
)

const (
	// A dial waits this long for a lookup before it makes do with the last good addresses.
	freshWithin = 100 * time.Millisecond
	lookupLimit = time.Minute
	// nextAddressAfter is when a dial also tries a host's next address.
	nextAddressAfter = 200 * time.Millisecond
)

// A LookupError means that no address is known for a host.
type LookupError struct {
	Host string
	Err  error
	// Ended is nil if the lookup has failed. Otherwise the dial ended first, and this is closed when the lookup does.
	Ended <-chan struct{}
}

func (e *LookupError) Error() string {
	if e.Ended != nil {
		return fmt.Sprintf("DNS has yet to answer for %s", e.Host)
	}
	return fmt.Sprintf("DNS gives no address for %s: %v", e.Host, e.Err)
}

func (e *LookupError) Unwrap() error { return e.Err }

// A Dialer remembers each host's last good addresses. It is safe for concurrent use.
type Dialer struct {
	LookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*lookup // the latest of each
}

// A lookup's addrs and err may be read once ended is closed.
type lookup struct {
	began    time.Time
	lastGood []netip.Addr
	ended    chan struct{}
	addrs    []netip.Addr
	err      error
}

var system = &Dialer{LookUp: net.DefaultResolver.LookupNetIP}

// TCP connects to host:port, through the process's one Dialer.
func TCP(ctx context.Context, addr string) (net.Conn, error) {
	if bubble.Inside() {
		return bubble.Dial(ctx, addr)
	}
	return system.TCP(ctx, addr)
}

// TCP connects to host:port.
func (d *Dialer) TCP(ctx context.Context, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if _, notIP := netip.ParseAddr(host); err != nil || host == "" || notIP == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	addrs, err := d.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return firstToAnswer(ctx, addrs, port)
}

func (d *Dialer) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	l := d.begin(host)
	var stale <-chan time.Time
	if l.lastGood != nil {
		stale = time.After(freshWithin - time.Since(l.began))
	}
	select {
	case <-l.ended:
	case <-stale:
		return l.lastGood, nil
	case <-ctx.Done():
		if l.lastGood != nil {
			return nil, ctx.Err()
		}
		return nil, &LookupError{Host: host, Err: ctx.Err(), Ended: l.ended}
	}
	if len(l.addrs) == 0 {
		return nil, &LookupError{Host: host, Err: l.err}
	}
	return l.addrs, nil
}

// begin returns the lookup that is under way, or starts one.
func (d *Dialer) begin(host string) *lookup {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := &lookup{began: time.Now(), ended: make(chan struct{})}
	if last := d.hosts[host]; last != nil {
		select {
		case <-last.ended:
			l.lastGood = last.addrs
		default:
			return last
		}
	}
	if d.hosts == nil {
		d.hosts = map[string]*lookup{}
	}
	d.hosts[host] = l
	go func() {
		defer close(l.ended)
		ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
		defer cancel()
		l.addrs, l.err = d.LookUp(ctx, "ip", host)
		// Only a name server's word that the name is gone ends an address.
		if e, ok := errors.AsType[*net.DNSError](l.err); l.err != nil && !(ok && e.IsNotFound) {
			l.addrs = l.lastGood
		}
	}()
	return l
}

// firstToAnswer tries each address in turn, and waits only a moment for one before it also tries the next.
func firstToAnswer(ctx context.Context, addrs []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		conn net.Conn
		err  error
	}
	attempts := make(chan attempt)
	returned := make(chan struct{})
	defer close(returned)
	try := func(addr netip.Addr) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(addr.Unmap().String(), port))
		select {
		case attempts <- attempt{conn, err}:
		case <-returned:
			if err == nil {
				conn.Close()
			}
		}
	}
	var failures []error
	for tried := 0; len(failures) < len(addrs); {
		var next <-chan time.Time
		if tried < len(addrs) {
			go try(addrs[tried])
			tried++
			next = time.After(nextAddressAfter)
		}
		select {
		case a := <-attempts:
			if a.err == nil {
				return a.conn, nil
			}
			failures = append(failures, a.err)
		case <-next:
		}
	}
	return nil, failures[0]
}
