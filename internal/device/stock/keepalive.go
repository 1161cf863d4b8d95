package stock

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

const (
	// usesPerRound is how often an open upload asks for its blocks in each round of garbage collection.
	usesPerRound = 5
	// keepAliveTick is how soon it heeds a shorter retention.
	keepAliveTick = 100 * time.Millisecond
)

// A KeepAlive keeps the blocks of an open upload from being freed as garbage, however
// long it takes. It asks the servers for them again and again, which counts as a use.
type KeepAlive struct {
	client Client
	ctx    context.Context
	Stop   context.CancelFunc

	mu     sync.Mutex
	blocks []format.Hash
	kept   []rootAtLevel // indexes of an old version, whose blocks have not been listed yet
	known  map[format.Hash]struct{}
}

// NewKeepAlive returns one that lasts until its Stop is called.
func NewKeepAlive(ctx context.Context, c Client) *KeepAlive {
	k := &KeepAlive{client: c}
	k.ctx, k.Stop = context.WithCancel(ctx)
	return k
}

// Add takes a block, and all below it if it has more than one level.
func (k *KeepAlive) Add(h format.Hash, levels uint8) {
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
	if levels > 1 {
		k.kept = append(k.kept, rootAtLevel{h, levels})
	}
}

func (k *KeepAlive) run() {
	ticker := time.NewTicker(keepAliveTick)
	defer ticker.Stop()
	for used := time.Now(); ; {
		select {
		case <-ticker.C:
		case <-k.ctx.Done():
			return
		}
		policy := k.client.KnownPolicy()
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
func (k *KeepAlive) use() error {
	listing := k.listKept()
	k.mu.Lock()
	blocks := k.blocks
	k.mu.Unlock()
	// A batch is small enough for a node to finish even with a slow object store.
	for batch := range slices.Chunk(blocks, 256) {
		if _, err := k.client.Nodes().Missing(k.ctx, batch); err != nil {
			return err
		}
	}
	return listing
}

// listKept is put off until it is needed, since most edits are over long before.
func (k *KeepAlive) listKept() error {
	k.mu.Lock()
	kept := k.kept
	k.mu.Unlock()
	for _, index := range kept {
		err := EachBlock(k.ctx, k.client, index.root, index.levels, func(h format.Hash) { k.Add(h, 1) })
		if err != nil && !errors.Is(err, blockrpc.ErrMissing) {
			return err
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.kept = k.kept[len(kept):]
	return nil
}
