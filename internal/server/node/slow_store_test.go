package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// submitSmallFiles submits one update with so many blocks that they must go to the object store.
func (u *bucketUser) submitSmallFiles(c *client.Client, count int) *client.Pending {
	var changes []client.Change
	for i := range count {
		name := fmt.Sprint("/f", i)
		content, err := c.Upload(u.ctx, name, bytes.NewReader(make([]byte, 500)))
		u.must(err)
		changes = append(changes, client.Write(name, content, client.Attr{}))
	}
	pending, err := c.Submit(u.ctx, changes...)
	u.must(err)
	return pending
}

// The blocks take over six seconds, which is longer than a device waits for an answer.
func TestAnUpdateIsSavedHoweverLongItsBlocksTake(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, s3 := memorys3.Start(t)
	store.SetLatency(50 * time.Millisecond)
	u := newBucketUser(t, s3)
	u.work(func(c *client.Client) error {
		pending := u.submitSmallFiles(c, 1000)
		submitted := time.Now()
		_, err := pending.Wait(u.ctx)
		if verified, _ := c.LastProgress(); verified.Sub(submitted) < 3*time.Second {
			t.Error("the client did not hear of the node's progress")
		}
		return err
	})
}

func TestWorkOnAnUpdatesBlocksOutlastsItsClient(t *testing.T) {
	t.Parallel()
	const files = 500
	store, s3 := memorys3.Start(t)
	store.SetLatency(50 * time.Millisecond)
	u := newBucketUser(t, s3)
	awaitBlocks := func(count int) {
		for pace := time.Tick(20 * time.Millisecond); len(store.Keys("blocks/")) < count; <-pace {
			u.must(u.ctx.Err())
		}
	}
	c, err := client.Open(u.ctx, client.Options{Home: u.path("home"), NoLeases: true})
	u.must(err)
	u.submitSmallFiles(c, files)
	awaitBlocks(1)
	ended, cancel := context.WithCancel(u.ctx)
	cancel()
	c.Close(ended)
	awaitBlocks(files)

	// The next run gets the outcome without the store.
	store.SetLatency(time.Hour)
	defer store.SetLatency(0)
	u.work(func(c *client.Client) error {
		_, err := c.Stat(u.ctx, "/f0")
		return err
	})
}

func TestSmallSavesGoOnAfterOneThatNeededASilentStore(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	store, s3 := memorys3.Start(t)
	u := newBucketUser(t, s3)
	u.save()
	store.SetLatency(time.Hour)
	defer store.SetLatency(0)
	u.work(func(c *client.Client) error {
		if _, err := u.submitSmallFiles(c, 200).Wait(u.ctx); !errors.Is(err, client.ErrNotSaved) {
			t.Errorf("the save that needs the store gave %v", err)
		}
		_, err := c.WriteFile(u.ctx, "/note", []byte("hello"))
		return err
	})
}
