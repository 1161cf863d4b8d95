package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
)

// EachChange calls visit with each change at or below the path that came after an epoch, newest first, until it returns false.
// They are those that a [Watcher] would have given. It sets Horizon, Hidden and Unproven for that stretch, as Each does.
//
// It reads the updates only of the stretches at whose ends the path differs, so its time follows what has changed there.
func (l *Log) EachChange(ctx context.Context, since uint64, visit func(RecentChange) bool) error {
	l.Horizon, l.Hidden, l.Unproven = 0, 0, nil
	now, err := l.client.ViewOf(ctx, l.path)
	if err != nil {
		return err
	}
	w := treeLog{Log: l, visit: visit}
	if w.rest, err = l.stateAt(ctx, now.epoch); err == nil && w.rest.Answer == nil {
		err = errNotReader
	}
	if err == nil {
		err = w.eachAfterEpoch(ctx, since)
	}
	if err == errEnough {
		return nil
	}
	return fail("log", l.path, err)
}

// A treeLog is one call of EachChange.
type treeLog struct {
	*Log
	visit func(RecentChange) bool
	rest  answer // the changes up to here are still to be visited
}

// eachAfterEpoch begins again, with what is left, if the horizon moves meanwhile.
func (l *treeLog) eachAfterEpoch(ctx context.Context, since uint64) error {
	for tried := uint64(0); ; {
		oldest := l.client.firstEpoch()
		if l.client.keys.token == nil {
			retention, err := l.client.Retention(ctx)
			if err != nil {
				return err
			}
			oldest = max(oldest, retention.Horizon)
		}
		if since < oldest && oldest > 1 {
			l.Horizon = oldest
		}
		first := max(since, oldest)
		if first >= l.rest.epoch {
			return nil
		}
		if first == tried {
			return ErrExpired
		}
		tried = first
		from, err := l.stateAt(ctx, first)
		if err == nil {
			err = l.eachAfter(ctx, from)
		}
		if !errors.Is(err, ErrExpired) {
			return err
		}
	}
}

// stateAt returns no Answer for an epoch in which this device could not look at the path.
func (l *Log) stateAt(ctx context.Context, epoch uint64) (answer, error) {
	a, err := (&View{client: l.client, epoch: epoch}).query(ctx, l.path, format.Query{Kind: format.Stat}, device.ReadRequest{})
	if l.Progress != nil {
		l.Progress()
	}
	if isNoReader(err) || errors.Is(err, ErrUnprotected) {
		a, err = answer{}, nil
	}
	a.epoch = epoch
	return a, err
}

// eachAfter visits the rest as far back as a state.
func (l *treeLog) eachAfter(ctx context.Context, from answer) error {
	to := l.rest
	isKnown := from.Answer != nil && to.Answer != nil
	switch length := to.epoch - from.epoch; {
	case isKnown && untouched(&from, &to):
	case isKnown && from.Status != format.OK && to.Status != format.OK && length > shortStretch && !l.Exhaustive:
		l.addUnproven(Stretch{from.epoch + 1, to.epoch})
	case isKnown && length <= watchEpochs:
		if err := l.eachInRecords(ctx, &from, &to); err != nil {
			return err
		}
	case to.Answer == nil && from.Answer == nil || length == 1:
		l.Hidden = max(l.Hidden, to.epoch)
	default:
		middle, err := l.stateAt(ctx, from.epoch+length/2)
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

// addUnproven joins a stretch to the later one that it touches.
func (l *Log) addUnproven(s Stretch) {
	if last := len(l.Unproven) - 1; last >= 0 && l.Unproven[last].First == s.Last+1 {
		l.Unproven[last].First = s.First
	} else {
		l.Unproven = append(l.Unproven, s)
	}
}

func (l *treeLog) eachInRecords(ctx context.Context, from, to *answer) error {
	w := &Watcher{client: l.client, path: l.path, seen: *to, reported: from.epoch, oldestPolicy: from.policy.Number, hadLinks: from.holdsLinks()}
	changes, err := w.changesUpTo(ctx, to.epoch)
	for _, change := range slices.Backward(changes) {
		if !l.visit(change) {
			return errEnough
		}
	}
	return err
}
