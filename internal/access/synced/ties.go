package synced

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// Any one sign ties an entry that is about to be saved to one that has left a private directory: its identity, its name, or its contents.

// A sign is one thing that two entries may have in common. The others of its fields are zero.
type sign struct {
	id            uint64
	name          string
	size, modTime int64
	sum           [32]byte
}

// suspects are the paths of the private entries that have each sign, by the innermost private directory that holds them.
type suspects map[sign]map[string][]string

func (t *tier) add(s sign, name string) {
	dir := name
	for dir != "." && !t.record.private[t.remote(dir)] {
		dir = path.Dir(dir)
	}
	if t.suspects[s] == nil {
		t.suspects[s] = map[string][]string{}
	}
	t.suspects[s][dir] = append(t.suspects[s][dir], name)
}

// find returns an entry with a sign that would leave its directory by going to a path, and that passes a test.
func (t *tier) find(s sign, to string, ties func(from string) bool) string {
	for dir, names := range t.suspects[s] {
		if t.leftPrivate(dir, to) == "" {
			continue
		}
		if i := slices.IndexFunc(names, ties); i >= 0 {
			return names[i]
		}
	}
	return ""
}

// isArrival reports whether a step is for a local entry that the saved side is to get, now or later.
func isArrival(s *plan.Step) bool {
	isMade := (s.Op == plan.Copy || s.Op == plan.Mkdir || s.Op == plan.Blocked || s.Op == plan.Wait) && s.To == plan.Saved
	return isMade || s.Op == plan.Compare || s.Op == plan.MoveAside
}

// checkNoneLeavesPrivate fails if a private directory, or an entry of one, has turned up elsewhere.
func (r *run) checkNoneLeavesPrivate(steps []plan.Step) error {
	dirs := r.privateDirs()
	if len(dirs) == 0 || !slices.ContainsFunc(steps, func(s plan.Step) bool { return isArrival(&s) }) {
		return nil
	}
	t := tier{run: r, suspects: suspects{}, fates: map[string]fate{}}
	for name, trace := range r.record.traces {
		t.suspect(name, trace)
	}
	for _, name := range dirs {
		if e := r.record.find(name); e != nil {
			t.suspectSaved(name, e)
		}
	}
	for i := range steps {
		s := &steps[i]
		if !isArrival(s) {
			continue
		}
		if from := t.originOf(s); from != "" {
			return fmt.Errorf("%s seems to have come from %s, and %s is private, so nothing was changed: "+
				"move it back or out of the folder, and sync; after that, a copy may be put there for others to read",
				r.local(s.Path), r.local(from), r.leftPrivate(from, s.Path))
		}
		r.Observer.Advanced(0)
	}
	return nil
}

// A fate is what has become of a private entry.
type fate uint8

const (
	stays fate = iota + 1
	replaced
	missing
)

// A tier looks for the private entry that a new one is tied to.
type tier struct {
	*run
	suspects suspects
	fates    map[string]fate
}

func (t *tier) suspect(name string, trace plan.State) {
	if trace.Mark.ID != 0 {
		t.add(sign{id: trace.Mark.ID}, name)
	}
	fate := t.fateOf(name)
	if fate == missing {
		t.add(sign{name: path.Base(name)}, name)
	}
	switch {
	case fate == stays || trace.Sum == [32]byte{}:
	case trace.Kind == plan.Symlink:
		t.add(sign{sum: trace.Sum}, name)
	case trace.Mark.Size > 0:
		t.add(sign{size: trace.Mark.Size}, name)
		t.add(sign{size: trace.Mark.Size, sum: trace.Sum}, name)
	}
}

// suspectSaved is for when no record ties the two sides. A local entry then shares only its looks with its saved version.
func (t *tier) suspectSaved(name string, e *plan.Entry) {
	_, isTraced := t.record.traces[name]
	if saved := e.Now[plan.Saved]; !isTraced && e.Agreed[plan.Local].Kind == plan.None && saved.Kind == plan.File {
		modTime := t.saved.info(e).ModTime
		t.add(sign{name: e.Name, size: saved.Mark.Size, modTime: modTime.Unix()}, name)
		if modTime.UnixNano() != 0 && saved.Mark.Size > 0 && e.Now[plan.Local].Kind == plan.None {
			t.add(sign{size: saved.Mark.Size, modTime: modTime.UnixNano()}, name)
		}
	} else if !isTraced && saved.Kind == plan.Symlink && e.Now[plan.Local].Kind == plan.None {
		t.add(sign{name: e.Name, sum: saved.Sum}, name)
	}
	for _, child := range e.Children {
		t.suspectSaved(name+"/"+child.Name, child)
	}
}

func (t *tier) fateOf(name string) fate {
	if t.fates[name] == 0 {
		t.fates[name] = t.findFate(name)
	}
	return t.fates[name]
}

