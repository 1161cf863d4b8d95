package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// usesPerRound is how often an open upload asks for its blocks in each round of garbage collection.
	usesPerRound = 5
	// keepAliveTick is how soon it heeds a shorter retention.
	keepAliveTick = 100 * time.Millisecond
)

// A keepAlive keeps the blocks of an open upload from being freed as garbage, however
// long it takes. It asks the servers for them again and again, which counts as a use.
type keepAlive struct {
	client *Client
	ctx    context.Context
	stop   context.CancelFunc

	mu     sync.Mutex
	blocks []format.Hash
	known  map[format.Hash]struct{}
}

// keepAlive lasts until its stop is called.
func (c *Client) keepAlive(ctx context.Context) *keepAlive {
	k := &keepAlive{client: c}
	k.ctx, k.stop = context.WithCancel(ctx)
	return k
}

func (k *keepAlive) add(h format.Hash) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.known == nil {
		k.known = map[format.Hash]struct{}{}
		go k.run()
	}
	if _, repeated := k.known[h]; repeated { // as in the holes of a sparse file
		return
	}
	k.known[h] = struct{}{}
	k.blocks = append(k.blocks, h)
}

func (k *keepAlive) run() {
	ticker := time.NewTicker(keepAliveTick)
	defer ticker.Stop()
	for used := time.Now(); ; {
		select {
		case <-ticker.C:
		case <-k.ctx.Done():
			return
		}
		policy := k.client.device.KnownPolicy()
		if policy == nil || time.Since(used) < policy.CollectionPeriod()/usesPerRound {
			continue
		}
		began := time.Now()
		if k.use() == nil {
			used = began
		}
	}
}

// use need not look at the answers. If a block is gone all the same, the update is reported as not saved.
func (k *keepAlive) use() error {
	k.mu.Lock()
	blocks := k.blocks
	k.mu.Unlock()
	// A batch is small enough for a node to finish even with a slow object store.
	for batch := range slices.Chunk(blocks, 256) {
		if _, err := k.client.bulk.Missing(k.ctx, batch); err != nil {
			return err
		}
	}
	return nil
}
