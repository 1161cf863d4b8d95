//go:build linux

package writeback

import (
	"log/slog"

	"forkguard.dev/forkguard/client"
)

// KeepDeferredReplacements is for a device that has left its history, and may have lost saves with it. Its deferred
// changes came after those. So it takes out of the log each that removes, moves or replaces something, with what
// depends on it, and keeps them in the home. No mount may be running.
func KeepDeferredReplacements(c *client.Client, home string, logger *slog.Logger) error {
	if !HasDeferred(home) {
		return nil
	}
	log, left, err := openLogOf(c, home)
	if err != nil {
		return err
	}
	defer log.file.Close()
	kept := replacements(left.tickets)
	if len(kept) == 0 {
		return nil
	}
	q := &Queue{client: c, home: home, log: logger}
	if err := q.keepDamaged(left.damaged); err != nil {
		return err
	}
	const report = "deferred changes were not saved, since they may depend on saves that were cut off"
	dir, err := q.keeper().keepUnsaved(report, kept)
	if err != nil {
		DiscardKept(home, dir)
		return err
	}
	logger.Warn(report, "kept in", dir)
	if err := log.cutAt(log.size); err != nil {
		return err
	}
	if err := log.settle(kept, len(kept) == len(left.tickets)); err != nil {
		return err
	}
	return log.sync()
}

func replacements(tickets []*Ticket) (picked []*Ticket) {
	var affected []string
	isNew := map[string]bool{}
	for _, t := range tickets {
		at := t.Paths[0]
		isNew[at] = isNew[at] || !t.before[0].exists()
		if t.concludes() || !isNew[at] || overlap(t.Paths, affected) {
			affected = append(affected, t.Paths...)
			picked = append(picked, t)
		}
	}
	return picked
}
