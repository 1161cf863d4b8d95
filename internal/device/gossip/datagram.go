package gossip

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A datagram is the service's name and a receipt. It gets no answer, so it cannot be reflected at anybody.

const (
	datagramListeners = 3 // that each one goes to, since any may be down
	datagramAddrs     = 2 // of each listener's name
	maxDatagram       = 8 << 10
)

type datagramSender struct {
	addrs sync.Map // from a host's name to its []netip.Addr
}

// lookUp finds the listeners' addresses in the background, so that send need not.
func (s *datagramSender) lookUp(ctx context.Context, listeners []peer) {
	for _, l := range listeners {
		host, _, _ := net.SplitHostPort(l.Addr)
		if _, err := netip.ParseAddr(host); err == nil {
			continue
		}
		go func() {
			if addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host); err == nil {
				s.addrs.Store(host, addrs[:min(len(addrs), datagramAddrs)])
			}
		}()
	}
}

func (s *datagramSender) known(host string) []netip.Addr {
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr}
	}
	found, _ := s.addrs.Load(host)
	addrs, _ := found.([]netip.Addr)
	return addrs
}

// send cannot block: it looks no name up, and each socket is new.
func (s *datagramSender) send(listeners []peer, r *format.Receipt) {
	reached := 0
	for _, l := range listeners {
		host, port, _ := net.SplitHostPort(l.Addr)
		addrs := s.known(host)
		if len(addrs) == 0 || reached == datagramListeners {
			continue
		}
		reached++
		for _, addr := range addrs {
			if conn, err := net.Dial("udp", net.JoinHostPort(addr.String(), port)); err == nil {
				conn.Write(codec.Append([]byte(reportService), r))
				conn.Close()
			}
		}
	}
}

// receiveDatagrams returns once conn is closed.
func receiveDatagrams(conn *net.UDPConn, take func(*format.Receipt)) {
	conn.SetReadBuffer(4 << 20) // for the many jobs of one build that end together
	buffer := make([]byte, maxDatagram)
	for {
		n, err := conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		r := new(format.Receipt)
		body, isReport := bytes.CutPrefix(buffer[:n], []byte(reportService))
		if isReport && codec.Decode(bytes.Clone(body), r) == nil {
			take(r)
		}
	}
}
