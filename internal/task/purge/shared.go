package purge

import (
	"context"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
)

// Whoever can write at a leaked path can name any block as its contents, even that of a file which he cannot read.
// So a version counts as the leaked file's only if no other file had its root block first. See journal/reviews/testing-the-guards.md.

// searchEarlier finds the versions that other files had first, or already had in the oldest state that has them.
// began is the horizon from which on the versions were sought.
func (s *versionSearch) searchEarlier(ctx context.Context, began uint64) error {
	large := map[rootAtLevel]use{}
	inherited := map[uint64]bool{} // the sizes of states in which nothing says when a file was saved
	since := func(u use) uint64 {
		if inherited[u.epoch] {
			return min(u.epoch, began)
		}
		return u.epoch
	}
	noteBlock := func(u use, block format.Hash) {
		version := s.versions[block].Epoch // or 0, if it is none
		isEarlier := since(u) < version || since(u) == version && version <= began
		if first, isKnown := s.earlier[block]; isEarlier && (!isKnown || u.epoch < first.epoch) {
			s.earlier[block] = u
		}
	}
	note := func(u use) {
		noteBlock(u, u.root)
		isKept := u.levels > 1 && !u.isScratch
		if known, isKnown := large[u.rootAtLevel]; isKept && (!isKnown || since(u) < since(known)) {
			large[u.rootAtLevel] = u
		}
	}
	// In this order, what the horizon takes from the epochs meanwhile is found in its state.
	if err := s.unlessLost(s.eachWritten(ctx, note)); err != nil {
		return err
	}
	walker := newStateWalker(s.client)
	err := s.eachInherited(ctx, func(size uint64) error {
		inherited[size] = true
		return walker.walk(ctx, size, func(dir format.Path, child *state.Child) bool {
			if child.Entry.Content.Levels > 0 && !s.files[uint64(child.Entry.ID)] {
				note(useBy(dir, child, size))
			}
			return false
		})
	})
	if err != nil {
		return err
	}
	unread, err := s.searchInside(ctx, slices.Collect(maps.Values(large)), noteBlock)
	if err != nil || len(unread) == 0 {
		return err
	}
	return s.eachDoubt(ctx, unread, noteBlock)
}

// eachDoubt visits each version for each old file that may have had it, since its index is missing though it is to be kept.
func (s *versionSearch) eachDoubt(ctx context.Context, unread []use, visit func(use, format.Hash)) error {
	horizon, err := s.horizon(ctx)
	if err != nil {
		return err
	}
	for _, u := range unread {
		_, isVersion := s.versions[u.root]
		if isVersion || verify.CheckExpired(u.epoch, horizon, s.client.Device().KnownPolicy()) == nil {
			continue
		}
		for root := range s.versions {
			visit(u, root)
		}
	}
	return nil
}

// eachWritten visits the contents that were saved between the horizon and the last version.
func (s *versionSearch) eachWritten(ctx context.Context, visit func(use)) error {
	var last uint64
	for root, v := range s.versions {
		if !s.inUse[root] {
			last = max(last, v.Epoch)
		}
	}
	return s.client.Device().Records(ctx, 1, max(last, 1), func(r *proof.Record) error {
		s.eachWrittenIn(r, visit)
		return nil
	})
}

func (s *versionSearch) eachWrittenIn(r *proof.Record, visit func(use)) {
	s.eachChangeIn(r, func(c *format.Change) {
		if c.Content.Levels > 0 {
			visit(useOf(c.Path, &c.Content, r.Header.Number+1))
		}
	})
}

// eachChangeIn visits the changes that an epoch has applied.
func (s *versionSearch) eachChangeIn(r *proof.Record, visit func(*format.Change)) {
	s.client.NoteVerified()
	for i := range r.Counted {
		n := &r.Counted[i]
		for j := 0; n.Result.Status == format.OK && j < len(n.Structure.Update.Changes); j++ {
			change := n.Structure.Update.Changes[j]
			change.Content.Scratch = change.Content.Scratch && n.Result != format.KeepsScratch
			visit(&change)
		}
	}
}
