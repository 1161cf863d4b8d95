package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/netcut"
	"forkguard.dev/forkguard/internal/sys/bubble"
)

// A watchedLink is a client's network, which remembers what has been dialled.
type watchedLink struct {
	netcut.Network

	mu      sync.Mutex
	dialled []string
}

func (l *watchedLink) dial(ctx context.Context, addr string) (net.Conn, error) {
	l.mu.Lock()
	l.dialled = append(l.dialled, addr)
	l.mu.Unlock()
	return l.Dial(ctx, addr)
}

func (l *watchedLink) dials() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dialled
}

func TestADeviceLeavesASilentNodeAsSoonAsAnotherAnswers(t *testing.T) {
	faketime.Test(t, testADeviceLeavesASilentNodeAsSoonAsAnotherAnswers)
}

func testADeviceLeavesASilentNodeAsSoonAsAnotherAnswers(t *testing.T) {
	cluster, _, _ := start(t, 3)
	link := new(watchedLink)
	bob := reopen(t, cluster, "bob", client.Options{Dial: link.dial})
	bob.stat("/")
	bob.stat("/")
	link.Set(netcut.Cuts{From: link.dials()[len(link.dials())-1:]})
	defer link.Set(netcut.Cuts{})
	began := time.Now()
	bob.apply(client.Mkdir("/once", none))
	if took := time.Since(began); bubble.Inside() && took > 250*time.Millisecond {
		t.Errorf("the save took %v", took)
	}
}

func TestAGapInADevicesOwnLinkDoesNotCostItsSession(t *testing.T) {
	faketime.Test(t, testAGapInADevicesOwnLinkDoesNotCostItsSession)
}

func testAGapInADevicesOwnLinkDoesNotCostItsSession(t *testing.T) {
	if !bubble.Inside() {
		t.Skip("a busy machine can stretch a gap into a timeout")
	}
	cluster, _, _ := start(t, 3)
	link := new(watchedLink)
	bob := reopen(t, cluster, "bob", client.Options{Dial: link.dial})
	bob.stat("/")
	bob.stat("/")
	node, dials := bob.Status().Node, len(link.dials())
	others := slices.DeleteFunc([]string{cluster.Addr(0), cluster.Addr(1), cluster.Addr(2)}, func(addr string) bool { return addr == node })
	for range 3 {
		link.Set(netcut.Cuts{From: append(others, node)})
		time.AfterFunc(300*time.Millisecond, func() { link.Set(netcut.Cuts{From: others}) })
		bob.stat("/")
		link.Set(netcut.Cuts{}) // a handshake takes longer than a heartbeat
		time.Sleep(10 * time.Millisecond)
	}
	if now, more := bob.Status().Node, len(link.dials())-dials; now != node || more > 2 {
		t.Errorf("it has gone from %s to %s, with %d dials", node, now, more)
	}
}

func TestManySavesOfOneDeviceShareARoundTrip(t *testing.T) {
	faketime.Test(t, testManySavesOfOneDeviceShareARoundTrip)
}

func testManySavesOfOneDeviceShareARoundTrip(t *testing.T) {
	const callers = 200
	if !bubble.Inside() {
		t.Skip("a busy machine can take longer than a timeout over them")
	}
	cluster, alice, _ := start(t, 1)
	link := new(watchedLink)
	bob := reopen(t, cluster, "bob", client.Options{Dial: link.dial})
	bob.apply(client.Mkdir("/d", none))
	link.Set(netcut.Cuts{From: link.dials()})
	var saving sync.WaitGroup
	for i := range callers {
		saving.Go(func() {
			if _, err := bob.Apply(bob.ctx, client.Mkdir(fmt.Sprint("/d/", i), none)); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	_, entries, err := alice.ReadDir(alice.ctx, "/d")
	alice.ok(err)
	saved := len(entries)
	link.Set(netcut.Cuts{})
	saving.Wait()
	if saved != callers {
		t.Errorf("%d of %d saves were sent before any answer came", saved, callers)
	}
}

func TestAReadOfThePastLeavesASilentNodeWithItsSession(t *testing.T) {
	faketime.Test(t, testAReadOfThePastLeavesASilentNodeWithItsSession)
}

func testAReadOfThePastLeavesASilentNodeWithItsSession(t *testing.T) {
	cluster, _, _ := start(t, 3)
	link := new(watchedLink)
	bob := reopen(t, cluster, "bob", client.Options{Dial: link.dial})
	bob.apply(client.Mkdir("/a", none), client.Mkdir("/b", none))
	time.Sleep(time.Second)
	view := bob.view()
	must(view.Stat(bob.ctx, "/a"))
	link.Set(netcut.Cuts{From: []string{bob.Status().Node}})
	defer link.Set(netcut.Cuts{})
	began := time.Now()
	bob.stat("/")
	must(view.Stat(bob.ctx, "/b"))
	if took := time.Since(began); bubble.Inside() && took > 250*time.Millisecond {
		t.Errorf("the reads took %v", took)
	}
}
