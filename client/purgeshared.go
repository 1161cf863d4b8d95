package client

import (
	"context"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// Whoever can write at a leaked path can name any block as its contents, even that of a file which he cannot read.
// So a version counts as the leaked file's only if no other file had its root block first. See journal/testing-the-guards.md.

// searchEarlier finds the versions that other files had first, or already had in the oldest state that has them.
func (s *versionSearch) searchEarlier(ctx context.Context, horizon uint64) error {
	type index struct {
		root   format.Hash
		levels uint8
	}
	large := map[index]use{}
	noteBlock := func(u use, block format.Hash) {
		version := s.versions[block].Epoch // or 0, if it is none
		isEarlier := u.epoch < version || u.epoch == version && version <= horizon
		if first, isKnown := s.earlier[block]; isEarlier && (!isKnown || u.epoch < first.epoch) {
			s.earlier[block] = u
		}
	}
	note := func(u use) {
		noteBlock(u, u.root)
		key := index{u.root, u.levels}
		if known, isKnown := large[key]; u.levels > 1 && (!isKnown || u.epoch < known.epoch) {
			large[key] = u
		}
	}
	// In this order, the search fails if the horizon passes any epoch that it has not read.
	if err := s.eachWritten(ctx, note); err != nil {
		return err
	}
	if err := s.eachInherited(ctx, horizon, note); err != nil {
		return err
	}
	return s.searchInside(ctx, slices.Collect(maps.Values(large)), noteBlock)
}

// eachWritten visits the contents that were saved between the horizon and the last version.
func (s *versionSearch) eachWritten(ctx context.Context, visit func(use)) error {
	var last uint64
	for root, info := range s.versions {
		if !s.inUse[root] {
			last = max(last, info.Epoch)
		}
	}
	return s.client.device.Records(ctx, 1, max(last, 1), func(r *proof.Record) error {
		s.eachWrittenIn(r, visit)
		return nil
	})
}

func (s *versionSearch) eachWrittenIn(r *proof.Record, visit func(use)) {
	s.client.activity.NoteVerified()
	for i := range r.Counted {
		n := &r.Counted[i]
		for _, c := range n.Structure.Update.Changes {
			if n.Result.Status == format.OK && c.Content.Levels > 0 {
				visit(use{c.Path, c.Content.Root, c.Content.Levels, r.Header.Number + 1})
			}
		}
	}
}

// eachInherited visits other files' contents at the horizon, and in the snapshots before it. Nothing says when those were saved.
func (s *versionSearch) eachInherited(ctx context.Context, horizon uint64, visit func(use)) error {
	states := []uint64{horizon}
	for _, snapshot := range s.client.device.KnownPolicy().Snapshots {
		states = append(states, min(snapshot.Size, horizon))
	}
	slices.Sort(states)
	searched := map[format.Hash]bool{}
	for _, size := range slices.Compact(states) {
		if size == 0 {
			continue
		}
		err := s.client.walkOldTags(ctx, size, func(dir format.Path, child *state.Child) bool {
			if child.Entry.Content.Levels > 0 && !s.files[uint64(child.Entry.ID)] {
				visit(useBy(dir, child, size))
			}
			isNew := !searched[child.Tree]
			searched[child.Tree] = true
			return isNew
		})
		if err != nil {
			return err
		}
	}
	return nil
}
