package history

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task"
)

const (
	// watchInterval is how often a Watcher asks whether its path has changed.
	watchInterval = 100 * time.Millisecond
	// watchEpochs bounds the epochs whose changes a Watcher holds in memory.
	watchEpochs = 1024
	// maxWatchedWay keeps a path and the directories above it within one read.
	maxWatchedWay = 64
)

// A Watcher is client.Watcher.
type Watcher struct {
	client   Client
	path     string
	seen     task.Found     // the latest read of the path
	way      []format.Entry // of the directories above it in that read, or nil if they are not known
	reported uint64         // the epoch up to which changes have been returned
	// oldestPolicy is the number of a policy that was in force at that epoch, or before it.
	oldestPolicy uint64
	// unreadable are the last reported stretches in which the path led into a directory that this device could not read, newest first.
	unreadable []Stretch
	// linkedWrites are those that are about to be reported, and that reached the path through names outside it.
	linkedWrites map[format.Stamp]bool
	// hadLinks says that files with several names may have been at or below the path in the epoch that was reported last.
	hadLinks bool
}

// Watch returns one that starts at the present.
func Watch(ctx context.Context, c Client, path string) (*Watcher, error) {
	now, err := c.FindLate(ctx, path)
	if err != nil {
		return nil, fault.At("watch", path, err)
	}
	w := &Watcher{client: c, path: path, seen: now}
	if len(now.Tags) > 1 {
		if w.seen, w.way, err = w.look(ctx); err != nil {
			return nil, fault.At("watch", path, err)
		}
	}
	w.reported, w.oldestPolicy, w.hadLinks = w.seen.Epoch, w.seen.Policy.Number, hasLinks(&w.seen.Entry)
	return w, nil
}

// look reads the path again and, unless its tags may have changed or it is very deep, the directories above it.
func (w *Watcher) look(ctx context.Context) (now task.Found, way []format.Entry, err error) {
	if tags := w.seen.Tags; len(tags) > 1 && len(tags) <= maxWatchedWay {
		request := device.ReadRequest{Queries: append([]format.Query{{Kind: format.Stat, Path: tags}}, statsAbove(tags)...)}
		reading, err := w.client.Device().Read(ctx, request)
		if err != nil {
			return now, nil, err
		}
		if reading.Policy.KeyVersion == w.seen.Policy.KeyVersion {
			now = w.seen
			now.Answer, now.Policy, now.Epoch = &reading.Found[0], reading.Policy, reading.Size
			for _, above := range reading.Found[1:] {
				way = append(way, above.Entry)
			}
			return now, way, nil
		}
	}
	now, err = w.client.Fresh().Find(ctx, w.path, false)
	return now, nil, err
}

// statsAbove asks for the directories above a path, but for the root.
func statsAbove(tags format.Path) (queries []format.Query) {
	for depth := len(tags) - 1; depth > 0; depth-- {
		queries = append(queries, format.Query{Kind: format.Stat, Path: tags[:depth]})
	}
	return queries
}

func (w *Watcher) Next(ctx context.Context) ([]Change, error) {
	for {
		if err := w.awaitChange(ctx); err != nil {
			return nil, fault.At("watch", w.path, err)
		}
		upTo := min(w.seen.Epoch, w.reported+watchEpochs)
		changes, err := w.changesUpTo(ctx, upTo)
		if err != nil {
			return nil, fault.At("watch", w.path, err)
		}
		w.reported = upTo
		w.hadLinks = upTo < w.seen.Epoch || hasLinks(&w.seen.Entry)
		if len(changes) > 0 {
			return changes, nil
		}
	}
}

