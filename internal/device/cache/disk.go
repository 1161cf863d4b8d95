package cache

import (
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// Smaller blocks come with the answer to a read, which is needed anyway.
	minOnDisk = 65 << 10
	// Blocks that would make the queue longer than this are not kept.
	maxQueued = 16 << 20
	// Nor are those beyond this many bytes a second. Over so fast a link, to fetch one again costs about as much as to keep it.
	maxIntake = 128 << 20
	// The cache gives way while less than this is free on its disk, or less than half of a small one.
	leaveFree = 2 << 30
)

// A disk is a folder with a file for each block. Nothing is synced and errors
// are ignored: every read is checked, and a bad file is only a miss.
type disk struct {
	dir     string
	space   func(path string) (free, size int64)
	intake  *rate.Limiter // of blocks
	scan    sync.Once
	writing sync.WaitGroup

	mu     sync.Mutex
	files  lru
	queue  []item
	queued int64
	closed bool
}

func (d *disk) path(h format.Hash) string { return filepath.Join(d.dir, h.String()) }

func (d *disk) read(h format.Hash, isGood func([]byte) bool) []byte {
	block, err := os.ReadFile(d.path(h))
	if err != nil {
		return nil
	}
	good := isGood(block)
	if good {
		os.Chtimes(d.path(h), time.Time{}, time.Now()) // for the next process's scan
	} else {
		os.Remove(d.path(h))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !good {
		d.files.remove(h)
		return nil
	}
	d.files.get(h)
	return block
}

// wants reports whether a block of some size is to be kept. d may be nil.
func (d *disk) wants(size int) bool {
	return d != nil && size >= minOnDisk && d.intake.AllowN(time.Now(), size)
}

func (d *disk) enqueue(h format.Hash, block []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	size := int64(len(block))
	if d.closed || d.queued+size > maxQueued || size > d.files.limit {
		return
	}
	if d.queued == 0 {
		d.writing.Go(d.drain)
	}
	d.queue, d.queued = append(d.queue, item{h, size, block}), d.queued+size
}

func (d *disk) drain() {
	for more := true; more; {
		d.mu.Lock()
		it := d.queue[0]
		d.queue = slices.Delete(d.queue, 0, 1)
		d.mu.Unlock()

		d.store(it)

		d.mu.Lock()
		d.queued -= it.cost
		more = d.queued > 0
		d.mu.Unlock()
	}
}

func (d *disk) store(it item) {
	d.scan.Do(d.adoptFiles)
	d.makeRoom(it.cost)
	if d.shortfall(it.cost) <= 0 {
		d.write(it)
	}
}

func (d *disk) write(it item) {
	d.admit(it.hash, it.cost)
	if os.WriteFile(d.path(it.hash), it.block, 0o600) != nil {
		os.Remove(d.path(it.hash))
	}
	// The next process orders the files by their times, and the kernel's own move only once in a tick.
	os.Chtimes(d.path(it.hash), time.Time{}, time.Now())
}

// shortfall returns how many bytes must be freed so that wanted more can be written, and enough stays free.
func (d *disk) shortfall(wanted int64) int64 {
	free, size := d.space(d.dir)
	if size == 0 {
		return 0
	}
	return min(wanted, size) + min(leaveFree, size/2) - free
}

// makeRoom deletes the oldest files until there is no shortfall, and reports whether it deleted any.
func (d *disk) makeRoom(wanted int64) (deleted bool) {
	for missing := d.shortfall(wanted); missing > 0; deleted = true {
		d.scan.Do(d.adoptFiles)
		d.mu.Lock()
		oldest, ok := d.files.removeOldest()
		d.mu.Unlock()
		if !ok {
			break
		}
		os.Remove(d.path(oldest.hash))
		missing -= oldest.cost
	}
	return deleted
}

// admit counts a file, and deletes others to make room.
func (d *disk) admit(h format.Hash, size int64) {
	d.mu.Lock()
	dropped := d.files.add(item{hash: h, cost: size})
	d.mu.Unlock()
	for _, old := range dropped {
		os.Remove(d.path(old))
	}
}

// adoptFiles counts what earlier processes left.
func (d *disk) adoptFiles() {
	os.MkdirAll(d.dir, 0o700)
	entries, _ := os.ReadDir(d.dir)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, file := range files {
		if h, err := hex.DecodeString(file.Name()); err == nil && len(h) == len(format.Hash{}) {
			d.admit(format.Hash(h), file.Size())
		}
	}
}

func (d *disk) close() {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.writing.Wait()
}
