package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
)

// ViewAt returns the tree as it was at an epoch.
func (c *Client) ViewAt(ctx context.Context, epoch uint64) (*View, error) {
	now, err := c.ViewOf(ctx)
	if err != nil {
		return nil, err
	}
	if epoch == 0 || epoch > now.epoch {
		return nil, fail("view", "", because(ErrInvalid, "epochs go from 1 to %d so far", now.epoch))
	}
	v := &View{client: c, epoch: epoch}
	if _, err := v.query(ctx, "/", format.Query{Kind: format.Stat}, device.ReadRequest{}); err != nil {
		return nil, fail("view", "", err)
	}
	return v, nil
}

// A Snapshot is a state of the whole tree that does not expire. Snapshots are
// part of the policy, so servers can neither drop nor alter one unnoticed.
type Snapshot struct {
	Name  string
	Epoch uint64
	Time  time.Time
	tree  format.Hash
}

// Snapshots returns them all, oldest first.
func (c *Client) Snapshots(ctx context.Context) (snapshots []Snapshot, err error) {
	p, err := c.freshPolicy(ctx)
	if err != nil {
		return nil, fail("read", "snapshots", err)
	}
	for _, s := range p.Snapshots {
		if s.Name != "" {
			snapshots = append(snapshots, Snapshot{s.Name, s.Size, time.Unix(0, s.Time), s.Tree})
		}
	}
	slices.SortFunc(snapshots, func(a, b Snapshot) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return snapshots, nil
}

// ViewSnapshot returns the tree as a snapshot has it.
func (c *Client) ViewSnapshot(ctx context.Context, name string) (*View, error) {
	snapshots, err := c.Snapshots(ctx)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name == name })
	if i < 0 {
		return nil, fail("view", "", noSnapshot(name))
	}
	v := &View{client: c, epoch: snapshots[i].Epoch}
	root, err := v.query(ctx, "/", format.Query{Kind: format.Stat}, device.ReadRequest{})
	if err == nil && root.Tree != snapshots[i].tree {
		err = fmt.Errorf("%w: the tree is not the one that the administrator signed", ErrTampering)
	}
	if err != nil {
		return nil, fail("view", name, err)
	}
	return v, nil
}

func noSnapshot(name string) error { return because(ErrNotExist, "there is no snapshot %q", name) }

// A name starts with a letter, so that it cannot be taken for an epoch.
var snapshotName = sync.OnceValue(func() *regexp.Regexp { // It takes milliseconds to compile, which every command would wait.
	return regexp.MustCompile(`^\pL[\pL\d._:-]{0,62}$`)
})

// AddSnapshot names the tree as v shows it. Servers see the name. For
// administrators, since it keeps everyone's files from being freed.
func (c *Client) AddSnapshot(ctx context.Context, name string, v *View) error {
	if !snapshotName().MatchString(name) {
		return fail("snapshot", name, because(ErrInvalid, "a name is a letter and then up to 62 letters, digits and . _ : -"))
	}
	root, err := v.query(ctx, "/", format.Query{Kind: format.Stat}, device.ReadRequest{})
	if err != nil {
		return fail("snapshot", name, err)
	}
	return c.editUnderFences(ctx, "snapshot", name, func(d *draft) error {
		if d.snapshot(name) != nil {
			return ErrExist
		}
		s := d.snapshot("")
		if s == nil {
			d.Snapshots = append(d.Snapshots, format.Snapshot{ID: uint32(len(d.Snapshots))})
			s = d.snapshot("")
		}
		s.Name, s.Size, s.Tree, s.Time = name, v.epoch, root.Tree, time.Now().UnixNano()
		return nil
	})
}

// RemoveSnapshot lets a snapshot's state expire. For administrators.
func (c *Client) RemoveSnapshot(ctx context.Context, name string) error {
	return c.editUnderFences(ctx, "remove snapshot", "", func(d *draft) error {
		s := d.snapshot(name)
		if s == nil || name == "" {
			return noSnapshot(name)
		}
		*s = format.Snapshot{ID: s.ID}
		return nil
	})
}

// editUnderFences is editAsAdmin under what [WithFences] asks for. Other amendments take none: a lost lock must not hold up a revocation.
func (c *Client) editUnderFences(ctx context.Context, op, subject string, edit func(*draft) error) error {
	fenced, done, err := addFences(ctx, []Change{{op: op, path: subject}})
	if err != nil {
		return err
	}
	defer done()
	under, err := c.fencesOf(fenced)
	if err != nil {
		return err
	}
	defer under.done()
	// Asking the source again before done is called could wait behind an unlock for ever.
	return c.editAsAdmin(WithFences(ctx, nil), op, subject, func(d *draft) error {
		d.fences = under.serials
		return edit(d)
	})
}

func (d *draft) snapshot(name string) *format.Snapshot {
	if i := slices.IndexFunc(d.Snapshots, func(s format.Snapshot) bool { return s.Name == name }); i >= 0 {
		return &d.Snapshots[i]
	}
	return nil
}

const defaultRetention = 30 * 24 * 60 * 60 // seconds

// Retention says how much of the past there is.
type Retention struct {
	// Period is how long servers must keep a state once it has been replaced.
	// Zero means for ever.
	Period time.Duration
	// Horizon is the epoch of the oldest state that they still have to keep,
	// snapshots aside, and SignedBy the users whose word shows that.
	Horizon  uint64
	SignedBy []string
}

// Retention returns the period in force, and the verified horizon.
func (c *Client) Retention(ctx context.Context) (Retention, error) {
	h, err := c.device.Horizon(ctx)
	if err != nil {
		return Retention{}, fail("read", "retention", err)
	}
	r := Retention{Period: c.device.KnownPolicy().Retention(), Horizon: h.Size()}
	for i := 0; h.Size() > 1 && i < len(h.Attestations); i++ {
		r.SignedBy = append(r.SignedBy, h.Policy.Users[h.Policy.Devices[h.Attestations[i].Structure.Device].User].Name)
	}
	return r, nil
}

// SetRetention sets the period, in whole seconds. What has expired stays
// expired. For administrators.
//
// Zero keeps every old state readable and auditable for ever; that gain was not measured. It is not the default
// because each node's disk then grows without end, by about 2.6 MB for each second at the peak (before sealing
// first was the default). Choose it only if all history must be kept. See journal/expiring-history.md and
// docs/benchmarks.md.
func (c *Client) SetRetention(ctx context.Context, period time.Duration) error {
	return c.editAsAdmin(ctx, "set", "retention", func(d *draft) error {
		if period < 0 || period%time.Second != 0 || period/time.Second > math.MaxUint32 {
			return because(ErrInvalid, "it must be a whole number of seconds, and under 136 years")
		}
		d.Settings.Retention = uint32(period / time.Second)
		return nil
	})
}
