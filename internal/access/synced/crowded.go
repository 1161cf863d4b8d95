package synced

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// A directory that has been renamed here needs room for two on the servers until the old one is empty.
// Where a quota has none, the old one is renamed there, with what is agreed in it. The next round sends what else has changed.

// postponeCrowded makes a race of a quota's refusal of a new directory, if one that is to be removed has had its entries.
func (r *round) postponeCrowded(s *plan.Step, err error) error {
	if s.Op != plan.Mkdir || !errors.Is(err, client.ErrOverQuota) {
		return err
	}
	best, most := -1, 0
	for i, old := range r.moves.emptied {
		if shared := sharedEntries(old.Entry, s.Entry); shared > most {
			best, most = i, shared
		}
	}
	if best < 0 {
		return err
	}
	r.crowded[s] = r.moves.emptied[best]
	r.moves.emptied = slices.Delete(r.moves.emptied, best, best+1)
	return raced{err}
}

// sharedEntries counts the names that a new directory has in common with an old one. Two empty ones count as having one.
func sharedEntries(old, fresh *plan.Entry) (count int) {
	if len(old.Children) == 0 && len(fresh.Children) == 0 {
		return 1
	}
	for _, e := range fresh.Children {
		if was := old.Child(e.Name); was != nil && was.Agreed[plan.Local].Kind == e.Now[plan.Local].Kind {
			count++
		}
	}
	return count
}

func (r *round) renameCrowded(ctx context.Context) {
	for mkdir, old := range r.crowded {
		hasGone := isRemoved(old) // with the one above it
		if hasGone || r.mayRemove() != nil {
			continue
		}
		batch := r.transplant(nil, old.Path, mkdir.Path, old.Entry, mkdir.Entry)
		from := r.remote(old.Path)
		batch[0].changes = []client.Change{client.Check(from).IfTree(old.Entry.Now[plan.Saved].Sum), client.RenameNoReplace(from, r.remote(mkdir.Path))}
		if err := r.apply(ctx, batch); err != nil {
			r.fail(mkdir, ifRefuted(r.ifNoRoom(mkdir, err)))
		} else {
			r.planAgain()
		}
		r.unmade[old.Path] = true
	}
}

// transplant adds the edits, which have no changes, that take an agreement from one path to another.
func (r *round) transplant(batch []edit, from, to string, old, fresh *plan.Entry) []edit {
	agreed := old.Agreed
	if agreed[plan.Local].Kind == plan.Dir {
		agreed = plan.Dirs
	}
	batch = append(batch, edit{Step: &plan.Step{Op: plan.Note, To: plan.Saved, Path: to, Entry: fresh}, agreed: agreed})
	for _, e := range old.Children {
		if e.Agreed[plan.Local].Kind != plan.None {
			batch = r.transplant(batch, from+"/"+e.Name, to+"/"+e.Name, e, fresh.Ensure(e.Name)[0])
		}
	}
	return append(batch, edit{Step: &plan.Step{Op: plan.Remove, To: plan.Saved, Path: from, Entry: old}})
}
