package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A tappedConn tells of each write before it makes it.
type tappedConn struct {
	net.Conn
	tap *atomic.Pointer[func(bytes int)]
}

func (c tappedConn) Write(p []byte) (int, error) {
	if tap := c.tap.Load(); tap != nil {
		(*tap)(len(p))
	}
	return c.Conn.Write(p)
}

func tappedAdmin(t *testing.T, cluster *inproc.Cluster) (user, *atomic.Pointer[func(bytes int)]) {
	cluster.CloseClient("alice")
	tap := new(atomic.Pointer[func(int)])
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return tappedConn{conn, tap}, err
	}
	c := fixture.Must(client.Open(t.Context(), client.Options{Home: cluster.Home("alice"), Dial: dial}))
	t.Cleanup(func() { c.Close(context.Background()) })
	return user{c, t, t.Context()}, tap
}

func TestAPurgeGivesUpSavingABusyFileAgain(t *testing.T) {
	skip.Slow(t)
	const size, mostEdits = 3 << 20, 100
	cluster, _, bob := start(t, 1)
	data := []byte(noiseText(1, size))
	bob.apply(bob.file("/db", string(data)))
	bob.overwrite("/db", data, 200<<10, 40)
	alice, tap := tappedAdmin(t, cluster)
	plan := alice.planPurge("/db", []int64{size}, "/db")
	var mu sync.Mutex
	sent, edits := 0, 0
	tap.Store(new(func(bytes int) { // each upload of the file meets an edit
		mu.Lock()
		defer mu.Unlock()
		if sent += bytes; sent > 128<<10 && edits < mostEdits {
			sent, edits = 0, edits+1
			bob.overwrite("/db", data, edits%24<<17, 40)
		}
	}))
	alice.ok(alice.Purge(alice.ctx, plan))
	tap.Store(nil)
	if mu.Lock(); edits == 0 || edits == mostEdits {
		t.Errorf("it went on uploading for %d edits", edits)
	}
	mu.Unlock()
	alice.verifies("/db", data)
}

func TestThePlanOfAPurgeShowsProgressAtEachVersion(t *testing.T) {
	skip.Slow(t)
	const versions = 100
	cluster, _, bob := start(t, 1)
	for i := range versions {
		bob.apply(bob.file("/db", noiseText(byte(i), 10)))
	}
	alice, tap := tappedAdmin(t, cluster)
	alice.stat("/db")
	var mu sync.Mutex
	var last time.Time
	advances := 0
	tap.Store(new(func(int) {
		verified, _ := alice.LastProgress()
		mu.Lock()
		defer mu.Unlock()
		if verified.After(last) {
			last = verified
			advances++
		}
	}))
	fixture.Must(alice.PlanPurge(alice.ctx, "/db"))
	tap.Store(nil)
	if mu.Lock(); advances < versions {
		t.Errorf("it has shown progress %d times", advances)
	}
	mu.Unlock()
}
