package gc_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A sessionOnlyConn fails, if it leads to the archive, while cut says so.
type sessionOnlyConn struct {
	net.Conn
	cut     func() bool
	archive bool
}

func (c *sessionOnlyConn) Write(p []byte) (int, error) {
	c.archive = c.archive || bytes.Contains(p, []byte(wire.Archive))
	if c.archive && c.cut() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

// stallBob has Bob's device work, and make spot checks, until its picks go unanswered
// and stall it. It is closed with them open.
func stallBob(t *testing.T, ctx context.Context, c *inproc.Cluster) {
	ok(t, c.Client("alice").SetVouching(ctx, "bob", false)) // so that he jumps
	checking, cut := context.WithCancel(ctx)
	defer cut()
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return &sessionOnlyConn{Conn: conn, cut: func() bool { return checking.Err() != nil }}, err
	}
	bob := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("bob"), Dial: dial}))
	defer bob.Close(ctx)
	for pace := time.Tick(20 * time.Millisecond); ; <-pace {
		fixture.Must(c.Client("alice").WriteFile(ctx, "/f", nil))
		fixture.Must(c.Client("dave").WriteFile(ctx, "/f", nil))
		if bob.Status().SpotChecked == 0 {
			fixture.Must(bob.Stat(ctx, "/f"))
			continue
		}
		cut()
		limit, cancel := context.WithTimeout(ctx, 3*time.Second)
		_, err := bob.Stat(limit, "/f")
		cancel()
		if errors.Is(err, client.ErrNoAnswer) {
			return
		}
		ok(t, err)
	}
}

func TestHonestServersEndTheStallOfASpotCheck(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	if testing.Short() {
		t.Skip("a pick takes seconds to become overdue")
	}
	for name, meanwhile := range map[string]func(*testing.T, context.Context, *inproc.Cluster){
		"from another node, and its disk": func(_ *testing.T, ctx context.Context, c *inproc.Cluster) {
			for n := range 3 {
				c.Restart(n)
			}
			for pace := time.Tick(20 * time.Millisecond); !c.Stats(1).Log.Ready || !c.Stats(2).Log.Ready; <-pace {
				ok(t, ctx.Err())
			}
			c.Stop(0)
		},
		"by proving that the epochs have expired": func(t *testing.T, ctx context.Context, c *inproc.Cluster) {
			ok(t, c.Client("alice").SetRetention(ctx, time.Second))
			awaitExpiry(t, ctx, c, time.Second, "alice")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := inproc.Start(t, 3, "alice", "bob", "dave")
			ctx := patient(t)
			stallBob(t, ctx, c)
			meanwhile(t, ctx, c)
			fixture.Must(c.Client("bob").Stat(ctx, "/f"))
			if status := c.Client("bob").Status(); status.BadAnswers > 0 {
				t.Errorf("honest servers gave %d bad answers", status.BadAnswers)
			}
		})
	}
}
