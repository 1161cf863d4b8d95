package synced

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// traces describe the local entries of the private directories, by path, as they were when it was last known that none had left.
// They are no part of the agreement, so they outlast it, and cover what is excluded. A Sum is zero unless the entry has been synced.
type traces map[string]plan.State

// maxUnscanned bounds how many entries of the excluded directories of one private directory are looked at in each run.
const maxUnscanned = 4096

func traceOf(info fs.FileInfo) plan.State {
	trace := fileState(info)
	switch info.Mode().Type() {
	case fs.ModeDir:
		trace.Kind = plan.Dir
	case fs.ModeSymlink:
		trace.Kind = plan.Symlink
	}
	return trace
}

// privateDirs returns the paths from the top of the private directories below it, but for those that lie in another.
func (r *run) privateDirs() (names []string) {
	for dir := range r.record.private {
		if name, isBelow := r.relative(dir); isBelow && !r.isInPrivate(path.Dir(name)) {
			names = append(names, name)
		}
	}
	return names
}

// isInPrivate reports whether an entry is one of the private directories below the top, or lies in one.
func (r *run) isInPrivate(name string) bool {
	r.record.mu.Lock()
	defer r.record.mu.Unlock()
	for ; name != "." && len(r.record.private) > 0; name = path.Dir(name) {
		if r.record.private[r.remote(name)] {
			return true
		}
	}
	return false
}

// A surveyor goes through the private directories of a scan.
type surveyor struct {
	*run
	found  traces // or nil; a directory that it has not read has the Flag
	digest digest
	budget int
}

// survey returns a digest of the private entries' identities, and puts their traces into found unless that is nil.
func (r *run) survey(local *scanned, found traces) digest {
	s := surveyor{run: r, found: found}
	r.onDisk(func() error {
		for _, name := range r.privateDirs() {
			s.budget = maxUnscanned
			if info, below := s.locate(local, name); info != nil {
				s.visit(name, info, below)
			}
		}
		return nil
	})
	return s.digest
}

// locate finds an entry in a scan, and reads the excluded directories on its way.
func (s *surveyor) locate(d *scanned, name string) (info fs.FileInfo, below *scanned) {
	dir := "."
	for part := range strings.SplitSeq(name, "/") {
		if d == nil {
			d = s.readUnscanned(dir)
		}
		i := slices.IndexFunc(d.infos, func(info fs.FileInfo) bool { return info.Name() == part })
		if i < 0 { // The disk may list it under another spelling.
			i = slices.IndexFunc(d.infos, func(info fs.FileInfo) bool { return spelling(info.Name()) == spelling(part) })
		}
		switch {
		case d.err != nil || d.isAlien:
			return unreadEntry{name: part}, nil
		case i < 0 || !d.infos[i].IsDir():
			return nil, nil
		}
		if _, isUnread := d.infos[i].(unreadEntry); isUnread {
			return d.infos[i], nil
		}
		info, d, dir = d.infos[i], d.below[i], path.Join(dir, part)
	}
	return info, d
}

func (s *surveyor) readUnscanned(name string) *scanned {
	d := new(scanned)
	d.infos, d.err = s.readDir(name)
	d.below = make([]*scanned, len(d.infos))
	return d
}

func (s *surveyor) visit(name string, info fs.FileInfo, below *scanned) {
	trace := traceOf(info)
	_, isUnread := info.(unreadEntry)
	if info.IsDir() && below == nil && !isUnread && s.budget > 0 && !isReserved(info.Name()) {
		below = s.readUnscanned(name)
		s.budget -= len(below.infos)
	}
	trace.Mark.Flag = info.IsDir() && (below == nil || below.err != nil || below.isAlien)
	s.digest.add(digestOf(name, "", plan.State{Kind: plan.Unknown, Mark: plan.Mark{ID: trace.Mark.ID}}))
	if s.found != nil {
		s.found[name] = trace
	}
	if info.IsDir() && !trace.Mark.Flag {
		for i, child := range below.infos {
			s.visit(name+"/"+child.Name(), child, below.below[i])
		}
	}
}

