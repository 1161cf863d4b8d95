package client

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A restore keeps these invariants:
//
//   - It neither removes nor replaces a scratch file, since no history keeps one.
//   - An entry and its replacement change in one update. What has no replacement goes last,
//     unless a quota needs its room and the whole result is known to fit.
//   - An entry that cannot be restored holds up no other, and is not taken from where it has been moved.

// Restore makes a path, and all below it, what it was in v, and removes what has
// been added there since. It uploads nothing, and touches only what differs. A
// large restore takes several updates, and calls progress after each with the
// number of changes. If it stops halfway, call it again. Scratch files are left as they are now.
//
// A name that it restores is parted from any other names that its file has now, so no contents
// outside the path change. Names inside it are one file just if they were, unless rules part them.
//
// If a directory has lost readers of its own since, so that anything would come back
// to people who could not read it, it fails with [ErrPermission] and changes nothing.
// It leaves alone the entries that it cannot restore, and fails at the end with the reason of one:
// [ErrPurged], [ErrUnprotected], [ErrPinned], [ErrOverQuota] for a subdirectory, [ErrPermission] for want of keys or rights,
// [ErrNotSaved] if the servers lack the contents, or [ErrInvalid] for a symlink that no honest client could have saved.
func (v *View) Restore(ctx context.Context, name string, progress func(changes int)) error {
	if progress == nil {
		progress = func(int) {}
	}
	r := &restore{view: v, name: name, progress: progress, unusable: map[format.Hash]error{}}
	for {
		if err := r.pass(ctx); err != errRestoreAgain {
			return fail("restore", name, err)
		}
	}
}

var (
	errRestoreAgain   = errors.New("the rest of the restore needs a new plan")
	errPresentScratch = because(ErrExist, "a scratch file is there now, which no history would keep: remove it first")
)

// maxRestoreRaces is how often others' changes may outdate a restore's plan.
const maxRestoreRaces = 8

// A restore is what its passes share. Each pass plans what is left to do.
type restore struct {
	view     *View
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
	plan, err := r.plan(ctx)
	if err != nil {
		return err
	}
	if !sameZones(r.policy, r.view.client.device.KnownPolicy()) {
		if err := plan.carryOut(ctx, true); err != nil {
			return err
		}
	}
	switch err := plan.carryOut(ctx, false); {
	case err == nil:
		return plan.omissions()
	case errors.Is(err, ErrOverQuota) && !r.freesFirst:
		return r.afterQuota(ctx, err)
	case isOvertaken(err) && r.races < maxRestoreRaces:
		r.races++
		return errRestoreAgain
	default:
		return err
	}
}

func isOvertaken(err error) bool {
	return slices.ContainsFunc([]error{ErrConflict, ErrExist, ErrNotExist, ErrNotEmpty, ErrPurged}, func(kind error) bool { return errors.Is(err, kind) })
}

// afterQuota undoes moves. If there are none, it has the next pass make room first, if the
// rest will then fit, or else leave out the subdirectories whose own quotas are too small.
func (r *restore) afterQuota(ctx context.Context, refusal error) error {
	plan, err := r.plan(ctx)
	if err != nil {
		return err
	}
	if !r.triedMoves {
		r.triedMoves = true
		if movedAny, err := plan.undoMoves(ctx); movedAny || err != nil {
			return cmp.Or(err, errRestoreAgain)
		}
	}
	exceeded, err := plan.exceededQuotas(ctx)
	if err != nil {
		return err
	}
	top, err := r.view.client.locate(ctx, r.name)
	if err != nil {
		return err
	}
	r.freesFirst = len(exceeded) == 0
	leavesOutMore := false
	for _, q := range exceeded {
		if !q.OfUser && len(q.Path) > len(top.tags) && !r.isFull(q.Path) {
			r.fullDirs = append(r.fullDirs, q.Path)
			leavesOutMore = true
		}
	}
	if r.freesFirst || leavesOutMore {
		return errRestoreAgain
	}
	return refusal
}

func (r *restore) isFull(dir format.Path) bool { return slices.ContainsFunc(r.fullDirs, dir.Within) }

// RestoreVersion puts back at a path a version of a file or a symlink from that path's [Log].
// Like [View.Restore], it changes no other name of the file, gives it no new readers, and replaces no scratch file.
func (c *Client) RestoreVersion(ctx context.Context, name string, version Info) error {
	if version.Scratch {
		return fail("restore", name, errScratch)
	}
	step := restoreStep{path: name, from: name, after: &version}
	switch present, err := c.Stat(ctx, name); {
	case err == nil && present.Scratch:
		return fail("restore", name, errPresentScratch)
	case err == nil && present.IsDir():
		return fail("restore", name, ErrIsDir)
	case err == nil:
		step.before = &present
	case !errors.Is(err, ErrNotExist):
		return err
	}
	then := &View{client: c, epoch: version.Epoch}
	if err := then.checkExposure(ctx, name, name); err != nil {
		return fail("restore", name, err)
	}
	version.Links = 1 // only this name comes back
	changes, err := step.changes(ctx, c, Recreate(name, version))
	if err == nil {
		_, err = c.Apply(ctx, changes...)
	}
	if isVoid(err) {
		if why, _ := c.whyUnusable(ctx, version.ref); why != nil { // a failure to tell leaves the first error
			err = why
		}
	}
	return fail("restore", name, err)
}

// A restoreStep makes one entry what it was. A directory that it adds or removes stands for all inside.
type restoreStep struct {
	path          string
	from          string // where before is, which differs from path only in its last name
	before, after *Info  // now and in the view; nil where there is nothing
	isUnrelated   bool   // before is to be removed, whatever it is
}

func (s *restoreStep) keepsEntry() bool {
	if s.before == nil || s.after == nil || s.isUnrelated {
		return false
	}
	return s.before.IsDir() == s.after.IsDir() && !s.before.IsLinked() && !s.after.IsLinked()
}

func (s *restoreStep) addsTree() bool { return s.after != nil && s.after.IsDir() && !s.keepsEntry() }

func (s *restoreStep) removesTree() bool {
	return s.before != nil && s.before.IsDir() && !s.keepsEntry()
}

// changes returns those that must be saved together. create is the one that would make the entry anew.
func (s *restoreStep) changes(ctx context.Context, c *Client, create Change) ([]Change, error) {
	at, err := c.locate(ctx, path.Dir(s.from))
	if err != nil {
		return nil, err
	}
	amongScratch := c.device.KnownPolicy().Rule(at.tags).Scratch
	var changes []Change
	switch {
	case s.keepsEntry() && s.after.IsDir():
		attr := attrOf(s.after)
		attr.Xattrs = withInodeOf(s.before, attr.Xattrs)
		return []Change{SetAttr(s.path, attr)}, nil
	case s.keepsEntry():
		create = rewrite(s.path, *s.after, s.before)
	case s.before != nil && amongScratch:
		changes = append(changes, Remove(s.from)) // the plan has emptied it, if it is a directory
	case s.before != nil:
		changes = append(changes, RemoveAll(s.from))
	}
	if amongScratch && s.from != s.path {
		changes = append(changes, Check(s.path).IfAbsent())
	}
	if s.after != nil {
		create.keepsHistory = true // or no later restore could replace it
		changes = append(changes, create)
	}
	switch {
	case !amongScratch:
	case s.before == nil:
		changes = slices.Insert(changes, 0, Check(s.path).IfAbsent())
	case s.before.IsDir():
		changes[0] = changes[0].IfID(s.before.ID)
	default:
		changes[0] = changes[0].IfVersion(s.before.Version)
	}
	return changes, nil
}
