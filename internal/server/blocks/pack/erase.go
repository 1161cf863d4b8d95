package pack

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/internal/core/format"
)

// Erase rewrites every pack that holds an unwanted block, even as garbage, so that no file has its bytes.
// A pack that fails does not keep it from the others. It calls pace as Compact does.
func (s *Store) Erase(ctx context.Context, unwanted func(format.Hash) bool, pace func(context.Context, int) error) (err error) {
	s.compacting.Lock()
	defer s.compacting.Unlock()
	if s.closed {
		return errClosed
	}
	for _, f := range s.allFiles() {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = errors.Join(err, s.eraseFrom(ctx, f, unwanted, pace))
	}
	return errors.Join(err, syncDir(s.fs, s.dir))
}

func (s *Store) eraseFrom(ctx context.Context, f *file, unwanted func(format.Hash) bool, pace func(context.Context, int) error) error {
	rows, err := s.rows(f)
	if err != nil || !slices.ContainsFunc(rows, func(r row) bool { return unwanted(r.hash) }) {
		return err
	}
	for _, r := range rows {
		if unwanted(r.hash) {
			s.move(r.hash, place{f.number, r.offset}, place{})
		}
	}
	if !s.hasRoomToCopy(f.length()) {
		return syscall.ENOSPC
	}
	return s.evacuate(ctx, f, pace)
}