// renewTraces comes once no private entry is found to have left. It reports whether any has come, gone or been replaced.
func (r *run) renewTraces(local *scanned) bool {
	for _, dir := range r.retired {
		isInside := func(s *swap) bool { return strings.HasPrefix(r.remote(s.path), dir+"/") }
		if !slices.ContainsFunc(slices.Collect(maps.Values(r.record.swaps)), isInside) { // The corner may yet get an edit of one of its files.
			delete(r.record.private, dir)
		}
	}
	r.retired = nil
	found := traces{}
	surveyed := r.survey(local, found)
	for name, old := range r.record.traces {
		now, isFound := found[name]
		switch {
		case isFound && now.Mark.ID == 0: // It could not be looked at.
			old.Mark.Flag = now.Mark.Flag
			found[name] = old
		case isFound && now.Kind == old.Kind && isSameSave(now.Mark, old.Mark):
			now.Sum = old.Sum
			found[name] = now
		case !isFound && found.isUnreadAbove(name):
			old.Mark.Flag = old.Kind == plan.Dir
			found[name] = old
		}
	}
	hasChanged := surveyed != r.record.surveyed
	r.record.traces, r.record.surveyed = found, surveyed
	r.record.isDirty = r.record.isDirty || hasChanged
	return hasChanged
}

// isUnreadAbove reports whether the nearest directory above an entry that has a trace was not read.
func (t traces) isUnreadAbove(name string) bool {
	for name != "." {
		name = path.Dir(name)
		if dir, has := t[name]; has {
			return dir.Mark.Flag
		}
	}
	return false
}

// isSameSave ignores the time of change, which a rename moves.
func isSameSave(a, b plan.Mark) bool {
	return a.ID == b.ID && a.Size == b.Size && a.ModTime == b.ModTime
}

// traceAgreed adds to the traces what the agreement knows. It comes before any of that is forgotten.
func (r *run) traceAgreed() {
	r.record.load()
	var add func(name string, e *plan.Entry)
	add = func(name string, e *plan.Entry) {
		agreed := e.Agreed[plan.Local]
		if e.Sent != nil && e.Sent[plan.Local].Kind.IsLeaf() {
			agreed = e.Sent[plan.Local]
		}
		agreed.Mark.Flag = false
		switch trace, has := r.record.traces[name]; {
		case agreed.Kind == plan.None:
		case !has, agreed.Kind == plan.File && agreed.Mark.ID == trace.Mark.ID:
			r.record.traces[name] = agreed
		case agreed.Kind == plan.Symlink && trace.Kind == plan.Symlink:
			trace.Sum = agreed.Sum
			r.record.traces[name] = trace
		}
		for _, child := range e.Children {
			add(name+"/"+child.Name, child)
		}
	}
	for _, name := range r.privateDirs() {
		if e := r.record.find(name); e != nil {
			add(name, e)
		}
	}
}

// tracePlaced is for a directory or a symlink that has been fetched, since the agreement has the identity of neither.
func (r *run) tracePlaced(name string, kind plan.Kind) {
	if kind != plan.Dir && kind != plan.Symlink || !r.isInPrivate(name) {
		return
	}
	if info, err := r.root.Lstat(name); err == nil {
		r.record.mu.Lock()
		defer r.record.mu.Unlock()
		r.record.traces[name] = traceOf(info)
	}
}

func (r *run) isMissing(name string) bool {
	_, err := r.root.Lstat(name)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// wasBornBy reports whether the entry at a path was there when one with its inode got a Mark. It is then that entry,
// and no later one that has been given the number. isKnown is false on a disk that does not say.
func (r *run) wasBornBy(name string, m plan.Mark) (was, isKnown bool) {
	birth := fileid.BirthOf(r.local(name))
	isKnown = birth != 0 && m.ChangeTime != 0
	return isKnown && birth <= m.ChangeTime, isKnown
}
