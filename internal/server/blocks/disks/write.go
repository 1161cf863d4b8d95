package disks

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// MaxReserve bounds the part of a disk that takes no uploads, which is otherwise a tenth. The log and compaction need it.
const MaxReserve = 2 << 30

// Reserve returns that part for a disk of some size.
func Reserve(size int64) int64 { return min(size/10, MaxReserve) }

// spaceOf takes a disk that does not say for a large and empty one.
func spaceOf(fs vfs.FS, path string) (free, size int64) {
	usage, err := fs.GetDiskUsage(path)
	if err != nil {
		return math.MaxInt64 >> 16, math.MaxInt64 >> 16
	}
	return int64(usage.AvailBytes), int64(usage.TotalBytes)
}

// room returns how many bytes one of the further disks may still take.
func (m *member) room() int64 { return m.free.Load() - Reserve(m.size.Load()) }

// RoomBesideHome returns how many bytes the further disks may still take.
func (s *Set) RoomBesideHome() (room int64) {
	for _, m := range s.working()[1:] {
		room += max(m.room(), 0)
	}
	return room
}

// HomeHasBlocks reports whether Tidy would move any, given room.
func (s *Set) HomeHasBlocks() bool { return s.home.Count() > 0 }

// Fits reports whether some disk has room for so many bytes, beyond its reserve.
func (s *Set) Fits(bytes int) bool {
	if s.pick(int64(bytes), nil) != s.home {
		return true
	}
	return s.HomeFits(bytes)
}

// HomeFits is Fits for the home alone.
func (s *Set) HomeFits(bytes int) bool {
	free, size := spaceOf(s.config.FS, s.config.Home)
	return free >= int64(bytes)+Reserve(size)
}

// pick chooses a disk for new blocks, with a chance that follows its room. So all fill up at about the same time.
func (s *Set) pick(bytes int64, refused []*member) *member {
	chosen, total := s.home, int64(0)
	for _, m := range s.working()[1:] {
		room := m.room()
		if room < max(bytes, 1) || slices.Contains(refused, m) {
			continue
		}
		if total += room; rand.Int64N(total) < room {
			chosen = m
		}
	}
	return chosen
}

// Put stores blocks durably.
func (s *Set) Put(blocks []pack.Block) error { return s.write(blocks, (*member).Put) }

// Write stores blocks that may be lost in a crash until the next Sync.
func (s *Set) Write(blocks []pack.Block) error { return s.write(blocks, (*member).Write) }

// write keeps a block on the disk that has it, and all new ones together. What one disk fails to take goes to another.
func (s *Set) write(blocks []pack.Block, store func(*member, []pack.Block) error) error {
	if len(s.config.Folders) == 0 {
		return store(s.home, blocks)
	}
	var refused []*member
	for len(blocks) > 0 {
		shares := s.share(blocks, refused)
		blocks = nil
		for m, share := range shares {
			err := s.on(m, func(m *member) error { return store(m, share) })
			if err == nil {
				continue
			}
			if m == s.home && slices.Contains(refused, m) {
				return err
			}
			refused = append(refused, m)
			blocks = append(blocks, share...)
		}
	}
	return nil
}

func (s *Set) share(blocks []pack.Block, refused []*member) map[*member][]pack.Block {
	shares := map[*member][]pack.Block{}
	var fresh []pack.Block
	var bytes int64
	working := s.working()
	for _, b := range blocks {
		i := slices.IndexFunc(working, func(m *member) bool { return m.Has(b.Hash) && !slices.Contains(refused, m) })
		if i >= 0 {
			shares[working[i]] = append(shares[working[i]], b)
			continue
		}
		fresh = append(fresh, b)
		bytes += int64(len(b.Data))
	}
	if len(fresh) > 0 {
		m := s.pick(bytes, refused)
		m.free.Add(-bytes)
		shares[m] = append(shares[m], fresh...)
	}
	return shares
}

// Sync makes all earlier writes durable, unless Setbacks have changed since they began.
func (s *Set) Sync() error { return s.onAll(s.working(), (*member).Sync) }
