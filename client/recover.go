package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/task/resave"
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
	// Forgotten means that saves which are not in [Client.CutOff] may have been cut
	// off too: the device's record has a gap, or does not reach back far enough.
	Forgotten bool
	// Unacknowledged counts updates whose outcome was never known, and is not now.
	Unacknowledged int
	// Unpurged has the present files that hold contents whose purge [RepeatLostPurges] has therefore not repeated.
	Unpurged []string
}

// Recover ends an alarm, or a stop at lost history, if the root keys have since signed a head to go on
// from, in [Client.Resume]. It returns nil if there is neither. No other call
// may be under way, and Views, Files and Infos from before are of no more use.
func (c *Client) Recover(ctx context.Context) (*Recovery, error) {
	if c.keys.token != nil {
		return nil, fail("recover", "", because(ErrPermission, "a job cannot recover: run it again under a new token"))
	}
	if isStopped, err := c.isStopped(ctx); !isStopped {
		return nil, fail("recover", "", err)
	}
	r, err := c.recover(ctx)
	switch {
	case !errors.Is(err, ErrNoResume):
		return r, fail("recover", "", err)
	case c.Status().Alarm == nil: // nothing shows a lie
		why := strings.TrimPrefix(err.Error(), ErrNoResume.Error()+": ")
		return nil, fail("recover", "", fmt.Errorf("%w, and %s", ErrLostHistory, why))
	}
	return nil, &Error{Op: "recover", Kind: ErrTampering, Err: err}
}

func (c *Client) recover(ctx context.Context) (*Recovery, error) {
	allowed, _, err := c.device.Resumption(ctx)
	if err != nil {
		return nil, err
	}
	next, err := c.successor(ctx, Head(allowed.Settings.Resume))
	if err != nil {
		return nil, err
	}
	defer next.device.Close(ctx)
	if err := c.checkNothingIsOpen(ctx, next); err != nil {
		return nil, err
	}
	return c.succeed(ctx, next)
}

// checkNothingIsOpen fails if the rule of a private or protected directory was cut off, and no administrator has seen to it.
func (c *Client) checkNothingIsOpen(ctx context.Context, next *Client) error {
	p, err := next.freshPolicy(ctx)
	if err != nil {
		return err
	}
	branch, err := c.branchOf(ctx, next, p)
	if err != nil {
		return err
	}
	amendments, err := next.device.Amendments(ctx, p)
	if err != nil {
		return err
	}
	for _, known := range branch.Known.Rules {
		if !branch.LeavesOpen(&known, amendments) {
			continue
		}
		reading, err := next.device.Read(ctx, device.ReadRequest{Queries: []format.Query{{Kind: format.Stat, Path: known.Path}}})
		if err != nil {
			return err
		}
		if dir := &reading.Found[0]; dir.Status != format.OK || dir.Entry.Kind != format.Dir {
			continue
		}
		name, err := next.spell(ctx, p, known.Path)
		return cmp.Or(err, fmt.Errorf("%w: %q has lost its readers or its protection, "+
			"and an administrator must first set its rule again, or leave it and the rules inside with no writers", ErrNoResume, name))
	}
	return nil
}

// isStopped reports whether the device has an alarm or is stranded. It asks the servers first, since the device may not have noticed yet.
func (c *Client) isStopped(ctx context.Context) (bool, error) {
	_, err := c.freshPolicy(ctx)
	return c.Status().Alarm != nil || errors.Is(err, device.ErrStranded), err
}

// successor returns a client, good only for the policy and audits, that has
// this one's key and none of its memory. It passes lost history only by way of a trusted head, which may be zero.
func (c *Client) successor(ctx context.Context, trusted Head) (*Client, error) {
	d, err := c.device.Successor(ctx, format.Head(trusted))
	if err != nil {
		return nil, err
	}
	return &Client{key: c.key, fs: c.fs, log: c.log, keysTimeout: c.keysTimeout, endpoint: c.endpoint, device: d, keys: newKeyring(c.keys.home, d, c.key)}, nil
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
	allowed, _, err := verify.CheckResume(c.device.KnownPolicy(), c.device.Charter(), c.device.KeptAmendments(), amendments)
	if err != nil {
		return nil, err
	}
	settings := allowed.Settings
	through, err := next.device.HistoryContains(ctx, settings.Resume)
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
	if err := c.device.HandOver(ctx, next.device, settings.Resume); err != nil {
		return nil, err
	}
	r := &Recovery{
		Generation: settings.Generation, Head: Head(settings.Resume), By: policy.DeviceName(allowed.Signer),
		Evidence:       filepath.Join(string(c.keys.home), "evidence", time.Now().UTC().Format("2006-01-02T150405.000")),
		Unacknowledged: c.device.Unsettled(),
	}
	if c.lostAmendments(next) {
		if r.Differences, err = c.differences(ctx, next); err != nil {
			return nil, err
		}
	}
	if r.Forgotten, err = c.listCutOff(ctx, next, amendments); err != nil {
		return nil, err
	}
	undone := lostPurges(c.device.KnownPolicy(), policy)
	d, err := c.device.Succeed(ctx, next.device, r.Evidence)
	if err != nil {
		return nil, err
	}
	c.replaceDevice(d)
	c.keys.home.SetComparisons(nil) // they are of another generation, and only for show
	if len(undone) > 0 {            // whoever resumed has dropped them, or did not know of them
		c.log.Warn(`purges were cut off; if those were meant, an administrator must run "forkguard purge PATH" again`, "versions", len(undone))
	}
	return r, nil
}

// listCutOff adds to the home's list the saves that next's history lacks. That history has these amendments.
func (c *Client) listCutOff(ctx context.Context, next *Client, amendments []format.Amendment) (forgotten bool, err error) {
	records, err := c.recent.all()
	if err != nil {
		return false, err
	}
	m := resave.Move{From: c.device, To: next.device, Amendments: amendments, Saves: mapped(records, func(s *save) resave.Save {
		return resave.Save{
			Head: s.head, First: s.first, Time: s.time, Changes: mapped(s.changes, (*Change).toPlain),
			Generation: s.generation, Size: s.size, OthersRenamed: s.othersRenamed, IsWide: s.isWideGap(),
		}
	})}
	if m.Privacy, err = c.lastReaders(ctx, next, amendments); err != nil {
		return false, err
	}
	lastKept, forgotten, err := c.cutOffs().Add(ctx, m)
	if err != nil {
		return false, err
	}
	return forgotten, c.recent.replace(slices.DeleteFunc(records, func(s save) bool { return s.head.Size > lastKept.Size }))
}
