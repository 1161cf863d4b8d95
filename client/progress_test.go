package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A device that accepts no vouches replays the whole history to recover, however long that is.
func TestTheReplayOfARecoveryIsProgress(t *testing.T) {
	faketime.Test(t, testTheReplayOfARecoveryIsProgress)
}

func testTheReplayOfARecoveryIsProgress(t *testing.T) {
	th := newTheft(t)
	th.rollBack(quiet)
	th.alice.ok(th.alice.resume())
	th.CloseClient("dave")
	ctx := th.alice.ctx
	dave := fixture.Must(client.Open(ctx, client.Options{Home: th.Home("dave"), NoVouches: true}))
	defer dave.Close(ctx)
	_, err := dave.Stat(ctx, "/")
	th.alice.is(err, client.ErrTampering)
	began := time.Now()
	fixture.Must(dave.Recover(ctx))
	if _, apparent := dave.LastProgress(); apparent.Before(began) {
		t.Error("the client reports no progress")
	}
}

// A ration ends an attempt once its connections have read some bytes.
type ration struct {
	net.Conn
	left *atomic.Int64
	end  func()
}

func (r ration) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	if r.left.Add(-int64(n)) < 0 {
		r.end()
		return 0, net.ErrClosed
	}
	return n, err
}

// recoverWithin is one run of a program that recovers. It returns how many bytes that has read.
func (th *theft) recoverWithin(user string, bytes int64) (int64, error) {
	ctx, end := context.WithCancel(th.alice.ctx)
	defer end()
	var left atomic.Int64
	left.Store(bytes)
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return ration{conn, &left, end}, err
	}
	c := fixture.Must(client.Open(ctx, client.Options{Home: th.Home(user), NoVouches: true, Dial: dial}))
	defer c.Close(ctx)
	_, err := c.Recover(ctx)
	return bytes - left.Load(), err
}

// afterALongHistory leaves Dave with an alarm, and returns fewer bytes than his recovery takes.
func afterALongHistory(t *testing.T) (th *theft, tooFew int64) {
	th = newTheft(t)
	alice, carol := th.alice, as(t, th.Cluster, "carol")
	th.rollBack(func() { carol.stat("/") })
	alice.ok(alice.resume())
	th.lengthen()
	th.CloseClient("carol")
	th.CloseClient("dave")
	return th, fixture.Must(th.recoverWithin("carol", 1<<40)) / 2
}

// lengthen adds more epochs than three replies hold.
func (th *theft) lengthen() {
	for end := th.alice.Status().Head.Size + 3200; th.alice.Status().Head.Size < end; {
		th.alice.apply(client.Mkdir(fmt.Sprint("/docs/", th.alice.Status().Head.Size), none))
	}
}

func TestARecoveryThatRunsOutOfTimeGoesOnWhereItStopped(t *testing.T) {
	skip.Slow(t)
	th, tooFew := afterALongHistory(t)
	for attempt := 1; attempt <= 6; attempt++ {
		_, err := th.recoverWithin("dave", tooFew)
		if err == nil && attempt > 1 {
			as(t, th.Cluster, "dave").apply(client.Mkdir("/again", none))
			return
		}
		th.alice.is(err, client.ErrNoAnswer)
	}
	t.Error("every attempt has started afresh")
}

func TestARecoveryStartsAfreshIfWhatItHadReplayedIsCutOffToo(t *testing.T) {
	skip.Slow(t)
	th := newTheft(t)
	alice := th.alice
	th.rollBack(quiet)
	alice.ok(alice.resume())
	th.whileStopped(func(data string) error { return os.CopyFS(th.backup, os.DirFS(data)) })
	th.lengthen()
	th.CloseClient("dave")
	paused := filepath.Join(th.Home("dave"), "state", "successor", "paused")
	for bytes := int64(1 << 16); ; bytes *= 2 {
		_, err := th.recoverWithin("dave", bytes)
		alice.is(err, client.ErrNoAnswer)
		if _, err := os.Stat(paused); err == nil {
			break
		}
	}
	th.whileStopped(func(data string) error { return errors.Join(os.RemoveAll(data), os.Rename(th.backup, data)) })
	alice.ok(alice.resume())
	fixture.Must(th.recoverWithin("dave", 1<<40))
	as(t, th.Cluster, "dave").apply(client.Mkdir("/again", none))
}

func TestAStoredBlockIsProgress(t *testing.T) { faketime.Test(t, testAStoredBlockIsProgress) }

func testAStoredBlockIsProgress(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none))
	began := time.Now()
	fixture.Must(alice.Upload(alice.ctx, "/f", noise(1, 200_000)))
	if verified, _ := alice.LastProgress(); verified.Before(began) {
		t.Error("the client reports no progress")
	}
}
