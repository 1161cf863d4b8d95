// Package tcp makes connections that cost a busy process less than net's own.
package tcp

import (
	"context"
	"net"
)

// Dial connects to host:port.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return Direct(c), nil
}
