package synced

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// A round carries out one plan.
type round struct {
	*run
	hasSaved  bool         // an update was sent
	mayRemove func() error // asks MayRemove once
	moves     moves
	workshops sync.Map // see workshopFor
	rooms     rooms

	mu         sync.Mutex
	postponed  map[string]error // the entries that have changed since the plan, and are for the next one
	hasMoved   bool             // a version has a new name or mode, which the next plan must copy
	hasChanged bool
	undone     map[string]bool // the directories that hold an entry which was to be removed, and was not
	unmade     map[string]bool // the names of the exchanges that were not done
	uncopied   map[likeness]bool
	crowded    map[*plan.Step]*plan.Step // see postponeCrowded
	conflicts  []*plan.Step              // whose versions are to be moved aside
}

func newRound(r *run) *round {
	return &round{run: r, postponed: map[string]error{}, undone: map[string]bool{}, crowded: map[*plan.Step]*plan.Step{}, unmade: map[string]bool{}, uncopied: map[likeness]bool{}}
}

// A raced error means that a side is no longer as the plan saw it.
type raced struct{ error }

func (e raced) Unwrap() error { return e.error }

// carryOut removes last, unless a name is needed. So a file that was moved is at its new place before it leaves the old one.
func (r *round) carryOut(ctx context.Context, steps []plan.Step) error {
	r.Refusals.keepOnly(steps)
	if len(steps) == 0 {
		return nil
	}
	if slices.ContainsFunc(steps, func(s plan.Step) bool { return s.Op == plan.Remove && s.To == plan.Local }) {
		if err := r.askIfSameTop(ctx); err != nil { // A listing that the home has lost is fetched by its path.
			return err
		}
	}
	r.mayRemove = sync.OnceValue(func() error { return r.MayRemove(ctx) })
	r.moves = r.findMoves(steps)
	var early, makes, late [2][]*plan.Step
	for i := range steps {
		switch s := &steps[i]; {
		case s.Op == plan.Remove && s.MakesWay:
			early[s.To] = append(early[s.To], s)
		case s.Op == plan.Remove:
			late[s.To] = append(late[s.To], s)
		case s.Op == plan.Copy || s.Op == plan.Mkdir:
			makes[s.To] = append(makes[s.To], s)
		default:
			r.resolve(ctx, s)
		}
	}
	r.walk.Wait()
	r.moveAllAside(ctx)
	if r.DryRun {
		r.rehearse(ctx, slices.Concat(early[plan.Local], makes[plan.Local], makes[plan.Saved], early[plan.Saved], late[plan.Local], late[plan.Saved]))
		return nil
	}
	r.sendInOrder(ctx, early[plan.Saved], makes[plan.Saved])
	r.renameCrowded(ctx)
	respelled, rest := splitRespelled(late[plan.Local], makes[plan.Local])
	r.fetch(ctx, append(early[plan.Local], respelled...))
	r.fetch(ctx, makes[plan.Local])
	r.sendRemovals(ctx, late[plan.Saved])
	r.fetch(ctx, rest)
	err := r.onDisk(func() error {
		if !r.hasSaved && ctx.Err() == nil { // which spares finish a second write
			r.noteTrees(r.record.top)
		}
		err := r.record.save()
		if err == nil && r.checkAlarm() == nil && r.sweep() {
			r.hasMoved = true
		}
		return err
	})
	if ctx.Err() != nil {
		return errEnded
	}
	return err
}

// checkAlarm comes before each change to the folder. The bytes for one may be at hand, so that no call of the client fails first.
func (r *run) checkAlarm() error {
	if alarm := r.client.Status().Alarm; alarm != nil {
		return alarm
	}
	return nil
}

func (r *round) planAgain() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hasMoved = true
}

func (r *round) needsAnother(number int) bool {
	return r.hasMoved || len(r.postponed) > 0 && (r.hasChanged || number == 1)
}

func (r *round) reportPostponed() {
	for name, err := range r.postponed {
		r.leaveOut(name, err)
	}
}

