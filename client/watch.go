package client

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/content"
)

const (
	// watchInterval is how often a Watcher asks whether its path has changed.
	watchInterval = 100 * time.Millisecond
	// watchEpochs bounds the epochs whose changes a Watcher holds in memory.
	watchEpochs = 1024
	// maxWatchedWay keeps a path and the directories above it within one read.
	maxWatchedWay = 64
)

// A Watcher reports the changes at and below a path. It makes one read for each
// watchInterval, and fetches the history only for the epochs in between two
// reads that differ. It is not safe for concurrent use.
type Watcher struct {
	client   *Client
	path     string
	seen     answer         // the latest read of the path
	way      []format.Entry // of the directories above it in that read, or nil if they are not known
	reported uint64         // the epoch up to which changes have been returned
	// oldestPolicy is the number of a policy that was in force at that epoch, or before it.
	oldestPolicy uint64
	// linkedWrites are the changes that gave linked files at or below the path their versions.
	linkedWrites map[format.Stamp]bool
	// linkedFiles are the IDs of those that addLinkedFiles has come upon since this was last cleared.
	linkedFiles map[format.Stamp]bool
	// hadLinks says that there may have been such files in the epoch that was reported last.
	hadLinks bool
}

// Watch starts to watch a path, which need not exist yet.
func (c *Client) Watch(ctx context.Context, path string) (*Watcher, error) {
	now, err := c.fresh().query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{Late: true})
	if err != nil {
		return nil, fail("watch", path, err)
	}
	w := &Watcher{client: c, path: path, seen: now}
	if len(now.tags) > 1 {
		if w.seen, w.way, err = w.look(ctx); err != nil {
			return nil, fail("watch", path, err)
		}
	}
	w.reported, w.hadLinks = w.seen.epoch, w.seen.holdsLinks()
	return w, nil
}

// look reads the path again and, unless its tags may have changed or it is very deep, the directories above it.
func (w *Watcher) look(ctx context.Context) (now answer, way []format.Entry, err error) {
	if tags := w.seen.tags; len(tags) > 1 && len(tags) <= maxWatchedWay {
		var request device.ReadRequest
		for depth := len(tags); depth > 0; depth-- {
			request.Queries = append(request.Queries, format.Query{Kind: format.Stat, Path: tags[:depth]})
		}
		reading, err := w.client.device.Read(ctx, request)
		if err != nil {
			return now, nil, err
		}
		if reading.Policy.KeyVersion == w.seen.policy.KeyVersion {
			now = w.seen
			now.Answer, now.policy, now.epoch = &reading.Found[0], reading.Policy, reading.Size
			for _, above := range reading.Found[1:] {
				way = append(way, above.Entry)
			}
			return now, way, nil
		}
	}
	now, err = w.client.fresh().query(ctx, w.path, format.Query{Kind: format.Stat}, device.ReadRequest{})
	return now, nil, err
}

// holdsLinks reports whether a file with several names is at or below the path that was asked about.
func (a *answer) holdsLinks() bool { return a.Entry.Names != 0 || a.Entry.Linked != 0 }

// Next waits for changes that it has not returned yet, and returns them oldest
// first. Each is proved to be in the history that this device has accepted. A
// directory that is moved or removed is one change, even if it is above the path.
// A write through a hard link outside the path is reported under the name that it used.
// Of several such writes to one file between two reads, only the last is.
func (w *Watcher) Next(ctx context.Context) ([]RecentChange, error) {
	for {
		if err := w.awaitChange(ctx); err != nil {
			return nil, fail("watch", w.path, err)
		}
		upTo := min(w.seen.epoch, w.reported+watchEpochs)
		changes, err := w.changesUpTo(ctx, upTo)
		if err != nil {
			return nil, fail("watch", w.path, err)
		}
		w.reported = upTo
		w.hadLinks = upTo < w.seen.epoch || w.seen.holdsLinks()
		if len(changes) > 0 {
			return changes, nil
		}
	}
}

