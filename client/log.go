package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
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

// A Version is what a path came to hold, by a change to it or to an ancestor.
// If that change is older than the horizon, Action is empty and Epoch is the
// horizon.
type Version struct {
	Event
	Info *Info // nil if the path became empty; [Client.OpenInfo] reads any other
}

// A Log is the history of a path.
type Log struct {
	// Exhaustive makes Each read every epoch in which the path was empty,
	// however many. Otherwise it reads only stretches of a few thousand.
	Exhaustive bool
	// Progress, if set, is called whenever the servers have answered.
	Progress func()

	// Each sets Horizon to where the history ends, or 0 if none of it has expired.
	Horizon uint64
	// Each lists in Unproven, newest first, the stretches that it did not read
	// though the path was empty: servers could leave out a file that came and
	// went in one. If there are none, the log is proved complete.
	Unproven []Stretch

	client *Client
	path   string
}

// A Stretch is the epochs from First to Last, both included.
type Stretch struct{ First, Last uint64 }

// Log returns the history of a path.
func (c *Client) Log(path string) *Log { return &Log{client: c, path: path} }

const shortStretch = 4096

// Each calls visit with each version, newest first, until it returns false.
// Servers can invent none, and can hide none of a file that they show at all.
func (l *Log) Each(ctx context.Context, visit func(Version) bool) error {
	now, err := l.client.fresh().ask(ctx, l.path, format.Query{Ask: format.Stat}, device.Read{})
	if err == nil && len(now.tags) == 0 {
		err = because(ErrInvalid, "the root has no versions")
	}
	scan := device.Scan{Epochs: shortStretch, Progress: l.Progress}
	if l.Horizon, l.Unproven = 0, nil; l.Exhaustive {
		scan.Epochs = math.MaxUint64
	}
	for at := now.epoch; err == nil; {
		var step *device.Step
		if step, err = l.client.device.Trace(ctx, at, now.tags, scan); err != nil {
			if errors.Is(err, ErrExpired) { // the horizon has just passed it
				l.Horizon, err = at, nil
			}
			break
		}
		if step.Unproven {
			l.Unproven = append(l.Unproven, Stretch{step.Quiet + 1, at})
		}
		if step.Last && step.Size > 1 {
			l.Horizon = step.Size
		}
		for _, v := range versionsOf(&now, step) {
			if !visit(v) {
				return nil
			}
		}
		if at = step.Size; step.Last {
			break
		}
	}
	return fail("log", l.path, err)
}

func versionsOf(now *answer, step *device.Step) (versions []Version) {
	add := func(e Event, child *state.Child) {
		v := Version{Event: e}
		if d := now.decoder; child != nil {
			d.epoch = e.Epoch
			v.Info = new(d.info(now.name, &child.Entry, child.Tree))
		}
		versions = append(versions, v)
	}
	for _, r := range slices.Backward(step.Revisions) {
		u := &r.By.Update
		add(newEvent(now.policy, actionNames[u.Changes[r.Change].Action], r.By.Device, u.Time, step.Quiet), r.Child)
	}
	if oldest := step.Before.Child; step.Last && oldest != nil {
		add(newEvent(now.policy, "", oldest.Entry.Version.Device(), oldest.Entry.Ctime, step.Size), oldest)
	}
	return versions
}
