// Package cache keeps verified blocks, still encrypted, in memory and on disk.
// Both parts are bounded, and drop what was used least recently. The part on disk also
// gives way to all else there, since its blocks can be fetched again.
package cache

import (
	"bytes"
	"path/filepath"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/cache/folder"
	"forkguard.dev/forkguard/internal/device/cache/lru"
)

// bookkeeping is roughly what an item costs beside its bytes.
const bookkeeping = 200

// A Cache is safe for concurrent use. An idle one runs no goroutine.
type Cache struct {
	mu     sync.Mutex
	memory lru.List
	disk   *folder.Folder // nil if there is none
	memos  *folder.Folder // the same

	writingMemo sync.Mutex // threads that make files in one folder at once spin in the kernel
}

// New returns a cache that may take so many bytes of memory and of dir, and a quarter as much of dir again for memos.
func New(dir string, memoryBytes, diskBytes int64) *Cache {
	c := &Cache{memory: lru.List{Limit: memoryBytes}}
	if diskBytes > 0 {
		c.disk = folder.New(dir, diskBytes)
		c.memos = folder.New(filepath.Join(dir, "memos"), diskBytes/memoShare)
		c.MakeRoom(0)
	}
	return c
}

// Peek returns a block if it is in memory, or nil. It must not be modified.
func (c *Cache) Peek(h format.Hash) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	block, _ := c.memory.Get(h)
	return block
}

// Get is Peek, but looks on the disk too.
func (c *Cache) Get(h format.Hash) []byte {
	block := c.Peek(h)
	if block == nil && c.disk != nil {
		block = read(c.disk, h, func(block []byte) bool { return format.BlockHash(block) == h })
		if block != nil {
			c.Remember(h, block)
		}
	}
	return block
}

// read returns a file that passes a check, or nil.
func read(from *folder.Folder, h format.Hash, check func([]byte) bool) []byte {
	data := from.Read(h)
	if data == nil {
		return nil
	}
	isGood := check(data)
	if from.Judge(h, isGood); !isGood {
		return nil
	}
	return data
}

// GetSized is Get for a block that holds about size bytes, or any number if that is zero. It seeks no small one on the disk.
func (c *Cache) GetSized(h format.Hash, size int) []byte {
	if 0 < size && size < folder.MinBlock*15/16 {
		return c.Peek(h)
	}
	return c.Get(h)
}

// Put keeps a block whose hash is known to be h. It never waits for the disk.
func (c *Cache) Put(h format.Hash, block []byte) {
	c.Remember(h, block)
	if c.disk.Wants(len(block)) {
		c.disk.Enqueue(h, block)
	}
}

// PutCopyOnDisk is Put for a block of a long stream, whose memory the caller will use again.
func (c *Cache) PutCopyOnDisk(h format.Hash, block []byte) {
	if c.disk.Wants(len(block)) {
		c.disk.Enqueue(h, bytes.Clone(block))
	}
}

// Remember is Put for the memory alone. Nothing checks that against its name, so h may be any that no other bytes have.
func (c *Cache) Remember(h format.Hash, block []byte) {
	if cost := int64(cap(block)) + bookkeeping; cost <= c.memory.Limit {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.memory.Add(lru.Item{Hash: h, Cost: cost, Block: block})
	}
}

// MakeRoom deletes blocks until the disk would still have its reserve after so many more bytes,
// or none is left. It reports whether it deleted any.
func (c *Cache) MakeRoom(bytes int64) bool {
	if c.disk == nil || !c.disk.IsShort(bytes) {
		return false
	}
	deleted := c.disk.MakeRoom(bytes)
	return c.memos.MakeRoom(bytes) || deleted
}

// Close waits for writes to the disk, and allows no more.
func (c *Cache) Close() {
	if c.disk != nil {
		c.disk.Close()
	}
}
