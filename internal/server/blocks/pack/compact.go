package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// An Info describes a stored block.
type Info struct {
	Hash format.Hash
	Size int
	Used time.Time
}

// All lists the blocks, newest pack first. It misses none that is there from
// start to end, unless Compact runs meanwhile or a pack cannot be read: see Skipped.
func (s *Store) All() iter.Seq[Info] {
	return func(yield func(Info) bool) { Chain(s.Lists())(yield) }
}

// A List gives the blocks of one pack whose names are wanted. It also asks about some that are no longer there.
type List func(isWanted func(format.Hash) bool) iter.Seq[Info]

// Lists is All with a list for each pack.
func (s *Store) Lists() (lists []List) {
	for _, f := range s.allFiles() {
		lists = append(lists, func(isWanted func(format.Hash) bool) iter.Seq[Info] {
			return func(yield func(Info) bool) { s.list(f, isWanted, yield) }
		})
	}
	return lists
}

func (s *Store) list(f *file, isWanted func(format.Hash) bool, yield func(Info) bool) {
	rows, err := s.rows(f)
	if err != nil {
		s.skipped.Add(1)
	}
	for _, r := range rows {
		if !isWanted(r.hash) {
			continue
		}
		e := s.index.get(r.hash)
		if e.at == (place{f.number, r.offset}) && !yield(Info{r.hash, int(r.size), s.time(e.used)}) {
			return
		}
	}
}

// Chain gives all blocks of some lists.
func Chain(lists []List) iter.Seq[Info] {
	return func(yield func(Info) bool) {
		for _, list := range lists {
			for info := range list(func(format.Hash) bool { return true }) {
				if !yield(info) {
					return
				}
			}
		}
	}
}

// Skipped counts the times that All has passed over a pack which it could not read.
func (s *Store) Skipped() int64 { return s.skipped.Load() }

// Drop forgets a block unless it was used after the given time, and reports
// whether it did. Until Compact or Wipe has reached it, a restart brings it back.
func (s *Store) Drop(h format.Hash, unusedAfter time.Time) (dropped bool) {
	s.update(h, func(at *place, used *tick) {
		if at.pack != 0 && !s.time(*used).After(unusedAfter) {
			*at, dropped = place{}, true
		}
	})
	return dropped
}

// Compact rewrites every pack of which a quarter or more is garbage, so at
// most three bytes are copied for each that is freed. It calls pace with the
// size of each block before it copies it. A pack whose blocks do not fit on the disk is left for later.
func (s *Store) Compact(ctx context.Context, pace func(context.Context, int) error) error {
	return s.compact(ctx, 4, pace)
}

// CompactTightly is Compact for a full disk: a thirty-second of garbage is enough.
func (s *Store) CompactTightly(ctx context.Context, pace func(context.Context, int) error) error {
	return s.compact(ctx, 32, pace)
}

// compact rewrites the packs in which at least one byte in oneIn is garbage.
func (s *Store) compact(ctx context.Context, oneIn uint32, pace func(context.Context, int) error) error {
	s.compacting.Lock()
	defer s.compacting.Unlock()
	if s.closed {
		return errClosed
	}
	err := s.compactOnce(ctx, oneIn, pace)
	if errors.Is(err, syscall.ENOSPC) { // others took the room meanwhile, and the unfinished copy is garbage
		err = s.compactOnce(ctx, oneIn, pace)
	}
	return err
}

func (s *Store) compactOnce(ctx context.Context, oneIn uint32, pace func(context.Context, int) error) error {
	kept := map[*file]uint32{}
	for _, f := range s.allFiles() {
		live, all, err := s.weigh(f)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if live <= all-all/oneIn {
			kept[f] = live
		}
	}
	// The emptiest go first: on a full disk they make the room for the rest.
	emptier := func(a, b *file) int { return cmp.Compare(kept[a], kept[b]) }
	var skipped error
	for _, f := range slices.SortedFunc(maps.Keys(kept), emptier) {
		if !s.hasRoomToCopy(kept[f]) {
			break
		}
		err := s.evacuate(ctx, f, pace)
		if errors.Is(err, errUnreadable) {
			skipped = err
		} else if err != nil {
			return err
		}
	}
	return skipped
}

