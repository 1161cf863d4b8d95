package synced

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// A move is synced as a copy and a deletion. The old name is removed or replaced only once the file is saved under the new one,
// and a name that changes between a directory and a file does so in one update.

// A likeness is one thing that a file keeps when it is moved on one side.
type likeness struct {
	side          plan.Side
	sum           [32]byte
	id            uint64
	size, modTime int64
}

func likenessOf(side plan.Side, s plan.State) likeness {
	if side == plan.Saved || s.Kind != plan.File {
		return likeness{side: side, sum: s.Sum}
	}
	return likeness{side: side, size: s.Mark.Size, modTime: s.Mark.ModTime}
}

// takesAway reports whether a step removes or replaces an agreed file or symlink.
func takesAway(s *plan.Step) bool {
	replaces := s.Op == plan.Copy && s.To == plan.Saved && s.Entry.Now[plan.Saved].Kind.IsLeaf() && !isModeOnly(s)
	return (s.Op == plan.Remove || replaces) && s.Entry.Agreed[s.To].Kind.IsLeaf()
}

// taken returns the likenesses of what a step takes away. Only its identity ties a file that is replaced to another.
func taken(s *plan.Step) (all []likeness) {
	if !takesAway(s) {
		return nil
	}
	from := s.To.Other()
	old := s.Entry.Agreed[from]
	if from == plan.Local && old.Kind == plan.File {
		all = append(all, likeness{id: old.Mark.ID})
	}
	if s.Op == plan.Remove || old.Kind == plan.Symlink {
		all = append(all, likenessOf(from, old))
	}
	return all
}

// moves are what a plan shows of the local files that have changed their names.
type moves struct {
	// from has the removal of the old name, for each step whose file is known by its identity to have had another.
	from map[*plan.Step]*plan.Step
	// modes has the saved mode that each of those had.
	modes map[*plan.Step]fs.FileMode
	// originals are the removals of saved files and symlinks, by the sum that each had here.
	originals map[[32]byte][]*plan.Step
	// arrived has the likenesses of all that is to be saved.
	arrived map[likeness]bool
	// emptied are the removals of saved directories whose names are not needed.
	emptied []*plan.Step
	// isAnyTaken is false if nothing can have moved.
	isAnyTaken bool
}

func (r *run) findMoves(steps []plan.Step) moves {
	m := moves{from: map[*plan.Step]*plan.Step{}, modes: map[*plan.Step]fs.FileMode{}, originals: map[[32]byte][]*plan.Step{}, arrived: map[likeness]bool{}}
	byID := map[uint64]*plan.Step{}
	for i := range steps {
		s := &steps[i]
		if s.To == plan.Saved && s.Op == plan.Remove && s.Entry.Now[plan.Saved].Kind == plan.Dir && !s.MakesWay {
			m.emptied = append(m.emptied, s)
		}
		if s.To != plan.Saved || !takesAway(s) {
			continue
		}
		old := s.Entry.Agreed[plan.Local]
		if s.Op == plan.Copy {
			if old.Kind == plan.File && s.Entry.Now[plan.Local].Mark.ID == old.Mark.ID { // It has only been edited.
				continue
			}
			s = &plan.Step{Op: plan.Remove, To: plan.Saved, Path: s.Path, Entry: s.Entry}
		} else {
			m.originals[old.Sum] = append(m.originals[old.Sum], s)
		}
		m.isAnyTaken = true
		if old.Kind == plan.File {
			byID[old.Mark.ID] = s
		}
	}
	for i := 0; i < len(steps) && m.isAnyTaken; i++ {
		s := &steps[i]
		now := s.Entry.Now[plan.Local]
		if old := byID[now.Mark.ID]; old != nil && isArrival(s) && now.Kind == plan.File {
			mark := old.Entry.Agreed[plan.Local].Mark
			if isMoved, _ := r.wasBornBy(s.Path, mark); isMoved || isSameSave(now.Mark, mark) {
				m.from[s], m.modes[s] = old, old.Entry.Now[plan.Saved].Mode
			}
		}
		for _, like := range m.brought(s) {
			m.arrived[like] = true
		}
	}
	return m
}

// brought returns the likenesses of the file or symlink that a step is to copy, now or in the next round.
func (m moves) brought(s *plan.Step) (all []likeness) {
	from := s.To.Other()
	if isArrival(s) {
		from = plan.Local
	} else if s.Op != plan.Copy {
		return nil
	}
	now := s.Entry.Now[from]
	if now.Kind.IsLeaf() && !isModeOnly(s) {
		all = append(all, likenessOf(from, now))
	}
	if m.from[s] != nil {
		all = append(all, likeness{id: now.Mark.ID})
	}
	return all
}

