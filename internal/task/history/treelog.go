package history

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task"
)

func (l *Log) EachChange(ctx context.Context, since uint64, visit func(Change) bool) error {
	now, err := l.Client.ViewOf(ctx, l.Path)
	if err != nil {
		return err
	}
	w := treeLog{Log: l, visit: visit}
	if w.rest, err = l.stateAt(ctx, now.Epoch()); err == nil && w.rest.Answer == nil {
		err = fault.ErrNotReader
	}
	if err == nil {
		err = w.eachAfterEpoch(ctx, since)
	}
	if err == errEnough {
		return nil
	}
	return fault.At("log", l.Path, err)
}

// A treeLog is one call of EachChange.
type treeLog struct {
	*Log
	visit func(Change) bool
	rest  task.Found // the changes up to here are still to be visited
}

// eachAfterEpoch begins again, with what is left, if the horizon moves meanwhile.
func (l *treeLog) eachAfterEpoch(ctx context.Context, since uint64) error {
	for tried := uint64(0); ; {
		horizon, err := l.Client.Device().Horizon(ctx)
		if err != nil {
			return fault.At("read", "retention", err)
		}
		oldest := max(firstEpoch(l.Client), horizon.Size())
		if since < oldest && oldest > 1 {
			l.Horizon = oldest
		}
		first := max(since, oldest)
		if first >= l.rest.Epoch {
			return nil
		}
		if first == tried {
			return fault.ErrExpired
		}
		tried = first
		from, err := l.stateAt(ctx, first)
		if err == nil {
			err = l.eachAfter(ctx, from)
		}
		if !errors.Is(err, fault.ErrExpired) {
			return err
		}
	}
}

// stateAt returns no Answer for an epoch in which this device could not look at the path.
func (l *Log) stateAt(ctx context.Context, epoch uint64) (task.Found, error) {
	a, err := l.Client.ViewAt(epoch).Find(ctx, l.Path, false)
	if l.Progress != nil {
		l.Progress()
	}
	if fault.IsNoReader(err) || errors.Is(err, fault.ErrUnprotected) {
		a, err = task.Found{}, nil
	}
	a.Epoch = epoch
	return a, err
}

// eachAfter visits the rest as far back as a state.
func (l *treeLog) eachAfter(ctx context.Context, from task.Found) error {
	to := l.rest
	isKnown := from.Answer != nil && to.Answer != nil
	isUntouched := isKnown && untouched(&from, &to)
	if isUntouched {
		var err error
		if isUntouched, err = l.hasKeptItsWay(ctx, &from, &to); err != nil {
			return err
		}
	}
	switch length := to.Epoch - from.Epoch; {
	case isUntouched:
	case isKnown && from.Status != format.OK && to.Status != format.OK && length > shortStretch && !l.Exhaustive:
		l.addUnproven(Stretch{from.Epoch + 1, to.Epoch})
	case isKnown && length <= watchEpochs:
		if err := l.eachInRecords(ctx, &from, &to); err != nil {
			return err
		}
	case to.Answer == nil && from.Answer == nil || length == 1:
		l.Hidden = max(l.Hidden, to.Epoch)
	default:
		middle, err := l.stateAt(ctx, from.Epoch+length/2)
		if err == nil {
			err = l.eachAfter(ctx, middle)
		}
		if err != nil {
			return err
		}
		return l.eachAfter(ctx, from)
	}
	l.rest = from
	return nil
}

// hasKeptItsWay reports whether the directories above the path have the same versions in two states. One
// that was moved aside and back has another, and something else may have been at the path meanwhile.
func (l *treeLog) hasKeptItsWay(ctx context.Context, from, to *task.Found) (bool, error) {
	if !slices.Equal(from.Tags, to.Tags) {
		return false, nil
	}
	before, err := statAll(ctx, l.Client, from.Epoch, statsAbove(from.Tags))
	if err != nil {
		return false, err
	}
	after, err := statAll(ctx, l.Client, to.Epoch, statsAbove(to.Tags))
	isSame := func(a, b *state.Child) bool { return a != nil && b != nil && a.Entry.Version == b.Entry.Version }
	return slices.EqualFunc(before, after, isSame), err
}

// addUnproven joins a stretch to the later one that it touches.
func (l *Log) addUnproven(s Stretch) {
	if last := len(l.Unproven) - 1; last >= 0 && l.Unproven[last].First == s.Last+1 {
		l.Unproven[last].First = s.First
	} else {
		l.Unproven = append(l.Unproven, s)
	}
}

func (l *treeLog) eachInRecords(ctx context.Context, from, to *task.Found) error {
	w := &Watcher{client: l.Client, path: l.Path, seen: *to, reported: from.Epoch, oldestPolicy: from.Policy.Number, hadLinks: hasLinks(&from.Entry)}
	changes, err := w.changesUpTo(ctx, to.Epoch)
	for _, s := range w.unreadable {
		l.addUnproven(s)
	}
	for _, change := range slices.Backward(changes) {
		if !l.visit(change) {
			return errEnough
		}
	}
	return err
}
