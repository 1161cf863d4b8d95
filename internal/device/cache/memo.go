package cache

import (
	"bytes"
	"crypto/sha256"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/cache/lru"
)

// A memo is verified data that is kept under a key of the caller's, which must determine it for ever
// unless any of its values will do.
// Memos have room of their own, so that the contents of a large tree do not push out its listings.

// memoShare is how many times more room there is for blocks.
const memoShare = 4

// minMemoCost is what a small file takes on most disks.
const minMemoCost = 4096

func memoSum(key format.Hash, data []byte) []byte {
	h := sha256.New()
	h.Write(key[:])
	h.Write(data)
	return h.Sum(nil)
}

// Memo returns what PutMemo was given, by any process, or nil.
func (c *Cache) Memo(key format.Hash) []byte {
	if c.memos == nil {
		return nil
	}
	file := read(c.memos, key, func(file []byte) bool {
		return len(file) >= sha256.Size && bytes.Equal(file[:sha256.Size], memoSum(key, file[sha256.Size:]))
	})
	if file == nil {
		return nil
	}
	return file[sha256.Size:]
}

// PutMemo writes to the disk, if there is room, but does not sync.
func (c *Cache) PutMemo(key format.Hash, data []byte) {
	cost := max(int64(len(data)), minMemoCost)
	if c.memos != nil {
		c.writingMemo.Lock()
		defer c.writingMemo.Unlock()
		c.memos.Store(lru.Item{Hash: key, Cost: cost, Block: append(memoSum(key, data), data...)})
	}
}
