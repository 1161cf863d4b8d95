package quota

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/task"
)

// A Tree is client.TreeUsage.
type Tree struct {
	Total         Amount
	ByUser, ByDir map[string]Amount
}

// Count counts what a view has at a path.
func Count(ctx context.Context, c task.Client, v task.View, path string) (Tree, error) {
	top, err := v.Find(ctx, path, false)
	if err == nil {
		err = fault.Refusals[top.Status]
	}
	if err != nil {
		return Tree{}, err
	}
	decrypt, err := c.Names(ctx, top.Policy, top.Tags)
	if err != nil {
		return Tree{}, err
	}
	count := newCount(c)
	if top.Entry.Kind != format.Dir {
		count.addEntry(&top.Entry)
	} else if err := count.addTree(ctx, v, top.Tags); err != nil {
		return Tree{}, err
	}
	usage := Tree{amountOf(count.total.Usage), map[string]Amount{}, map[string]Amount{}}
	for id, used := range count.byUser {
		usage.ByUser[count.policy.Users[id].Name] = amountOf(used.Usage)
	}
	for tag, dir := range count.byDir {
		name, err := decrypt(dir.name, tag)
		if err != nil {
			name = secret.StandIn(tag)
		}
		usage.ByDir[name] = amountOf(dir.Usage)
	}
	return usage, nil
}

// countBases sets the Base of quotas that are in force. That is what a quota counts
// in some state less its counter in the same state, so later updates do not matter.
func countBases(ctx context.Context, c task.Client, quotas []format.Quota) error {
	view, err := c.ViewOf(ctx, "/")
	if err != nil {
		return err
	}
	var ids []format.QuotaID
	for _, q := range quotas {
		ids = append(ids, q.ID)
	}
	counters, _, err := Counters(ctx, c, view.Epoch(), nil, ids)
	if err != nil {
		return err
	}
	var whole *treeCount
	for i := range quotas {
		q := &quotas[i]
		count := whole
		if count == nil || len(q.Path) > 0 {
			count = newCount(c)
			if err := count.addTree(ctx, view, q.Path); err != nil {
				return err
			}
		}
		if len(q.Path) == 0 {
			whole = count
		}
		used := count.total
		if q.OfUser {
			used = count.byUser[q.User]
		}
		q.Base = new(used.Minus(counters[i]))
	}
	return nil
}

// A treeCount adds up entries as apply does.
type treeCount struct {
	policy *state.Policy
	total  state.UsageCount
	byUser map[format.UserID]state.UsageCount
	byDir  map[format.Tag]*subdirCount
}

type subdirCount struct {
	state.UsageCount
	name []byte // encrypted
}

func newCount(c task.Client) *treeCount {
	return &treeCount{policy: c.Device().KnownPolicy(), byUser: map[format.UserID]state.UsageCount{}, byDir: map[format.Tag]*subdirCount{}}
}

func (t *treeCount) addTree(ctx context.Context, v task.View, top format.Path) error {
	walk := v.NewWalk(false)
	walk.Visit = func(dir format.Path, child *state.Child) bool {
		t.addEntry(&child.Entry)
		if len(dir) > len(top) {
			t.byDir[dir[len(top)]].Add(&child.Entry)
		} else if child.Entry.Kind == format.Dir {
			t.byDir[child.Tag] = &subdirCount{name: slices.Clone(child.Entry.Name)}
		}
		return true
	}
	return walk.Run(ctx, top)
}

func (t *treeCount) addEntry(e *format.Entry) {
	t.total.Add(e)
	if user, known := t.policy.Creator(e); known {
		count := t.byUser[user]
		count.Add(e)
		t.byUser[user] = count
	}
}
