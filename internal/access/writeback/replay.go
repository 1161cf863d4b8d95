//go:build linux

package writeback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// One process at a time holds a home, but it may run several commands, and a mount.
var (
	// replaying is held to open a log.
	replaying = semaphore.NewWeighted(1)
	// liveLogs has the clients whose logs a running mount is writing.
	liveLogs sync.Map
)

// SaveDeferred saves the changes that an earlier mount has left in c's home. Those that another machine
// has overtaken are kept there instead, which is logged. It does nothing while the device has an alarm.
func SaveDeferred(ctx context.Context, c *client.Client, home string, logger *slog.Logger) error {
	if !HasDeferred(home) {
		return nil
	}
	if err := replaying.Acquire(ctx, 1); err != nil {
		return client.ErrNoAnswer
	}
	defer replaying.Release(1)
	if _, live := liveLogs.Load(c); live || c.Status().Alarm != nil {
		return nil
	}
	err := replay(ctx, newQueue(c, home, logger))
	if err != nil && ctx.Err() != nil {
		err = client.ErrNoAnswer
	}
	if err != nil {
		return fmt.Errorf("an earlier mount has left changes to save first: %w", err)
	}
	return nil
}

func openLogOf(c *client.Client, home string) (*deferLog, backlog, error) {
	box, err := c.HomeCipher()
	if err != nil {
		return nil, backlog{}, err
	}
	return openLog(home, box)
}

func replay(ctx context.Context, q *Queue) error {
	log, left, err := openLogOf(q.client, q.home)
	if err != nil {
		return err
	}
	defer log.file.Close()
	if err := q.keepDamaged(left.damaged); err != nil {
		return err
	}
	if err := log.cutAt(log.size); err != nil {
		return err
	}
	q.disk = log
	applied, err := left.wasApplied(ctx, q.client)
	if isShutOut(err) { // Nobody will ever tell, and no other device can read the log.
		q.tickets = left.tickets
		q.fail(ctx, fmt.Errorf("%w; %w", err, client.ErrMayApply), func(*Ticket) bool { return true })
		return ctx.Err()
	}
	if err != nil {
		return err
	}
	if applied {
		left.tickets = left.tickets[len(left.inDoubt):]
	}
	if len(left.tickets) == 0 {
		return log.settle(nil, true)
	}
	q.tickets = left.tickets
	q.serial = left.tickets[len(left.tickets)-1].serial
	saving, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { q.run(saving) })
	defer running.Wait()
	defer stop()
	return q.Drain(ctx)
}

// keepDamaged tells of the part of a log that cannot be read, if there is one.
func (q *Queue) keepDamaged(part []byte) error {
	if len(part) == 0 {
		return nil
	}
	const report = "the log of deferred changes was damaged or cut short, and any later changes are lost. What is left of them is in the file \"log\", encrypted with the device's key"
	dir, err := q.keeper().keepUnsaved(report, nil)
	if err != nil {
		return err
	}
	anywhere := NewTicket(ActionWrite, "/")
	if err := q.keeper().storeLoss(&lossError{report: report, folder: dir}, []*Ticket{anywhere}); err != nil {
		return err
	}
	q.log.Warn("some deferred changes could not be read", "kept in", dir)
	return durable.WriteFile(filepath.Join(dir, "log"), part)
}

// wasApplied reports whether the update that is in doubt is in the history. The device's journal tells, unless
// the log is from an earlier release, or the journal has been replaced since, as by a recovery.
func (b *backlog) wasApplied(ctx context.Context, c *client.Client) (bool, error) {
	if b.catchUp(c.LastTag()); len(b.inDoubt) == 0 {
		return false, nil
	}
	last, applied, err := c.LastTagOutcome(ctx)
	switch {
	case err != nil:
		return false, err
	case last != 0 && last == b.tag:
		return applied, nil
	case last != 0 && last == b.lastTag: // It was never signed.
		return false, nil
	}
	if b.tag == 0 || last != b.lastTag {
		for _, t := range b.inDoubt {
			t.Appended = 0 // Only a condition keeps it from arriving twice.
		}
	}
	return showsInHistory(client.SettleFirst(ctx), c, b.inDoubt)
}

// showsInHistory looks for the update of some tickets. It applied whole or not at all, so one
// path tells. If that is not found, the changes may be sent again under their conditions.
func showsInHistory(ctx context.Context, c *client.Client, batch []*Ticket) (bool, error) {
	first, last := map[string]entry{}, map[string]entry{}
	for _, t := range batch {
		for i, at := range t.Paths {
			if _, known := first[at]; !known {
				first[at] = t.before[i]
			}
			last[at] = entry{}
		}
		last[t.Paths[len(t.Paths)-1]] = t.after
	}
	maps.DeleteFunc(last, func(at string, e entry) bool { return e.is(new(first[at])) })
	paths := slices.Sorted(maps.Keys(last))
	if i := slices.IndexFunc(paths, func(at string) bool { return new(last[at]).exists() }); i >= 0 {
		return hasHeld(ctx, c, paths[i], last[paths[i]])
	}
	for _, at := range paths {
		if found, err := infoAt(ctx, source.Fresh(c), at); found != nil || err != nil {
			return false, err
		}
	}
	return len(paths) > 0, nil
}

// hasHeld reports whether a path holds an entry, or did until other machines changed it.
func hasHeld(ctx context.Context, c *client.Client, at string, want entry) (held bool, err error) {
	found, err := infoAt(ctx, source.Fresh(c), at)
	if err != nil {
		return false, err
	}
	if want.is(new(newEntry(found))) {
		return true, nil
	}
	// A directory's versions differ only in attributes, which an earlier one may have had too.
	if want.Mode.IsDir() && found != nil {
		return false, nil
	}
	const mostVersions = 1000
	seen := 0
	err = c.Log(at).Each(ctx, func(v client.Version) bool {
		held = want.is(new(newEntry(v.Info)))
		seen++
		return !held && seen < mostVersions
	})
	if meta.IsMissing(err) || errors.Is(err, client.ErrExpired) {
		return false, nil
	}
	return held, err
}

// openLog gives the queue of a new mount its log, which must be empty.
func (q *Queue) openLog(ctx context.Context) (err error) {
	if err := replaying.Acquire(ctx, 1); err != nil {
		return err
	}
	defer replaying.Release(1)
	if HasDeferred(q.home) {
		return errors.New("an earlier mount has left changes to save first")
	}
	if q.disk, _, err = openLogOf(q.client, q.home); err != nil {
		return err
	}
	if err := q.disk.sync(); err != nil { // or an earlier run's changes could come back, beside a tag of this one
		return errors.Join(err, q.disk.file.Close())
	}
	liveLogs.Store(q.client, nil)
	return nil
}

// Close leaves what is still queued to the next process that holds the home. The queue must have stopped.
func (q *Queue) Close() {
	q.disk.file.Close()
	if !HasDeferred(q.home) {
		_ = os.Remove(q.disk.file.Name()) // An empty log does no harm.
	}
	liveLogs.Delete(q.client)
}
