package resave

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
)

// The reasons of SaveAgain's own why a change is not made again.
var (
	errGone    = errors.New("its contents are neither on this device nor on the servers: save it again from your own copy")
	errNewer   = errors.New("what is there now may be somebody else's newer work, and is kept")
	errOwn     = errors.New("a later change of yours has been saved again there, and is kept")
	errAfter   = errors.New("it may depend on an earlier change that was not saved")
	errOthers  = errors.New("it may depend on a colleague's change that was cut off too")
	errBefore  = errors.New("it made way for contents that cannot be saved again")
	errSubtree = errors.New("the directory may hold others' newer work, and what you saved there afterwards: remove by hand only what should go")
	errGap     = errors.New("it may depend on an earlier change that this device has no record of")
	errMoved   = errors.New("a later rename of its directory has been saved again: remove by hand what should go")
	errParted  = errors.New("it would take away the last name of what you saved in a file that may have had other names")
)

// resaver makes cut-off changes again, on a history that others have changed too.
// Each is one update that rests on the versions that it has looked at, unless it is in a span (span.go).
type resaver struct {
	Client
	ancestry
	progress  func()
	tree      workspace
	steps     interface{ add(step) error }
	refused   map[changeKey]error    // changes that are known to fail, from an update of their span
	staged    reserve                // on a stage, by how much that makes the tree grow
	own       map[uint64]ownVersion  // the versions that it has written
	beside    map[string]string      // where its version of a path went, if another kept the name
	links     map[string]uint64      // see linkOf, for the paths that it has changed
	detached  map[string]bool        // paths that a change which was left had taken from their files or directories
	vacated   map[string]bool        // paths from which it has removed or renamed something
	postponed map[string]bool        // see notePostponed
	keepers   map[format.Stamp]bool  // its updates that have kept a version as NAME.cut-off
	leftModes map[string]fs.FileMode // that changes which were left had set
	reserve   reserve                // see checkReserve
	failed    []CutOff               // writes and renames that were left
	gaps      int                    // how many of those in the record it has passed

	movesAhead   []CutOff              // renames of directories that come later in the list, and that an earlier run has made
	updatesAhead map[format.Stamp]bool // with which an earlier run has made changes that come later

	parents []uint64 // the versions of the directories that it has made for the present change, and of what it has put back
}

func newResaver(c Client, all *cutOffList, log repeatLog, progress func()) *resaver {
	return &resaver{
		Client: c, progress: progress, tree: fileSystem{c}, steps: log, refused: map[changeKey]error{},
		own: map[uint64]ownVersion{}, beside: map[string]string{}, links: map[string]uint64{}, detached: map[string]bool{},
		reserve: reserve{}, leftModes: map[string]fs.FileMode{}, postponed: map[string]bool{}, updatesAhead: map[format.Stamp]bool{},
		vacated: map[string]bool{}, keepers: map[format.Stamp]bool{}, ancestry: newAncestry(c, all),
	}
}

// An ownVersion says of which change a version is the repetition.
type ownVersion struct {
	generation uint32 // that it was cut off from
	gaps       int    // that came before it
	at         string // where it was written. The file's other names have got it too.
	isWrite    bool   // of contents or of a target
	size       uint64 // see position
}

// unknownFile is what linkOf returns if nothing shows for sure whether a path had other names. No file has this ID.
const unknownFile = math.MaxUint64

// An outcome is what repeating a change did.
type outcome struct {
	at, kept string // where the change went, and where a version that was in its way is now
	effect   effect
	version  uint64   // that it wrote there, or 0
	parents  []uint64 // see resaver
	link     uint64   // of the change's target: see linkOf
	freed    Usage    // by what it replaces or removes; it is not stored
}

// An effect is what later changes must know of how an earlier one was repeated.
type effect uint8

const (
	noEffect effect = iota
	putFile
	movedDir
	foundDir // where the change had made a new one
	sameFile // nothing has changed, as by a rename from one name of a file to another
)

// attempts is how often a change is made again while others keep changing its paths.
const attempts = 5

// A result says what has become of a change.
type result struct {
	outcome
	left  error // why it was not made again
	isOld bool  // an earlier run has made and reported it
}

// take deals with the next change of the list. Its error ends the run.
func (r *resaver) take(ctx context.Context, x *CutOff, last step) (result, error) {
	if x.afterGap {
		r.gaps++
	}
	if last.done {
		if last.effect == movedDir && !last.isUnreported {
			r.movesAhead = r.movesAhead[1:]
		}
		delete(r.updatesAhead, updateOf(last.version))
		r.note(x, last.outcome)
		return result{outcome: last.outcome, isOld: !last.isUnreported}, nil
	}
	out, err := r.resave(ctx, x, last)
	if err != nil && (ctx.Err() != nil || endsRepeating(err)) {
		return result{}, err
	}
	return result{outcome: out, left: err}, nil
}

// takeNext deals with the first changes of a list: one, or a span.
func (r *resaver) takeNext(ctx context.Context, list []CutOff, earlier map[changeKey]step) ([]result, error) {
	x := &list[0]
	if len(earlier[x.key()].span) > 0 {
		if err := r.settleSpan(ctx, x, earlier); err != nil {
			return nil, err
		}
	}
	if !earlier[x.key()].done {
		if results, err := r.resaveSpan(ctx, list, earlier); len(results) > 0 || err != nil {
			return results, err
		}
	}
	res, err := r.take(ctx, x, earlier[x.key()])
	return []result{res}, err
}

