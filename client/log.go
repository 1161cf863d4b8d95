package client

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
)

// An Event is a change that was saved.
type Event struct {
	// Action is "write", "symlink", "mkdir", "setattr", "rename", "link" or "remove".
	Action       string
	User, Device string
	Time         time.Time // by that device's clock
	Epoch        uint64    // the first size of the history that includes it
}

var actionNames = map[format.Action]string{
	format.WriteFile: "write", format.WriteSymlink: "symlink", format.MakeDir: "mkdir", format.EnsureDir: "mkdir",
	format.SetAttr: "setattr", format.Rename: "rename", format.RenameFresh: "rename",
	format.Remove: "remove", format.RemoveFile: "remove", format.RemoveDir: "remove", format.RemoveTree: "remove",
	format.HardLink: "link",
}

func newEvent(p *state.Policy, action string, by format.DeviceID, nanos int64, epoch uint64) Event {
	e := Event{Action: action, Time: time.Unix(0, nanos), Epoch: epoch}
	if int(by) < len(p.Devices) {
		e.User, e.Device = p.Users[p.Devices[by].User].Name, p.Devices[by].Name
	}
	return e
}

// eventBy is newEvent for an update, which names the job that signed it.
func eventBy(p *state.Policy, action format.Action, by *format.Structure, epoch uint64) Event {
	e := newEvent(p, actionNames[action], by.Principal(), by.Update.Time, epoch)
	if by.Job != nil {
		e.Device = "job " + by.Job.Name // no device's name has a space
	}
	return e
}

// A Version is what a path came to hold, by a change to it or to an ancestor.
// If that change is older than the horizon, Action is empty and Epoch is the
// horizon.
type Version struct {
	Event
	Info *Info // nil if the path became empty; [Client.OpenInfo] reads any other
	// Fenced says that its update was [Change.Under] a lock or a lease.
	Fenced bool `json:"-"`
	// Locked says that one of those was a lock, or may have been: updates from before apply 7 do not say.
	Locked bool `json:"-"`

	tags  format.Path
	cause *format.Change // nil at the horizon
}

// A Log is the history of a path.
type Log struct {
	// Exhaustive makes Each read every epoch in which the path was empty,
	// however many. Otherwise it reads only stretches of a few thousand.
	// It rules out that servers have hidden a file that came and went in a longer stretch. It is off because its
	// time grows with the whole history; neither that nor a gain was measured. Turn it on when a stretch in
	// Unproven matters. See journal/proving-a-log.md.
	Exhaustive bool
	// Progress, if set, is called whenever the servers have answered.
	Progress func()

	// Each sets Horizon to where the history ends, or 0 if none of it has expired.
	Horizon uint64
	// Each sets Hidden to the epoch of the version at which it stopped, if that is kept from this device by [Client.HidePast].
	Hidden uint64
	// Each lists in Unproven, newest first, the stretches that it did not read
	// though the path was empty: servers could leave out a file that came and
	// went in one. Those in which this device was kept from reading the path's directory
	// are among them. If there are none, the log is proved complete.
	Unproven []Stretch

	client *Client
	path   string

	showsUnprotected bool // see device.ReadRequest
}

// A Stretch is the epochs from First to Last, both included.
type Stretch struct{ First, Last uint64 }

// Log returns the history of a path.
func (c *Client) Log(path string) *Log { return &Log{client: c, path: path} }

const shortStretch = 4096

// Each calls visit with each version, newest first, until it returns false.
// Servers can invent none, and can hide none of a file that they show at all.
func (l *Log) Each(ctx context.Context, visit func(Version) bool) error {
	l.Horizon, l.Hidden = 0, 0
	l.Unproven = nil
	now, err := l.client.fresh().query(ctx, l.path, format.Query{Kind: format.Stat}, device.ReadRequest{})
	if err == nil && len(now.tags) == 0 {
		err = because(ErrInvalid, "the root has no versions")
	}
	if err == nil {
		err = l.eachEra(ctx, now, visit)
	}
	return fail("log", l.path, err)
}

// eachEra goes back through the eras in which the path had different tags. One begins
// whenever a directory on the way gets readers of its own, loses them, or has a Retag.
func (l *Log) eachEra(ctx context.Context, era answer, visit func(Version) bool) error {
	depth := len(era.tags)
	isReadable := true
	for policy := era.policy; ; {
		began, before, err := l.client.lastChangeOfTags(ctx, policy, era.tags, depth)
		if err != nil {
			return err
		}
		if isReadable {
			more, err := l.eachSince(ctx, &era, began, visit)
			if !more || err != nil {
				return err
			}
		} else {
			l.Unproven = append(l.Unproven, Stretch{began + 1, era.epoch})
		}
		if before == nil {
			return nil
		}
		at, err := l.client.keys.locate(ctx, before, l.path)
		if err != nil && !lacksZone(err) {
			return err
		}
		era.epoch = began + 1 // the amendment's own epoch can hold changes under both tags
		if isReadable && slices.Equal(era.tags, at.tags) {
			era.epoch = began // it has kept its tags
		}
		isReadable = err == nil
		policy = before
		era.tags = at.tags
		era.zone = at.zone
	}
}

