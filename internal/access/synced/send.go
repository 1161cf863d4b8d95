package synced

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
)

const (
	// maxSent is how many entries go into one update.
	maxSent = 1024
	// maxPlaced is how many get their local names after one wait for the record, which takes three syncs in a row.
	maxPlaced = 8192
)

// inBatches gives use whatever has been produced while it was busy, until produce has returned.
func inBatches[T any](maxBatch int, produce func(chan<- T), use func([]T)) {
	queue := make(chan T, maxBatch)
	go func() {
		defer close(queue)
		produce(queue)
	}()
	for first := range queue {
		batch := []T{first}
		for len(batch) < maxBatch && len(queue) > 0 {
			batch = append(batch, <-queue)
		}
		use(batch)
	}
}

// An edit is the changes that carry out one step on the saved side.
type edit struct {
	*plan.Step
	changes  []client.Change
	agreed   plan.Pair // once they have applied, but for the saved version's number
	isRename bool
}

// send carries out steps on the saved side, in their order but for the copies.
func (r *round) send(ctx context.Context, steps []*plan.Step) {
	inBatches(maxSent, func(queue chan<- edit) {
		for _, s := range steps {
			prepare := func() error {
				if !r.mayTry(s) {
					return nil
				}
				e, err := r.edit(ctx, s)
				if r.fail(s, err); err == nil {
					queue <- e
				}
				return nil
			}
			if s.Op == plan.Copy {
				r.walk.File(s.Entry.Now[plan.Local].Mark.Size, prepare)
			} else {
				prepare()
			}
		}
		r.walk.Wait()
	}, func(batch []edit) { r.save(ctx, batch) })
}

func (r *round) edit(ctx context.Context, s *plan.Step) (edit, error) {
	name, old := r.remote(s.Path), s.Entry.Now[plan.Saved]
	if err := r.client.MayWrite(ctx, name); err != nil { // or it would be uploaded for nothing
		return edit{}, err
	}
	if s.Op == plan.Remove {
		if err := r.mayRemove(); err != nil {
			return edit{}, err
		}
	}
	switch {
	case s.Op == plan.Mkdir:
		attr := client.Attr{Mode: r.savedMode(s.Entry.Now[plan.Local].Mode)}
		return edit{Step: s, changes: []client.Change{client.EnsureDir(name, attr)}, agreed: plan.Dirs}, nil
	case s.Op == plan.Remove && old.Kind == plan.Dir:
		return edit{Step: s, changes: []client.Change{client.Rmdir(name)}, agreed: plan.Pair{}}, nil
	case s.Op == plan.Remove:
		return edit{Step: s, changes: []client.Change{client.Unlink(name).IfVersion(old.Mark.ID)}, agreed: plan.Pair{}}, nil
	case isModeOnly(s):
		return r.sendMode(ctx, s)
	}
	if err := r.checkRoom(ctx, s); err != nil {
		return edit{}, err
	}
	write, source, made, err := r.upload(ctx, s)
	if err != nil {
		return edit{}, r.ifNoRoom(s, err)
	}
	e := edit{Step: s, agreed: s.Outcome(source, made)}
	switch {
	case !old.Kind.IsLeaf():
		e.changes = []client.Change{write.IfAbsent()}
	case old.Kind != source.Kind || old.Mark.Flag: // Any other names of the file keep what they have.
		e.changes = []client.Change{client.Unlink(name).IfVersion(old.Mark.ID), write}
	default:
		e.changes = []client.Change{write.IfVersion(old.Mark.ID)}
	}
	return e, nil
}

// upload returns the change that writes a local file or symlink, and describes what it has read and what that change makes.
func (r *round) upload(ctx context.Context, s *plan.Step) (write client.Change, source, made plan.State, err error) {
	name := r.remote(s.Path)
	if s.Entry.Now[plan.Local].Kind == plan.Symlink {
		source, target, err := r.readLink(s.Path)
		made = source
		made.Mark.Size = int64(len(target))
		return client.Symlink(name, target, client.Attr{}), source, made, ifVanished(err)
	}
	var content *client.Content
	var refusal error
	source, err = r.readFile(s.Path, func(in client.SparseReader) error {
		content, refusal = transfer.Upload(ctx, r.client, name, r.local(s.Path), in, r.Observer)
		return refusal
	})
	if err != nil {
		if refusal == nil {
			err = ifVanished(err)
		}
		return write, source, made, err
	}
	r.reached("read")
	if source.Mark.ID != s.Entry.Now[plan.Local].Mark.ID && len(r.record.private) > 0 { // Nobody has looked where this one has come from.
		return write, source, made, raced{fmt.Errorf("%s: %w", r.local(s.Path), errChanging)}
	}
	mode := r.savedMode(source.Mode)
	if s.KeepsMode {
		mode = new(s.Entry.Now[plan.Saved].Mode)
	} else if mode == nil {
		mode = r.formerMode(s)
	}
	info := client.Info{Mode: source.Mode}.WithContent(content)
	if mode != nil {
		info.Mode = *mode
	}
	return client.Write(name, content, client.Attr{Mode: mode, ModTime: new(timeOf(source.Mark))}), source, savedState(&info), nil
}

