package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// maxUnsent is how many bytes of an edit's blocks may wait for its update.
const maxUnsent = 192 << 10

// unsentBlocks are those of a small edit. They travel with its update, where one node stores them
// in one step: sent one by one, they would cost several times as many calls. A nil one has none.
type unsentBlocks struct {
	mu     sync.Mutex
	blocks map[format.Hash][]byte
	bytes  int
}

// take reports whether there was room for a block.
func (u *unsentBlocks) take(h format.Hash, block []byte) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes+len(block) > maxUnsent {
		return false
	}
	if u.blocks == nil {
		u.blocks = map[format.Hash][]byte{}
	}
	u.blocks[h] = block
	u.bytes += len(block)
	return true
}

func (u *unsentBlocks) get(h format.Hash) []byte {
	if u == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.blocks[h]
}

func (u *unsentBlocks) all() [][]byte {
	if u == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Collect(maps.Values(u.blocks))
}

// noteStored is called once the servers have them.
func (u *unsentBlocks) noteStored() {
	if u != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.blocks = nil
	}
}

// sendUnsent is for a call that needs the servers to have all of a version, which may not have been saved.
func (f *File) sendUnsent(ctx context.Context) error {
	blocks := f.info.unsent.all()
	if len(blocks) == 0 {
		return nil
	}
	err := f.client.bulk.Put(ctx, blocks)
	if err == nil {
		f.info.unsent.noteStored()
	}
	return err
}
