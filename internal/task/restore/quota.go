package restore

import (
	"context"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/task"
	"forkguard.dev/forkguard/internal/task/quota"
)

// A quotaChange is what a restore would do to the usage of one quota.
type quotaChange struct {
	come      state.UsageCount
	gone      format.Usage
	namesGone map[format.Stamp]int

	addsBytes, addsFiles bool // in some step, which may be an update of its own
}

func (q *quotaChange) growth() format.Usage { return q.come.Minus(q.gone) }

// remove counts one name. A file's bytes go with its last.
func (q *quotaChange) remove(e *format.Entry) {
	q.gone.Files = q.gone.Files.Plus(format.AmountOf(1))
	if e.Names > 0 {
		q.namesGone[e.ID]++
	}
	if q.namesGone[e.ID] == int(e.Names) {
		q.gone.Bytes = q.gone.Bytes.Plus(format.AmountOf(e.Content.Size))
	}
}

// A quotaForecast adds up a restore's steps as apply would.
type quotaForecast struct {
	*plan
	present  *state.Policy
	restorer format.UserID
	changes  map[format.QuotaID]*quotaChange
}

// exceededQuotas returns those that would not allow the plan's result.
func (p *plan) exceededQuotas(ctx context.Context) (exceeded []*format.Quota, _ error) {
	policy, me, err := p.client.Device().Policy(ctx)
	if err != nil {
		return nil, err
	}
	top, err := p.client.Locate(ctx, p.name)
	if err != nil {
		return nil, err
	}
	f := &quotaForecast{p, policy, policy.Devices[me].User, map[format.QuotaID]*quotaChange{}}
	p.replacedBytes = map[string]int64{}
	for range p.parents {
		for _, q := range f.counting(top.Tags, f.restorer) {
			q.come.Add(&format.Entry{Kind: format.Dir})
		}
	}
	for _, s := range p.inOrder() {
		before := map[format.QuotaID]format.Usage{}
		for id, q := range f.changes {
			before[id] = q.growth()
		}
		if err := f.addStep(ctx, s); err != nil {
			return nil, err
		}
		for id, q := range f.changes {
			step := q.growth().Minus(before[id])
			q.addsBytes = q.addsBytes || step.Bytes.Exceeds(0)
			q.addsFiles = q.addsFiles || step.Files.Exceeds(0)
		}
		p.progress(0)
	}
	ids := slices.Sorted(maps.Keys(f.changes))
	counters, _, err := quota.Counters(ctx, p.client, p.now.Epoch(), top.Tags, ids)
	if err != nil {
		return nil, err
	}
	for i, id := range ids {
		if q := &policy.Quotas[id]; q.Base != nil && wouldExceed(q, q.Base.Plus(counters[i]), f.changes[id]) {
			exceeded = append(exceeded, q)
		}
	}
	return exceeded, nil
}

func wouldExceed(q *format.Quota, used format.Usage, change *quotaChange) bool {
	used = used.Plus(change.growth())
	return q.MaxBytes > 0 && change.addsBytes && used.Bytes.Exceeds(q.MaxBytes) ||
		q.MaxFiles > 0 && change.addsFiles && used.Files.Exceeds(q.MaxFiles)
}

// counting returns the changes of the quotas that count a user's entry in a directory.
func (f *quotaForecast) counting(dir format.Path, creator format.UserID) (changes []*quotaChange) {
	ids := f.present.QuotasOver(dir)
	if q := f.present.QuotaLike(&format.Quota{OfUser: true, User: creator}); q != nil {
		ids = append(ids, q.ID)
	}
	for _, id := range ids {
		if f.changes[id] == nil {
			f.changes[id] = &quotaChange{namesGone: map[format.Stamp]int{}}
		}
		changes = append(changes, f.changes[id])
	}
	return changes
}

func (f *quotaForecast) addStep(ctx context.Context, s step) error {
	if s.keepsEntry() && s.after.IsDir() {
		return nil
	}
	at, err := f.client.Locate(ctx, s.from)
	if err != nil {
		return err
	}
	dir := at.Tags[:len(at.Tags)-1] // no tree that comes or goes has a quota inside
	owner := f.restorer
	if s.before != nil {
		err = eachEntryFrom(ctx, f.now, s.from, func(e *format.Entry) {
			f.replacedBytes[s.from] += int64(e.Content.Size)
			creator, _ := f.present.Creator(e)
			if s.keepsEntry() {
				owner = creator
			}
			for _, q := range f.counting(dir, creator) {
				q.remove(e)
			}
		})
	}
	if err != nil || s.after == nil {
		return err
	}
	quotas := f.counting(dir, owner)
	return eachEntryFrom(ctx, f.view, s.path, func(e *format.Entry) {
		if e.Content.Scratch || f.whyLeftOut(e.Content.Root) != nil {
			return
		}
		if kept, isKept := f.kept[f.fileIn(dir, uint64(e.ID))]; isKept && slices.Equal(f.present.QuotasOver(kept.dir), f.present.QuotasOver(dir)) {
			e = &format.Entry{Kind: e.Kind} // only a name is added
		}
		for _, q := range quotas {
			q.come.Add(e)
		}
	})
}

// eachEntryFrom visits the entry at a path, and all below it.
func eachEntryFrom(ctx context.Context, v task.View, name string, visit func(*format.Entry)) error {
	top, err := v.Find(ctx, name, false)
	if err != nil {
		return err
	}
	if visit(&top.Entry); top.Entry.Kind != format.Dir {
		return nil
	}
	walk := v.NewWalk(false)
	walk.Visit = func(_ format.Path, child *state.Child) bool {
		visit(&child.Entry)
		return true
	}
	return walk.Run(ctx, top.Tags)
}
