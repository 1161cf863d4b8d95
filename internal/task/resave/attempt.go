package resave

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/task"
)

func (r *resaver) attempt(ctx context.Context, x *CutOff) (outcome, error) {
	done, err := r.survived(ctx, x)
	if done || err != nil {
		return outcome{at: x.target()}, err
	}
	if x.sequel == lostContents && x.onlyClears() {
		return outcome{}, errBefore
	}
	if x.beginsRewrite() {
		return outcome{at: x.Path, effect: sameFile}, nil
	}
	if len(r.failed) > 0 && !x.change.Bare.Action.Creates() || isWithinAny(x.target(), r.postponed) {
		return outcome{}, errAfter
	}
	if r.gaps > 0 && !x.change.Bare.Action.Creates() {
		return outcome{}, errGap
	}
	if err := r.refused[x.key()]; err != nil {
		return outcome{}, err
	}
	if err := r.checkPrivate(ctx, x); err != nil {
		return outcome{}, err
	}
	switch x.Op {
	case "mkdir":
		return r.mkdir(ctx, x)
	case "rename", "link":
		return r.rename(ctx, x)
	case "remove", "setattr":
		return r.alter(ctx, x)
	}
	return r.write(ctx, x)
}

// checkPrivate fails if x's directory no longer has the readers of its own that it had.
func (r *resaver) checkPrivate(ctx context.Context, x *CutOff) error {
	at, err := r.Locate(ctx, x.target())
	if err != nil || at.ZoneDepth >= int(x.change.ZoneDepth) {
		return err
	}
	policy, err := r.FreshPolicy(ctx) // the rule may just have been set again
	if err != nil {
		return err
	}
	at, err = r.LocateUnder(ctx, policy, x.target())
	if err == nil && at.ZoneDepth < int(x.change.ZoneDepth) {
		return fault.ErrExposed
	}
	return err
}

// apply logs and saves changes of which the last is to out.at. Unless that is a removal
// it sets a ChangeTime, by which settle can know it. before is the version there now, or 0.
func (r *resaver) apply(ctx context.Context, x *CutOff, out outcome, before uint64, changes ...plain.Change) (outcome, error) {
	if err := r.checkReserve(ctx, x, out.freed, changes); err != nil {
		return outcome{}, err
	}
	last := len(changes) - 1
	changes[last] = asPrivateAs(changes[last], x)
	out.parents = r.parents
	if err := r.steps.add(step{changeKey: x.key(), outcome: out, versionBefore: before, changeTime: changes[last].Bare.Ctime}); err != nil {
		return outcome{}, err
	}
	first, err := r.tree.Apply(ctx, changes...)
	out.version = uint64(first) + uint64(last)
	if err == nil && r.staged != nil && x.Op != "setattr" {
		r.staged.add(x.target(), growthOf(changes, out.freed))
	}
	return out, err
}

// put applies changes that leave a version of x's target at out.at.
func (r *resaver) put(ctx context.Context, x *CutOff, out outcome, changes []plain.Change) (outcome, error) {
	var before uint64
	for _, h := range changes {
		if h.Path == out.at && h.Bare.If == format.IfVersion {
			before = uint64(h.Bare.Stamp)
		}
	}
	out.effect = putFile
	return r.apply(ctx, x, out, before, changes...)
}

func (r *resaver) write(ctx context.Context, x *CutOff) (outcome, error) {
	h := changedAt(x.change.When(format.Always, 0), resavedTime(x.When))
	switch {
	case isPurged(&h):
		return outcome{}, fault.ErrPurged
	case x.isGone:
		return outcome{}, errGone
	case h.Ref.Levels > 0:
		if err := r.uploadAgain(ctx, &h); err != nil {
			return outcome{}, err
		}
	}
	out, first, err := r.makeRoom(ctx, x.Path, x, r.isDetached(x.Path))
	if err != nil {
		return outcome{}, err
	}
	h.Path = out.at
	if h, err = r.withInheritedAttr(ctx, x, h); err != nil {
		return outcome{}, err
	}
	if out.link, err = r.linkAfter(ctx, x); err != nil {
		return outcome{}, err
	}
	return r.put(ctx, x, out, append(first, h))
}

