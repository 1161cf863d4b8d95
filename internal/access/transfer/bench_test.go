package transfer

import (
	"context"
	"flag"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/bench"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

var benchFiles = flag.Int("files", 100_000, "in the tree of BenchmarkUnchangedTree, 20 to a directory")

// A tripCounter finds the longest chain of answers, on any connections, of which each was asked for after the one before had come.
type tripCounter struct {
	mu    sync.Mutex
	trips int
}

type countedConn struct {
	net.Conn
	counter *tripCounter
	askedAt int
}

func (c *countedConn) Write(p []byte) (int, error) {
	c.counter.mu.Lock()
	c.askedAt = c.counter.trips
	c.counter.mu.Unlock()
	return c.Conn.Write(p)
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.counter.mu.Lock()
	defer c.counter.mu.Unlock()
	if n > 0 {
		c.counter.trips = max(c.counter.trips, c.askedAt+1)
	}
	return n, err
}

// Each transfer opens the home anew, as a command does, 100 ms from three nodes.
func BenchmarkUnchangedTree(b *testing.B) {
	lab, ctx := inproc.Start(b, 3, "alice"), b.Context()
	local := b.TempDir()
	for i := range *benchFiles {
		writeFiles(b, local, fmt.Sprintf("%d/%d/%d", i/2000, i/20%100, i%20), fmt.Sprint("file ", i))
	}
	must(b, PutTree(ctx, lab.Client("alice"), local, "/t", Options{}))
	lab.CloseClient("alice")
	mirror := Options{Sync: Sync{Delete: true, Report: func(c Change) { b.Error(c) }}}
	for name, transfer := range map[string]func(*client.Client) error{
		"put": func(c *client.Client) error { return PutTree(ctx, c, local, "/t", mirror) },
		"get": func(c *client.Client) error {
			view, err := c.ViewOf(ctx, "/t")
			if err != nil {
				return err
			}
			return GetTree(ctx, c, view, "/t", local, mirror)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				counter := new(tripCounter)
				dial := func(ctx context.Context, addr string) (net.Conn, error) {
					conn, err := bench.Delayed(100*time.Millisecond)(ctx, addr)
					return &countedConn{Conn: conn, counter: counter}, err
				}
				c, err := client.Open(ctx, client.Options{Home: lab.Home("alice"), NoLeases: true, Dial: dial})
				must(b, err)
				must(b, transfer(c))
				must(b, c.Close(ctx))
				sent, received, _ := c.Traffic()
				b.ReportMetric(float64(counter.trips), "round-trips")
				b.ReportMetric(float64(sent), "sent-bytes")
				b.ReportMetric(float64(received), "received-bytes")
			}
		})
	}
}
