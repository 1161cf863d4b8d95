package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A Purge is a plan to erase the contents of a file from all history.
type Purge struct {
	// Versions would be erased. They are in order, oldest first.
	Versions []PurgedVersion `json:"versions"`
	// Kept has the paths of the present files that hold one of the file's versions: itself, and
	// copies that share its blocks. Those versions are left out, so that no present file is harmed.
	Kept []string `json:"kept"`
	// Shared are versions that another file had first. They are left out, since that file's old version would
	// go too, and any writer of the path can have put them there. Add one to Versions to erase it.
	Shared []PurgedVersion `json:"shared"`

	path       string
	searchedTo uint64 // the size of the history that Kept is for
}

// A PurgedVersion is one version of a file's contents.
type PurgedVersion struct {
	Epoch uint64    `json:"epoch"` // of a state that has it
	Time  time.Time `json:"time"`
	User  string    `json:"user"`
	Size  int64     `json:"size"`
	// FirstAt is where another file had it first, if it is among [Purge.Shared].
	FirstAt string `json:"first_at,omitempty"`

	root format.Hash
}

// PlanPurge finds the contents that any file has had at a path, and that the same files have had
// under other names, in the history and in snapshots. It changes nothing. It reads up to all
// of the history, and lists the whole tree. It fails with ErrNotExist if it finds none.
func (c *Client) PlanPurge(ctx context.Context, path string) (*Purge, error) {
	s := newVersionSearch(c)
	if err := s.run(ctx, path); err != nil {
		return nil, fail("purge", path, err)
	}
	plan := &Purge{Versions: []PurgedVersion{}, Kept: []string{}, Shared: []PurgedVersion{}, path: path, searchedTo: s.searchedTo}
	policy := c.device.KnownPolicy()
	for _, tags := range s.holders {
		name, err := c.spell(ctx, policy, tags)
		if err != nil {
			return nil, fail("purge", path, err)
		}
		plan.Kept = append(plan.Kept, name)
	}
	for root, info := range s.versions {
		if s.inUse[root] || policy.IsPurged(root) {
			continue
		}
		v := PurgedVersion{Epoch: info.Epoch, Time: info.ChangeTime, User: info.Writer, Size: info.Size, root: root}
		first, isShared := s.earlier[root]
		if !isShared {
			plan.Versions = append(plan.Versions, v)
			continue
		}
		var err error
		v.FirstAt, err = c.spellAt(ctx, policy, first.path, first.epoch)
		if errors.Is(err, ErrUnprotected) {
			v.FirstAt, err = c.spell(ctx, policy, first.path)
		}
		if err != nil {
			return nil, fail("purge", path, err)
		}
		plan.Shared = append(plan.Shared, v)
	}
	slices.Sort(plan.Kept)
	plan.Kept = slices.Compact(plan.Kept)
	byEpoch := func(a, b PurgedVersion) int { return cmp.Compare(a.Epoch, b.Epoch) }
	slices.SortFunc(plan.Versions, byEpoch)
	slices.SortFunc(plan.Shared, byEpoch)
	return plan, nil
}

// Purge has the servers erase the versions of a plan, which cannot be undone. Reading or restoring
// one then fails with [ErrPurged]. Names, sizes and writers stay in the history. For administrators.
// It fails with [ErrConflict] if one has been saved again since the plan, unless that overlaps the purge's last step.
func (c *Client) Purge(ctx context.Context, plan *Purge) error {
	if err := c.checkPlan(ctx, plan); err != nil {
		return fail("purge", plan.path, err)
	}
	return c.signPurge(ctx, plan)
}

func (c *Client) signPurge(ctx context.Context, plan *Purge) error {
	return c.editAsAdmin(ctx, "purge", plan.path, func(d *draft) error {
		if d.Charter == nil {
			return errNoRootKeys
		}
		for _, v := range plan.Versions {
			if !d.IsPurged(v.root) {
				d.newlyPurged = append(d.newlyPurged, v.root)
			}
		}
		return nil
	})
}

// isPurged goes by the policy that the device last saw.
func (c *Client) isPurged(block format.Hash) bool {
	policy := c.device.KnownPolicy()
	return policy != nil && policy.IsPurged(block)
}
