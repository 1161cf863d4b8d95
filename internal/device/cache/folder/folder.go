// Package folder keeps files under hashes, within a limit, and gives way to all else on its disk.
// Package cache checks whatever it reads from one, so a fault here is only a miss.
package folder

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
	"forkguard.dev/forkguard/internal/device/cache/lru"
	"forkguard.dev/forkguard/internal/sys/diskspace"
)

const (
	// Smaller blocks come with the answer to a read, which is needed anyway.
	MinBlock = 65 << 10
	// Blocks that would make the queue longer than this are not kept.
	maxQueued = 16 << 20
	// Nor are those beyond this many bytes a second. Over so fast a link, to fetch one again costs about as much as to keep it.
	maxIntake = 128 << 20
	// The cache gives way while less than this is free on its disk, or less than half of a small one.
	leaveFree = 2 << 30
)

// A Folder has a file for each block. Nothing is synced and errors
// are ignored: every read is checked, and a bad file is only a miss.
type Folder struct {
	dir     string
	Space   func(path string) (free, size int64)
	intake  *rate.Limiter // of blocks
	scan    sync.Once
	writing sync.WaitGroup

	mu     sync.Mutex
	files  lru.List
	queue  []lru.Item
	queued int64
	closed bool
}

// New returns one that may take so many bytes of dir.
func New(dir string, limit int64) *Folder {
	return &Folder{dir: dir, Space: diskspace.Of, files: lru.List{Limit: limit}, intake: rate.NewLimiter(maxIntake, 2*maxQueued)}
}

func (d *Folder) path(h format.Hash) string { return filepath.Join(d.dir, h.String()) }

// Read returns the bytes of a file, which the caller must check, or nil. It must then say what it has found.
func (d *Folder) Read(h format.Hash) []byte {
	data, err := os.ReadFile(d.path(h))
	if err != nil {
		return nil
	}
	return data
}

// Judge keeps a file that is good for longer, and deletes any other.
func (d *Folder) Judge(h format.Hash, isGood bool) {
	if isGood {
		os.Chtimes(d.path(h), time.Time{}, time.Now()) // for the next process's scan
	} else {
		os.Remove(d.path(h))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if isGood {
		d.files.Get(h)
	} else {
		d.files.Remove(h)
	}
}

// Wants reports whether a block of some size is to be kept. d may be nil.
func (d *Folder) Wants(size int) bool {
	return d != nil && size >= MinBlock && d.intake.AllowN(time.Now(), size)
}

// Enqueue has a block stored in the background, unless too many are waiting.
func (d *Folder) Enqueue(h format.Hash, block []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	size := int64(len(block))
	if d.closed || d.queued+size > maxQueued || size > d.files.Limit {
		return
	}
	if d.queued == 0 {
		d.writing.Go(d.drain)
	}
	d.queue, d.queued = append(d.queue, lru.Item{Hash: h, Cost: size, Block: block}), d.queued+size
}

func (d *Folder) drain() {
	for more := true; more; {
		d.mu.Lock()
		it := d.queue[0]
		d.queue = slices.Delete(d.queue, 0, 1)
		d.mu.Unlock()

		d.Store(it)

		d.mu.Lock()
		d.queued -= it.Cost
		more = d.queued > 0
		d.mu.Unlock()
	}
}

// Store writes a file at once, if there is room for its cost.
func (d *Folder) Store(it lru.Item) {
	if it.Cost > d.files.Limit {
		return
	}
	d.scan.Do(d.adoptFiles)
	d.MakeRoom(it.Cost)
	if d.shortfall(it.Cost) <= 0 {
		d.write(it)
	}
}

func (d *Folder) write(it lru.Item) {
	d.admit(it.Hash, it.Cost)
	if os.WriteFile(d.path(it.Hash), it.Block, 0o600) != nil {
		os.Remove(d.path(it.Hash))
	}
	// The next process orders the files by their times, and the kernel's own move only once in a tick.
	os.Chtimes(d.path(it.Hash), time.Time{}, time.Now())
}

// IsShort reports whether the disk would lack its reserve after so many more bytes.
func (d *Folder) IsShort(wanted int64) bool { return d.shortfall(wanted) > 0 }

// shortfall returns how many bytes must be freed so that wanted more can be written, and enough stays free.
func (d *Folder) shortfall(wanted int64) int64 {
	free, size := d.Space(d.dir)
	if size == 0 {
		return 0
	}
	return min(wanted, size) + min(leaveFree, size/2) - free
}

// MakeRoom deletes the oldest files until there is no shortfall, and reports whether it deleted any.
func (d *Folder) MakeRoom(wanted int64) (deleted bool) {
	for missing := d.shortfall(wanted); missing > 0; deleted = true {
		d.scan.Do(d.adoptFiles)
		d.mu.Lock()
		oldest, ok := d.files.RemoveOldest()
		d.mu.Unlock()
		if !ok {
			break
		}
		os.Remove(d.path(oldest.Hash))
		missing -= oldest.Cost
	}
	return deleted
}

// admit counts a file, and deletes others to make room.
func (d *Folder) admit(h format.Hash, size int64) {
	d.mu.Lock()
	dropped := d.files.Add(lru.Item{Hash: h, Cost: size})
	d.mu.Unlock()
	for _, old := range dropped {
		os.Remove(d.path(old))
	}
}

// adoptFiles counts what earlier processes left.
func (d *Folder) adoptFiles() {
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

// Close waits for the blocks that are queued, and allows no more.
func (d *Folder) Close() {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.Flush()
}

// Flush waits for the blocks that are queued.
func (d *Folder) Flush() { d.writing.Wait() }
