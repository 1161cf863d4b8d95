package triestore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
)

// ErrUnreadable is wrapped by the error of a page that is damaged, or cannot be read.
var ErrUnreadable = errors.New("a page of the tree cannot be read")

// Paging says where a store keeps what it has no memory for.
type Paging struct {
	FS   vfs.FS
	Path string // of its files, without their endings
	// Memory is about how many bytes its records should take.
	Memory int
	// Failed is told of the first page that cannot be read, before its reader is.
	Failed func(error)
}

const (
	// Half of the memory caches pages. The rest is for an arena, another while that is flushed, and old versions.
	cacheShare, arenaShare = 2, 8
	// maxArena bounds what a start has to bring up to date, and so the time that it takes.
	// Scattered changes to pages take about four times as long as a tree that has none.
	maxArena, maxArenaOverPages = 512 << 20, 128 << 20
	// diskReserve is left to the log and to checkpoints, which cannot wait as a flush can.
	diskReserve = 64 << 20
)

func (f *Store) arenaLimit() int {
	if f.pagedBytes.Load() > 0 {
		return min(f.pages.Memory/arenaShare, maxArenaOverPages)
	}
	return min(f.pages.Memory/arenaShare, maxArena)
}

func (c *Paging) pagesPath() string { return c.Path + ".pages" }
func (c *Paging) imagePath() string { return c.Path + ".image" }

func (c *Paging) hasDiskSpace() bool {
	usage, err := c.FS.GetDiskUsage(c.FS.PathDir(c.Path))
	return err != nil || usage.AvailBytes > diskReserve
}

// Remove deletes the files of a store that is not open.
func (c *Paging) Remove() error {
	for _, path := range []string{c.imagePath(), c.pagesPath()} {
		if err := c.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// A pageFile reads pages through a cache. Readers share no lock, so none waits for another's read.
type pageFile struct {
	Paging
	file      vfs.File // nil until there is a page
	cache     pageCache
	reads     atomic.Uint64
	usualWait atomic.Int64 // for a read: a moving average

	prefetching sync.WaitGroup
	prefetchers chan struct{} // a place for each

	failing sync.Once
	failure atomic.Pointer[error]
}

func (p *pageFile) open() (err error) {
	if p.file != nil {
		return nil
	}
	file, err := p.FS.OpenReadWrite(p.pagesPath(), vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err == nil {
		p.file = file
	}
	return err
}

// get returns the page that a link with a hash leads into. It never changes.
func (p *pageFile) get(id pageID, h *format.Hash) ([]byte, error) {
	if page := p.cache.get(id); page != nil {
		return page, nil
	}
	began := time.Now()
	page, err := p.read(id)
	usual := p.usualWait.Load()
	p.usualWait.Store(usual + (int64(min(time.Since(began), 8*slowRead))-usual)/16)
	if err == nil && !isPage(page, id, h) {
		err = errors.New("it is not what was written")
	}
	if err != nil {
		return nil, p.fail(fmt.Errorf("%w: block %d of %s: %v", ErrUnreadable, id.block(), p.pagesPath(), err))
	}
	p.cache.set(id, page)
	return page, nil
}

// slowRead is about what it costs to have another goroutine do one.
const slowRead = 30 * time.Microsecond

// isSlow reports whether reads have lately come from the disk, and not from the kernel's cache.
func (p *pageFile) isSlow() bool { return p.usualWait.Load() > int64(slowRead) }

var blockBuffers = sync.Pool{New: func() any { return new([blockBytes]byte) }}

func (p *pageFile) read(id pageID) ([]byte, error) {
	p.reads.Add(1)
	first := blockBuffers.Get().(*[blockBytes]byte)
	defer blockBuffers.Put(first)
	start := int64(id.block()) * blockBytes
	if _, err := p.file.ReadAt(first[:], start); err != nil {
		return nil, err
	}
	length := pageLength(first[:])
	if length < rootPlace || length > 2*chunkBytes {
		return nil, errors.New("its length is wrong")
	}
	if length <= blockBytes {
		return bytes.Clone(first[:length]), nil
	}
	page := make([]byte, length)
	_, err := p.file.ReadAt(page, start)
	return page, err
}

// fail also gives up the image, so that the next store in these files starts with none.
func (p *pageFile) fail(err error) error {
	p.failing.Do(func() {
		p.failure.Store(&err)
		p.FS.Remove(p.imagePath()) // Close tries again
		p.Failed(err)
	})
	return err
}

func (p *pageFile) err() error {
	if p == nil {
		return nil
	}
	if failure := p.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (p *pageFile) close() error {
	if p == nil || p.file == nil {
		return nil
	}
	p.prefetching.Wait()
	p.failing.Do(func() {}) // a reader who comes too late has found no damage
	err := p.file.Close()
	p.cache.dropAll()
	if p.err() != nil {
		return errors.Join(err, p.Remove())
	}
	return err
}