// lastChangeOfTags finds the last amendment up to p that began, retagged or ended a zone on the way to an
// entry of some depth, of which tags is the start. It returns that amendment's epoch and the
// policy before it, or 0 and nil if there is none.
func (c *Client) lastChangeOfTags(ctx context.Context, p *state.Policy, tags format.Path, depth int) (epoch uint64, before *state.Policy, err error) {
	isOnTheWay := func(r format.Rule) bool {
		return r.ID > 0 && r.Readers != nil && len(r.Path) < depth && tags.Within(r.Path)
	}
	if !slices.ContainsFunc(p.Rules, isOnTheWay) {
		return 0, nil, nil
	}
	amendments, err := c.device.LocalAmendments(ctx, p)
	if err != nil {
		return 0, nil, err
	}
	last := 0
	seen := map[format.RuleID]bool{}
	for i, a := range amendments {
		for _, r := range a.Rules {
			if isOnTheWay(r) && (r.Removed || !seen[r.ID]) {
				last = i
			}
			seen[r.ID] = true
		}
		if slices.ContainsFunc(a.Retags, func(r format.Retag) bool { return isOnTheWay(p.Rules[p.Keys[r.Key].Zone]) }) {
			last = i
		}
	}
	if last == 0 {
		return 0, nil, nil
	}
	before, err = p.Earlier(amendments[last].Prev, amendments)
	return amendments[last].Position.Epoch, before, err
}

// eachSince visits the versions of an era, which began in an epoch. It reports whether
// earlier ones are kept and wanted.
func (l *Log) eachSince(ctx context.Context, era *answer, began uint64, visit func(Version) bool) (more bool, err error) {
	scan := device.Scan{Epochs: shortStretch, Progress: l.Progress, ShowsUnprotected: l.showsUnprotected}
	if l.Exhaustive {
		scan.Epochs = math.MaxUint64
	}
	for at := era.epoch; at > began; {
		step, err := l.client.device.Trace(ctx, at, era.tags, scan)
		if errors.Is(err, ErrExpired) { // the horizon has just passed it
			l.Horizon = at
			return false, nil
		}
		if err != nil {
			return false, err
		}
		if step.Unproven {
			l.Unproven = append(l.Unproven, Stretch{max(step.UnchangedSince, began) + 1, at})
		}
		if step.Size < began || step.Last && step.Size == began {
			break
		}
		if step.Last && step.Size > 1 {
			l.Horizon = step.Size
		}
		for v, err := range l.versionsOf(ctx, era, step) {
			if isNoReader(err) {
				l.Horizon, l.Hidden = 0, v.Epoch
				return false, nil
			}
			if err != nil || !visit(v) {
				return false, err
			}
		}
		if step.Last {
			return false, nil
		}
		at = step.Size
	}
	return true, nil
}

// versionsOf yields those of a step, newest first. One that this device cannot decrypt comes with an error.
func (l *Log) versionsOf(ctx context.Context, now *answer, step *device.TraceStep) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		for _, r := range slices.Backward(step.Revisions) {
			u := &r.By.Update
			v, err := l.version(ctx, now, eventBy(now.policy, u.Changes[r.Change].Action, r.By, step.UnchangedSince), r.Child)
			v.Fenced = len(u.Fences) > 0
			v.Locked = len(u.Fences) > 0 && !u.OnlyLeases
			v.cause = new(u.Changes[r.Change])
			if !yield(v, err) {
				return
			}
		}
		if oldest := step.Before.Child; step.Last && oldest != nil {
			yield(l.version(ctx, now, newEvent(now.policy, "", oldest.Entry.Writer(), oldest.Entry.Ctime, step.Size), oldest))
		}
	}
}

func (l *Log) version(ctx context.Context, now *answer, event Event, child *state.Child) (v Version, err error) {
	v = Version{Event: event, tags: now.tags}
	if child == nil {
		return v, nil
	}
	e, d := child.Entry, now.decoder
	d.epoch = event.Epoch
	keys, err := l.client.keys.keysForOld(ctx, now.policy, d.zone, now.tags, &e)
	switch present := &now.Entry; {
	case err == nil:
		d.zone = keys
	case isNoReader(err) && now.Status == format.OK && present.Version == e.Version: // it has been encrypted again since
		e.Xattrs, e.Content.Secret = present.Xattrs, present.Content.Secret
	default:
		return v, err
	}
	v.Info = new(d.info(now.name, &e, child.Tree))
	v.Info.origin = originAt(now.tags)
	return v, nil
}
