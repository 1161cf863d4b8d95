package pack

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// Wipe puts zeros in place of the blocks that have been dropped, so that no file has their bytes and no restart
// brings them back. Their space stays taken until Compact. It calls pace with the size of each.
func (s *Store) Wipe(ctx context.Context, pace func(context.Context, int) error) error {
	s.compacting.Lock()
	defer s.compacting.Unlock()
	if s.closed {
		return errClosed
	}
	var failed error
	for _, f := range s.allFiles() {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failed = errors.Join(failed, s.wipe(ctx, f, pace))
	}
	return failed
}

func (s *Store) wipe(ctx context.Context, f *file, pace func(context.Context, int) error) error {
	if _, ok := f.allInUse(); ok {
		return nil
	}
	isDropped := func(r row) bool { return !s.Has(r.hash) }
	rows, err := s.rows(f)
	if err != nil || !slices.ContainsFunc(rows, isDropped) {
		return err
	}
	if rows, err = s.finalRows(f); err != nil {
		return err
	}
	if f.failed() || f.isLinked() { // no later sync of it could be believed, or another copy would lose the blocks
		return s.evacuate(ctx, f, pace)
	}
	var kept, dropped []row
	for _, r := range rows {
		if !isDropped(r) {
			kept = append(kept, r)
			continue
		}
		dropped = append(dropped, r)
		if err := pace(ctx, int(r.size)); err != nil {
			return err
		}
	}
	return s.overwrite(f, kept, dropped)
}

var zeros [headerSize + format.MaxBlock]byte

// overwrite leaves a pack with no table while it works, since a table that outlived a crash would list blocks that are gone.
func (s *Store) overwrite(f *file, kept, dropped []row) error {
	f.listing.Lock()
	defer f.listing.Unlock()
	if err := s.fs.Remove(s.tablePath(f.number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := syncDir(s.fs, s.dir); err != nil {
		return err
	}
	for _, r := range dropped {
		if _, err := f.disk.WriteAt(zeros[:headerSize+r.size], int64(r.offset)); err != nil {
			return err
		}
	}
	if err := f.disk.SyncData(); err != nil {
		return err
	}
	s.writeTable(f.number, kept)
	f.noteSealed(kept)
	return nil
}