// resave makes a change again, unless the last step of an earlier run has done so.
func (r *resaver) resave(ctx context.Context, x *CutOff, last step) (outcome, error) {
	r.parents = last.parents
	r.adopt(x)
	out, applied, err := r.settle(ctx, x, last)
	if err != nil {
		return outcome{}, fmt.Errorf("%w; %w", err, fault.ErrMayApply)
	}
	for i := 0; i < attempts && !applied; i++ {
		out, err = r.attempt(ctx, x)
		if !errors.Is(err, fault.ErrConflict) && !errors.Is(err, fault.ErrExist) {
			break
		}
	}
	if err != nil {
		r.noteLeft(x)
		r.notePostponed(x, err)
		if ctx.Err() != nil || endsRepeating(err) {
			return outcome{}, err
		}
		return r.leave(ctx, x, err)
	}
	r.note(x, out)
	return out, r.steps.add(step{changeKey: x.key(), outcome: out, done: true})
}

// leave ends a change that has been refused, so that the next run has nothing to settle.
func (r *resaver) leave(ctx context.Context, x *CutOff, refusal error) (out outcome, err error) {
	hasBegun, isWhole, err := r.putBack(ctx, x)
	if hasBegun {
		delete(r.reserve, x.target())
	}
	if hasBegun && isWhole {
		out.kept = x.target()
	} else if hasBegun {
		refusal = fmt.Errorf("%w; %s had been cleared for that, and only a part of what it held could be put back", refusal, x.target())
	}
	return out, cmp.Or(r.steps.add(step{changeKey: x.key(), outcome: outcome{parents: r.parents}}), err, refusal)
}

// settle finds out whether the update that an earlier run began has applied.
func (r *resaver) settle(ctx context.Context, x *CutOff, last step) (out outcome, applied bool, err error) {
	if last.at == "" {
		return outcome{}, false, nil
	}
	// The seal of this read comes after any update that is still under way.
	if err := r.Seal(ctx); err != nil {
		return outcome{}, false, err
	}
	info, err := r.tree.Stat(ctx, last.at)
	if errors.Is(err, fault.ErrNotExist) || errors.Is(err, fault.ErrNotDir) || errors.Is(err, fault.ErrPermission) {
		return last.outcome, x.Op == "remove" && errors.Is(err, fault.ErrNotExist), nil
	}
	out = last.outcome
	out.version = info.Version
	_, isEarlier := r.own[info.Version] // other changes may have the same time
	isOwn := format.Stamp(info.Version).Device() == x.stamp.Device() && info.Version != last.versionBefore && !isEarlier
	return out, x.Op != "remove" && isOwn && info.ChangeTime.UnixNano() == last.changeTime, err
}

// noteLeft takes in that a change was not made again.
func (r *resaver) noteLeft(x *CutOff) {
	if h := &x.change.Bare; h.Fields&format.FieldMode != 0 {
		r.leftModes[x.Path] = plain.FileMode(h.Attr.Mode)
	}
	if x.Op != "remove" && x.Op != "setattr" {
		r.failed = append(r.failed, *x)
	}
	if x.Op != "remove" && x.Op != "rename" {
		return
	}
	r.detached[x.Path] = true
	r.detached[x.target()] = true
	for name := range r.links {
		if isWithin(name, x.Path) {
			r.detached[name] = true
		}
	}
}

// note takes in what a change has done, in this run or an earlier one.
func (r *resaver) note(x *CutOff, out outcome) {
	if x.Path == x.To || out.effect == sameFile { // nothing has changed
		return
	}
	r.noteReserve(x)
	for _, version := range append(out.parents, out.version) {
		if version != 0 {
			r.own[version] = ownVersion{x.generation, r.gaps, out.at, x.change.Bare.Action <= format.WriteSymlink, x.size}
		}
	}
	if out.kept != "" {
		r.keepers[updateOf(out.version)] = true
	}
	if (x.Op == "remove" || x.Op == "rename") && out.version != 0 {
		r.vacated[x.Path] = true
	}
	switch out.effect {
	case putFile:
		delete(r.beside, x.target())
		delete(r.detached, x.target())
		if out.at != x.target() {
			r.beside[x.target()] = out.at
		}
		switch {
		case x.Op == "rename":
			r.links[x.Path] = 0
		case x.Op == "link" && out.link != 0:
			r.links[x.Path] = out.link
		}
		r.links[x.target()] = out.link
	case movedDir:
		r.renamedDirs = append(r.renamedDirs, *x)
		moveKeys(r.beside, x.Path, x.To)
		moveKeys(r.links, x.Path, x.To)
		moveKeys(r.detached, x.Path, x.To)
		for name, at := range r.beside {
			if isWithin(at, x.Path) {
				r.beside[name] = x.To + at[len(x.Path):]
			}
		}
		for version, own := range r.own {
			if isWithin(own.at, x.Path) {
				own.at = x.To + own.at[len(x.Path):]
				r.own[version] = own
			}
		}
	case foundDir:
		r.replaced = append(r.replaced, r.origin(x.Path))
	}
	if x.Op == "remove" {
		r.links[x.Path] = 0
	}
	if x.Op != "setattr" && x.Op != "mkdir" {
		if x.Op != "link" {
			r.emptied[r.origin(x.Path)] = true
		}
		r.emptied[r.origin(x.target())] = true
	}
}

// updateOf returns what all versions that one update has written have in common.
func updateOf(version uint64) format.Stamp {
	stamp := format.Stamp(version)
	return format.NewStamp(stamp.Device(), stamp.Counter(), 0)
}

// moveKeys follows the rename of a directory in a map of paths.
func moveKeys[T any](paths map[string]T, from, to string) {
	for _, name := range slices.Collect(maps.Keys(paths)) {
		if isWithin(name, from) && name != from {
			paths[to+name[len(from):]] = paths[name]
			delete(paths, name)
		}
	}
}
