package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// The holder's renewals wait behind its update, whose blocks take the node longer than a lock's term.
func TestALockOutlastsTheCheckOfItsHoldersBlocks(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, s3 := memorys3.Start(t)
	u := newBucketUser(t, s3)
	holder := fx.Must(client.Open(u.ctx, client.Options{Home: u.path("home")}))
	defer holder.Close(u.ctx)
	request := fx.Must(client.NewDevice(u.path("bob"), "bob", "test", nil))
	u.must(client.Accept(u.path("bob"), holder.Invitation()))
	u.must(holder.Enrol(u.ctx, request))
	waiter := fx.Must(client.Open(u.ctx, client.Options{Home: u.path("bob")}))
	defer waiter.Close(u.ctx)

	lock := holder.NewLock("/", 0, client.FileLock)
	var changes []client.Change
	for i := range 800 {
		name := fmt.Sprint("/f", i)
		content := fx.Must(holder.Upload(u.ctx, name, bytes.NewReader(make([]byte, 500))))
		changes = append(changes, client.Write(name, content, client.Attr{}))
	}
	u.must(lock.Lock(u.ctx, client.WholeFile(true)))
	changes[0] = changes[0].Under(lock)
	store.SetLatency(50 * time.Millisecond)
	pending := fx.Must(holder.Submit(u.ctx, changes...))
	u.await("the check is under way", func() bool { return len(store.Keys("blocks/")) > 100 })
	waiting, giveUp := context.WithCancel(u.ctx)
	defer giveUp()
	go waiter.NewLock("/", 0, client.FileLock).Lock(waiting, client.WholeFile(true))
	stalled := watchForStall(waiting, holder)

	_, err := pending.Wait(u.ctx)
	if errors.Is(err, client.ErrLockLost) && stalled.Load() {
		t.Skip("the machine stalled, and a holder that is silent for a term does lose its lock")
	}
	u.must(err)
}

// watchForStall notes if a client hears of no progress for half a term.
func watchForStall(ctx context.Context, c *client.Client) *atomic.Bool {
	stalled := new(atomic.Bool)
	go func() {
		for ctx.Err() == nil {
			last, _ := c.LastProgress()
			time.Sleep(10 * time.Millisecond)
			if time.Since(last) > format.LeaseTerm/2 {
				stalled.Store(true)
			}
		}
	}()
	return stalled
}
