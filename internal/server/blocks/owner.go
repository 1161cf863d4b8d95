package blocks

import (
	"context"
	"fmt"

	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// An object store outlives any node's disk, and anybody with its keys can name it. So each
// history that keeps blocks there records its head there, and a node sweeps only if its
// own history holds every head that is recorded. Otherwise it does not know what is live.

// recordEvery is how many rests pass between records of a history that grows.
const recordEvery = 10

// RecordHead notes this node's head in the object store, if there is one. That
// happens by itself from time to time, so a failure only leaves an older record.
func (s *Store) RecordHead(ctx context.Context) {
	if s.remote == nil || s.History == nil {
		return
	}
	if err := s.record(ctx); err != nil {
		s.Logger.Debug("could not record the history's head in the object store", "error", err)
	}
}

// record also removes the records that the new one replaces.
func (s *Store) record(ctx context.Context) error {
	latest, added, err := s.addRecord(ctx)
	if err != nil || !added {
		return err
	}
	records, err := s.remote.Records(ctx)
	if err != nil {
		return err
	}
	for _, r := range records {
		if r.FS != latest.FS || r.Head.Size >= latest.Head.Size {
			continue
		}
		held, err := s.History.Holds(r.Head)
		if err == nil && held {
			err = s.remote.RemoveRecord(ctx, r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) addRecord(ctx context.Context) (latest bucket.Record, added bool, err error) {
	latest.FS, latest.Head, err = s.History.Latest()
	if err != nil {
		return latest, false, err
	}
	if last := s.remote.recorded.Load(); last != nil && *last == latest {
		return latest, false, nil
	}
	if err := s.remote.AddRecord(ctx, latest); err != nil {
		return latest, false, err
	}
	s.remote.recorded.Store(&latest)
	return latest, true, nil
}

// recordFirst comes before each use of a block, so that none is there without a record, or in the wrong store.
func (s *Store) recordFirst(ctx context.Context) error {
	if err := s.checkSameStore(); err != nil {
		return err
	}
	if s.History == nil || s.remote.recorded.Load() != nil {
		return nil
	}
	_, _, err := s.addRecord(ctx)
	return err
}

// checkOwner fails unless all that is in the object store belongs to this node's history.
func (s *Store) checkOwner(ctx context.Context) error {
	if s.History == nil {
		return nil
	}
	records, err := s.remote.Records(ctx)
	if err != nil {
		return err
	}
	// Other nodes may have recorded heads that this one had yet to apply.
	if err := s.History.CatchUp(); err != nil {
		return err
	}
	fs, _, err := s.History.Latest()
	if err != nil {
		return err
	}
	for _, r := range records {
		held, err := s.History.Holds(r.Head)
		if err != nil {
			return err
		}
		if r.FS != fs || !held {
			return fmt.Errorf("the object store holds blocks of another file system, or of a history that this node does not have, "+
				"so nothing is freed there; only if that history is given up for good, delete the object %s", s.remote.RecordKey(r))
		}
	}
	return nil
}
