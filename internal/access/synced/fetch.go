package synced

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/renames"
)

var (
	errSameName = errors.New("this disk cannot tell its name from that of another entry, or one has just been made there")
	errChanging = errors.New("it keeps changing")
)

// A placement is a step on the local side that is ready to be done by a rename.
type placement struct {
	*plan.Step
	*swap
}

// fetch carries out steps on the local side, in their order but for the copies.
func (r *round) fetch(ctx context.Context, steps []*plan.Step) {
	inBatches(min(len(steps), maxPlaced), func(queue chan<- placement) {
		stager := r.folder.NewStager(workDir)
		defer stager.Close()
		place := func(p placement) { queue <- p }
		isNew := map[string]bool{} // of directories
		for len(steps) > 0 {
			s := steps[0]
			steps = steps[1:]
			switch {
			case s.Op == plan.Remove:
				place(placement{s, &swap{slot: rand.Text(), path: s.Path, old: s.Entry.Now[plan.Local]}})
			case !r.mayTry(s):
			case isModeOnly(s) && r.fetchMode(s):
			case !isNew[path.Dir(s.Path)] && r.isTaken(s):
			case s.Op == plan.Mkdir:
				isNew[s.Path] = true
				inside := steps[:r.parcelled(s, steps)]
				if p := newParcel(s, place); r.stageDir(s, p.top.swap) {
					r.fill(ctx, stager, p, inside)
					steps = steps[len(inside):]
				}
			default:
				r.stage(ctx, stager, s, rand.Text(), func(made *swap) {
					if made != nil {
						place(placement{s, made})
					}
				})
			}
		}
		r.walk.Wait()
	}, func(batch []placement) { r.onDisk(func() error { r.place(batch); return nil }) })
}

// fill begins the steps inside a parcel.
func (r *round) fill(ctx context.Context, stager *transfer.Stager, p *parcel, steps []*plan.Step) {
	defer p.arrive(nil, nil)
	for _, s := range steps {
		switch {
		case !r.mayTry(s):
		case s.Op == plan.Mkdir:
			if made := (&swap{slot: p.slotOf(s), path: s.Path, agreed: plan.Dirs}); r.stageDir(s, made) {
				p.await()
				p.arrive(s, made)
			}
		default:
			p.await()
			r.stage(ctx, stager, s, p.slotOf(s), func(made *swap) { p.arrive(s, made) })
		}
	}
}

func (r *round) stageDir(s *plan.Step, staged *swap) bool {
	first, err := r.firstSlot(staged)
	if err == nil {
		err = r.onDisk(func() error { return r.root.Mkdir(workDir+"/"+first, r.dirMode(r.saved.info(s.Entry))) })
		err = r.explain(s.Path, err)
	}
	if err == nil {
		err = r.leaveWorkshop(first, staged)
	}
	r.fail(s, r.ifAlike(s.Path, err))
	return err == nil
}

// firstSlot returns where in the corner an entry is made. One in a parcel is made in its place there.
func (r *round) firstSlot(staged *swap) (string, error) {
	if path.Dir(staged.slot) != "." {
		return staged.slot, nil
	}
	workshop, err := r.workshopFor(staged.path)
	return path.Join(workshop, staged.slot), err
}

func (r *round) leaveWorkshop(first string, staged *swap) error {
	if first == staged.slot {
		return nil
	}
	return r.explain(staged.path, r.onDisk(func() error { return r.root.Rename(workDir+"/"+first, staged.name()) }))
}

// isTaken fails a step for a new name that the disk has already, so that no run fetches what cannot be placed.
func (r *round) isTaken(s *plan.Step) bool {
	if s.Op == plan.Copy && s.Entry.Now[plan.Local].Kind.IsLeaf() {
		return false
	}
	isTaken := r.onDisk(func() error { _, err := r.root.Lstat(s.Path); return err }) == nil
	if isTaken && s.Op == plan.Mkdir {
		r.respell(s)
	}
	if isTaken {
		r.fail(s, r.ifTaken(s.Path, fs.ErrExist))
	}
	return isTaken
}

// ifTaken makes a race of the errors which show that a name, or its directory, is not as it was scanned.
func (r *round) ifTaken(name string, err error) error {
	switch {
	case errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ENOTEMPTY), errors.Is(err, fs.ErrNotExist):
		return raced{r.explain(name, err)}
	case errors.Is(err, fs.ErrExist):
		return raced{fmt.Errorf("%s: %w", r.local(name), errSameName)}
	}
	return r.explain(name, err)
}

// ifAlike makes a race of the error for the second of two names in a parcel that the disk takes for one.
func (r *round) ifAlike(name string, err error) error {
	if errors.Is(err, fs.ErrExist) {
		return r.ifTaken(name, err)
	}
	return err
}

// stage writes the saved version into the corner, and calls done with its swap, or with nil after a failure.
// That may be only when the stager is closed, and never if the walk ends.
func (r *round) stage(ctx context.Context, stager *transfer.Stager, s *plan.Step, slot string, done func(*swap)) {
	r.walk.Fetch(s.Entry.Now[plan.Saved].Mark.Size, func() error {
		staged := &swap{slot: slot, path: s.Path}
		if old := s.Entry.Now[plan.Local]; old.Kind.IsLeaf() {
			staged.old = old
		}
		info := *r.saved.info(s.Entry)
		if s.KeepsMode {
			info.Mode = staged.old.Mode
		}
		info.Mode |= 0o400 // or it could never be compared
		first, err := r.firstSlot(staged)
		if r.fail(s, err); err != nil {
			done(nil)
			return nil
		}
		summer := newSummer()
		stager.Stage(ctx, first, s.Path, info, summer, func(file fs.FileInfo, err error) {
			if err == nil {
				err = r.leaveWorkshop(first, staged)
			}
			var made plan.State
			if err == nil && file.Mode().IsRegular() {
				made = fileState(file)
				made.Sum = summer.sum()
			} else if err == nil {
				made, _, err = r.readLink(staged.name())
				err = r.explain(s.Path, err)
			}
			if r.fail(s, r.ifAlike(s.Path, err)); err != nil {
				done(nil)
				return
			}
			staged.agreed = s.Outcome(s.Entry.Now[plan.Saved], made)
			done(staged)
		})
		return nil
	})
}

