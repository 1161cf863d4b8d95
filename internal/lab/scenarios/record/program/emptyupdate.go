//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// While cut is locked, the holder's link carries nothing.
var cut sync.RWMutex

type link struct{ net.Conn }

func pass() { cut.RLock(); defer cut.RUnlock() }

func (l link) Read(p []byte) (int, error)  { defer pass(); return l.Conn.Read(p) }
func (l link) Write(p []byte) (int, error) { pass(); return l.Conn.Write(p) }

func dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return link{conn}, nil
}

func emptyUpdate() {
	c, rival := open("alice", client.Options{Dial: dial}), open("bob", client.Options{})
	must(c.Apply(ctx, client.Mkdir("/keys", client.Attr{})))
	check(c.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{client.Everyone}, Protected: !control}))
	must(c.Apply(ctx, client.Mkdir("/keys/d", client.Attr{})))
	id := must(c.WriteFile(ctx, "/lock", nil)).Version(0)
	l := c.NewLock("/lock", id, client.FileLock)
	check(l.TryLock(ctx, client.WholeFile(true)))
	cut.Lock()
	other := rival.NewLock("/lock", id, client.FileLock)
	check(other.Lock(ctx, client.WholeFile(true)))
	time.AfterFunc(300*time.Millisecond, cut.Unlock)
	_, err := c.Apply(ctx, client.EnsureDir("/keys/d", client.Attr{}).Under(l))
	if err == nil && other.Held() {
		bug("an update under a lock that a colleague had taken over was reported as saved")
	}
	if !errors.Is(err, client.ErrLockLost) {
		check(fmt.Errorf("the update gave %v", err))
	}
	fmt.Println("ok:", err)
}