// save applies a batch. An update is refused as a whole, so it halves one until it has found the entries at fault.
func (r *round) save(ctx context.Context, batch []edit) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(e edit) bool {
		r.fail(e.Step, r.checkNotTooLarge(e.Step))
		return !r.mayTry(e.Step)
	})
	if len(batch) == 0 {
		return
	}
	err := r.apply(ctx, batch)
	if errors.Is(err, client.ErrOverQuota) {
		err = r.applyAsMoves(ctx, batch, err)
	}
	if half := len(batch) / 2; err != nil && concernsOneEntry(err) && half > 0 {
		batch = r.withoutHopeless(ctx, batch, err)
		half = len(batch) / 2
		r.save(ctx, batch[:half])
		r.save(ctx, batch[half:])
	} else {
		err = r.postponeCrowded(batch[0].Step, err)
		r.fail(batch[0].Step, ifRefuted(r.ifNoRoom(batch[0].Step, err)))
	}
}

// applyAsMoves tries a batch again that a quota has refused. In one update with the removal of its old name, a file that has moved needs no room.
func (r *round) applyAsMoves(ctx context.Context, batch []edit, refusal error) error {
	for _, renames := range []bool{true, false} {
		moved := r.asMoves(ctx, batch, renames)
		if len(moved) == len(batch) {
			break
		}
		if refusal = r.apply(ctx, moved); !errors.Is(refusal, client.ErrCrossZone) {
			break
		}
	}
	return refusal
}

// asMoves adds to a batch the removals of the files that it copies to new names. With renames, one that is unchanged is
// renamed instead, so that it still counts for whoever made it, and only once if it has other names.
func (r *round) asMoves(ctx context.Context, batch []edit, renames bool) []edit {
	var removals, rest []edit
	isTaken := map[*plan.Entry]bool{}
	for _, e := range batch {
		isTaken[e.Entry] = true
	}
	next := map[[32]byte]int{}
	isFree := func(s *plan.Step) bool { return s != nil && !isTaken[s.Entry] && takesAway(s) && !r.isReplaced(s) }
	for _, e := range batch {
		sum := e.agreed[plan.Local].Sum
		original := r.moves.from[e.Step]
		for same := r.moves.originals[sum]; !isFree(original) && next[sum] < len(same); next[sum]++ {
			original = same[next[sum]]
		}
		if e.Op == plan.Copy && !isModeOnly(e.Step) && isFree(original) {
			if removal, err := r.edit(ctx, original); err == nil {
				if renames && original.Entry.Agreed[plan.Local].Sum == sum && !e.Entry.Now[plan.Saved].Kind.IsLeaf() {
					removal, e = r.asRename(removal, e)
				}
				removals, isTaken[original.Entry] = append(removals, removal), true
			}
		}
		rest = append(rest, e)
	}
	return append(removals, rest...)
}

// isReplaced reports whether this round has saved another version where a step is to remove one.
func (r *round) isReplaced(s *plan.Step) bool {
	return !haveSameContents(s.Entry.Agreed[plan.Saved], s.Entry.Now[plan.Saved])
}

func (r *round) asRename(removal, write edit) (edit, edit) {
	from, old := r.remote(removal.Path), removal.Entry
	removal.changes = []client.Change{client.Check(from).IfVersion(old.Now[plan.Saved].Mark.ID)}
	write.changes = []client.Change{client.RenameNoReplace(from, r.remote(write.Path))}
	write.agreed[plan.Saved], write.agreed[plan.Local].Mode = old.Agreed[plan.Saved], old.Agreed[plan.Local].Mode
	write.isRename = true
	return removal, write
}

// isRemoved reports whether a step is a removal that has been saved.
func isRemoved(s *plan.Step) bool { return s.Op == plan.Remove && s.Entry.Agreed == plan.Pair{} }

// apply makes one update of a batch, and records how that has ended if it knows.
func (r *round) apply(ctx context.Context, batch []edit) error {
	if err := r.onDisk(func() error { return r.record.sending(batch) }); err != nil {
		r.walk.Fail(err)
		return errEnded
	}
	changes := inSameTop(r.top, r.record.id)
	last := len(changes) - 1
	for _, e := range batch {
		changes = append(changes, e.changes...)
	}
	r.hasSaved = true
	r.reached("apply")
	saved, err := r.client.Apply(ctx, changes...)
	r.reached("applied")
	r.Observer.Advanced(0)
	if err != nil && !concernsOneEntry(err) {
		return err // The next run settles them.
	}
	if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrNotExist) {
		if err := r.askIfSameTop(ctx); err != nil {
			r.walk.Fail(err)
		}
	}
	for _, e := range batch {
		if err != nil {
			r.record.agree(e.Path, e.Entry, e.Entry.Agreed)
			continue
		}
		if last += len(e.changes); e.Op == plan.Copy && !e.isRename {
			e.agreed[plan.Saved].Mark.ID = saved.Version(last)
		}
		if e.KeepsMode || e.isRename {
			r.noteModeLeft(e.Entry.Now, e.agreed)
		}
		r.Refusals.noteSaved(e.Step)
		r.report(e.Step)
		r.record.agree(e.Path, e.Entry, e.agreed)
	}
	return err
}

// inSameTop returns the condition that keeps an update out of another directory of the top's name.
func inSameTop(top string, id uint64) []client.Change {
	if top == "/" {
		return nil
	}
	return []client.Change{client.Check(top).IfID(id)}
}

// ifRefuted makes a race of a refusal which shows that a colleague has been first.
func ifRefuted(err error) error {
	for _, refusal := range []error{client.ErrConflict, client.ErrExist, client.ErrNotExist, client.ErrNotEmpty, client.ErrNotDir, client.ErrIsDir} {
		if errors.Is(err, refusal) {
			return raced{err}
		}
	}
	return err
}
