// Package disks joins a node's pack stores into one: that in its data folder, called its home, and one on each further disk.
//
//   - A disk that fails is left out whole, so its blocks are absent. It is tried again until it works.
//   - No call waits for a disk that is out, and one that hangs puts it out: see guard.
//   - The home is never left out. It shares its disk with the log, so it takes only the blocks that no other has room for.
//   - A block may be on two disks for a while. It moves only to a later one, and lookups go from the first to the last, so they miss none.
package disks

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// Config says where a Set lives.
type Config struct {
	FS      vfs.FS
	Home    string
	Folders []string // of the further disks
	Owner   format.PublicKey
	// Origin is that of the node's history. A disk with the blocks of another stays out, unless that is in TakenOver.
	Origin    Origin
	TakenOver []Origin
	Logger    *slog.Logger
}

// A Set is safe for concurrent use. Its methods do what those of a [pack.Store] do.
type Set struct {
	config     Config
	home       *member
	now        atomic.Pointer[view]
	changes    chan struct{}
	inUse      sync.Map       // the member of each ID whose packs are open
	stuckLooks []atomic.Int64 // for each folder

	changing sync.Mutex
	ctx      context.Context // ends at Close
	stop     context.CancelFunc
	watching sync.WaitGroup
}

// A member is a disk for as long as it works without a break.
type member struct {
	*pack.Store
	place      int // in Config.Folders, or -1 for the home
	id         ID
	cameBack   time.Time // with blocks, after Open; or zero. It has forgotten the uses before that
	free, size atomic.Int64
	disk       *guard // nil for the home
}

// A view is the set at one moment. It never changes.
type view struct {
	working  []*member // in order, so the home is first
	troubles []error   // for each folder, why it is out, or nil
	losses   int64
	// These are the counts of the members that have been lost.
	damaged, skipped int64
}

// Open fails only for the home. Of the other disks, see [Set.Disks].
func Open(c Config) (*Set, error) {
	s := &Set{config: c, changes: make(chan struct{}, 1), stuckLooks: make([]atomic.Int64, len(c.Folders))}
	s.now.Store(new(view))
	found := make([]*member, len(c.Folders))
	troubles := make([]error, len(c.Folders))
	var opening sync.WaitGroup
	for i := range c.Folders {
		opening.Go(func() { found[i], troubles[i] = s.open(i) })
	}
	home, err := pack.Open(c.FS, c.Home)
	opening.Wait()
	working := slices.DeleteFunc(slices.Clone(found), func(m *member) bool { return m == nil })
	if err != nil {
		for _, m := range working {
			m.Close()
		}
		return nil, err
	}
	s.home = &member{Store: home, place: -1}
	s.now.Store(&view{working: slices.Insert(working, 0, s.home), troubles: troubles})
	s.ctx, s.stop = context.WithCancel(context.Background())
	for i, m := range found {
		if m == nil {
			s.warn(i, troubles[i])
		}
		s.watching.Go(func() { s.watch(i, m) })
	}
	return s, nil
}

// Close makes everything durable. Later calls fail.
func (s *Set) Close() error {
	s.stop()
	s.watching.Wait()
	return s.onAll(s.working(), (*member).Close)
}

func (s *Set) working() []*member { return s.now.Load().working }

// Changes gives a value after a disk has been lost, or has come back.
func (s *Set) Changes() <-chan struct{} { return s.changes }

// A Disk describes one of the further ones.
type Disk struct {
	Folder string
	// Trouble says why it is out. The fields below are then zero.
	Trouble    error
	ID         ID
	Blocks     int64
	Free, Size int64 // in bytes
}

// Disks describes each of Config.Folders.
func (s *Set) Disks() []Disk {
	v := s.now.Load()
	var all []Disk
	for i, folder := range s.config.Folders {
		all = append(all, Disk{Folder: folder, Trouble: v.troubles[i]})
	}
	for _, m := range v.working[1:] {
		d := &all[m.place]
		d.ID, d.Blocks = m.id, m.Count()
		d.Free, d.Size = max(m.free.Load(), 0), m.size.Load()
	}
	return all
}

// Whole reports whether no disk is out.
func (s *Set) Whole() bool { return len(s.working()) > len(s.config.Folders) }

// WholeSince also reports whether none has come back with blocks since a time.
func (s *Set) WholeSince(t time.Time) bool {
	working := s.working()
	return len(working) > len(s.config.Folders) && !slices.ContainsFunc(working, func(m *member) bool { return m.cameBack.After(t) })
}

// Opened returns the time before which uses may have been forgotten.
func (s *Set) Opened() time.Time {
	return slices.MaxFunc(s.working(), func(a, b *member) int { return a.Opened().Compare(b.Opened()) }).Opened()
}

// Count returns the number of blocks.
func (s *Set) Count() int64 { return s.now.Load().total((*member).Count) }

// Usage returns the number of blocks, and the size of the packs they are in.
func (s *Set) Usage() (blocks, bytes int64) {
	for _, m := range s.working() {
		count, size := m.Usage()
		blocks, bytes = blocks+count, bytes+size
	}
	return blocks, bytes
}

// Damaged counts the bad copies found since Open.
func (s *Set) Damaged() int64 {
	v := s.now.Load()
	return v.damaged + v.total((*member).Damaged)
}

// Skipped counts the times that All has passed over a pack which it could not read.
func (s *Set) Skipped() int64 {
	v := s.now.Load()
	return v.skipped + v.total((*member).Skipped)
}

// Setbacks differ if a write that came between them may be lost, though a Sync has followed it.
type Setbacks struct{ Disks, Packs int64 }

// Setbacks counts the disks that have been lost, and the packs of the others that a sync has given up.
func (s *Set) Setbacks() Setbacks {
	v := s.now.Load()
	return Setbacks{v.losses, v.total((*member).Setbacks)}
}

func (v *view) total(count func(*member) int64) (sum int64) {
	for _, m := range v.working {
		sum += count(m)
	}
	return sum
}
