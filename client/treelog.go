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
	to, err := l.stateAt(ctx, now.epoch)
	if err == nil && to.Answer == nil {
		err = errNotReader
	}
	if since = max(since, oldest); err != nil || since >= now.epoch {
		return fail("log", l.path, err)
	}
	from, err := l.stateAt(ctx, since)
	if err == nil {
		err = l.eachBetween(ctx, &from, &to, visit)
	}
	if err == errEnough {
		return nil
	}
	return fail("log", l.path, err)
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

func (l *Log) eachBetween(ctx context.Context, from, to *answer, visit func(RecentChange) bool) error {
	isKnown := from.Answer != nil && to.Answer != nil
	length := to.epoch - from.epoch
	switch {
	case isKnown && untouched(from, to):
		return nil
	case isKnown && from.Status != format.OK && to.Status != format.OK && length > shortStretch && !l.Exhaustive:
		l.addUnproven(Stretch{from.epoch + 1, to.epoch})
		return nil
	case isKnown && length <= watchEpochs:
		return l.eachInRecords(ctx, from, to, visit)
	case to.Answer == nil && from.Answer == nil || length == 1:
		l.Hidden = max(l.Hidden, to.epoch)
		return nil
	}
	middle, err := l.stateAt(ctx, from.epoch+length/2)
	if err == nil {
		err = l.eachBetween(ctx, &middle, to, visit)
	}
	if err == nil {
		err = l.eachBetween(ctx, from, &middle, visit)
	}
	return err
}

// addUnproven joins a stretch to the later one that it touches.
func (l *Log) addUnproven(s Stretch) {
	if last := len(l.Unproven) - 1; last >= 0 && l.Unproven[last].First == s.Last+1 {
		l.Unproven[last].First = s.First
	} else {
		l.Unproven = append(l.Unproven, s)
	}
}

func (l *Log) eachInRecords(ctx context.Context, from, to *answer, visit func(RecentChange) bool) error {
	w := &Watcher{client: l.client, path: l.path, seen: *to, reported: from.epoch, oldestPolicy: from.policy.Number, hadLinks: from.holdsLinks()}
	changes, err := w.changesUpTo(ctx, to.epoch)
	for _, change := range slices.Backward(changes) {
		if !visit(change) {
			return errEnough
		}
	}
	return err
}
