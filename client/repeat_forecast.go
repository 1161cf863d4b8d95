package client

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
)

// A rename frees no room, so a quota that refuses the successor refuses to put back a copy as well.
// So a rename is left unless the changes up to its successor are likely to fit. A wrong forecast destroys nothing.

var errNoRoomToRefill = because(ErrOverQuota, "a quota would have no room for what is to take its place")

// A forecast follows what paths would hold if all changes were made again as they are.
type forecast struct {
	ancestry
	changed map[string]entryUsage
	held    reserve
}

type entryUsage struct {
	Usage
	isDir bool
}

func usageOfEntry(info *Info) entryUsage {
	switch {
	case info == nil:
		return entryUsage{}
	case info.IsDir():
		return entryUsage{Usage{Files: 1}, true}
	}
	return entryUsage{Usage: Usage{Bytes: info.Size, Files: 1}}
}

func (f *forecast) at(ctx context.Context, name string) (entryUsage, error) {
	if entry, ok := f.changed[name]; ok || f.origin(name) == "/" {
		return entry, nil
	}
	was, err := f.chosen.entry(ctx, f.origin(name))
	return usageOfEntry(was), err
}

// advance sets x.growth, and returns what x finds at its target.
func (f *forecast) advance(ctx context.Context, x *CutOff) (entryUsage, error) {
	found, err := f.at(ctx, x.target())
	if err != nil || x.Op == "setattr" || x.Path == x.To {
		return found, err
	}
	put, err := f.at(ctx, x.Path)
	x.growth = reserve{}
	switch x.Op {
	case "remove":
		put = entryUsage{}
	case "rename":
		x.growth.subtract(x.Path, put.Usage)
		f.changed[x.Path] = entryUsage{}
		if put.isDir {
			f.renamedDirs = append(f.renamedDirs, *x)
			moveKeys(f.changed, x.Path, x.To)
		}
	default:
		put = entryUsage{Usage{Bytes: x.change.content.Size(), Files: 1}, x.Op == "mkdir"}
	}
	f.changed[x.target()] = put
	x.growth.add(x.target(), put.Usage)
	x.growth.subtract(x.target(), found.Usage)

	for _, name := range []string{x.target(), x.fills} {
		x.growth.subtract(name, f.held[name])
		delete(f.held, name)
	}
	x.growth.add(x.Path, x.reserve[x.Path])
	maps.Copy(f.held, x.reserve)
	return found, err
}

// findRefills sets the growth and untilRefilled of each change. Their reserves must be known.
func (r *resaver) findRefills(ctx context.Context, list []CutOff, earlier map[changeKey]step) error {
	f := forecast{ancestry{chosen: r.chosen}, map[string]entryUsage{}, reserve{}}
	refills := make([]bool, len(list))
	for i := range list {
		x := &list[i]
		r.progress()
		found, err := f.advance(ctx, x)
		if err != nil {
			return fail(x.Op, x.Path, err)
		}
		if earlier[x.key()].done || x.isGone {
			x.growth = nil
			continue
		}
		was, err := r.chosen.entry(ctx, x.target())
		if err != nil {
			return fail(x.Op, x.Path, err)
		}
		refills[i] = was != nil && found.Bytes == 0 && x.Op != "remove" && x.Op != "setattr"
	}

	refilledBy := map[string]int{} // the index by which all names at or below a path are
	nextRename := len(list)
	for i := range slices.Backward(list) {
		x := &list[i]
		last, isRefilled := refilledBy[x.Path]
		switch {
		case !isRefilled:
		case x.Op == "rename" && x.Path != x.To:
			x.untilRefilled = list[i+1 : last+1]
			delete(refilledBy, x.Path)
			nextRename = i
		case x.Op == "remove" && nextRename <= last: // it would be in vain if that rename were left
			last = max(last, nextRename+len(list[nextRename].untilRefilled))
			x.untilRefilled = list[i+1 : last+1]
		}
		for name := x.target(); refills[i] && name != "/"; name = path.Dir(name) {
			refilledBy[name] = max(refilledBy[name], i+len(x.untilRefilled))
		}
	}
	return nil
}

// checkRefill fails if a quota is likely to refuse a change before the names that x clears are filled again.
func (r *resaver) checkRefill(ctx context.Context, x *CutOff) error {
	if len(x.untilRefilled) == 0 {
		return nil
	}
	quotas, err := r.QuotasAt(ctx, path.Dir(x.Path))
	for _, q := range quotas {
		taken := cmp.Or(q.Used, new(Usage)).plus(r.reserve.under(&q)).plus(x.growth.under(&q))
		for i := range x.untilRefilled {
			growth := x.untilRefilled[i].growth.under(&q)
			taken = taken.plus(growth)
			if growsPast(q.Limit.Bytes, taken.Bytes, growth.Bytes) || growsPast(q.Limit.Files, taken.Files, growth.Files) {
				return errNoRoomToRefill
			}
		}
	}
	return err
}

func growsPast(limit, taken, growth int64) bool { return limit > 0 && growth > 0 && taken > limit }

// notePostponed keeps later changes off the paths of one that checkRefill has refused, and of what was
// left because of that. Otherwise they would go beside those names, and a run with room could not finish the sequence.
func (r *resaver) notePostponed(x *CutOff, refusal error) {
	if refusal == errNoRoomToRefill || refusal == errAfter && len(r.postponed) > 0 && x.Op != "setattr" {
		r.postponed[x.Path] = true
		r.postponed[x.target()] = true
	}
}