// awaitChange returns once there are epochs that may hold changes to report.
func (w *Watcher) awaitChange(ctx context.Context) error {
	for w.reported >= w.seen.Epoch {
		select {
		case <-time.After(watchInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		now, way, err := w.look(ctx)
		if err != nil {
			return err
		}
		// A directory above may have been moved aside and back, which shows only in its own times.
		isSameWay := len(way) == len(now.Tags)-1 && slices.EqualFunc(w.way, way, isSameEntry)
		if isSameWay && untouched(&w.seen, &now) {
			w.reported = now.Epoch
		}
		w.oldestPolicy = w.seen.Policy.Number
		w.seen, w.way = now, way
	}
	return nil
}

// untouched reports whether two reads of a path show that nothing happened at or
// below it. A file that came and went leaves a trace only in the times of its
// directory, so that cannot be said of a missing path, or of the root, which has none.
func untouched(before, after *task.Found) bool {
	if before.Status != format.OK || after.Status != format.OK || len(after.Tags) == 0 {
		return false
	}
	return isSameEntry(before.Entry, after.Entry) && before.Tree == after.Tree
}

func isSameEntry(a, b format.Entry) bool { return a.Version == b.Version && a.Ctime == b.Ctime }

func (w *Watcher) changesUpTo(ctx context.Context, epoch uint64) ([]Change, error) {
	var records []*proof.Record
	err := w.client.Device().Records(ctx, w.reported, epoch, func(r *proof.Record) error {
		records = append(records, r)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if uint64(len(records)) < epoch-w.reported {
		return nil, fault.ErrExpired
	}
	var changes []Change
	names := pathDecrypter{client: w.client, policy: w.seen.Policy, names: map[format.Tag]string{}}
	eras, err := w.eras(ctx)
	if err != nil {
		return nil, err
	}
	if w.linkedWrites, err = w.findLinkedWrites(ctx, records, eras); err != nil {
		return nil, err
	}
	for _, record := range slices.Backward(records) {
		for i := range record.Counted {
			found, err := w.changesIn(ctx, eras, &names, record.Counted[:i], &record.Counted[i], record.Header.Number+1)
			if err != nil {
				return nil, err
			}
			changes = append(changes, found...)
		}
	}
	return changes, nil
}

// A watchedEra is a stretch of the history in which the watched path had the same tags.
type watchedEra struct {
	tags  format.Path
	until uint64 // its last epoch, which can hold changes of the next era too
}

// eras returns those that may have unreported changes, oldest first. One begins whenever a directory on the
// way gets readers of its own, or loses them. It puts into unreadable those whose keys this device lacks.
func (w *Watcher) eras(ctx context.Context) ([]watchedEra, error) {
	var eras []watchedEra
	policy, isReadable := w.seen.Policy, true
	era := watchedEra{tags: w.seen.Tags, until: w.seen.Epoch}
	for w.unreadable = nil; ; {
		var (
			began  uint64
			before *state.Policy
			err    error
		)
		if policy.Number > w.oldestPolicy {
			if began, before, err = w.client.LastChangeOfTags(ctx, policy, era.tags, len(w.seen.Tags)); err != nil {
				return nil, err
			}
		}
		if isReadable {
			eras = slices.Insert(eras, 0, era)
		} else if era.until > w.reported {
			w.unreadable = append(w.unreadable, Stretch{max(began, w.reported) + 1, era.until})
		}
		if before == nil || before.Number < w.oldestPolicy {
			return eras, nil
		}
		at, err := w.client.LocateUnder(ctx, before, w.path)
		if err != nil && !w.client.LacksZone(err) {
			return nil, err
		}
		policy, isReadable = before, err == nil
		era = watchedEra{tags: at.Tags, until: began + 1}
	}
}

// changesIn returns what one update did to the watched path. earlier are those before it in its epoch.
func (w *Watcher) changesIn(ctx context.Context, eras []watchedEra, names *pathDecrypter, earlier []format.Counted, n *format.Counted, epoch uint64) ([]Change, error) {
	if n.Result.Status != format.OK {
		return nil, nil
	}
	var changes []Change
	update := &n.Structure.Update
	for i := range update.Changes {
		h := &update.Changes[i]
		stamp := format.NewStamp(n.Structure.Device, n.Structure.Counter, i)
		matters := slices.ContainsFunc(eras, func(era watchedEra) bool { return epoch <= era.until && reaches(h, era.tags) })
		var err error
		if matters && h.Action == format.EnsureDir {
			matters, err = w.madeDir(ctx, h.Path, changesBefore(earlier, update.Changes[:i]), epoch)
		}
		if err != nil {
			return nil, err
		}
		if !matters && !w.linkedWrites[stamp] {
			continue
		}
		change := Change{Event: eventBy(w.seen.Policy, h.Action, &n.Structure, epoch)}
		change.Path, err = names.decrypt(ctx, h, h.Path, epoch)
		if err == nil && h.Action.HasTo() {
			change.To, err = names.decrypt(ctx, h, h.To, epoch)
		}
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// reaches reports whether a change can alter anything at or below a path.
func reaches(h *format.Change, watched format.Path) bool {
	overlaps := func(p format.Path) bool { return p.Within(watched) || watched.Within(p) }
	switch {
	case h.Action.Moves():
		return overlaps(h.Path) || overlaps(h.To)
	case h.Action == format.HardLink:
		return h.Path.Within(watched) || h.To.Within(watched)
	case h.Action == format.RemoveTree:
		return overlaps(h.Path)
	}
	return actionNames[h.Action] != "" && h.Path.Within(watched)
}

// changesBefore returns those of an epoch's updates that applied, and then some more.
func changesBefore(updates []format.Counted, more []format.Change) (lists [][]format.Change) {
	for i := range updates {
		if updates[i].Result.Status == format.OK {
			lists = append(lists, updates[i].Structure.Update.Changes)
		}
	}
	return append(lists, more)
}

func takesAway(a format.Action) bool {
	return a.Moves() || a == format.Remove || a == format.RemoveFile || a == format.RemoveDir || a == format.RemoveTree
}

// madeDir reports whether an EnsureDir made its directory. Mostly it finds one there, and changes nothing.
// It follows the path back through the earlier changes of the epoch, until one of them or the state before it tells.
func (w *Watcher) madeDir(ctx context.Context, at format.Path, earlier [][]format.Change, epoch uint64) (bool, error) {
	for _, changes := range slices.Backward(earlier) {
		for _, h := range slices.Backward(changes) {
			switch {
			case h.Action.Moves() && at.Within(h.To):
				at = slices.Concat(h.Path, at[len(h.To):])
			case takesAway(h.Action) && at.Within(h.Path):
				return true, nil
			case h.Action.Creates() && slices.Equal(at, h.Path):
				return false, nil
			}
		}
	}
	before, err := statAt(ctx, w.client, epoch-1, at)
	if fault.IsUnknowable(err) {
		return true, nil
	}
	return err == nil && before.Status != format.OK, err
}
