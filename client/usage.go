package client

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

// Usage is an amount of storage. Bytes adds up the sizes of files and symlinks, each once however
// many names it has. Files counts names, of directories too. Old versions do not count.
type Usage struct {
	Bytes int64 `json:"bytes"`
	Files int64 `json:"files"`
}

func publicUsage(u format.Usage) Usage { return Usage{u.Bytes.Clamped(), u.Files.Clamped()} }

// TreeUsage is what is inside a directory, at any depth.
type TreeUsage struct {
	Usage
	// ByUser divides it among those who created the entries, or whose tokens did.
	ByUser map[string]Usage `json:"users"`
	// ByDir has what is inside each subdirectory, by its name.
	ByDir map[string]Usage `json:"directories"`
}

// Usage counts what is inside a directory at one moment, as a quota would. It lists the whole tree.
// The usage of a file is its own.
func (c *Client) Usage(ctx context.Context, path string) (TreeUsage, error) {
	v, err := c.ViewOf(ctx, path)
	if err != nil {
		return TreeUsage{}, err
	}
	return v.Usage(ctx, path)
}

func (v *View) Usage(ctx context.Context, path string) (TreeUsage, error) {
	usage, err := v.usage(ctx, path)
	return usage, fail("count", path, err)
}

func (v *View) usage(ctx context.Context, path string) (TreeUsage, error) {
	top, err := v.query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{})
	if err == nil {
		err = top.refusal()
	}
	if err != nil {
		return TreeUsage{}, err
	}
	zone, err := v.client.keys.zone(ctx, top.policy, top.policy.Zone(top.tags))
	if err != nil {
		return TreeUsage{}, err
	}
	count := v.newCount()
	if top.Entry.Kind != format.Dir {
		count.addEntry(&top.Entry)
	} else if err := count.addTree(ctx, v, top.tags); err != nil {
		return TreeUsage{}, err
	}
	usage := TreeUsage{publicUsage(count.total.Usage), map[string]Usage{}, map[string]Usage{}}
	for id, used := range count.byUser {
		usage.ByUser[count.policy.Users[id].Name] = publicUsage(used.Usage)
	}
	for tag, dir := range count.byDir {
		name, err := zone.DecryptName(dir.name, tag)
		if err != nil {
			name = secret.StandIn(tag)
		}
		usage.ByDir[name] = publicUsage(dir.Usage)
	}
	return usage, nil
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

func (v *View) newCount() *treeCount {
	return &treeCount{policy: v.client.device.KnownPolicy(), byUser: map[format.UserID]state.UsageCount{}, byDir: map[format.Tag]*subdirCount{}}
}

func (t *treeCount) addTree(ctx context.Context, v *View, top format.Path) error {
	return v.walkTags(ctx, top, func(dir format.Path, child *state.Child) bool {
		t.addEntry(&child.Entry)
		if len(dir) > len(top) {
			t.byDir[dir[len(top)]].Add(&child.Entry)
		} else if child.Entry.Kind == format.Dir {
			t.byDir[child.Tag] = &subdirCount{name: slices.Clone(child.Entry.Name)}
		}
		return true
	})
}

func (t *treeCount) addEntry(e *format.Entry) {
	t.total.Add(e)
	if user, known := t.policy.Creator(e); known {
		count := t.byUser[user]
		count.Add(e)
		t.byUser[user] = count
	}
}
