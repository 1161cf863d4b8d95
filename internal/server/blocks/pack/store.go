// Package pack keeps one node's blocks on its disk, in append-only pack files
// with an index in memory. A block is written once, and again only when the
// garbage around it is cleared away.
package pack

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

var (
	// ErrAbsent means that the store has no such block.
	ErrAbsent = errors.New("no such block on this disk")
	// ErrDamaged means that the store's copy was bad, and has been dropped.
	ErrDamaged = errors.New("a damaged block")
	errClosed  = errors.New("the block store is closed")
)

// A Block is stored under Hash, which the caller has checked.
type Block struct {
	Hash format.Hash
	Data []byte
	Used time.Time // when somebody last relied on it
	Cold bool      // unlikely to be read here, so Put leaves it out of the kernel's cache
}

// A tick is a time of use, in tenths of a second since a year before the store
// was opened. Ticks are not written down: at first, each block counts as last
// used when its pack was last written.
type tick uint32

const (
	// TickLength is the most by which a time of use is rounded up.
	TickLength = 100 * time.Millisecond
	ticksFrom  = 365 * 24 * time.Hour
)

// tick rounds up, so that no block looks older than it is.
func (s *Store) tick(t time.Time) tick {
	return tick((max(t.Sub(s.time(0)), 0) + TickLength - 1) / TickLength)
}

func (s *Store) time(t tick) time.Time { return s.opened.Add(time.Duration(t)*TickLength - ticksFrom) }

// Opened returns the time before which uses may have been forgotten.
func (s *Store) Opened() time.Time { return s.opened }

// A Store is safe for concurrent use.
type Store struct {
	fs     vfs.FS
	dir    string
	lock   io.Closer
	opened time.Time
	index  *index
	sums   *sums

	count, damaged, setbacks, skipped atomic.Int64
	unreadable                        sync.Map // the places whose last read met an error of the disk

	// Small blocks have a lane of their own, or they would wait for megabytes.
	small, large lane
	writing      sync.RWMutex // shared by those between a lane and the index
	compacting   sync.Mutex

	mu     sync.RWMutex
	files  map[uint32]*file
	newest uint32
	closed bool
}

// Open opens or creates the store in dir. Damaged records are left out, but a pack
// that the disk does not give is an error, or its blocks would pass for absent.
func Open(fs vfs.FS, dir string) (*Store, error) { return open(fs, dir, lockToWrite) }

// OpenAsItIs is Open for a file system that drops all writes. It neither makes the store nor marks it.
func OpenAsItIs(fs vfs.FS, dir string) (*Store, error) { return open(fs, dir, lockAsItIs) }

func open(fs vfs.FS, dir string, lock func(vfs.FS, string) (io.Closer, error)) (_ *Store, err error) {
	s := &Store{fs: fs, dir: dir, opened: time.Now(), index: newIndex(), sums: new(sums), files: map[uint32]*file{}}
	if s.lock, err = lock(fs, dir); err != nil {
		return nil, err
	}
	if err := s.load(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

const nameFormat = "%d.pack1"

func (s *Store) path(number uint32) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(nameFormat, number))
}

func (s *Store) tablePath(number uint32) string { return s.path(number) + ".table" }

func (s *Store) load() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	var loading errgroup.Group
	loading.SetLimit(min(max(runtime.GOMAXPROCS(0), 4), 16))
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, nameFormat, &number); err != nil || number == 0 {
			continue
		}
		s.newest = max(s.newest, number)
		if name == fmt.Sprintf(nameFormat, number) {
			loading.Go(func() error {
				if err := s.loadPack(number); err != nil {
					return fmt.Errorf("cannot read %s; if that lasts, move it aside to go on without its blocks: %w", s.path(number), err)
				}
				return nil
			})
		}
	}
	if err := loading.Wait(); err != nil {
		return err
	}
	return syncDir(s.fs, s.dir)
}

