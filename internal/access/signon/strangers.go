package signon

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// Anybody who can reach the service costs it a handshake, and can have it call the provider. So each address has an allowance of
// connections, and gets one back for each request that proves who is calling. Colleagues behind one address then use up next to none.
const (
	allowance       = 600     // connections at once, from rest
	allowanceGrowth = 10      // a second
	maxConnections  = 4096    // that are open, of all addresses
	maxSources      = 1 << 16 // that are told apart; about 10 MB
)

// A doorkeeper is a listener that hangs up on addresses that have used their allowance.
type doorkeeper struct {
	net.Listener

	mu      sync.Mutex
	sources map[netip.Prefix]*source
	rest    source // stands for the addresses past maxSources
	swept   time.Time
}

type source struct {
	used float64 // of the allowance
	at   time.Time
}

func (s *source) usedAt(now time.Time) float64 {
	return max(s.used-now.Sub(s.at).Seconds()*allowanceGrowth, 0)
}

// networkOf takes all of an IPv6 site's addresses for one.
func networkOf(address string) netip.Prefix {
	at, _ := netip.ParseAddrPort(address) // Any other kind of address counts as one.
	ip := at.Addr().Unmap()
	network, _ := ip.Prefix(min(ip.BitLen(), 64))
	return network
}

// charge reports whether an address has as much left, and takes it if so. A negative cost gives some back.
func (d *doorkeeper) charge(address string, cost float64, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.swept) > time.Minute {
		kept := map[netip.Prefix]*source{}
		for network, s := range d.sources {
			if s.usedAt(now) > 0 {
				kept[network] = s
			}
		}
		d.sources, d.swept = kept, now
	}
	network := networkOf(address)
	s := d.sources[network]
	switch {
	case s != nil:
	case len(d.sources) >= maxSources:
		s = &d.rest
	default:
		s = new(source)
		d.sources[network] = s
	}
	used := s.usedAt(now) + cost
	if used > allowance {
		return false
	}
	*s = source{max(used, 0), now}
	return true
}

func (d *doorkeeper) Accept() (net.Conn, error) {
	for {
		c, err := d.Listener.Accept()
		if err != nil || d.charge(c.RemoteAddr().String(), 1, time.Now()) {
			return c, err
		}
		c.Close()
	}
}