// weigh returns how many of a pack's bytes are in use, and how many it has.
func (s *Store) weigh(f *file) (live, all uint32, err error) {
	length := f.length() // with the records that have been wiped
	if live, ok := f.allInUse(); ok {
		return live, length, nil
	}
	rows, err := s.rows(f)
	for _, r := range rows {
		all += headerSize + r.size
		if s.index.get(r.hash).at == (place{f.number, r.offset}) {
			live += headerSize + r.size
		}
	}
	return live, max(all, length), err
}

// hasRoomToCopy reports whether so many bytes fit. A copy that ran out of
// room would take all that is left, and the node could then record nothing that frees more.
func (s *Store) hasRoomToCopy(bytes uint32) bool {
	usage, err := s.fs.GetDiskUsage(s.dir)
	return err != nil || usage.AvailBytes >= uint64(bytes)
}

var errUnreadable = errors.New("a pack is left as it is, since the disk does not give one of its blocks")

// Trim deletes the oldest packs until the rest fit in limit, for a store that
// is only a cache.
func (s *Store) Trim(limit int64) error {
	s.compacting.Lock()
	defer s.compacting.Unlock()
	for _, f := range s.allFiles() {
		if limit -= int64(f.length()); limit >= 0 {
			continue
		}
		rows, err := s.finalRows(f)
		for _, r := range rows {
			s.move(r.hash, place{f.number, r.offset}, place{})
		}
		if err = errors.Join(err, s.remove(f)); err != nil {
			return err
		}
	}
	return nil
}

// finalRows ends all writing to a pack, and lists it.
func (s *Store) finalRows(f *file) ([]row, error) {
	// Wait out the writers that have appended to f but not yet told the index.
	s.writing.Lock()
	s.retireLanes(func(current *file) bool { return current == f })
	s.writing.Unlock()
	f.sealing.Wait()
	return s.rows(f)
}

// evacuate copies a pack's blocks to the lanes, and deletes it.
func (s *Store) evacuate(ctx context.Context, f *file, pace func(context.Context, int) error) error {
	rows, err := s.finalRows(f)
	if err != nil {
		return err
	}
	var moved []row
	var places []place
	for _, r := range rows {
		from := place{f.number, r.offset}
		if s.index.get(r.hash).at != from {
			continue
		}
		if err := pace(ctx, int(r.size)); err != nil {
			return err
		}
		data, err := f.read(r.offset, r.hash, nil)
		if errors.Is(err, ErrDamaged) {
			if s.move(r.hash, from, place{}) {
				s.damaged.Add(1)
			}
			continue
		}
		if err != nil {
			s.unreadable.Store(from, nil)
			return fmt.Errorf("%w: %s at %d: %w", errUnreadable, s.path(f.number), r.offset, err)
		}
		to, err := s.append(Block{Hash: r.hash, Data: data})
		if err != nil {
			return err
		}
		moved, places = append(moved, r), append(places, to)
	}
	// Some block's only other copy may be one that a writer has not yet synced.
	if err := cmp.Or(s.syncPlaces(places), s.Sync()); err != nil {
		return err
	}
	for i, r := range moved {
		s.move(r.hash, place{f.number, r.offset}, places[i])
	}
	return cmp.Or(s.remove(f), syncDir(s.fs, s.dir)) // or a crash would bring its garbage back
}

func (s *Store) remove(f *file) error {
	s.mu.Lock()
	delete(s.files, f.number)
	s.mu.Unlock()
	s.fs.Remove(s.tablePath(f.number))
	return errors.Join(f.close(), s.fs.Remove(s.path(f.number)))
}
