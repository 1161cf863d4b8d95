package resave

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A rank says what a change may do to what it finds at a path.
type rank int

const (
	vacant      rank = iota
	superseded       // the change came after this very version, so it may replace or remove it
	older            // it is kept, but gives up the name
	independent      // it may be newer, and stays where it is
)

// An occupant is what is at a path.
type occupant struct {
	path string
	info plain.Entry
	rank rank
}

// guard makes an update depend on the occupant's staying as it is.
func (o *occupant) guard() plain.Change {
	if o.rank == vacant {
		return plain.Check(o.path).IfAbsent()
	}
	return plain.Check(o.path).IfVersion(o.info.Version)
}

// A version that is saved again has the time of the first save as its ChangeTime, cut
// to a whole millisecond. So other devices can tell it from new work, and the newest
// gets the name whoever recovers first. A wrong guess, or a wrong clock, changes only
// which of two versions has the name.
const resavedTimeUnit = time.Millisecond

func resavedTime(t time.Time) time.Time { return t.Truncate(resavedTimeUnit) }

func changedAt(h plain.Change, t time.Time) plain.Change {
	h.Bare.Fields |= format.FieldCtime
	h.Bare.Ctime = plain.Nanoseconds(t)
	return h
}

// asPrivateAs refuses a change if its directory has lost the readers of its own that it had for x.
// A rule can be removed at any moment, so that is judged by the policy that the update is made under.
func asPrivateAs(h plain.Change, x *CutOff) plain.Change {
	h.MinZoneDepth = x.change.ZoneDepth
	return h
}

func (r *resaver) occupantOf(ctx context.Context, name string, x *CutOff) (occupant, error) {
	info, err := r.tree.Stat(ctx, name)
	if errors.Is(err, fault.ErrNotExist) {
		return occupant{path: name}, nil
	}
	if err != nil {
		return occupant{}, err
	}
	inherited, err := r.inherited(ctx, name, x)
	if err != nil {
		return occupant{}, err
	}
	own, isOwn := r.own[info.Version]
	if isOwn && own.at != name && !info.IsDir() { // it came through a link, which somebody else may have made
		if isOwn, err = r.wasLinkTo(ctx, name, info.ID); err != nil {
			return occupant{}, err
		}
	}
	// What an earlier recovery had cut off was no longer there when x was made.
	preceded := isOwn && own.generation >= x.generation
	certain := preceded
	if !preceded && inherited != nil && inherited.Version == info.Version {
		preceded = true
		if certain, err = r.isCertain(ctx, name, x); err != nil {
			return occupant{}, err
		}
		mayHaveBeenMovedOrCopied := x.replaces(name, &info) && r.followsOthers(x)
		certain = certain && !mayHaveBeenMovedOrCopied
	}
	repeated := !info.IsDir() && info.ChangeTime.Equal(resavedTime(info.ChangeTime))
	o := occupant{name, info, independent}
	switch {
	case !isOwn && x.sequel == lostContents && x.replaces(name, &info):
	case certain && !r.needed(x, &o):
		o.rank = superseded
	case preceded, repeated && info.ChangeTime.Before(resavedTime(x.When)):
		o.rank = older
	}
	return o, nil
}

// whyKept is the reason for leaving a change that has met a version which it did not come after.
func (r *resaver) whyKept(found *plain.Entry) error {
	if r.updatesAhead[updateOf(found.Version)] {
		return errOwn
	}
	return errNewer
}

// replaces reports whether x would take a file's contents from one of its names.
func (x *CutOff) replaces(name string, found *plain.Entry) bool {
	return name == x.target() && x.Op != "setattr" && !found.IsDir()
}

// needed reports whether a change that was left, or is not recorded, may have been about to copy or move o.
func (r *resaver) needed(x *CutOff, o *occupant) bool {
	if r.gaps > r.own[o.info.Version].gaps {
		return true
	}
	for _, left := range r.failed {
		moved := left.To != "" && (isWithin(o.path, left.Path) || left.Path == x.Path)
		copied := left.Op == "write" && o.info.Size > 0 && left.change.Size() == o.info.Size
		if moved || copied {
			return true
		}
	}
	return false
}

// occupantBeside returns this device's own version of a path if that went beside it, or nil.
func (r *resaver) occupantBeside(ctx context.Context, name string, x *CutOff) (*occupant, error) {
	if r.beside[name] == "" {
		return nil, nil
	}
	o, err := r.occupantOf(ctx, r.beside[name], x)
	if err != nil || o.rank != superseded {
		return nil, err
	}
	return &o, nil
}