func (s *Store) loadPack(number uint32) error {
	disk, err := s.fs.OpenReadWrite(s.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f := newFile(number, disk)
	info, err := disk.Stat()
	var rows []row
	if err == nil {
		f.size = uint32(min(info.Size(), maxFile))
		rows, err = s.rowsAtOpen(f)
	}
	if err != nil {
		disk.Close()
		return err
	}
	f.noteSealed(rows)
	f.synced = f.size // or it would have had no table
	s.mu.Lock()
	s.files[number] = f
	s.mu.Unlock()
	written := min(s.tick(info.ModTime()), s.tick(s.opened))
	for _, r := range rows {
		if r.offset+headerSize+r.size > f.size {
			break // the pack was cut short
		}
		s.update(r.hash, func(at *place, used *tick) {
			if *used = max(*used, written); at.pack <= number { // a later copy may have replaced a damaged one
				*at = place{number, r.offset}
			}
		})
	}
	return nil
}

// rowsAtOpen believes a former table only once it has looked into the gaps that that leaves.
func (s *Store) rowsAtOpen(f *file) ([]row, error) {
	rows, isFormer, ok := decodeTable(s.readTable(f.number))
	hasGaps := isFormer && sumOf(rows).bytes < f.size
	if !ok || hasGaps && f.hasUnlisted(rows) {
		return s.scanRows(f, f.size, f.rewrite)
	}
	if hasGaps {
		s.writeTable(f.number, rows)
	}
	return rows, nil
}

// rows lists the records in a pack, including those that nothing points to.
func (s *Store) rows(f *file) ([]row, error) {
	f.mu.Lock()
	rows, sealed, size := f.rows, f.sealed, f.size
	f.mu.Unlock()
	if !sealed {
		return rows, nil
	}
	f.listing.RLock()
	defer f.listing.RUnlock()
	if rows, _, ok := decodeTable(s.readTable(f.number)); ok && int64(len(rows)) >= f.listedRows() { // or it could not be replaced
		return rows, nil
	}
	return s.scanRows(f, size, func([]byte) error { return nil })
}

// scanRows reads a whole pack, and makes its table once secure has succeeded.
func (s *Store) scanRows(f *file, size uint32, secure func(data []byte) error) ([]row, error) {
	data := make([]byte, size)
	n, err := f.readAt(data, 0)
	if err != nil {
		return nil, err
	}
	if err := secure(data[:n]); err != nil {
		return nil, err
	}
	rows := scan(data[:n])
	s.writeTable(f.number, rows)
	return rows, nil
}

// readTable and writeTable report no errors: a bad table only costs a scan.
func (s *Store) readTable(number uint32) []byte {
	disk, err := s.fs.Open(s.tablePath(number))
	if err != nil {
		return nil
	}
	defer disk.Close()
	info, err := disk.Stat()
	if err != nil {
		return nil
	}
	table := make([]byte, min(info.Size(), maxFile))
	n, _ := io.ReadFull(disk, table)
	return table[:n]
}

func (s *Store) writeTable(number uint32, rows []row) {
	if disk, err := s.fs.Create(s.tablePath(number), vfs.WriteCategoryUnspecified); err == nil {
		disk.Write(encodeTable(rows))
		disk.Close()
	}
}

func syncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// update is index.update, keeping the counts and the sums.
func (s *Store) update(h format.Hash, change func(*place, *tick)) entry {
	return s.index.update(h, func(at *place, used *tick) {
		was := at.pack
		if change(at, used); at.pack == was {
			return
		}
		s.countIndexed(was, -1)
		s.countIndexed(at.pack, 1)
		if had, has := was != 0, at.pack != 0; has && !had {
			s.count.Add(1)
			s.sums.add(h, 1)
		} else if had && !has {
			s.count.Add(-1)
			s.sums.add(h, -1)
		}
	})
}

func (s *Store) countIndexed(number uint32, change int64) {
	if number == 0 {
		return
	}
	if f := s.file(number); f != nil {
		f.indexed.Add(change)
	}
}

// move points h at another place, or nowhere, unless it has moved meanwhile.
func (s *Store) move(h format.Hash, from, to place) bool {
	return from == s.update(h, func(at *place, _ *tick) {
		if *at == from {
			*at = to
		}
	}).at
}

func (s *Store) file(number uint32) *file {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.files[number]
}

// allFiles returns the packs, newest first.
func (s *Store) allFiles() []*file {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.files), func(a, b *file) int { return int(b.number) - int(a.number) })
}

