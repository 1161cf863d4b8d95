package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

type answer struct {
	addrs []netip.Addr
	err   error
}

var here = answer{addrs: []netip.Addr{netip.MustParseAddr("127.0.0.1")}}

// setUp returns a dial of a name that is served here, and the way to answer each lookup of it.
func setUp(t *testing.T) (d *Dialer, dial func(time.Duration) error, answers chan answer) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	_, port, _ := net.SplitHostPort(l.Addr().String())
	answers = make(chan answer, 1)
	d = &Dialer{LookUp: func(context.Context, string, string) ([]netip.Addr, error) {
		select {
		case a := <-answers:
			return a.addrs, a.err
		case <-t.Context().Done():
			return nil, context.Canceled
		}
	}}
	return d, func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		conn, err := d.TCP(ctx, "node.test:"+port)
		if err == nil {
			conn.Close()
		}
		return err
	}, answers
}

func TestALookupOutlivesItsDialAndItsAddressOutlivesTheNameServers(t *testing.T) {
	d, dial, answers := setUp(t)
	slow, ok := errors.AsType[*LookupError](dial(time.Millisecond))
	if !ok || !strings.Contains(slow.Error(), "DNS") {
		t.Fatalf("while the name server is silent: %v", slow)
	}
	answers <- here
	<-slow.Ended
	if err := dial(time.Minute); err != nil {
		t.Fatal("while it is silent again:", err)
	}
	answers <- answer{err: &net.DNSError{IsTimeout: true}}
	<-d.hosts["node.test"].ended
	if err := dial(time.Minute); err != nil {
		t.Fatal("after a lookup has failed:", err)
	}
	answers <- answer{err: &net.DNSError{IsNotFound: true}}
	<-d.hosts["node.test"].ended
	answers <- answer{err: &net.DNSError{IsNotFound: true}}
	if gone, ok := errors.AsType[*LookupError](dial(time.Minute)); !ok || gone.Ended != nil {
		t.Fatal("after the name has gone:", gone)
	}
}

func TestEveryAddressOfAHostIsTriedAndANewOneIsTaken(t *testing.T) {
	d, dial, answers := setUp(t)
	closed := netip.MustParseAddr("127.0.0.2")
	answers <- answer{addrs: []netip.Addr{closed, here.addrs[0]}}
	if err := dial(time.Minute); err != nil {
		t.Fatal(err)
	}
	answers <- answer{addrs: []netip.Addr{closed}}
	<-d.begin("node.test").ended
	if dial(time.Minute) == nil {
		t.Fatal("the host has moved, and its old address was used")
	}
}
