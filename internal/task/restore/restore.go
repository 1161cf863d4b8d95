// Package restore makes a path what it was in an earlier state. A restore keeps these invariants:
//
//   - It neither removes nor replaces a scratch file, since no history keeps one.
//   - An entry and its replacement change in one update. What has no replacement goes last,
//     unless a quota needs its room and the whole result is known to fit.
//   - An entry that cannot be restored holds up no other, and is not taken from where it has been moved.
package restore

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// A Client is what a restore needs.
type Client interface {
	task.Client
	// Stored reports whether the servers say that they hold every block of some contents.
	Stored(ctx context.Context, ref content.Ref) (bool, error)
	// RemoveEntries empties a directory, in as many updates as that takes.
	RemoveEntries(ctx context.Context, dir string) error
}

// Tree is client.View.Restore.
func Tree(ctx context.Context, c Client, v task.View, name string, progress func(changes int)) error {
	r := &restore{client: c, view: v, name: name, progress: progress, unusable: map[format.Hash]error{}}
	for {
		if err := r.pass(ctx); err != errPlanAgain {
			return err
		}
	}
}

var (
	errPlanAgain      = errors.New("the rest of the restore needs a new plan")
	errPresentScratch = fault.Because(fault.ErrExist, "a scratch file is there now, which no history would keep: remove it first")
)

// maxRaces is how often others' changes may outdate a restore's plan.
const maxRaces = 8

// A restore is what its passes share. Each pass plans what is left to do.
type restore struct {
	client   Client
	view     task.View
	name     string
	progress func(int)

	policy        *state.Policy         // the view's
	unusable      map[format.Hash]error // the roots of contents that the servers would not take
	fullDirs      []format.Path         // whose entries are left out, for their quotas
	replacedBytes map[string]int64      // at and below the path of each step, as of the last forecast
	triedMoves    bool
	freesFirst    bool
	races         int
}

func (r *restore) pass(ctx context.Context) error {
	p, err := r.newPlan(ctx)
	if err != nil {
		return err
	}
	if !task.SameZones(r.policy, r.client.Device().KnownPolicy()) {
		if err := p.carryOut(ctx, true); err != nil {
			return err
		}
	}
	switch err := p.carryOut(ctx, false); {
	case err == nil:
		return p.omissions()
	case errors.Is(err, fault.ErrOverQuota) && !r.freesFirst:
		return r.afterQuota(ctx, err)
	case isOvertaken(err) && r.races < maxRaces:
		r.races++
		return errPlanAgain
	default:
		return err
	}
}

func isOvertaken(err error) bool {
	return slices.ContainsFunc([]error{fault.ErrConflict, fault.ErrExist, fault.ErrNotExist, fault.ErrNotEmpty, fault.ErrPurged}, func(kind error) bool { return errors.Is(err, kind) })
}

// afterQuota undoes moves. If there are none, it has the next pass make room first, if the
// rest will then fit, or else leave out the subdirectories whose own quotas are too small.
func (r *restore) afterQuota(ctx context.Context, refusal error) error {
	p, err := r.newPlan(ctx)
	if err != nil {
		return err
	}
	if !r.triedMoves {
		r.triedMoves = true
		if movedAny, err := p.undoMoves(ctx); movedAny || err != nil {
			return cmp.Or(err, errPlanAgain)
		}
	}
	exceeded, err := p.exceededQuotas(ctx)
	if err != nil {
		return err
	}
	top, err := r.client.Locate(ctx, r.name)
	if err != nil {
		return err
	}
	r.freesFirst = len(exceeded) == 0
	leavesOutMore := false
	for _, q := range exceeded {
		if !q.OfUser && len(q.Path) > len(top.Tags) && !r.isFull(q.Path) {
			r.fullDirs = append(r.fullDirs, q.Path)
			leavesOutMore = true
		}
	}
	if r.freesFirst || leavesOutMore {
		return errPlanAgain
	}
	return refusal
}

func (r *restore) isFull(dir format.Path) bool { return slices.ContainsFunc(r.fullDirs, dir.Within) }

// Version is client.Client.RestoreVersion.
func Version(ctx context.Context, c Client, name string, version plain.Entry) error {
	if version.Scratch {
		return fault.ErrScratch
	}
	s := step{path: name, from: name, after: &version}
	switch present, err := c.Fresh().Stat(ctx, name); {
	case err == nil && present.Scratch:
		return errPresentScratch
	case err == nil && present.IsDir():
		return fault.ErrIsDir
	case err == nil:
		s.before = &present
	case !errors.Is(err, fault.ErrNotExist):
		return err
	}
	if err := task.CheckExposure(ctx, c, c.ViewAt(version.Epoch), name, name); err != nil {
		return err
	}
	version.Links = 1 // only this name comes back
	changes, err := s.changes(ctx, c, plain.Recreate(name, version))
	if err == nil {
		_, err = c.Apply(ctx, changes...)
	}
	if isVoid(err) {
		if why, _ := whyUnusable(ctx, c, version.Ref); why != nil { // a failure to tell leaves the first error
			err = why
		}
	}
	return err
}

// A step makes one entry what it was. A directory that it adds or removes stands for all inside.
type step struct {
	path          string
	from          string       // where before is, which differs from path only in its last name
	before, after *plain.Entry // now and in the view; nil where there is nothing
	isUnrelated   bool         // before is to be removed, whatever it is
}

func (s *step) keepsEntry() bool {
	if s.before == nil || s.after == nil || s.isUnrelated {
		return false
	}
	return s.before.IsDir() == s.after.IsDir() && !s.before.IsLinked() && !s.after.IsLinked()
}

func (s *step) addsTree() bool { return s.after != nil && s.after.IsDir() && !s.keepsEntry() }

func (s *step) removesTree() bool {
	return s.before != nil && s.before.IsDir() && !s.keepsEntry()
}

// changes returns those that must be saved together. create is the one that would make the entry anew.
func (s *step) changes(ctx context.Context, c Client, create plain.Change) ([]plain.Change, error) {
	at, err := c.Locate(ctx, path.Dir(s.from))
	if err != nil {
		return nil, err
	}
	amongScratch := c.Device().KnownPolicy().Rule(at.Tags).Scratch
	var changes []plain.Change
	switch {
	case s.keepsEntry() && s.after.IsDir():
		return []plain.Change{plain.SetAttr(s.path, s.after.Attr(s.before))}, nil
	case s.keepsEntry():
		create = plain.Rewrite(s.path, *s.after, s.before)
	case s.before != nil && amongScratch:
		changes = append(changes, plain.Remove(s.from)) // the plan has emptied it, if it is a directory
	case s.before != nil:
		changes = append(changes, plain.RemoveAll(s.from))
	}
	if amongScratch && s.from != s.path {
		changes = append(changes, plain.Check(s.path).IfAbsent())
	}
	if s.after != nil {
		create.KeepsHistory = true // or no later restore could replace it
		changes = append(changes, create)
	}
	switch {
	case !amongScratch:
	case s.before == nil:
		changes = slices.Insert(changes, 0, plain.Check(s.path).IfAbsent())
	case s.before.IsDir():
		changes[0] = changes[0].IfID(s.before.ID)
	default:
		changes[0] = changes[0].IfVersion(s.before.Version)
	}
	return changes, nil
}