// linkAfter returns what linkOf must say of a path once x has written it.
func (r *resaver) linkAfter(ctx context.Context, x *CutOff) (uint64, error) {
	if x.change.Bare.If == format.IfAbsent { // it made a new file
		return 0, nil
	}
	link, err := r.linkOf(ctx, x.Path)
	if err != nil {
		return 0, err
	}
	if link == 0 || r.isDetached(x.Path) {
		if len(r.failed) > 0 || r.gaps > 0 { // a change that was not repeated may have made it a link
			return unknownFile, nil
		}
		return 0, nil
	}
	o, err := r.ownOccupant(ctx, x.Path, x)
	switch {
	case o.rank != superseded && o.info.ID != link: // nothing shows which kind x had found
		return unknownFile, err
	case !x.writesKindOf(&o.info):
		return 0, err
	}
	return link, err
}

func (r *resaver) mkdir(ctx context.Context, x *CutOff) (outcome, error) {
	o, err := r.occupantOf(ctx, x.Path, x)
	switch {
	case err != nil:
		return outcome{}, err
	case o.rank == vacant:
		if err := r.ensureDirs(ctx, path.Dir(x.Path), x); err != nil {
			return outcome{}, err
		}
		return r.apply(ctx, x, outcome{at: x.Path}, 0, changedAt(x.change.IfAbsent(), resavedTime(x.When)))
	case !o.info.IsDir():
		return outcome{}, r.whyKept(&o.info)
	case x.change.Bare.Action == format.MakeDir:
		return outcome{at: x.Path, effect: foundDir}, r.closeAgain(ctx, x, &o.info)
	}
	return outcome{at: x.Path}, r.closeAgain(ctx, x, &o.info)
}

// closeAgain takes from a directory the permissions that x had not given it, if it is newer than the
// chosen head. A colleague who recovered first may have made it only to hold a file.
func (r *resaver) closeAgain(ctx context.Context, x *CutOff, dir *plain.Entry) error {
	h := &x.change.Bare
	closed := dir.Mode &^ (fs.ModePerm &^ plain.FileMode(h.Attr.Mode))
	if h.Fields&format.FieldMode == 0 || closed == dir.Mode {
		return nil
	}
	was, err := r.chosen.entry(ctx, r.origin(x.Path))
	if err != nil || was != nil && was.ID == dir.ID {
		return err
	}
	_, err = r.tree.Apply(ctx, plain.SetAttr(x.Path, plain.Attr{Mode: &closed}).IfVersion(dir.Version))
	return err
}

// alter removes an entry or sets its attributes.
func (r *resaver) alter(ctx context.Context, x *CutOff) (outcome, error) {
	o, err := r.ownOccupant(ctx, x.Path, x)
	switch {
	case err != nil:
		return outcome{}, err
	case o.rank == vacant && x.Op == "remove":
		return outcome{at: x.Path}, r.checkNotMoved(ctx, x.Path)
	case o.rank == vacant:
		return outcome{}, fault.At(x.Op, x.Path, fault.ErrNotExist)
	case x.change.Bare.Action == format.RemoveTree && o.info.IsDir():
		return outcome{}, errSubtree
	case o.rank == older && r.followsOthers(x):
		return outcome{}, errOthers
	case o.rank != superseded:
		return outcome{}, r.whyKept(&o.info)
	}
	isLast, err := r.isLastName(ctx, x.Path, x, &o)
	if err != nil {
		return outcome{}, err
	}
	if isLast && x.Op == "remove" {
		return outcome{}, errParted
	}
	h := x.change.When(format.IfVersion, o.info.Version)
	h.Path = o.path
	if x.Op == "setattr" { // the contents are no newer for it
		h = changedAt(h, resavedTime(o.info.ChangeTime))
	}
	out := outcome{at: o.path, freed: o.frees()}
	if o.path != x.Path {
		out.kept = x.Path
	}
	return r.apply(ctx, x, out, o.info.Version, h)
}