// placingShare is how many files of a batch one goroutine places.
const placingShare = 128

func (r *round) place(batch []placement) {
	var swaps []*swap
	for _, p := range batch {
		swaps = append(swaps, p.swap)
	}
	isNoted, err := false, r.walk.Context().Err()
	if err == nil {
		isNoted, err = r.record.swapping(swaps)
	}
	if err != nil {
		r.walk.Fail(err)
		for _, s := range swaps {
			if !isNoted { // They may be what fills the disk.
				r.discard(s.slot)
			}
		}
		return
	}
	// No step of a phase rests on a copy, so those go last, and side by side.
	var copies []placement
	for _, p := range batch {
		if p.Op == plan.Copy {
			copies = append(copies, p)
		} else {
			r.tryToPlace(p)
		}
	}
	var placing sync.WaitGroup
	for share := range slices.Chunk(copies, placingShare) {
		placing.Go(func() {
			for _, p := range share {
				r.tryToPlace(p)
			}
		})
	}
	placing.Wait()
}

func (r *round) tryToPlace(p placement) {
	began := time.Now()
	isPlaced := r.mayTry(p.Step)
	if isPlaced {
		err := r.placeOne(p)
		r.fail(p.Step, err)
		isPlaced = err == nil
	}
	for _, inner := range p.inside {
		if !isPlaced {
			r.skip(inner.Step)
			continue
		}
		if local := &inner.agreed[plan.Local]; local.Kind == plan.File {
			local.Mark.Flag = isInTick(local.Mark.ModTime, began)
		}
		r.report(inner.Step)
		r.record.swapped(inner.swap, inner.Entry, inner.agreed)
		r.tracePlaced(inner.Path, inner.agreed[plan.Local].Kind)
	}
}

// skip tells the later steps that s, below a directory that has failed, was not done.
func (r *round) skip(s *plan.Step) { r.mayTry(s) }

func (r *round) placeOne(p placement) (err error) {
	if err := r.checkAlarm(); err != nil {
		return err
	}
	if p.old.Kind != plan.None {
		if err := r.checkUnchanged(p.swap); err != nil {
			return err
		}
	}
	r.reached("place")
	began := time.Now()
	err = r.changeIn(path.Dir(p.Path), func() error { return r.rename(p) })
	r.reached("placed")
	r.record.touch(p.Path)
	if err != nil {
		if r.isHalfDone(p.swap) {
			r.record.agree(p.Path, p.Entry, plan.Pair{})
		}
		return r.ifTaken(p.Path, err)
	}
	agreed := p.agreed
	if agreed[plan.Local].Kind == plan.File {
		agreed[plan.Local].Mark = r.markAfterRename(p.Path, agreed[plan.Local].Mark, began)
	}
	r.report(p.Step)
	if p.KeepsMode {
		r.noteModeLeft(p.Entry.Now, agreed)
	}
	r.record.swapped(p.swap, p.Entry, agreed)
	r.tracePlaced(p.Path, agreed[plan.Local].Kind)
	return nil
}

// rename changes the name in the folder.
func (r *round) rename(p placement) error {
	switch {
	case p.Op == plan.Remove && p.old.Kind == plan.Dir: // Only an empty one can go, so nothing need be kept.
		return r.root.Remove(p.Path + "/")
	case p.Op == plan.Remove:
		return r.root.Rename(p.Path, p.spare())
	case p.old.Kind == plan.None:
		return renames.NoReplace(r.root, p.name(), p.Path)
	}
	return renames.Replace(r.root, p.name(), p.Path, p.spare())
}

// checkUnchanged spares most edits that are made during a run the way through the corner.
func (r *round) checkUnchanged(s *swap) error {
	info, err := r.root.Lstat(s.path)
	if err != nil {
		return r.ifTaken(s.path, err)
	}
	was := s.old.Mark
	was.Flag, was.ChangeTime = false, 0 // which the removal of another name moves
	now := fileState(info).Mark
	now.ChangeTime = 0
	isFilled := info.IsDir() && !r.isEmptyDir(s.path)
	if isFilled || info.Mode().Type() != kindModes[s.old.Kind] || s.old.Kind == plan.File && now != was {
		return raced{fmt.Errorf("%s: %w", r.local(s.path), errChanging)}
	}
	return r.folder.CheckReplaceable(s.path)
}

// markAfterRename returns the Mark of a file that has just got its name. It has the Flag if somebody may have written to it since.
func (r *round) markAfterRename(name string, staged plan.Mark, since time.Time) plan.Mark {
	staged.Flag = true
	info, err := r.root.Lstat(name)
	if err != nil {
		return staged
	}
	now := fileState(info).Mark
	if now.Size != staged.Size || now.ModTime != staged.ModTime {
		return staged
	}
	now.Flag = isInTick(now.ModTime, since)
	return now
}

func timeOf(m plan.Mark) time.Time { return time.Unix(0, m.ModTime) }