// fail records that a step was not done. It does nothing if err is nil.
func (r *round) fail(s *plan.Step, err error) {
	if err == nil {
		return
	}
	if !errors.As(err, new(raced)) {
		r.leaveOut(s.Path, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.As(err, new(raced)) {
		r.postponed[s.Path] = err
	}
	r.noteUndone(s, !errors.Is(err, errSameName))
}

// noteUndone keeps the steps that rest on s from being done. r.mu is held.
func (r *round) noteUndone(s *plan.Step, keepsOriginal bool) {
	if keepsOriginal {
		for _, like := range r.moves.brought(s) {
			r.uncopied[like] = true
		}
	}
	for dir := path.Dir(s.Path); s.Op == plan.Remove && dir != "." && !r.undone[dir]; dir = path.Dir(dir) {
		r.undone[dir] = true
	}
	if s.Op == plan.Remove {
		r.undone[s.Path] = true
	}
}

// mayTry reports whether the steps that s rests on have been done.
func (r *round) mayTry(s *plan.Step) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isMoved := slices.ContainsFunc(taken(s), func(like likeness) bool { return r.uncopied[like] })
	isHeld, isByName := r.walk.Context().Err() != nil || isMoved || r.undone[s.Path], false
	for name := s.Path; name != "." && !isHeld; name = path.Dir(name) {
		_, hasFailed := r.leftOut.Load(name)
		isByName = errors.Is(r.postponed[name], errSameName)
		isHeld = hasFailed || r.postponed[name] != nil || r.unmade[name]
	}
	if isHeld {
		r.noteUndone(s, !isByName)
	}
	return !isHeld
}

var kindModes = map[plan.Kind]fs.FileMode{plan.Dir: fs.ModeDir, plan.Symlink: fs.ModeSymlink}

func changeOf(action transfer.Action, side plan.Side, name string, state plan.State) Change {
	c := Change{Change: transfer.Change{Action: action, Path: name, Type: kindModes[state.Kind]}, Side: side}
	if state.Kind == plan.File {
		c.Size = state.Mark.Size
	}
	return c
}

// report tells of a Copy, a Mkdir or a Remove. It comes before the agreement is changed.
func (r *round) report(s *plan.Step) {
	from := s.To.Other()
	source, old := s.Entry.Now[from], s.Entry.Now[s.To]
	switch {
	case s.Op == plan.Remove:
		r.Report(changeOf(transfer.Delete, s.To, s.Path, old))
	case s.Op == plan.Mkdir || !old.Kind.IsLeaf():
		r.Report(changeOf(transfer.Create, s.To, s.Path, source))
	case haveSameContents(source, s.Entry.Agreed[from]):
		r.Report(changeOf(transfer.SetAttributes, s.To, s.Path, source))
	default:
		r.Report(changeOf(transfer.Replace, s.To, s.Path, source))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hasChanged = true
}

// rehearse reports the steps of a dry run, but for those that are known to fail.
func (r *round) rehearse(ctx context.Context, steps []*plan.Step) {
	for _, s := range steps {
		if !r.mayTry(s) {
			continue
		}
		var err error
		if s.To == plan.Saved {
			err = r.client.MayWrite(ctx, r.remote(s.Path))
		}
		if err == nil && s.To == plan.Saved && s.Op == plan.Copy {
			err = r.folder.CheckReplaceable(s.Path) // which knows a key
		}
		if r.fail(s, err); err == nil {
			r.report(s)
		}
	}
}

// resolve does a step that copies and removes nothing.
func (r *round) resolve(ctx context.Context, s *plan.Step) {
	switch {
	case s.Op == plan.Note:
		r.record.agree(s.Path, s.Entry, s.Agreed)
	case s.Op == plan.Wait:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.noteUndone(s, true)
	case !r.mayTry(s):
	case s.Op == plan.Compare:
		r.walk.File(0, func() error { r.fail(s, r.compare(ctx, s)); return nil })
	case s.Op == plan.MoveAside:
		r.noteConflict(s)
	case s.To == plan.Local:
		r.fail(s, fmt.Errorf("%s is now a file, but the folder %s holds entries that are not synced: move that away", r.remote(s.Path), r.local(s.Path)))
	default:
		r.fail(s, fmt.Errorf("%s is now a file, but the directory %s holds entries that are not synced: give the file another name", r.local(s.Path), r.remote(s.Path)))
	}
}

func (r *round) compare(ctx context.Context, s *plan.Step) error {
	agreed := s.Agreed
	local, saved := &agreed[plan.Local], agreed[plan.Saved]
	isSame := local.Kind == plan.Symlink && haveSameContents(*local, saved)
	if local.Kind == plan.File && saved.Kind == plan.File && local.Mark.Size == saved.Mark.Size {
		var err error
		*local, isSame, err = r.matches(ctx, s.Path, s.Entry)
		if err != nil {
			return ifVanished(err)
		}
	}
	if !isSame {
		r.noteConflict(s)
		return nil
	}
	if now, old := agreed, s.Entry.Agreed; local.Kind == plan.File && old[plan.Local].Kind == plan.File && local.Mode != saved.Mode {
		agreed[plan.Local].Mode, agreed[plan.Saved].Mode = old[plan.Local].Mode, old[plan.Saved].Mode
		r.noteModeLeft(now, agreed)
	}
	r.record.agree(s.Path, s.Entry, agreed)
	return nil
}

// matches reports whether a local file holds what a saved one does that has been listed. If so, it also describes the local one.
func (r *run) matches(ctx context.Context, name string, saved *plan.Entry) (local plan.State, isSame bool, err error) {
	local, err = r.readFile(name, func(in client.SparseReader) (err error) {
		if isSame, err = r.saved.tree.Matches(ctx, r.saved.info(saved), in); err != nil || !isSame {
			return err
		}
		var more bytes.Buffer
		_, err = io.Copy(&more, io.LimitReader(in, 1)) // Only the end says that the file has held still.
		isSame = more.Len() == 0
		return err
	})
	return local, isSame, err
}

// ifVanished makes a race of the error for a local entry that has gone.
func ifVanished(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return raced{err}
	}
	return err
}

// noteConflict forgets the agreement on a file, or the name that is freed would look like the user's deletion of that version.
func (r *round) noteConflict(s *plan.Step) {
	r.mu.Lock()
	r.conflicts = append(r.conflicts, s)
	r.noteUndone(s, true) // until the next round
	r.mu.Unlock()
	if s.Entry.Agreed[plan.Local].Kind.IsLeaf() {
		r.record.agree(s.Path, s.Entry, plan.Pair{})
	}
}

func (r *round) moveAllAside(ctx context.Context) {
	if len(r.conflicts) > 0 && !r.DryRun {
		if err := r.onDisk(func() error { _, err := r.record.appendNotes(); return err }); err != nil {
			r.walk.Fail(err)
		}
	}
	for _, s := range r.conflicts {
		r.walk.File(0, func() error { r.fail(s, r.moveAside(ctx, s)); return nil })
	}
	r.walk.Wait()
}

// moveAside frees a name. The next plan then copies both versions.
func (r *round) moveAside(ctx context.Context, s *plan.Step) (err error) {
	change := changeOf(Conflict, s.To, s.Path, s.Entry.Now[s.To])
	switch {
	case r.DryRun:
		change.Kept = r.conflictName(s.Path, 1)
	case s.To == plan.Local:
		err = r.onDisk(func() error {
			if err := errors.Join(r.checkAlarm(), r.folder.CheckReplaceable(s.Path)); err != nil {
				return err
			}
			r.reached("move aside")
			change.Kept, err = r.keepBeside(s.Path, s.Path)
			return ifVanished(err)
		})
	default:
		from := r.remote(s.Path)
		r.reached("move aside")
		change.Kept, err = r.tryConflictNames(s.Path, func(kept string) error {
			_, err := r.client.Apply(ctx, client.Check(from).IfVersion(s.Entry.Now[plan.Saved].Mark.ID), client.RenameNoReplace(from, r.remote(kept)))
			return err
		})
		err = ifRefuted(r.ifNoRoom(s, err))
	}
	if err != nil {
		return err
	}
	r.Report(change)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hasMoved, r.hasChanged = true, true
	return nil
}