// awaitChange returns once there are epochs that may hold changes to report.
func (w *Watcher) awaitChange(ctx context.Context) error {
	for w.reported >= w.seen.epoch {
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
		isSameWay := len(way) == len(now.tags)-1 && slices.EqualFunc(w.way, way, isSameEntry)
		if isSameWay && untouched(&w.seen, &now) {
			w.reported = now.epoch
		}
		w.oldestPolicy = w.seen.policy.Number
		w.seen, w.way = now, way
	}
	return nil
}

// untouched reports whether two reads of a path show that nothing happened at or
// below it. A file that came and went leaves a trace only in the times of its
// directory, so that cannot be said of a missing path, or of the root, which has none.
func untouched(before, after *answer) bool {
	if before.Status != format.OK || after.Status != format.OK || len(after.tags) == 0 {
		return false
	}
	return isSameEntry(before.Entry, after.Entry) && before.Tree == after.Tree
}

func isSameEntry(a, b format.Entry) bool { return a.Version == b.Version && a.Ctime == b.Ctime }

func (w *Watcher) changesUpTo(ctx context.Context, epoch uint64) ([]RecentChange, error) {
	var records []*proof.Record
	err := w.client.device.Records(ctx, w.reported, epoch, func(r *proof.Record) error {
		records = append(records, r)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if uint64(len(records)) < epoch-w.reported {
		return nil, ErrExpired
	}
	var changes []RecentChange
	names := pathDecrypter{client: w.client, policy: w.seen.policy, names: map[format.Tag]string{}}
	eras, err := w.eras(ctx)
	if err != nil {
		return nil, err
	}
	if err := w.findLinkedWrites(ctx, epoch, records, eras, &names); err != nil {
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

// eras returns those that may have unreported changes, oldest first. One begins whenever
// a directory on the way gets readers of its own, or loses them.
func (w *Watcher) eras(ctx context.Context) ([]watchedEra, error) {
	var eras []watchedEra
	policy := w.seen.policy
	era := watchedEra{tags: w.seen.tags, until: w.seen.epoch}
	for {
		eras = slices.Insert(eras, 0, era)
		if policy.Number <= w.oldestPolicy {
			return eras, nil
		}
		began, before, err := w.client.lastChangeOfTags(ctx, policy, era.tags, len(era.tags))
		if err != nil || before == nil || before.Number < w.oldestPolicy {
			return eras, err
		}
		at, err := w.client.keys.locate(ctx, before, w.path)
		if err != nil {
			return nil, err
		}
		policy = before
		era = watchedEra{tags: at.tags, until: began + 1}
	}
}

// changesIn returns what one update did to the watched path. earlier are those before it in its epoch.
func (w *Watcher) changesIn(ctx context.Context, eras []watchedEra, names *pathDecrypter, earlier []format.Counted, n *format.Counted, epoch uint64) ([]RecentChange, error) {
	if n.Result.Status != format.OK {
		return nil, nil
	}
	var changes []RecentChange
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
		change := RecentChange{Event: eventBy(w.seen.policy, h.Action, &n.Structure, epoch)}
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
	before, err := w.client.device.Read(ctx, device.ReadRequest{At: epoch - 1, Queries: []format.Query{{Kind: format.Stat, Path: at}}})
	if isUnknowable(err) {
		return true, nil
	}
	return err == nil && before.Found[0].Status != format.OK, err
}

// HasPrefix reports whether f begins with all the bytes of old, as it does if it
// has only been appended to. It fetches none of the blocks that the two share.
func (f *File) HasPrefix(ctx context.Context, old *File) (bool, error) {
	newer := content.NewReader(f.info.ref, f.source(keepBlocks))
	has, err := newer.HasPrefix(ctx, content.NewReader(old.info.ref, old.source(keepBlocks)))
	return has, fail("compare", f.path, err)
}
