package blocks

import (
	"context"
	"fmt"
	"strings"

	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// An object store outlives any node's disk, and anybody with its keys can name it. So each
// history that keeps blocks there records its head there, and a node sweeps only if its
// own history holds every head that is recorded. Otherwise it does not know what is live.
// A restored or rebuilt copy may hold the head of its original. Only the operator knows whether that is lost or just stopped,
// so no cluster removes or passes over the record of another.

// recordEvery is how many rests pass between records.
const recordEvery = 10

// undecidedCluster is in the records of a node that has not been in touch with a majority since it started.
// After a restore it may yet take another id. No cluster has this one, since ids are odd or zero.
const undecidedCluster = 2

// clusterToRecord returns the id for a record that is written now.
func (s *Store) clusterToRecord() uint64 {
	if s.CutOff == nil || !s.CutOff() {
		s.remote.hasServed.Store(true)
	}
	if s.remote.hasServed.Load() {
		return s.Cluster
	}
	return undecidedCluster
}

// recordAgain also notes the place of a node that uploads nothing, and may have done so under an earlier release.
func (s *Store) recordAgain() {
	s.RecordHead(s.ctx)
	if s.remote.hasServed.Load() && s.checkSameStore() == nil {
		s.recordPlace(s.ctx)
	}
}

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
		if r.FS != latest.FS || isOfAnother(r, latest.Cluster) || r.Head.Size >= latest.Head.Size {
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

func isOfAnother(r bucket.Record, cluster uint64) bool {
	return r.Cluster != cluster && r.Cluster != undecidedCluster
}

func (s *Store) addRecord(ctx context.Context) (latest bucket.Record, added bool, err error) {
	latest.FS, latest.Head, err = s.History.Latest()
	if err != nil {
		return latest, false, err
	}
	latest.Cluster = s.clusterToRecord()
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
	if err := s.recordPlace(ctx); err != nil {
		return err
	}
	if s.History == nil {
		return nil
	}
	if last := s.remote.recorded.Load(); last != nil && last.Cluster == s.clusterToRecord() {
		return nil
	}
	_, _, err := s.addRecord(ctx)
	return err
}

// checkOwner fails unless all that is in the object store belongs to this node's history.
func (s *Store) checkOwner(ctx context.Context) error {
	return s.checkRecords(ctx, s.remote.Bucket, true)
}

// checkRecords fails if a place has the record of another history. That of another file system counts only if any does.
func (s *Store) checkRecords(ctx context.Context, place *bucket.Bucket, ofAnyFS bool) error {
	if s.History == nil {
		return nil
	}
	records, err := place.Records(ctx)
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
	var foreign []string
	for _, r := range records {
		held, err := s.History.Holds(r.Head)
		if err != nil {
			return err
		}
		isCopy := r.FS == fs && (isOfAnother(r, s.Cluster) || !held)
		if isCopy || r.FS != fs && ofAnyFS {
			foreign = append(foreign, place.RecordKey(r))
		}
	}
	if len(foreign) > 0 {
		return fmt.Errorf("the object store holds blocks of another file system, of the cluster from before a restore or rebuild, or of a history that this node does not have, "+
			"so nothing is freed there; only if that is given up for good, delete the object %s", strings.Join(foreign, " and "))
	}
	return nil
}