// Get returns a block that matches h, or ErrAbsent, or ErrDamaged, or an error of
// the disk. After that last the block stays, but Claim denies it until it is read or written.
func (s *Store) Get(h format.Hash) ([]byte, error) { return s.GetIn(h, nil) }

// GetIn is Get that takes the memory from loan.
func (s *Store) GetIn(h format.Hash, loan *bufpool.Buffers) ([]byte, error) {
	for {
		at := s.index.get(h).at
		if at == (place{}) {
			return nil, ErrAbsent
		}
		var block []byte
		err := errClosed
		if f := s.file(at.pack); f != nil {
			block, err = f.read(at.offset, h, loan)
		}
		if err == nil {
			s.unreadable.Delete(at)
			return block, nil
		}
		if s.index.get(h).at != at { // Compact took the pack from under us
			continue
		}
		if !errors.Is(err, ErrDamaged) {
			s.unreadable.Store(at, nil)
		} else if s.move(h, at, place{}) {
			s.damaged.Add(1)
		}
		return nil, fmt.Errorf("%s at %d: %w", s.path(at.pack), at.offset, err)
	}
}

// Size returns that of a block, by its record's header, or 0 if it cannot tell.
func (s *Store) Size(h format.Hash) uint32 {
	at := s.index.get(h).at
	f := s.file(at.pack)
	if f == nil {
		return 0
	}
	var header [headerSize]byte
	n, _ := f.readAt(header[:], int64(at.offset))
	return uint32(blockSize(header[:n], at.offset))
}

// Damaged counts the bad copies found since Open, whether by a read, by a write
// that replaced one, or by Compact.
func (s *Store) Damaged() int64 { return s.damaged.Load() }

// Has reports whether h is here, though perhaps not yet durably.
func (s *Store) Has(h format.Hash) bool { return s.index.get(h).at != place{} }

// Claim reports whether h is durably here, and if so notes that it was used.
func (s *Store) Claim(h format.Hash, used time.Time) bool {
	at := s.touch(h, used)
	_, unreadable := s.unreadable.Load(at)
	return at != place{} && !unreadable && s.syncPlace(at) == nil
}

func (s *Store) touch(h format.Hash, used time.Time) place {
	t := s.tick(used)
	return s.index.update(h, func(_ *place, last *tick) { *last = max(*last, t) }).at
}

func (s *Store) syncPlace(at place) error {
	s.mu.RLock()
	f, closed := s.files[at.pack], s.closed
	s.mu.RUnlock()
	if closed {
		return errClosed
	}
	if f == nil {
		return nil // Compact has made a durable copy
	}
	return f.sync(at.offset + 1)
}

// Count returns the number of blocks.
func (s *Store) Count() int64 { return s.count.Load() }

// Usage returns the number of blocks, and the size of the packs they are in.
func (s *Store) Usage() (blocks, bytes int64) {
	for _, f := range s.allFiles() {
		bytes += int64(f.length())
	}
	return s.count.Load(), bytes
}

// Close makes everything durable. Later calls fail.
func (s *Store) Close() error {
	s.compacting.Lock()
	defer s.compacting.Unlock()
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.retireLanes(func(*file) bool { return true })
	var err error
	for _, f := range s.allFiles() {
		err = errors.Join(err, f.close())
	}
	return errors.Join(err, s.lock.Close())
}
