package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
	"forkguard.dev/forkguard/internal/verify"
)

// ErrNoResume comes with ErrTampering when nothing allows a device to recover.
var ErrNoResume = verify.ErrNoResume

// A Recovery says how a device left its history for the one that was chosen.
type Recovery struct {
	Generation uint32
	Head       Head   // that the administrator chose
	By         string // that administrator's device
	Evidence   string // the folder that now holds the alarm
	// Differences are where the policy is not as this device last saw it,
	// if amendments were cut off.
	Differences []string
	// Forgotten means that saves older than those in [Client.CutOff] may have
	// been cut off too: the device's record does not reach back far enough.
	Forgotten bool
	// Unacknowledged counts updates whose outcome was never known, and is not now.
	Unacknowledged int
}

// Recover ends an alarm, if an administrator has since chosen a head to go on
// from with [Client.Resume]. It returns nil if there is no alarm. No other call
// may be under way, and Views, Files and Infos from before are of no more use.
func (c *Client) Recover(ctx context.Context) (*Recovery, error) {
	alarmed, err := c.alarmed(ctx)
	if !alarmed {
		return nil, fail("recover", "", err)
	}
	if _, _, err := c.device.Resumption(ctx); err != nil {
		return nil, refuseRecovery(err)
	}
	next, err := c.successor(ctx)
	if err != nil {
		return nil, fail("recover", "", err)
	}
	defer next.device.Close(ctx)
	r, err := c.succeed(ctx, next)
	return r, refuseRecovery(err)
}

func refuseRecovery(err error) error {
	if errors.Is(err, ErrNoResume) {
		return &Error{Op: "recover", Kind: ErrTampering, Err: err}
	}
	return fail("recover", "", err)
}

// alarmed asks the servers first, since the device may not have noticed yet.
func (c *Client) alarmed(ctx context.Context) (bool, error) {
	_, err := c.freshPolicy(ctx)
	return c.Status().Alarm != nil, err
}

// successor returns a client, good only for the policy and audits, that has
// this one's key and none of its memory.
func (c *Client) successor(ctx context.Context) (*Client, error) {
	d, err := c.device.Successor(ctx)
	if err != nil {
		return nil, err
	}
	return &Client{key: c.key, fs: c.fs, log: c.log, keysTimeout: c.keysTimeout, device: d, keys: newKeyring(c.keys.home, d, c.key)}, nil
}

func (c *Client) succeed(ctx context.Context, next *Client) (*Recovery, error) {
	// It is next's own policy that must pass: the servers could show another to a mere question.
	policy, err := next.freshPolicy(ctx)
	if err != nil {
		return nil, err
	}
	amendments, err := next.device.Amendments(ctx, policy)
	if err != nil {
		return nil, err
	}
	allowed, _, err := verify.Resumed(c.device.Known(), c.device.KeptAmendments(), amendments)
	if err != nil {
		return nil, err
	}
	settings := allowed.Settings
	through, err := next.device.Holds(ctx, settings.Resume)
	if err != nil {
		return nil, err
	}
	if !through {
		return nil, fmt.Errorf("%w: the servers do not show the history that the administrator chose", ErrNoResume)
	}
	if c.device.DoubtsSkip(next.device, settings.Resume) {
		return nil, fmt.Errorf("%w: the servers say that the history after the chosen head has expired, "+
			"and this device accepts nobody's word for that, so an administrator must resume again", ErrNoResume)
	}
	r := &Recovery{
		Generation: settings.Generation, Head: Head(settings.Resume), By: policy.DeviceName(allowed.Admin),
		Evidence:       filepath.Join(string(c.keys.home), "evidence", time.Now().UTC().Format("2006-01-02T150405.000")),
		Unacknowledged: c.device.Unsettled(),
	}
	if c.lostAmendments(next) {
		if r.Differences, err = c.differences(ctx, next); err != nil {
			return nil, err
		}
	}
	if r.Forgotten, err = c.listCutOff(ctx, next.device, firstResume(c.device.Known(), amendments)); err != nil {
		return nil, err
	}
	d, err := c.device.Succeed(ctx, next.device, r.Evidence)
	if err != nil {
		return nil, err
	}
	c.device, c.keys = d, newKeyring(c.keys.home, d, c.key)
	c.keys.home.SetComparisons(nil) // they are of another generation, and only for show
	return r, nil
}

// firstResume returns the size of the earliest head that was chosen since a policy's generation.
func firstResume(had *state.Policy, amendments []format.Amendment) uint64 {
	size := uint64(math.MaxUint64)
	for _, a := range amendments {
		if a.Settings != nil && a.Settings.Generation > had.Settings.Generation {
			size = min(size, a.Settings.Resume.Size)
		}
	}
	return size
}

// listCutOff adds to the home's list the saves that next's history lacks.
func (c *Client) listCutOff(ctx context.Context, next *device.Device, chosen uint64) (forgotten bool, err error) {
	saves, wrapped, err := c.diary.all()
	if err != nil {
		return false, err
	}
	all, err := c.cutOffs()
	if err != nil {
		return false, err
	}
	slices.SortStableFunc(saves, func(a, b save) int {
		return cmp.Or(cmp.Compare(a.head.Size, b.head.Size), cmp.Compare(a.first, b.first))
	})
	// The heads are on one line, so those that were kept come first.
	kept := sort.Search(len(saves), func(i int) bool {
		holds, failed := next.Holds(ctx, saves[i].head)
		err = cmp.Or(err, failed)
		return !holds
	})
	if err != nil {
		return false, err
	}
	generation := c.device.Status().Generation
	all.basis = basis{generation, c.device.Vector(), chosen}
	all.add(saves[kept:], generation)
	if err := c.setCutOff(&all); err != nil {
		return false, err
	}
	return wrapped && kept == 0, c.diary.replace(saves[:kept])
}

// add lists the changes of saves, except those that an interrupted attempt has listed.
func (all *cutOffs) add(saves []save, generation uint32) {
	listed := map[format.Stamp]bool{}
	for _, x := range all.list {
		listed[x.stamp] = listed[x.stamp] || x.generation == generation
	}
	for _, s := range saves {
		for i, h := range s.changes {
			x := cutOff(h, s.time)
			x.stamp = s.first + format.Stamp(i)
			x.generation = generation
			if h.plain.Action != format.Check && !listed[x.stamp] {
				all.list = append(all.list, x)
			}
		}
	}
}
