package synced

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// No system can replace a file only if it is unchanged, and a program that has it open can write to it later still.
// So a file that is replaced or removed is only moved into the corner. If it changes there, it is brought back.

// A swap is the renames that put a new version at a path, take the old one away, or both.
type swap struct {
	slot   string // names its files in the corner
	path   string
	old    plan.State  // what was at path; its Mark is renewed when it is read in the corner
	agreed plan.Pair   // once it is done
	since  int64       // when it was begun, in seconds
	inside []placement // of a parcel, which are done with it
}

const spareSuffix = ".old"

// name is where the new version waits. The old one ends up there, or at spare.
func (s *swap) name() string  { return workDir + "/" + s.slot }
func (s *swap) spare() string { return s.name() + spareSuffix }

// isHalfDone reports whether the old version has left. If the new one has not come, that must not look like a removal by the user.
func (r *run) isHalfDone(s *swap) bool {
	_, err := r.root.Lstat(s.spare())
	return err == nil
}

// outcome says what a swap has made of an agreement, if its run was killed, and whether its new version has the name.
func (r *run) outcome(s *swap, before plan.Pair) (_ plan.Pair, isDone bool, _ error) {
	if made := s.agreed[plan.Local]; made.Kind == plan.Dir {
		if _, err := r.root.Lstat(s.name()); !errors.Is(err, fs.ErrNotExist) {
			return before, false, err
		}
		return s.agreed, true, nil
	} else if made.Kind != plan.None {
		waiting, err := r.read(s.name())
		switch {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, transfer.ErrChanged), err == nil && !haveSameContents(waiting, made):
			return unseen(s.agreed), true, nil
		case err != nil:
			return before, false, err
		}
	}
	if r.isHalfDone(s) || s.old.Kind == plan.Dir && r.isMissing(s.path) {
		return plan.Pair{}, false, nil
	}
	return before, false, nil
}

// unseen has a file read again that got its name in a run that was killed.
func unseen(agreed plan.Pair) plan.Pair {
	agreed[plan.Local].Mark.Flag = agreed[plan.Local].Kind == plan.File
	return agreed
}

// discard deletes a version in the corner that has been fetched.
func (r *run) discard(slot string) {
	if strings.HasSuffix(slot, parcelSuffix) {
		r.root.RemoveAll(workDir + "/" + slot)
	} else {
		r.root.Remove(workDir + "/" + slot)
	}
}

// isDue reports whether an old version in the corner can get no more writes. Where the system does not say, that is taken to be so
// after a week on Linux. Other systems never say that a file has no writer, so they keep it for only an hour.
func (s *swap) isDue(writers fileid.Writers) bool {
	keepFor := time.Hour
	if runtime.GOOS == "linux" {
		keepFor = 7 * 24 * time.Hour
	}
	return writers == fileid.NoWriters || writers == fileid.MaybeWriters && time.Since(time.Unix(s.since, 0)) >= keepFor
}

// sweep empties the corner of what is known to be no edit, and reports whether it has brought one back.
// The record must be saved, since the outcome of a swap cannot be learned afterwards.
func (r *run) sweep() (hasRescued bool) {
	var names []string
	dir, err := r.root.Open(workDir)
	if errors.Is(err, fs.ErrNotExist) { // Some ways to copy a folder drop what is empty.
		r.leaveOut(workDir, r.explain(workDir, r.root.Mkdir(workDir, 0o700)))
		return false
	}
	if err == nil {
		names, err = dir.Readdirnames(-1)
		dir.Close()
	}
	if err != nil {
		r.leaveOut(workDir, r.explain(workDir, err))
		return false
	}
	var rescued atomic.Bool
	stays := make([]bool, len(names))
	sweeping := transfer.NewWalk(r.walk.Context(), r.Observer)
	defer sweeping.Result()
	for i, name := range names {
		s := r.record.swaps[strings.TrimSuffix(name, spareSuffix)]
		if s == nil || s.old.Kind == plan.None { // Only a version that has been fetched can be there.
			r.discard(name)
			continue
		}
		stays[i] = true
		sweeping.Directory(func() error {
			isEdit, isGone := r.judge(workDir+"/"+name, s)
			if isEdit {
				err := r.rescue(workDir+"/"+name, s)
				r.leaveOut(s.path, err)
				isGone = err == nil
				rescued.CompareAndSwap(false, isGone)
			}
			stays[i] = !isGone
			return nil
		})
	}
	sweeping.Wait()
	kept := map[string]*swap{}
	for i, name := range names {
		if slot := strings.TrimSuffix(name, spareSuffix); stays[i] {
			kept[slot] = r.record.swaps[slot]
		}
	}
	r.record.isDirty = r.record.isDirty || len(kept) != len(r.record.swaps)
	r.record.swaps = kept
	return rescued.Load()
}

