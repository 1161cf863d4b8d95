package history

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task"
)

// A Version is client.Version.
type Version struct {
	Event
	Entry          *Entry // nil if the path became empty
	Fenced, Locked bool
	Tags           format.Path
	Cause          *format.Change // nil at the horizon
}

// A Log is client.Log, for one call.
type Log struct {
	Client           Client
	Path             string
	Exhaustive       bool
	Progress         func()
	ShowsUnprotected bool // see device.ReadRequest

	Horizon, Hidden uint64
	Unproven        []Stretch
}

// A Stretch is the epochs from First to Last, both included.
type Stretch struct{ First, Last uint64 }

// An Era is a time in which a path had the same tags.
type Era struct {
	Tags  format.Path
	Until uint64        // its last epoch
	Under *state.Policy // which gives the keys for those tags
	Now   task.Found    // what is at the path in the present
}

// PresentEra returns the last era of the path.
func (l *Log) PresentEra(ctx context.Context) (Era, error) {
	now, err := l.Client.Fresh().Find(ctx, l.Path, false)
	return Era{now.Tags, now.Epoch, now.Policy, now}, err
}

const shortStretch = 4096

func (l *Log) Each(ctx context.Context, visit func(Version) bool) error {
	now, err := l.PresentEra(ctx)
	if err == nil && len(now.Tags) == 0 {
		err = fault.Because(fault.ErrInvalid, "the root has no versions")
	}
	if err == nil {
		err = l.eachEra(ctx, now, visit)
	}
	return fault.At("log", l.Path, err)
}

// eachEra goes back through the eras in which the path had different tags. One begins
// whenever a directory on the way gets readers of its own, loses them, or has a Retag.
func (l *Log) eachEra(ctx context.Context, era Era, visit func(Version) bool) error {
	depth := len(era.Tags)
	isReadable := true
	for policy := era.Under; ; {
		began, before, err := l.Client.LastChangeOfTags(ctx, policy, era.Tags, depth)
		if err != nil {
			return err
		}
		if isReadable {
			more, err := l.EachSince(ctx, &era, began, visit)
			if !more || err != nil {
				return err
			}
		} else {
			l.Unproven = append(l.Unproven, Stretch{began + 1, era.Until})
		}
		if before == nil {
			return nil
		}
		at, err := l.Client.LocateUnder(ctx, before, l.Path)
		if err != nil && !l.Client.LacksZone(err) {
			return err
		}
		era.Until = began + 1 // the amendment's own epoch can hold changes under both tags
		if isReadable && slices.Equal(era.Tags, at.Tags) {
			era.Until = began // it has kept its tags
		}
		isReadable = err == nil
		policy = before
		era.Tags = at.Tags
		era.Under = before
	}
}

// EachSince visits the versions of an era, which began in an epoch. It reports whether
// earlier ones are kept and wanted.
func (l *Log) EachSince(ctx context.Context, era *Era, began uint64, visit func(Version) bool) (more bool, err error) {
	scan := device.Scan{Epochs: shortStretch, Progress: l.Progress, ShowsUnprotected: l.ShowsUnprotected}
	if l.Exhaustive {
		scan.Epochs = math.MaxUint64
	}
	for at := era.Until; at > began; {
		step, err := l.Client.Device().Trace(ctx, at, era.Tags, scan)
		if errors.Is(err, fault.ErrExpired) { // the horizon has just passed it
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
			if fault.IsNoReader(err) {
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
func (l *Log) versionsOf(ctx context.Context, era *Era, step *device.TraceStep) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		for _, r := range slices.Backward(step.Revisions) {
			u := &r.By.Update
			v, err := l.version(ctx, era, eventBy(era.Now.Policy, u.Changes[r.Change].Action, r.By, step.UnchangedSince), r.Child)
			v.Fenced = len(u.Fences) > 0
			v.Locked = len(u.Fences) > 0 && !u.OnlyLeases
			v.Cause = new(u.Changes[r.Change])
			if !yield(v, err) {
				return
			}
		}
		if oldest := step.Before.Child; step.Last && oldest != nil {
			yield(l.version(ctx, era, newEvent(era.Now.Policy, "", oldest.Entry.Writer(), oldest.Entry.Ctime, step.Size), oldest))
		}
	}
}

func (l *Log) version(ctx context.Context, era *Era, event Event, child *state.Child) (v Version, err error) {
	v = Version{Event: event, Tags: era.Tags}
	if child == nil {
		return v, nil
	}
	v.Entry, err = l.Client.OpenOld(ctx, l.Path, era, event.Epoch, child)
	return v, err
}
