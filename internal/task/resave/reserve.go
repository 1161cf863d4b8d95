package resave

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task/quota"
)

// Putting something back takes room. So from the removal of a name until the change
// that fills it again, no change may use the part of a quota that this would need.

var errReserved = fault.Because(fault.ErrOverQuota, "a quota would have no room to put back what has made way for later changes")

// Usage is an amount of storage.
type Usage struct{ Bytes, Files int64 }

// usage counts what is at a path now.
func (r *resaver) usage(ctx context.Context, name string) (Usage, error) {
	now, err := r.ViewOf(ctx, name)
	if err != nil {
		return Usage{}, err
	}
	tree, err := quota.Count(ctx, r, now, name)
	return Usage(tree.Total), fault.At("count", name, err)
}

// quotasAt returns those that would count a new file in dir.
func (r *resaver) quotasAt(ctx context.Context, dir string) (quotas []Quota, _ error) {
	found, err := quota.At(ctx, r, dir)
	for _, q := range found {
		quotas = append(quotas, Quota{q.Subject, Usage(q.Limit), Usage(*cmp.Or(q.Used, new(quota.Amount)))})
	}
	return quotas, fault.At("read quotas of", dir, err)
}

// A Quota limits a directory, if its Subject is a path, or else a user. A Limit of 0 limits nothing.
type Quota struct {
	Subject     string
	Limit, Used Usage
}

// A reserve is the room that cleared names would need.
type reserve map[string]Usage

func (u Usage) plus(v Usage) Usage { return Usage{Bytes: u.Bytes + v.Bytes, Files: u.Files + v.Files} }

func (r reserve) add(name string, u Usage) { r[name] = r[name].plus(u) }

// counts reports whether an entry that this user makes at a path falls under the quota.
func (q Quota) counts(name string) bool {
	return !strings.HasPrefix(q.Subject, "/") || strings.HasPrefix(name, strings.TrimSuffix(q.Subject, "/")+"/")
}

// under adds up what a quota would count.
func (r reserve) under(q *Quota) (sum Usage) {
	for name, usage := range r {
		if q.counts(name) {
			sum = sum.plus(usage)
		}
	}
	return sum
}

// findReserves gives one to each removal of a name that is filled later.
func (r *resaver) findReserves(ctx context.Context, list []CutOff, earlier map[changeKey]step) error {
	if len(list) == 0 {
		return nil
	}
	if policy, err := r.FreshPolicy(ctx); err != nil || !policy.HasQuotas() {
		return fault.At("read", "quotas", err)
	}
	isFilled := map[string]bool{}
	movesTo := map[string]string{}
	for i := range slices.Backward(list) {
		x := &list[i]
		isDone := earlier[x.key()].done
		x.fills = cmp.Or(movesTo[x.target()], x.target())
		if x.Op == "rename" {
			movesTo[x.Path] = x.To
		}
		if x.Op != "remove" && x.Op != "setattr" && !isDone {
			isFilled[x.target()] = true
		}
		if x.Op != "remove" || !isFilled[x.Path] || isDone && r.exists(ctx, x.Path) { // it has been put back
			continue
		}
		was, err := r.chosen.entry(ctx, x.Path)
		if err != nil {
			return fault.At(x.Op, x.Path, err)
		}
		r.progress()
		switch {
		case was == nil:
		case was.IsDir():
			x.reserve = reserve{x.Path: {Files: 1}}
		default:
			x.reserve = reserve{x.Path: {Bytes: was.Size, Files: 1}}
		}
	}
	return r.findSpans(ctx, list, earlier)
}

func (r *resaver) exists(ctx context.Context, name string) bool {
	_, err := r.Fresh().Stat(ctx, name)
	return err == nil
}

// checkReserve fails if the changes that repeat x might leave too little room. freed is what they are sure to give back.
func (r *resaver) checkReserve(ctx context.Context, x *CutOff, freed Usage, changes []plain.Change) error {
	if len(r.reserve)+len(x.reserve) == 0 {
		return nil
	}
	step := reserve{x.target(): growthOf(changes, freed)}
	released := reserve{x.target(): r.reserve[x.target()], x.fills: r.reserve[x.fills]}
	for _, dir := range slices.Compact([]string{path.Dir(x.Path), path.Dir(x.target())}) {
		quotas, err := r.quotasAt(ctx, dir)
		lacksRoom := func(q Quota) bool {
			used := q.Used.plus(r.staged.under(&q))
			held, gone, added, grown := r.reserve.under(&q), released.under(&q), x.reserve.under(&q), step.under(&q)
			return exceedsWithReserve(q.Limit.Bytes, used.Bytes, held.Bytes-gone.Bytes, added.Bytes, grown.Bytes) ||
				exceedsWithReserve(q.Limit.Files, used.Files, held.Files-gone.Files, added.Files, grown.Files)
		}
		if err != nil || slices.ContainsFunc(quotas, lacksRoom) {
			return cmp.Or(err, errReserved)
		}
	}
	return nil
}

// growthOf returns the most that changes can add to a quota's usage, if they are sure to give back freed.
func growthOf(changes []plain.Change, freed Usage) Usage {
	growth := Usage{Bytes: -freed.Bytes, Files: -freed.Files}
	for _, h := range changes {
		if h.Bare.Action.Creates() || h.Bare.Action == format.HardLink {
			growth = growth.plus(Usage{Bytes: h.Size(), Files: 1})
		}
	}
	return growth
}

// exceedsWithReserve leaves it to the servers if nothing is reserved, and passes a step that needs no room.
func exceedsWithReserve(limit, used, held, added, growth int64) bool {
	return limit > 0 && held+added > 0 && max(added, growth) > 0 && used+growth+held+added > limit
}

// noteReserve takes in that x has been made again.
func (r *resaver) noteReserve(x *CutOff) {
	delete(r.reserve, x.target())
	maps.Copy(r.reserve, x.reserve)
}

// frees returns what a quota is sure to get back if the occupant is replaced or removed.
func (o *occupant) frees() Usage {
	switch {
	case o.rank == vacant:
		return Usage{}
	case o.info.IsDir() || o.info.IsLinked():
		return Usage{Files: 1}
	}
	return Usage{Bytes: o.info.Size, Files: 1}
}
