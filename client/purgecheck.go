package client

import (
	"context"

	"forkguard.dev/forkguard/internal/core/proof"
)

var errPlanOutdated = because(ErrConflict, "nothing is purged, since one of the versions has been saved again since the plan was made; make a new plan")

// checkPlan fails if a file has been given one of a plan's versions since the plan listed the tree.
func (c *Client) checkPlan(ctx context.Context, plan *Purge) error {
	s := newVersionSearch(c)
	s.searchedTo = plan.searchedTo
	for _, v := range plan.Versions {
		s.versions[v.root] = Info{}
	}
	for range 2 { // the first pass can take long, and the second covers that time
		if err := s.searchSince(ctx); err != nil {
			return err
		}
		if len(s.inUse) > 0 {
			return errPlanOutdated
		}
	}
	return nil
}

// searchSince notes the versions that have been saved since the last search. If any of those epochs has expired, it lists the tree.
func (s *versionSearch) searchSince(ctx context.Context) error {
	view, err := s.client.View(ctx)
	if err != nil {
		return err
	}
	var large []use
	note := func(u use) { large = s.notePresentRoot(u, large) }
	readFrom := view.epoch
	err = s.client.device.Records(ctx, max(s.searchedTo, 1), view.epoch, func(r *proof.Record) error {
		readFrom = r.Header.Number
		s.eachWrittenIn(r, note)
		return nil
	})
	if err != nil {
		return err
	}
	if readFrom > s.searchedTo {
		return s.searchPresent(ctx)
	}
	s.searchedTo = view.epoch
	return s.searchInside(ctx, large, s.notePresent)
}
