package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/inquiry"
	"forkguard.dev/forkguard/internal/task/purge"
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
	// An older file whose index no node has may have had any of them, and so counts too.
	Shared []PurgedVersion `json:"shared"`
	// Partial means that some of the history is lost. It may hold more versions, or show that
	// other files had these first, so all are in Shared.
	Partial bool `json:"partial,omitempty"`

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
	found, err := purge.NewPlan(ctx, taskClient{c}, path)
	if err != nil {
		return nil, fail("purge", path, err)
	}
	exported := func(v *purge.Version) PurgedVersion {
		return PurgedVersion{Epoch: v.Epoch, Time: v.Time, User: v.User, Size: v.Size, FirstAt: v.FirstAt, root: v.Root}
	}
	return &Purge{
		Versions: mapped(found.Versions, exported), Kept: append([]string{}, found.Kept...), Shared: mapped(found.Shared, exported),
		Partial: found.Partial, path: path, searchedTo: found.SearchedTo,
	}, nil
}

// checkPlan fails if a file has been given one of a plan's versions since it was last checked, and otherwise brings it up to date.
func (c *Client) checkPlan(ctx context.Context, plan *Purge) error {
	roots := mapped(plan.Versions, func(v *PurgedVersion) format.Hash { return v.root })
	searchedTo, err := purge.CheckUnused(ctx, taskClient{c}, roots, plan.searchedTo)
	if err == nil {
		plan.searchedTo = searchedTo
	}
	return err
}

// Purge has the servers erase the versions of a plan, which cannot be undone. Reading or restoring
// one then fails with [ErrPurged]. Names, sizes and writers stay in the history. For administrators.
// It fails with [ErrConflict] if one has been saved again since the plan.
//
// From its start, no save can name the versions. If it is cut short, that lasts until the policy next changes.
//
// It saves again, with the same bytes, each file of Kept whose blocks have parts that edits have replaced.
// If such a file is being edited, it logs a warning instead.
//
// It ends with [Client.AwaitSweeps]. If that fails with [ErrUnswept], the plan's versions are purged all the same.
func (c *Client) Purge(ctx context.Context, plan *Purge) error {
	if err := c.purge(ctx, plan, c.checkPlan); err != nil {
		return fail("purge", plan.path, err)
	}
	for i := 0; i < len(plan.Kept) && len(plan.Versions) > 0; i++ {
		if err := c.dropReplacedSegments(ctx, plan.Kept[i]); err != nil && !errors.Is(err, ErrNotExist) {
			c.log.Warn("this file may keep ciphertext that its edits have replaced, until it is put anew", "path", plan.Kept[i], "error", err)
		}
	}
	return fail("purge", plan.path, c.awaitSweeps(ctx, len(plan.Versions) == 0))
}

var (
	errBarLifted = errors.New("another amendment has lifted the purge's bar")
)

// purge has check run while the roots are barred: see state/purge.go.
func (c *Client) purge(ctx context.Context, plan *Purge, check func(context.Context, *Purge) error) error {
	checked := *plan
	for {
		// This can take long, so that little is left to read while others' amendments could lift the bar.
		if err := c.checkPlan(ctx, &checked); err != nil {
			return err
		}
		began := time.Now()
		if err := c.purgeUnderBar(ctx, &checked, check); !errors.Is(err, errBarLifted) {
			return err
		}
		select { // or two purges could go on lifting each other's bars
		case <-time.After(rand.N(4*time.Since(began) + 1)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) purgeUnderBar(ctx context.Context, plan *Purge, check func(context.Context, *Purge) error) error {
	var roots []format.Hash
	var bar atomic.Uint64 // the number of its amendment, which may be made again after the wait has ended
	err := c.editAsAdmin(ctx, "purge", plan.path, func(d *draft) error {
		if d.Charter == nil {
			return errNoRootKeys
		}
		for _, v := range plan.Versions {
			if !d.IsPurged(v.root) {
				d.barring = append(d.barring, v.root)
			}
		}
		roots = d.barring
		bar.Store(d.Number + 1)
		return nil
	})
	if mayStand := err == nil && len(roots) > 0 || errors.Is(err, ErrMayApply); !mayStand {
		return err
	}
	endBar := func(ctx context.Context, purged []format.Hash) error {
		return c.editAsAdmin(ctx, "purge", plan.path, func(d *draft) error {
			if d.Number != bar.Load() {
				return errBarLifted
			}
			d.newlyPurged, d.evenIfSame = purged, true
			return nil
		})
	}
	if err == nil {
		err = check(ctx, plan)
	}
	if err == nil {
		err = endBar(ctx, roots)
	}
	if err == nil || errors.Is(err, errBarLifted) {
		return err
	}
	const liftTimeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), liftTimeout)
	defer cancel()
	_, failure := c.freshPolicy(SettleFirst(ctx))
	if failure == nil {
		failure = endBar(ctx, nil)
	}
	if failure != nil && !errors.Is(failure, errBarLifted) {
		c.log.Warn("no save can name these versions until the policy next changes", "path", plan.path, "error", failure)
	}
	return err
}

// isForbidden is isPurged that also counts the blocks which are barred.
func (c *Client) isForbidden(block format.Hash) bool {
	policy := c.device.KnownPolicy()
	return policy != nil && policy.Forbids(block)
}

// isPurged goes by the policy that the device last saw.
func (c *Client) isPurged(block format.Hash) bool {
	policy := c.device.KnownPolicy()
	return policy != nil && policy.IsPurged(block)
}

// AwaitSweeps returns once every node says that it has freed the contents of all versions that have expired.
// No purge can name those. It fails with [ErrUnswept], and names the nodes, if that takes over 20 seconds.
// For administrators, since it also has the nodes cut their logs.
func (c *Client) AwaitSweeps(ctx context.Context) error {
	return fail("purge", "", c.awaitSweeps(ctx, true))
}

// awaitSweeps need not cut the logs after a purge of some version, which does that.
func (c *Client) awaitSweeps(ctx context.Context, cutsLogs bool) error {
	end := time.Now().Add(inquiry.SweepPatience)
	reading, cancel := context.WithDeadline(ctx, end)
	now, err := c.device.Read(reading, device.ReadRequest{Queries: []format.Query{{Kind: format.Ping}}, Late: true})
	cancel()
	if errors.Is(err, ErrNoAnswer) {
		return fmt.Errorf("%w: too few nodes answer to say what has expired; purge again once they do", ErrUnswept)
	}
	if err != nil {
		return err
	}
	if late, isDone := c.device.Cluster().AwaitSweeps(ctx, now.Size, cutsLogs, end); !isDone {
		return fmt.Errorf("%w: %s; purge again after the next rounds of garbage collection (see docs/space.md)", ErrUnswept, strings.Join(late, "; "))
	}
	return nil
}
