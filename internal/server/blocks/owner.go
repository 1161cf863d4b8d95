package blocks

import (
	"context"
	"fmt"
	"time"

	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// An object store outlives any node's disk, and anybody with its keys can name it. So each
// history that keeps blocks there records its head there, and a node sweeps only if its
// own history holds every head that is recorded. Otherwise it does not know what is live.
// A restored copy holds the head of an idle original, so it also waits until that has ceased to record it.

const (
	// recordEvery is how many rests pass between records.
	recordEvery = 10
	// Another cluster is taken to run until it has missed this many.
	missedRecords = 6
)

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
		if r.FS != latest.FS || r.Cluster != latest.Cluster || r.Head.Size >= latest.Head.Size {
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
	latest.Cluster = s.Cluster
	last := s.remote.recorded.Load()
	isNew := last == nil || *last != latest
	if !isNew && s.CutOff != nil && s.CutOff() {
		return latest, false, nil
	}
	if err := s.remote.AddRecord(ctx, latest); err != nil {
		return latest, false, err
	}
	s.remote.recorded.Store(&latest)
	return latest, isNew, nil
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
		if r.Cluster != s.Cluster {
			if err := s.succeed(ctx, r); err != nil {
				return err
			}
		}
	}
	return nil
}

// succeed removes the record of a cluster whose history this one holds, or fails if that may still run.
func (s *Store) succeed(ctx context.Context, r bucket.Record) error {
	skew, err := s.remote.Skew(ctx, s.Self)
	if err != nil {
		return err
	}
	if time.Since(r.Written.Add(-skew)) < missedRecords*recordEvery*s.timing.repairGap {
		return fmt.Errorf("another cluster of this file system has just used the object store, so nothing is freed there until that has stopped: see the object %s", s.remote.RecordKey(r))
	}
	return s.remote.RemoveRecord(ctx, r)
}