// checkNotMoved fails if a path is vacant only because an earlier run has gone on to rename a directory above it.
func (r *resaver) checkNotMoved(ctx context.Context, name string) error {
	now := name
	for _, move := range r.movesAhead {
		if isWithin(now, move.Path) {
			now = move.To + now[len(move.Path):]
		}
	}
	if now == name {
		return nil
	}
	_, err := r.tree.Stat(ctx, now)
	if errors.Is(err, fault.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%s: %w", now, errMoved))
}

// rename repeats a rename or a link.
func (r *resaver) rename(ctx context.Context, x *CutOff) (outcome, error) {
	link, err := r.linkOf(ctx, x.Path)
	if err != nil {
		return outcome{}, err
	}
	if x.Op == "rename" && link != 0 && link != unknownFile && !r.followsOthers(x) {
		isSame, err := r.wasLinkTo(ctx, x.To, link)
		if err != nil || isSame && !r.isDetached(x.Path) && !r.isDetached(x.To) {
			return outcome{at: x.To, effect: sameFile}, err
		}
	}
	source, err := r.ownOccupant(ctx, x.Path, x)
	_, isOwn := r.own[source.info.Version]
	switch {
	case err != nil || x.Path == x.To:
		return outcome{at: x.To}, err
	case x.makesWay && !isOwn:
		return outcome{}, errBefore
	case source.info.IsDir() && x.Op == "link":
		return outcome{}, errNewer
	case source.rank == superseded && source.info.IsDir():
		return r.renameDir(ctx, x, &source)
	case source.rank != superseded:
		return r.copyInstead(ctx, x, &source)
	}
	out, first, err := r.makeRoom(ctx, x.To, x, false)
	if err != nil {
		return outcome{}, err
	}
	out.link = link
	move := plain.Rename(source.path, out.at)
	if x.Op == "link" {
		out.link = source.info.ID
		move = plain.Link(source.path, out.at)
	}
	move = move.IfVersion(source.info.Version)
	return r.put(ctx, x, out, append(first, move, changedAt(plain.SetAttr(out.at, plain.Attr{}), resavedTime(x.When))))
}

func (r *resaver) renameDir(ctx context.Context, x *CutOff, source *occupant) (outcome, error) {
	target, err := r.occupantOf(ctx, x.To, x)
	if err != nil {
		return outcome{}, err
	}
	if target.rank > superseded {
		return outcome{}, r.whyKept(&target.info)
	}
	if err := r.checkSeen(ctx, x.Path, x); err != nil {
		return outcome{}, err
	}
	if err := r.ensureDirs(ctx, path.Dir(x.To), x); err != nil {
		return outcome{}, err
	}
	move := plain.Rename(x.Path, x.To).IfVersion(source.info.Version)
	date := changedAt(plain.SetAttr(x.To, plain.Attr{}), resavedTime(x.When))
	return r.apply(ctx, x, outcome{at: x.To, effect: movedDir}, target.info.Version, target.guard(), move, date)
}

// checkSeen fails if a directory holds a file that x did not come after. A
// directory's own version does not cover what is in it.
func (r *resaver) checkSeen(ctx context.Context, dir string, x *CutOff) error {
	children, err := r.tree.ReadDir(ctx, dir)
	if err != nil {
		return err
	}
	if err := r.preload(ctx, r.origin(dir)); err != nil {
		return err
	}
	r.progress()
	for _, child := range children {
		name := path.Join(dir, child.Name)
		if child.IsDir() {
			if err := r.checkSeen(ctx, name, x); err != nil {
				return err
			}
			continue
		}
		if _, isOwn := r.own[child.Version]; isOwn || r.keepers[updateOf(child.Version)] {
			continue
		}
		inherited, err := r.inherited(ctx, name, x)
		if err != nil {
			return err
		}
		seen := inherited != nil && inherited.Version == child.Version
		if seen {
			if seen, err = r.isCertain(ctx, name, x); err != nil {
				return err
			}
		}
		if !seen {
			return fmt.Errorf("%s: %w", name, r.whyKept(&child))
		}
	}
	return nil
}

// copyInstead repeats a rename whose source is no longer this device's to take. The
// new name gets the version that the rename is likely to have moved, and the old
// name keeps what it has.
func (r *resaver) copyInstead(ctx context.Context, x *CutOff, source *occupant) (outcome, error) {
	moved, err := r.inherited(ctx, x.Path, x)
	if err != nil {
		return outcome{}, err
	}
	var replaced *plain.Entry
	if source.rank == older {
		replaced = moved
		moved = &source.info
	}
	switch {
	case moved == nil && source.rank == vacant:
		return outcome{}, fault.At(x.Op, x.Path, fault.ErrNotExist)
	case moved == nil || moved.IsDir():
		return outcome{}, r.whyKept(&source.info)
	}
	if err := r.sameZone(ctx, x.Path, x.To); err != nil {
		return outcome{}, err
	}
	if moved != &source.info {
		if err := task.CheckExposure(ctx, r.Client, r.chosen, r.origin(x.Path), x.To); err != nil {
			return outcome{}, err
		}
	}
	out, first, err := r.makeRoom(ctx, x.To, x, true)
	if err != nil {
		return outcome{}, err
	}
	if moved.IsLinked() || x.Op == "link" {
		out.link = moved.ID
	}
	spare, err := r.spareName(ctx, source, replaced)
	if err != nil {
		return outcome{}, err
	}
	if spare != "" {
		first = append(first, asPrivateAs(changedAt(plain.Recreate(spare, *replaced), replaced.ChangeTime).IfAbsent(), x))
		out.kept = cmp.Or(out.kept, spare)
	}
	if out.kept == "" && source.rank != vacant && x.Op != "link" {
		out.kept = x.Path
	}
	return r.put(ctx, x, out, append(first, changedAt(plain.Recreate(out.at, *moved), resavedTime(x.When))))
}

// spareName returns where to keep the version that a colleague has replaced by saving source again, or "".
// Only their clocks say that the rename or link came after that save, and so was not of the replaced version.
func (r *resaver) spareName(ctx context.Context, source *occupant, replaced *plain.Entry) (string, error) {
	_, isOwn := r.own[source.info.Version]
	if isOwn || replaced == nil || replaced.IsDir() || replaced.Version == source.info.Version {
		return "", nil
	}
	free, err := r.freeName(ctx, source.path)
	if err != nil {
		return "", err
	}
	return free, task.CheckExposure(ctx, r.Client, r.chosen, r.origin(source.path), free)
}

// sameZone refuses what a rename would: a copy could show a file to other readers.
func (r *resaver) sameZone(ctx context.Context, from, to string) error {
	var zones [2]format.RuleID
	for i, name := range []string{from, to} {
		at, err := r.Locate(ctx, name)
		if err != nil {
			return err
		}
		zones[i] = r.Device().KnownPolicy().Zone(at.Tags[:len(at.Tags)-1]).ID
	}
	if zones[0] != zones[1] {
		return fault.At("rename", from, fault.ErrCrossZone)
	}
	return nil
}

func (r *resaver) ensureDirs(ctx context.Context, dir string, x *CutOff) error {
	_, err := r.tree.Stat(ctx, dir)
	if !errors.Is(err, fault.ErrNotExist) {
		return err
	}
	if err := r.ensureDirs(ctx, path.Dir(dir), x); err != nil {
		return err
	}
	var attr plain.Attr
	was, err := r.unrepeated(ctx, dir)
	if err != nil {
		return err
	}
	if was != nil && was.IsDir() {
		attr.Mode = &was.Mode
	}
	first, err := r.tree.Apply(ctx, asPrivateAs(plain.Mkdir(dir, attr), x))
	if err == nil {
		r.parents = append(r.parents, uint64(first))
	}
	return err
}

// uploadAgain reads a change's contents from wherever they still are, and
// stores them under today's keys.
func (r *resaver) uploadAgain(ctx context.Context, h *plain.Change) error {
	old := *h
	in, out := io.Pipe()
	defer in.Close()
	go func() {
		err := r.Download(ctx, &old, out)
		if errors.Is(err, blockrpc.ErrMissing) {
			err = errGone
		}
		out.CloseWithError(err)
	}()
	err := r.Upload(ctx, h, in)
	if errors.Is(err, errGone) {
		return errGone
	}
	return err
}
