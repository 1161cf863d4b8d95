package cache

import (
	"bytes"
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestTheCacheGivesWayOnASmallDisk(t *testing.T) {
	const blockSize, diskBlocks = 128 << 10, 20
	dir := t.TempDir()
	kept := func() int {
		entries, _ := os.ReadDir(dir)
		return len(entries)
	}
	others := 0
	c := New(dir, 0, 1<<30)
	c.disk.Space = func(string) (free, size int64) {
		return int64(diskBlocks-others-kept()) * blockSize, diskBlocks * blockSize
	}
	var newest format.Hash
	put := func(i int) {
		block := bytes.Repeat([]byte{byte(i)}, blockSize)
		newest = format.BlockHash(block)
		c.Put(newest, block)
		c.disk.Flush()
	}
	for i := range 30 {
		put(i)
	}
	if kept() != diskBlocks/2 || c.MakeRoom(0) {
		t.Fatalf("it keeps %d blocks on a disk for %d", kept(), diskBlocks)
	}
	others = 3
	if !c.MakeRoom(2*blockSize) || kept() != 5 || c.Get(newest) == nil {
		t.Fatalf("asked for room, it keeps %d blocks", kept())
	}
	others = 15
	put(30)
	if kept() != 0 || c.MakeRoom(1<<62) {
		t.Fatalf("on a nearly full disk it keeps %d blocks", kept())
	}
}
