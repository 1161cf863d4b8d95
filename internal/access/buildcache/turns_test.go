package buildcache_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/buildcache"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/sys/dial"
)

func newCacheInFakeTime(t *testing.T) cache {
	c := cache{t, inproc.Start(t, 1)}
	c.ok(buildcache.Create(t.Context(), c.Client("alice"), "/cache", []string{"bob"}, 1<<40))
	return c
}

// A narrowConn sends about 500 KB a second.
type narrowConn struct{ net.Conn }

func (c narrowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * 2 * time.Microsecond)
	return c.Conn.Write(p)
}

func TestEntriesThatQueueForABusyLinkAreAllStored(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, ctx := newCacheInFakeTime(t), t.Context()
		bob := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("bob"), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial.TCP(ctx, addr)
			return narrowConn{conn}, err
		}}))
		defer bob.Close(ctx)
		store := buildcache.Open(ctx, bob, "/cache", buildcache.Options{Patience: time.Second, Warn: func(err error) { t.Error(err) }})
		defer store.Close()
		var uploads sync.WaitGroup
		for i := range 8 {
			uploads.Go(func() {
				if err := store.Put(ctx, fmt.Sprint(i), bytes.NewReader(noise(i, 2<<20))); err != nil {
					t.Error(err)
				}
			})
		}
		uploads.Wait()
	})
}

// A gauge counts the entries of which a tool has been given some, but not all.
type gauge struct {
	open, most atomic.Int32
	pause      time.Duration
}

type gaugedWriter struct {
	*gauge
	left  int64
	begun bool
}

func (w *gaugedWriter) Write(p []byte) (int, error) {
	if !w.begun {
		w.begun = true
		w.most.Store(max(w.most.Load(), w.open.Add(1)))
	}
	time.Sleep(w.pause)
	if w.left -= int64(len(p)); w.left == 0 {
		w.open.Add(-1)
	}
	return len(p), nil
}

func TestLargeEntriesTakeTurnsUnlessTheirToolsStall(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const requests = 12
		c := newCacheInFakeTime(t)
		store := c.open("bob", 3*time.Second)
		defer store.Close()
		c.ok(store.Put(t.Context(), "large", bytes.NewReader(noise(1, 16<<20))))
		for pause, want := range map[time.Duration]int32{10 * time.Millisecond: 4, 5 * time.Second: requests} {
			g := &gauge{pause: pause}
			var downloads sync.WaitGroup
			for range requests {
				downloads.Go(func() {
					if err := store.Get(t.Context(), "large", func(e buildcache.Entry) io.Writer { return &gaugedWriter{gauge: g, left: e.Size} }); err != nil {
						t.Error(err)
					}
				})
			}
			if downloads.Wait(); g.most.Load() > want || g.most.Load() < want/2 {
				t.Errorf("with tools that pause for %v, %d were under way at once", pause, g.most.Load())
			}
		}
	})
}
