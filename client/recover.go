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
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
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
	common := len(branch.Common.Rules)
	for _, known := range branch.Known.Rules[common:] {
		governing := p.Rule(known.Path)
		isLost := !known.Removed && (known.Readers != nil || known.Chain > 0) && verify.LacksRule(p, &known)
		hasNewRule := int(governing.ID) >= common && len(governing.Path) == len(known.Path)
		if !isLost || hasNewRule || len(namesOf(p, &governing.Writers)) == 0 {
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
			"and an administrator must first set its rule again, or leave it with no writers", ErrNoResume, name))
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
	all, err := c.remainingCutOffs()
	if err != nil {
		return false, err
	}
	lastKept, err := lastHeld(ctx, next.device, headsOf(records))
	if err != nil {
		return false, err
	}
	previous := all.forkPoint
	if all.forkPoint, err = newBasis(ctx, c.device, next.device, amendments, lastKept); err != nil {
		return false, err
	}
	isCutOff := func(s save) bool { return s.head.Size > lastKept.Size }
	gaps := openGaps(records, isCutOff)
	repeated, err := c.repeatLog().read()
	if err != nil {
		return false, err
	}
	if len(gaps) == 0 || len(repeated) == 0 { // or else a gap may hide the repetition of a change that has left the list
		all.forkPoint.earlier = all.sharedWithEarlier(&previous)
	}
	all.add(markGaps(records, gaps, isCutOff), all.forkPoint.generation)
	if c.lostAmendments(next) {
		c.keepPrivate(ctx, next, all.list)
	}
	all.forgetPurged(c.device.KnownPolicy())
	if err := c.writeCutOffs(&all); err != nil {
		return false, err
	}
	return len(gaps) > 0, c.recent.replace(slices.DeleteFunc(records, isCutOff))
}

// sharedWithEarlier returns the size of a head that is proved to be on the chosen history, and on
// those that earlier recoveries have listed changes of. The last of them had the previous basis.
func (all *cutOffList) sharedWithEarlier(previous *forkPoint) uint64 {
	size := min(all.forkPoint.shared, all.forkPoint.size)
	for _, x := range all.list {
		if x.generation != all.forkPoint.generation {
			size = min(size, previous.sharedWith(&x))
		}
	}
	return size
}

func headsOf(records []save) (heads []format.Head) {
	for _, s := range records {
		if !s.isGap() {
			heads = append(heads, s.head)
		}
	}
	return heads
}

// lastHeld returns the latest of some heads that next's history goes through, or zero.
func lastHeld(ctx context.Context, next *device.Device, heads []format.Head) (last format.Head, err error) {
	slices.SortFunc(heads, func(a, b format.Head) int { return cmp.Compare(a.Size, b.Size) })
	// The heads are on one line, so those that were kept come first.
	kept := sort.Search(len(heads), func(i int) bool {
		holds, failed := next.HistoryContains(ctx, heads[i])
		err = cmp.Or(err, failed)
		return !holds
	})
	if kept > 0 {
		last = heads[kept-1]
	}
	return last, err
}

// openGaps returns the places of the gaps that may hide a cut-off save. A device's updates
// apply in order, so a gap hides none if a save that was submitted after it was kept.
func openGaps(records []save, isCutOff func(save) bool) (places []int) {
	latestKept := int64(math.MinInt64)
	for i, s := range slices.Backward(records) {
		switch {
		case s.isGap() && s.time >= latestKept:
			places = append(places, i)
		case !s.isGap() && !isCutOff(s):
			latestKept = max(latestKept, s.time)
		}
	}
	return places
}

// A cutOffSave is a save that the chosen history lacks.
type cutOffSave struct {
	save
	afterGap bool // it may be the next after one that is not recorded
}

// markGaps returns the cut-off saves in the order in which they applied, and marks the first that may come after each gap.
func markGaps(records []save, gaps []int, isCutOff func(save) bool) (saves []cutOffSave) {
	var places []int
	for i, s := range records {
		if isCutOff(s) {
			places = append(places, i)
		}
	}
	slices.SortStableFunc(places, func(i, j int) int {
		return cmp.Or(cmp.Compare(records[i].head.Size, records[j].head.Size), cmp.Compare(records[i].first, records[j].first))
	})
	gaps = slices.Clone(gaps)
	for _, i := range places {
		s := cutOffSave{save: records[i]}
		open := len(gaps)
		gaps = slices.DeleteFunc(gaps, func(gap int) bool {
			submitted := records[gap].time // or zero, if that is not known
			return gap < i || submitted != 0 && submitted < s.time
		})
		s.afterGap = len(gaps) < open
		saves = append(saves, s)
	}
	return saves
}

// add lists the changes of saves that were cut off from a generation, except those that an interrupted
// attempt has listed. A second recovery can go further back than the first, so it sorts the list:
// of the changes that were made in one generation, those that were cut off later are the earlier.
func (all *cutOffList) add(saves []cutOffSave, generation uint32) {
	listed := map[changeKey]bool{}
	for _, x := range all.list {
		listed[x.key()] = true
	}
	afterGap := false
	for _, s := range saves {
		afterGap = afterGap || s.afterGap
		for i, h := range s.changes {
			x := cutOff(h, s.time)
			x.stamp = s.first + format.Stamp(i)
			x.generation = generation
			x.madeIn = s.generation
			x.position = s.position
			x.afterGap = afterGap
			if h.plain.Action == format.Check {
				continue
			}
			afterGap = false
			if !listed[x.key()] {
				all.list = append(all.list, x)
			}
		}
	}
	slices.SortStableFunc(all.list, func(a, b CutOff) int {
		return cmp.Or(cmp.Compare(a.madeIn, b.madeIn), cmp.Compare(b.generation, a.generation))
	})
}