// hasMoved reports whether what a step takes away on the saved side has another name here.
func (m moves) hasMoved(s *plan.Step) bool {
	return slices.ContainsFunc(taken(s), func(like likeness) bool { return m.arrived[like] })
}

// An exchange is the steps for a saved name that changes between a directory and a file or symlink.
type exchange struct {
	removals []*plan.Step
	makes    []*plan.Step // of the name, and of a file that has moved from it to below it
}

// maxWaves bounds how many updates in a row wait for each other, as those of a rotated log do.
const maxWaves = 8

// sendInOrder carries out all steps on the saved side but the late removals.
func (r *round) sendInOrder(ctx context.Context, early, makes []*plan.Step) {
	exchanges, makes := r.exchangesOf(early, makes)
	for wave := 1; len(makes) > 0 || len(exchanges) > 0; wave++ {
		pending := r.countBrought(makes)
		for _, x := range exchanges {
			for like := range r.countBrought(x.makes) {
				pending[like]++
			}
		}
		waits := func(s *plan.Step, own map[likeness]int) bool {
			return wave < maxWaves && slices.ContainsFunc(taken(s), func(like likeness) bool { return pending[like] > min(own[like], 1) })
		}
		var now, later []*plan.Step
		for _, s := range makes {
			if exchangeAt(exchanges, s.Path) != nil || waits(s, nil) {
				later = append(later, s)
			} else {
				now = append(now, s)
			}
		}
		r.send(ctx, now)
		makes = later
		for name, x := range exchanges {
			own := r.countBrought(x.makes)
			if !slices.ContainsFunc(x.removals, func(s *plan.Step) bool { return waits(s, own) }) {
				r.exchange(ctx, x)
				delete(exchanges, name)
			}
		}
	}
}

func (r *round) countBrought(steps []*plan.Step) map[likeness]int {
	counts := map[likeness]int{}
	for i := 0; i < len(steps) && r.moves.isAnyTaken; i++ {
		for _, like := range r.moves.brought(steps[i]) {
			counts[like]++
		}
	}
	return counts
}

// exchangeAt returns the exchange at or above a path, or nil.
func exchangeAt(exchanges map[string]*exchange, name string) *exchange {
	for ; len(exchanges) > 0 && name != "."; name = path.Dir(name) {
		if x := exchanges[name]; x != nil {
			return x
		}
	}
	return nil
}

// exchangesOf also returns the steps that belong to none.
func (r *round) exchangesOf(early, makes []*plan.Step) (exchanges map[string]*exchange, others []*plan.Step) {
	exchanges = map[string]*exchange{}
	for _, s := range slices.Backward(early) { // A directory's removal comes after its entries'.
		if exchangeAt(exchanges, s.Path) == nil {
			exchanges[s.Path] = new(exchange)
		}
	}
	for _, s := range early {
		x := exchangeAt(exchanges, s.Path)
		x.removals = append(x.removals, s)
	}
	isNeeded := map[string]bool{}
	for _, s := range makes {
		x, old := exchangeAt(exchanges, s.Path), r.moves.from[s]
		if x != nil && (exchanges[s.Path] == x || old != nil && exchanges[old.Path] == x) {
			for name := s.Path; exchangeAt(exchanges, name) == x; name = path.Dir(name) {
				isNeeded[name] = true
			}
		}
	}
	for _, s := range makes {
		if x := exchangeAt(exchanges, s.Path); isNeeded[s.Path] {
			x.makes = append(x.makes, s)
		} else {
			others = append(others, s)
		}
	}
	return exchanges, others
}

// exchange removes nothing unless all that takes its place has been uploaded. Only a directory that
// is too large for one update is partly removed before.
func (r *round) exchange(ctx context.Context, x *exchange) {
	var batch []edit
	removals := slices.DeleteFunc(x.removals, isRemoved)
	giveUp := func(s *plan.Step, err error) {
		r.fail(s, err)
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, s := range slices.Concat(removals, x.makes) {
			r.noteUndone(s, true)
		}
		r.unmade[x.makes[0].Path] = true
	}
	for _, s := range slices.Concat(removals, x.makes) {
		if !r.mayTry(s) {
			giveUp(s, nil)
			return
		}
		e, err := r.edit(ctx, s)
		if err != nil {
			giveUp(s, err)
			return
		}
		batch = append(batch, e)
	}
	err := client.ErrTooLarge
	for {
		if len(batch) < client.MaxChanges { // beside the condition on the top
			err = r.apply(ctx, batch)
		}
		part := min(len(batch)-len(x.makes), maxSent)
		if part == 0 || !errors.Is(err, client.ErrTooLarge) {
			break
		}
		r.save(ctx, batch[:part])
		batch = batch[part:]
	}
	if err != nil {
		giveUp(x.makes[0], ifRefuted(r.ifNoRoom(x.makes[0], err)))
	}
}
