package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/gossip"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/node"
)

var (
	crowd     = flag.Int("crowd", 12, "clients that swap notes")
	victims   = flag.Int("victims", 3, "how many of them are forked off")
	swapEvery = flag.Duration("swap-every", 200*time.Millisecond, "how often each asks a peer")
)

func listen(t *testing.T) net.Listener {
	l, err := faketime.Listen()
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// gossips starts a client's part, which ends before the client is closed.
func gossips(t *testing.T, c *client.Client, p client.Peering) {
	var running sync.WaitGroup
	running.Go(func() { c.Gossip(t.Context(), p) })
	t.Cleanup(running.Wait)
}

// twin starts a copy of a cluster's only node, and returns its address.
func twin(t *testing.T, cluster *inproc.Cluster) string {
	dir, l := t.TempDir(), listen(t)
	cluster.Stop(0)
	err := os.CopyFS(dir, os.DirFS(filepath.Join(cluster.NodeDir(0), "data")))
	n, started := node.Start(node.Config{KeyFile: filepath.Join(cluster.NodeDir(0), "key"), DataDir: dir, Genesis: cluster.Genesis, Listener: l})
	if err := errors.Join(err, started); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	cluster.Restart(0)
	return l.Addr().String()
}

// Everyone is told of one address. The test logs how long the fork lasted.
func TestAForkIsNoticedWithoutAnyoneLooking(t *testing.T) {
	names := make([]string, *crowd)
	for i := range names {
		names[i] = fmt.Sprint("user", i)
	}
	cluster := inproc.Start(t, 1, names...)
	var (
		branch   atomic.Pointer[string]
		cut      sync.RWMutex // keeps everyone from the node while it is copied
		alarms   = make(chan time.Time, *crowd)
		clients  = make([]*client.Client, *crowd)
		seed     = listen(t)
		nodeAddr string
		group    errgroup.Group
	)
	everyone := func(do func(*client.Client) error) {
		group.SetLimit(64)
		for _, c := range clients {
			group.Go(func() error { return do(c) })
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	for i, name := range names {
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == nodeAddr {
				cut.RLock()
				defer cut.RUnlock()
				if other := branch.Load(); other != nil && i >= *crowd-*victims {
					addr = *other
				}
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
		c, err := client.Open(t.Context(), client.Options{Home: cluster.Home(name), Dial: dial, OnAlarm: func(*client.Alarm) { alarms <- time.Now() }})
		if clients[i] = c; err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close(t.Context()) })
	}
	nodeAddr = clients[0].Nodes(t.Context())[0].Addr
	everyone(func(c *client.Client) error { _, err := c.Stat(t.Context(), "/"); return err })
	for i, c := range clients {
		p := client.Peering{Listener: seed, Peers: []string{seed.Addr().String()}, Every: *swapEvery}
		if i > 0 {
			p.Listener = listen(t)
		}
		gossips(t, c, p)
	}
	time.Sleep(3**swapEvery + rand.N(*swapEvery))
	for !slices.ContainsFunc(clients[1:], func(c *client.Client) bool { return len(c.Comparisons()) > 1 }) {
		time.Sleep(*swapEvery) // until addresses have been passed on
	}
	if len(alarms) > 0 {
		t.Fatal("an honest node caused an alarm")
	}

	cut.Lock()
	branch.Store(new(twin(t, cluster)))
	cut.Unlock()
	forked := time.Now()
	for i, c := range []*client.Client{clients[0], clients[*crowd-1]} {
		c.WriteFile(t.Context(), "/f", []byte{byte(i)}) // the alarm may come first
	}
	select {
	case at := <-alarms:
		t.Logf("%d of %d clients forked off, a swap each %v: first alarm after %v", *victims, *crowd, *swapEvery, at.Sub(forked).Round(time.Millisecond))
	case <-time.After(time.Minute + 10**swapEvery):
		t.Fatal("nobody noticed")
	}
}

// A liar is an enrolled device that hands out any note.
type liar struct{ note atomic.Pointer[string] }

func (l *liar) Note(context.Context) string                   { return *l.note.Load() }
func (l *liar) HeadNote() string                              { return *l.note.Load() }
func (*liar) Enrolled(context.Context, format.PublicKey) bool { return true }
func (*liar) Rebut(string) string                             { return "" }
func (*liar) Judge(context.Context, gossip.Received)          {}
func (*liar) Alarmed() bool                                   { return false }

func TestAHostilePeerChangesNothing(t *testing.T) {
	skip.Slow(t)
	cluster, alice, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	carol.apply(client.Mkdir("/d", none))
	own, _ := carol.Note(carol.ctx)
	others, _ := bob.Note(bob.ctx)
	altered, err := device.ParseNote(own)
	alice.ok(err)
	altered.Head.Header.Files[0]++
	key, err := home.Dir(cluster.Home("carol")).Key(nil)
	alice.ok(err)

	evil, l := new(liar), listen(t)
	g := &gossip.Gossip{Device: evil, Endpoint: wire.NewEndpoint(key, nil), Self: key.Public()}
	go g.Run(t.Context(), l, nil, time.Hour, nil)
	for name, note := range map[string]string{"junk": "junk", "altered": device.FormatNote(altered), "another's": others} {
		evil.note.Store(&note)
		if verdict, err := alice.CompareWith(alice.ctx, l.Addr().String(), time.Minute); verdict != client.Unproven || err == nil || errors.Is(err, client.ErrTampering) {
			t.Errorf("%s: got %v, %v", name, verdict, err)
		}
	}
	if s := alice.Status(); s.Alarm != nil || s.Floors > 0 || len(alice.Comparisons()) > 0 {
		t.Errorf("it left a mark: %+v", s)
	}
	evil.note.Store(&own)
	if verdict, err := alice.CompareWith(alice.ctx, l.Addr().String(), time.Minute); verdict != client.Consistent || err != nil {
		t.Errorf("a true note: got %v, %v", verdict, err)
	}

	// A revoked device gives no verdict, and gets only a head.
	alice.ok(alice.Revoke(alice.ctx, "carol"))
	if _, err := alice.CompareWith(alice.ctx, l.Addr().String(), time.Minute); err == nil {
		t.Error("a revoked device was asked")
	}
	honest := listen(t)
	gossips(t, alice.Client, client.Peering{Listener: honest})
	got, err := g.Ask(alice.ctx, honest.Addr().String(), own)
	alice.ok(err)
	shown, err := device.ParseNote(got.Note)
	alice.ok(err)
	if got.Unacquainted == nil || shown.VectorCheckpoint.Vector.Len()+len(shown.Copies) > 0 {
		t.Errorf("a revoked device was shown %+v", shown)
	}
}