// judge deletes a file in the corner if it is one of the swap's two versions, and nobody can change it any more.
func (r *run) judge(name string, s *swap) (isEdit, isGone bool) {
	info, err := r.root.Lstat(name)
	if err != nil {
		return false, false
	}
	writers := fileid.NoWriters
	if info.Mode().IsRegular() {
		writers = r.writersOf(name) // first, so that no write can come after the reading
	}
	isDue := s.isDue(writers)
	if !isDue && fileState(info).Mark == s.old.Mark {
		return false, false
	}
	now, err := r.read(name)
	isOld := err == nil && haveSameContents(now, s.old)
	isNew := err == nil && haveSameContents(now, s.agreed[plan.Local])
	isFetched := isNew && now.Mark.ID == s.agreed[plan.Local].Mark.ID && writers != fileid.HasWriters // so it has never had a name
	switch {
	case !isOld && !isNew:
		return true, false
	case !isFetched && !isDue:
		r.record.renew(s, now.Mark)
		return false, false
	}
	r.reached("sweep")
	return false, r.root.Remove(name) == nil
}

func (r *run) writersOf(name string) fileid.Writers {
	f, err := r.root.Open(name)
	if err != nil {
		return fileid.MaybeWriters
	}
	defer f.Close()
	return fileid.WritersOf(f)
}

// rescue brings an edit back, as near to its place as the directories allow that are still there.
func (r *run) rescue(name string, s *swap) (err error) {
	dir := "."
	for part := range strings.SplitSeq(path.Dir(s.path), "/") {
		if info, err := r.root.Lstat(path.Join(dir, part)); err != nil || !info.IsDir() {
			break
		}
		dir = path.Join(dir, part)
	}
	near := path.Join(dir, path.Base(s.path))
	r.reached("rescue")
	if wasRemoved := s.agreed[plan.Local].Kind == plan.None; wasRemoved && near == s.path && r.moveIn(name, near) == nil {
		r.record.touch(near)
		return nil
	}
	isExcluded := r.Exclude.Match(s.path, false) || r.isExcluded(path.Dir(s.path))
	if isExcluded && !r.isExcluded(dir) || r.leftPrivate(s.path, near) != "" {
		return fmt.Errorf("an edit of %s is kept in %s, since under another name it could reach other readers: move it away", r.local(s.path), r.local(name))
	}
	change := changeOf(Conflict, plan.Local, s.path, s.old)
	if change.Kept, err = r.keepBeside(name, near); err != nil {
		return fmt.Errorf("an edit of %s is kept in %s: %w", r.local(s.path), r.local(name), err)
	}
	r.Report(change)
	return nil
}

// keepBeside moves a file to a free name that shows it to be another version of the one at name.
func (r *run) keepBeside(file, name string) (kept string, err error) {
	defer r.record.touch(name)
	kept, err = r.tryConflictNames(name, func(kept string) error { return r.moveIn(file, kept) })
	return kept, r.explain(name, err)
}

// tryConflictNames calls move until it is given a name that is free.
func (r *run) tryConflictNames(name string, move func(kept string) error) (kept string, err error) {
	const maxAttempts = 100
	for attempt := 1; ; attempt++ {
		kept = r.conflictName(name, attempt)
		if err = move(kept); !errors.Is(err, fs.ErrExist) || attempt == maxAttempts {
			return kept, err
		}
	}
}

// conflictName keeps the extension, so that the same program opens both versions.
func (r *run) conflictName(name string, attempt int) string {
	dir, base := path.Split(name)
	extension := path.Ext(base)
	if extension == base || len(extension) > 16 {
		extension = ""
	}
	status := r.client.Status()
	who := strings.Map(plainLetter, status.User+"-"+status.Device)
	ending := fmt.Sprintf(".conflict-%.64s-%s", who, time.Now().UTC().Format("20060102-150405"))
	if attempt > 1 {
		ending += fmt.Sprint("-", attempt)
	}
	stem := strings.TrimSuffix(base, extension)
	if room := min(client.MaxName, 255) - len(ending) - len(extension); len(stem) > room {
		stem = strings.ToValidUTF8(stem[:room], "")
	}
	return dir + stem + ending + extension
}

func plainLetter(c rune) rune {
	if 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' {
		return c
	}
	return '-'
}
