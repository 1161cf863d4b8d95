//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
)

type dev struct {
	name     string
	c        *client.Client
	out      *out
	skew     time.Duration
	serial   atomic.Int64
	cutUntil atomic.Int64
	seen     sync.Map     // full path -> client.Info
	begun    atomic.Int64 // updates
	done     atomic.Int64
}

// A cutConn holds up a device's traffic for a while.
type cutConn struct {
	net.Conn
	d *dev
}

func (d *dev) waitCut() {
	for now() < d.cutUntil.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}
func (c cutConn) Read(p []byte) (int, error)  { n, err := c.Conn.Read(p); c.d.waitCut(); return n, err }
func (c cutConn) Write(p []byte) (int, error) { c.d.waitCut(); return c.Conn.Write(p) }

func (d *dev) open(home string, o client.Options) error {
	o.Home, o.MemoryBytes, o.CacheBytes = home, 1<<20, 4<<20
	o.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})).With("dev", d.name)
	o.OnAlarm = func(a *client.Alarm) { d.out.add(&Rec{Dev: d.name, K: "bad", Text: "ALARM " + a.Error()}) }
	if *cuts {
		o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err != nil {
				return nil, err
			}
			return cutConn{c, d}, nil
		}
	}
	var err error
	d.c, err = client.Open(context.Background(), o)
	return err
}

func (d *dev) bad(text string, args ...any) {
	d.out.add(&Rec{Dev: d.name, K: "bad", T0: now(), Text: fmt.Sprintf(text, args...)})
}
func (d *dev) count(k string, err error) {
	r := &Rec{Dev: d.name, K: k, T0: now()}
	r.fail(err)
	d.out.add(r)
}