// ownOccupant returns what a change to a path is about: the version beside it, if there is one.
func (r *resaver) ownOccupant(ctx context.Context, name string, x *CutOff) (occupant, error) {
	o, err := r.occupantBeside(ctx, name, x)
	if err != nil {
		return occupant{}, err
	}
	if o != nil {
		return *o, nil
	}
	return r.occupantOf(ctx, name, x)
}

// freeName returns the first of NAME.cut-off, NAME.cut-off-2 and so on that is not taken.
func (r *resaver) freeName(ctx context.Context, name string) (string, error) {
	dir, base := path.Split(name)
	suffix := ".cut-off"
	for n := 2; ; n++ {
		free := dir + base[:min(len(base), secret.MaxName-len(suffix))] + suffix
		_, err := r.tree.Stat(ctx, free)
		if errors.Is(err, fault.ErrNotExist) {
			return free, nil
		}
		if err != nil {
			return "", err
		}
		suffix = fmt.Sprint(".cut-off-", n)
	}
}

// makeRoom decides where a file that x puts at a path goes, and returns the changes that must come first.
// isNewFile says that x writes a file which the other names of what is there must not get.
func (r *resaver) makeRoom(ctx context.Context, name string, x *CutOff, isNewFile bool) (outcome, []plain.Change, error) {
	o, err := r.occupantOf(ctx, name, x)
	if err != nil {
		return outcome{}, nil, err
	}
	earlier, err := r.occupantBeside(ctx, name, x)
	if err != nil {
		return outcome{}, nil, err
	}
	// Such a change found nothing at the path, so somebody had taken that version away.
	foundNothing := x.change.Bare.If == format.IfAbsent || x.change.Bare.Action == format.RenameFresh || x.Op == "link"
	if x.To != "" || isNewFile || x.changesKindOf(&o) || x.changesKindOf(earlier) {
		if earlier, err = r.spareLastNames(ctx, x, &o, earlier); err != nil {
			return outcome{}, nil, err
		}
	}
	if r.mayHaveMissed(x, &o) {
		o.rank = older
	}
	if r.mayHaveMissed(x, earlier) {
		earlier = nil
	}
	mustUnlink := false // a write must reach no name that it did not reach the first time
	if o.info.IsLinked() {
		wasLink, err := r.wasLinkTo(ctx, name, o.info.ID)
		if err != nil {
			return outcome{}, nil, err
		}
		mustUnlink = !wasLink || isNewFile || foundNothing
		// A colleague, or a change that is not recorded, may have parted the names, so that both saves stayed.
		own := r.own[o.info.Version]
		if own.isWrite && own.at != name && o.rank == superseded && x.To == "" && !mustUnlink {
			o.rank = older
		}
	}
	first := []plain.Change{o.guard()}
	if earlier != nil && !foundNothing {
		first = append(first, plain.Unlink(earlier.path).IfVersion(earlier.info.Version))
	}
	if o.rank == vacant {
		return outcome{at: name}, first, r.ensureDirs(ctx, path.Dir(name), x)
	}
	if o.rank == superseded && !foundNothing && !o.info.IsDir() {
		if mustUnlink {
			first = append(first, plain.Unlink(name))
		}
		return outcome{at: name, freed: o.frees()}, first, nil
	}
	if len(first) > 1 && o.rank == independent {
		return outcome{at: earlier.path, kept: name}, first, nil
	}
	free, err := r.freeName(ctx, name)
	if o.rank == independent || o.info.IsDir() {
		return outcome{at: free, kept: name}, append(first, plain.Check(free).IfAbsent()), err
	}
	first = append(first, changedAt(plain.Recreate(free, o.info), o.info.ChangeTime).IfAbsent())
	if x.Op == "link" || mustUnlink {
		first = append(first, plain.Unlink(name))
	}
	return outcome{at: name, kept: free, freed: o.frees()}, first, err
}

// changesKindOf reports whether x writes a file where o is a symlink, or the reverse.
// That makes a new file, and any other names of o keep what they have.
func (x *CutOff) changesKindOf(o *occupant) bool {
	return o != nil && o.rank == superseded && !x.writesKindOf(&o.info)
}

func (x *CutOff) writesKindOf(info *plain.Entry) bool {
	return info.Mode.IsRegular() == (x.Op == "write")
}

// spareLastNames keeps another file from replacing o, or the version beside it, if
// isLastName says so. It returns what may still be replaced beside o.
func (r *resaver) spareLastNames(ctx context.Context, x *CutOff, o, beside *occupant) (*occupant, error) {
	isLast, err := r.isLastName(ctx, o.path, x, o)
	if isLast && o.rank == superseded {
		o.rank = older
	}
	if beside == nil || err != nil {
		return nil, err
	}
	if isLast, err = r.isLastName(ctx, o.path, x, beside); isLast {
		return nil, err
	}
	return beside, err
}
