package cache

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const size = 100 << 10

func block(n byte) (format.Hash, []byte) {
	b := bytes.Repeat([]byte{n}, size)
	return format.BlockHash(b), b[:size:size]
}

func holds(c *Cache, n byte) bool {
	h, b := block(n)
	return bytes.Equal(c.Get(h), b)
}

func TestMemoryDropsTheLeastRecentlyUsed(t *testing.T) {
	c := New("", 2*(size+bookkeeping), 0)
	c.Put(block(1))
	c.Put(block(2))
	holds(c, 1)
	c.Put(block(3))
	if !holds(c, 1) || holds(c, 2) || !holds(c, 3) {
		t.Error("the wrong block was dropped")
	}
}

func TestDiskIsBoundedAcrossProcesses(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cache")
	for round := range byte(3) {
		c := New(dir, 0, 5*size)
		for n := range byte(4) {
			c.Put(block(4*round + n))
		}
		c.Close()
	}
	c := New(dir, 0, 5*size)
	if files, _ := os.ReadDir(dir); len(files) != 5 || !holds(c, 8) || !holds(c, 11) || holds(c, 3) {
		t.Errorf("%d files, or the wrong ones", len(files))
	}
}

func TestADamagedFileIsAMiss(t *testing.T) {
	dir := t.TempDir()
	c := New(dir, 0, 1<<20)
	h, b := block(1)
	c.Put(h, b)
	c.Close()
	if !holds(c, 1) {
		t.Fatal("not kept")
	}
	os.WriteFile(filepath.Join(dir, h.String()), b[1:], 0o600)
	if got := c.Get(h); got != nil {
		t.Errorf("got %d bytes", len(got))
	}
}

func TestTheTimesOfFilesKeepTheOrderOfTheirWriting(t *testing.T) {
	const count = 50
	dir := t.TempDir()
	c := New(dir, 0, count*size)
	var hashes []format.Hash
	var blocks [][]byte
	for n := range byte(count) {
		h, b := block(n)
		hashes = append(hashes, h)
		blocks = append(blocks, b)
	}
	for i, h := range hashes {
		c.Put(h, blocks[i])
	}
	c.Close()
	var last time.Time
	for i, h := range hashes {
		info, err := os.Stat(filepath.Join(dir, h.String()))
		if err != nil {
			t.Fatal(err)
		}
		if !info.ModTime().After(last) {
			t.Fatalf("file %d is no newer than the one before", i)
		}
		last = info.ModTime()
	}
}
