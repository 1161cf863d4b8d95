package pack

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// Small is the size of the largest block that shares its writes with others.
	Small = 64 << 10
	// A pack is sealed when it reaches either limit.
	packBytes, packRows = 64 << 20, 1 << 16
	maxFile             = packBytes + headerSize + format.MaxBlock
)

// A lane appends to one pack at a time.
type lane struct {
	mu     sync.Mutex
	file   *file
	buffer []byte
}

// Put stores blocks durably.
func (s *Store) Put(blocks []Block) error {
	places, err := s.write(blocks)
	err = errors.Join(err, s.syncPlaces(places))
	for i, at := range places {
		if f := s.file(at.pack); f != nil && blocks[i].Cold {
			f.evict(at.offset, len(blocks[i].Data))
		}
	}
	return err
}

// Write stores blocks that may be lost in a crash until the next Sync.
func (s *Store) Write(blocks []Block) error {
	_, err := s.write(blocks)
	return err
}

// Sync makes all earlier writes durable, unless Setbacks has risen since they began.
// It reports each pack that fails only once, as no later sync of it could be believed.
func (s *Store) Sync() error {
	for _, f := range s.allFiles() {
		err := f.sync(f.length())
		if err != nil && s.giveUp(f) {
			return err
		}
	}
	return nil
}

// giveUp counts a pack whose sync has failed, and reports whether that is news.
func (s *Store) giveUp(f *file) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.givenUp {
		return false
	}
	f.givenUp = true
	s.setbacks.Add(1)
	return true
}

// Setbacks counts the packs whose last writes Sync has given up. Claim denies
// those blocks until they are written again, which puts them in another pack.
func (s *Store) Setbacks() int64 { return s.setbacks.Load() }

func (s *Store) syncPlaces(places []place) error {
	for _, at := range places {
		if err := s.syncPlace(at); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) write(blocks []Block) ([]place, error) {
	s.writing.RLock()
	defer s.writing.RUnlock()
	places := make([]place, 0, len(blocks))
	for _, b := range blocks {
		at := s.touch(b.Hash, b.Used)
		if usable, damaged := s.inspect(at, b.Hash); !usable {
			old := at
			var err error
			if at, err = s.append(b); err != nil {
				return nil, err
			}
			t := s.tick(b.Used)
			s.update(b.Hash, func(p *place, used *tick) {
				if damaged && *p == old {
					s.damaged.Add(1)
				}
				*p, *used = at, max(*used, t)
			})
		}
		places = append(places, at)
	}
	return places, nil
}

// inspect reports whether the copy at a place can stand in for a new one.
func (s *Store) inspect(at place, h format.Hash) (usable, damaged bool) {
	f := s.file(at.pack)
	if f == nil || f.failed() {
		return false, false
	}
	_, err := f.read(at.offset, h, nil)
	if err == nil {
		s.unreadable.Delete(at)
	}
	return err == nil, errors.Is(err, ErrDamaged)
}

func (f *file) failed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err != nil
}

func (s *Store) append(b Block) (place, error) {
	l := &s.small
	if len(b.Data) > Small {
		l = &s.large
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if f := l.file; f != nil && (f.length() >= packBytes || len(f.rows) >= packRows || f.failed()) {
		s.retire(l)
	}
	if l.file == nil {
		f, err := s.create()
		if err != nil {
			return place{}, err
		}
		l.file = f
	}
	f := l.file
	r := row{b.Hash, f.length(), uint32(len(b.Data))}
	// A failed write leaves a torn tail, which the next one writes over.
	if err := l.write(r, b.Data); err != nil {
		return place{}, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rows = append(f.rows, r)
	f.size += headerSize + r.size
	return place{f.number, r.offset}, nil
}

// write copies a small block to save a system call, and does the opposite for a large one.
func (l *lane) write(r row, data []byte) error {
	header, at := r.header(), int64(r.offset)
	if len(data) <= Small {
		l.buffer = append(append(l.buffer[:0], header[:]...), data...)
		_, err := l.file.disk.WriteAt(l.buffer, at)
		return err
	}
	_, err := l.file.disk.WriteAt(header[:], at)
	if err == nil {
		_, err = l.file.disk.WriteAt(data, at+headerSize)
	}
	return err
}

func (s *Store) create() (*file, error) {
	s.mu.Lock()
	s.newest++
	number, closed := s.newest, s.closed
	s.mu.Unlock()
	if closed {
		return nil, errClosed
	}
	disk, err := s.fs.Create(s.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := syncDir(s.fs, s.dir); err != nil {
		disk.Close()
		return nil, err
	}
	f := newFile(number, disk)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[number] = f
	return f, nil
}

// retire ends the lane's pack and seals it in the background. The caller holds
// the lane's lock.
func (s *Store) retire(l *lane) {
	f := l.file
	l.file = nil
	f.sealing.Go(func() {
		// The table comes second, so it never lists what a crash can take back.
		if f.sync(f.length()) != nil {
			return
		}
		s.writeTable(f.number, f.rows)
		f.noteSealed(f.rows)
	})
}

func (s *Store) retireLanes(which func(*file) bool) {
	for _, l := range []*lane{&s.small, &s.large} {
		l.mu.Lock()
		if l.file != nil && which(l.file) {
			s.retire(l)
		}
		l.mu.Unlock()
	}
}