// findFate goes by the scan where it can, since the plan does.
func (t *tier) findFate(name string) fate {
	trace := t.record.traces[name]
	now, isScanned := t.scannedAt(name)
	if !isScanned || now.Kind == plan.Dir || now.Kind == plan.Symlink {
		info, err := t.lstatOwn(name)
		if errors.Is(err, fs.ErrNotExist) {
			return missing
		} else if err != nil {
			return replaced
		}
		now = traceOf(info)
	}
	switch {
	case now.Kind == plan.None:
		return missing
	case now.Kind != trace.Kind || trace.Mark.ID != 0 && now.Mark.ID != trace.Mark.ID:
		return replaced
	}
	return stays
}

// scannedAt returns what the scan has found at a path, unless it has not looked there.
func (r *run) scannedAt(name string) (_ plan.State, isScanned bool) {
	for at := name; at != "."; at = path.Dir(at) {
		if e := r.record.find(at); e != nil && (e.Now[plan.Local].Kind == plan.Unknown || e.Now[plan.Local].Kind == plan.Excluded) {
			return plan.State{}, false
		}
	}
	if e := r.record.find(name); e != nil {
		return e.Now[plan.Local], true
	}
	return plan.State{}, true
}

// lstatOwn looks into no other disk, which may have hung.
func (r *run) lstatOwn(name string) (fs.FileInfo, error) {
	for at := name; at != "."; at = path.Dir(at) {
		if r.folder.IsMountPoint(at) {
			return nil, errOtherDisk
		}
	}
	return r.root.Lstat(name)
}

// originOf returns the path of a private entry that a step would show to others, or "".
func (t *tier) originOf(s *plan.Step) string {
	now, agreed := s.Entry.Now[plan.Local], s.Entry.Agreed[plan.Local]
	if now.Kind != plan.File {
		if info, err := t.root.Lstat(s.Path); err == nil {
			now.Mark = traceOf(info).Mark
		}
	}
	isOldEntry := now.Kind == agreed.Kind && (now.Kind == plan.Dir || now.Kind == plan.File && now.Mark.ID == agreed.Mark.ID)
	if haveSameContents(now, agreed) && now.Kind.IsLeaf() { // Others have that already.
		return ""
	}
	tests := []struct {
		applies bool
		sign    sign
		ties    func(from string) bool
	}{
		{!isOldEntry, sign{id: now.Mark.ID}, func(from string) bool { return t.isSameEntry(from, s.Path, now) }},
		{agreed.Kind == plan.None && s.Entry.Now[plan.Saved].Kind == plan.None, sign{name: s.Entry.Name}, always},
		{now.Kind == plan.Symlink, sign{sum: now.Sum}, always},
		{now.Kind == plan.Symlink, sign{name: s.Entry.Name, sum: now.Sum}, always},
		{now.Kind == plan.File, sign{name: s.Entry.Name, size: now.Mark.Size, modTime: timeOf(now.Mark).Unix()}, always},
		{now.Kind == plan.File && now.Mark.ModTime != 0, sign{size: now.Mark.Size, modTime: now.Mark.ModTime}, func(from string) bool {
			_, isSame, err := t.matches(t.walk.Context(), s.Path, t.record.find(from))
			return isSame || err != nil
		}},
	}
	from := ""
	for _, test := range tests {
		if from == "" && test.applies {
			from = t.find(test.sign, s.Path, test.ties)
		}
	}
	if from == "" && now.Kind == plan.File {
		from = t.findByContents(s.Path, now)
	}
	if from != "" && t.isSaved(s) {
		return ""
	}
	return from
}

// findByContents reads a file only if a private one has had its size.
func (t *tier) findByContents(name string, now plan.State) string {
	alike := t.find(sign{size: now.Mark.Size}, name, always)
	if alike == "" {
		return ""
	}
	if now.Sum == [32]byte{} {
		read, err := t.readFile(name, discard)
		if errors.Is(err, transfer.ErrChanged) { // It may hold still when it is sent.
			return alike
		} else if err != nil {
			return ""
		}
		now.Sum = read.Sum
	}
	return t.find(sign{size: now.Mark.Size, sum: now.Sum}, name, always)
}

func always(string) bool { return true }

// isSaved reports whether the readers of a path have its local entry already, though no agreement says so.
func (t *tier) isSaved(s *plan.Step) bool {
	now := s.Entry.Now
	if s.Op != plan.Compare || now[plan.Local].Kind != plan.File || now[plan.Saved].Kind != plan.File {
		return s.Op == plan.Compare && now[plan.Local].Kind == plan.Symlink && haveSameContents(now[plan.Local], now[plan.Saved])
	}
	_, isSame, err := t.matches(t.walk.Context(), s.Path, s.Entry)
	return isSame && err == nil
}

// isSameEntry is asked of an entry that has the inode of a private one.
func (t *tier) isSameEntry(from, to string, now plan.State) bool {
	trace := t.record.traces[from]
	if trace.Kind != now.Kind {
		return false
	}
	if was, isKnown := t.wasBornBy(to, trace.Mark); isKnown {
		return was
	}
	fate := t.fateOf(from)
	return fate == missing || fate == replaced && now.Kind == plan.Dir || isSameSave(trace.Mark, now.Mark)
}
