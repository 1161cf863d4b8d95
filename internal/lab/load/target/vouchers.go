package target

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/lab/netcut"
	sockets "forkguard.dev/forkguard/internal/sys/socket"
)

// A cable is one user's access to the network, which a fault can take away.
type cable struct {
	netcut.Network
	dial Dialer

	mu      sync.Mutex
	sockets map[*socket]bool
}

type socket struct {
	net.Conn
	cable *cable
}

func (s *socket) Close() error {
	s.cable.mu.Lock()
	delete(s.cable.sockets, s)
	s.cable.mu.Unlock()
	return s.Conn.Close()
}

func (c *cable) connect(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := c.dial.connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	s := &socket{sockets.Direct(conn), c}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sockets[s] = true
	return c.Wrap(s, addr), nil
}

// pull silences the user. A killed one's sockets are closed as well.
func (c *cable) pull(kill bool) {
	c.Set(netcut.Cuts{All: true})
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.sockets {
		if kill {
			s.Conn.Close()
		}
	}
}

// StrikeVouchers does to the users who are vouching now what the nodes would
// see if they were killed, or else paused. Their own operations wait for
// HealVouchers. It returns their number.
func StrikeVouchers(clients []Client, kill bool) (struck int, err error) {
	before := map[*user]uint64{}
	for _, c := range clients {
		u, ok := c.(*user)
		if !ok {
			return 0, errors.New("this system has no vouchers")
		}
		before[u] = u.Status().Replayed
	}
	time.Sleep(50 * time.Millisecond) // many epochs, each of which a voucher replays
	var vouchers []*user
	for u, replayed := range before {
		if u.Status().Replayed > replayed {
			vouchers = append(vouchers, u)
		}
	}
	for _, u := range vouchers {
		u.cable.pull(kill)
	}
	return len(vouchers), nil
}

// HealVouchers undoes StrikeVouchers.
func HealVouchers(clients []Client) {
	for _, c := range clients {
		if u, ok := c.(*user); ok {
			u.cable.Set(netcut.Cuts{})
		}
	}
}
