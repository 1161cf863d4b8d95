package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

const (
	// parallelCounts is how many reads a count has under way. A node answers one
	// user no more calls about the past than that.
	parallelCounts = 4
	// pagesPerCount is how many directories one of those reads lists.
	pagesPerCount = 32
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
	count := newTreeCount(v, top.tags)
	if top.Entry.Kind != format.Dir {
		count.addEntry(top.policy, &top.Entry)
	} else if err := count.run(ctx); err != nil {
		return TreeUsage{}, err
	}
	usage := TreeUsage{publicUsage(count.total.Usage), map[string]Usage{}, map[string]Usage{}}
	users := v.client.device.KnownPolicy().Users
	for id, used := range count.byUser {
		usage.ByUser[users[id].Name] = publicUsage(used.Usage)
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

// A treeCount goes by tags and needs no keys. So it counts just what apply
// does, private directories and entries with false names included.
type treeCount struct {
	view *View
	top  format.Path

	mu     sync.Mutex
	total  state.UsageCount
	byUser map[format.UserID]state.UsageCount
	byDir  map[format.Tag]*subdirCount
	next   []format.Query // pages that are still to be read
}

type subdirCount struct {
	state.UsageCount
	name []byte // encrypted
}

func newTreeCount(v *View, top format.Path) *treeCount {
	return &treeCount{view: v, top: top, byUser: map[format.UserID]state.UsageCount{}, byDir: map[format.Tag]*subdirCount{}}
}

func (t *treeCount) run(ctx context.Context) error {
	t.want(t.top, nil)
	for len(t.next) > 0 {
		round := t.next
		t.next = nil
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelCounts)
		for pages := range slices.Chunk(round, min(pagesPerCount, len(round)/parallelCounts+1)) {
			group.Go(func() error { return t.read(ctx, pages) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (t *treeCount) want(dir format.Path, after *format.Tag) {
	t.next = append(t.next, format.Query{Kind: format.List, Path: dir, After: after, Limit: format.MaxPage})
}

func (t *treeCount) read(ctx context.Context, pages []format.Query) error {
	reading, err := t.view.client.device.Read(ctx, device.ReadRequest{At: t.view.epoch, Queries: pages})
	if half := len(pages) / 2; half > 0 && errors.Is(err, ErrTooLarge) {
		if err := t.read(ctx, pages[:half]); err != nil {
			return err
		}
		return t.read(ctx, pages[half:])
	}
	if err != nil {
		return err
	}
	for i := range pages {
		if err := t.view.admit(reading, pages[i].Path); err != nil {
			return err
		}
		if err := refusals[reading.Found[i].Status]; err != nil {
			return err
		}
		t.addPage(reading.Policy, pages[i].Path, &reading.Found[i])
	}
	return nil
}

func (t *treeCount) addPage(policy *state.Policy, dir format.Path, page *state.Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var entry format.Entry
	for i := range page.Children {
		child := &page.Children[i]
		t.addEntry(policy, child.Decode(&entry))
		if len(dir) > len(t.top) {
			t.byDir[dir[len(t.top)]].Add(&entry)
		} else if entry.Kind == format.Dir {
			t.byDir[child.Tag] = &subdirCount{name: slices.Clone(entry.Name)}
		}
		if entry.Kind == format.Dir && child.Tree != (format.Hash{}) {
			t.want(append(slices.Clip(dir), child.Tag), nil)
		}
	}
	if page.More {
		t.want(dir, new(page.Children[len(page.Children)-1].Tag))
	}
}

func (t *treeCount) addEntry(policy *state.Policy, e *format.Entry) {
	t.total.Add(e)
	if user, known := policy.Creator(e); known {
		count := t.byUser[user]
		count.Add(e)
		t.byUser[user] = count
	}
}
