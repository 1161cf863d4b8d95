package history

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task"
)

// findLinkedWrites sets linkedWrites for the epochs that are about to be reported. The
// path of a change does not tell which other names it has reached, and the file may
// have lost that name since.
func (w *Watcher) findLinkedWrites(ctx context.Context, epoch uint64, records []*proof.Record, eras []watchedEra, names *pathDecrypter) error {
	w.linkedWrites = nil
	if !w.hadLinks && !holdsLinks(&w.seen) && !slices.ContainsFunc(records, makesLink) {
		return nil
	}
	w.linkedWrites, w.linkedFiles = map[format.Stamp]bool{}, map[format.Stamp]bool{}
	before := w.client.ViewAt(w.reported)
	after := w.client.ViewAt(epoch)
	for _, record := range records {
		if err := w.addPassingLinks(ctx, record, eras, names, after); err != nil {
			return err
		}
	}
	err := before.Diff(ctx, after, w.path, true, func(d task.Difference) error {
		isNewDir := d.After != nil && d.After.IsDir() && (d.Before == nil || !d.Before.IsDir())
		if isNewDir || d.Unreadable == fault.ErrUnprotected { // the diff does not look inside
			return w.addLinkedFiles(ctx, after, d.Path)
		}
		if d.After != nil && !d.After.IsDir() {
			w.linkedWrites[format.Stamp(d.After.Version)] = true
		}
		return nil
	})
	if errors.Is(err, fault.ErrUnprotected) {
		return w.addLinkedFiles(ctx, after, w.path)
	}
	if errors.Is(err, fault.ErrNotExist) {
		return nil
	}
	return err
}

// addPassingLinks sees to the links that no comparison of two states shows: those whose
// names below the path an epoch took away, and those that it made, whose other names may have gone since.
func (w *Watcher) addPassingLinks(ctx context.Context, record *proof.Record, eras []watchedEra, names *pathDecrypter, last task.View) error {
	epoch := record.Header.Number + 1
	previous := w.client.ViewAt(epoch - 1)
	add := func(h *format.Change, tags format.Path, view task.View) error {
		switch {
		case slices.ContainsFunc(eras, func(era watchedEra) bool { return era.tags.Within(tags) }):
			return w.addLinkedFiles(ctx, view, w.path)
		case !slices.ContainsFunc(eras, func(era watchedEra) bool { return tags.Within(era.tags) }):
			return nil
		}
		name, err := names.decrypt(ctx, h, tags, epoch)
		if err != nil {
			return err
		}
		return w.addLinkedFiles(ctx, view, name)
	}
	writes := map[format.Stamp]*earlierWrite{}
	for _, n := range record.Counted {
		for i := 0; n.Result.Status == format.OK && i < len(n.Structure.Update.Changes); i++ {
			var err error
			clear(w.linkedFiles)
			switch h := &n.Structure.Update.Changes[i]; {
			case h.Action == format.WriteFile, h.Action == format.SetAttr:
				writes[format.NewStamp(n.Structure.Device, n.Structure.Counter, i)] = &earlierWrite{path: h.Path}
			case h.Action == format.HardLink:
				err = cmp.Or(add(h, h.Path, last), add(h, h.To, last))
			case h.Action.Moves():
				err = cmp.Or(add(h, h.Path, previous), add(h, h.To, previous), w.addWritesToLinkedFiles(ctx, writes, epoch))
			case takesAway(h.Action):
				err = cmp.Or(add(h, h.Path, previous), w.addWritesToLinkedFiles(ctx, writes, epoch))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// addLinkedFiles puts into linkedWrites the version of the file at a path, or of every linked one below it, changed or not.
// It passes over what this device may not read, and over a directory that has become protected only since.
func (w *Watcher) addLinkedFiles(ctx context.Context, view task.View, name string) error {
	found, err := view.Find(ctx, name, false)
	if err != nil || found.Status != format.OK {
		return fault.UnlessBarred(err)
	}
	if found.Entry.Kind != format.Dir {
		w.noteFile(found.Entry.ID, found.Entry.Version, holdsLinks(&found))
		return nil
	}
	if !holdsLinks(&found) {
		return nil
	}
	entries, err := view.ReadDir(ctx, name)
	if err != nil {
		return fault.UnlessBarred(err)
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			w.noteFile(format.Stamp(entry.ID), format.Stamp(entry.Version), entry.Links > 1)
		} else if err := w.addLinkedFiles(ctx, view, path.Join(name, entry.Name)); err != nil {
			return err
		}
	}
	return nil
}

func (w *Watcher) noteFile(id, version format.Stamp, isLinked bool) {
	w.linkedWrites[version] = true
	if isLinked {
		w.linkedFiles[id] = true
	}
}

// addWritesToLinkedFiles sees to some writes of an epoch, by their stamps, whose files lose their names before any state shows them.
func (w *Watcher) addWritesToLinkedFiles(ctx context.Context, writes map[format.Stamp]*earlierWrite, epoch uint64) error {
	if len(w.linkedFiles) == 0 {
		return nil
	}
	for stamp, write := range writes {
		if !write.isLookedUp {
			before, err := statAt(ctx, w.client, epoch-1, write.path)
			if err == nil {
				write.file = before.Entry.ID
			} else if !fault.IsUnknowable(err) {
				return err
			}
			write.isLookedUp = true
		}
		if w.linkedFiles[write.file] {
			w.linkedWrites[stamp] = true
		}
	}
	return nil
}

// An earlierWrite is a write's path and, once it is looked up, the file that was there before its epoch.
type earlierWrite struct {
	path       format.Path
	file       format.Stamp
	isLookedUp bool
}

func makesLink(r *proof.Record) bool {
	isLink := func(h format.Change) bool { return h.Action == format.HardLink }
	return slices.ContainsFunc(r.Counted, func(n format.Counted) bool { return slices.ContainsFunc(n.Structure.Update.Changes, isLink) })
}
