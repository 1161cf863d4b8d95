// Package bubble lets tests stand in for the two things that testing/synctest does not fake: sockets,
// and the kernel's clock that goes on during a sleep. Only lab/faketime turns it on, and only tests import that.
package bubble

import (
	"context"
	"net"
	"time"
)

// Dial connects to an address in memory. It is set before any test starts, and is nil in the program.
var Dial func(ctx context.Context, addr string) (net.Conn, error)

// Inside reports whether the caller runs in a test's fake time.
func Inside() bool {
	if Dial == nil {
		return false
	}
	now := time.Now()
	return now == now.Round(0) // only a bubble's clock has no monotonic reading
}
