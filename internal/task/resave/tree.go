package resave

import (
	"cmp"
	"context"
	"path"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/plain"
)

// A tree is what the device had: the entries from before the split, which are read when they are
// first needed, with cut-off changes played on them. It also knows how it was when it was last saved again.
//
// Colleagues' cut-off changes are unknown, so a change may not fit. It then shows what they must have done, and the tree follows.
type tree struct {
	ctx     context.Context
	past    *ancestry
	err     error // the first from reading the past
	root    *node
	linked  map[uint64]*node // the files from before the split that have several names, by ID
	touched []*node
	notes   *timeline // nil unless it is played in order to choose
}

// A node is a file, a symlink or a directory.
type node struct {
	// whole would make it anew. Its action is SetAttr while nothing is known of it.
	whole      plain.Change
	id         format.Stamp // on the history that was cut off
	names      int
	write      *CutOff // that gave it its contents, if any did
	firstWrite *CutOff
	last       *CutOff

	// base is its version from before the split, which from has at origin.
	base      *plain.Entry
	from      *pastTree
	origin    string
	isForeign bool // it was there before the device's changes, but is not known from before the split

	slots map[string]*slot // of a directory

	// The rest is about the time since it was last saved again.
	hadLinks    bool // it then had several names
	isTouched   bool // it, or something below it
	isRewritten bool
	fields      format.Fields
	isDoubted   bool    // the version of that time must be kept: somebody may have given it another name, or the device may not have seen it
	spares      []spare // of a directory
}

// A slot is a name in a directory.
type slot struct {
	now, was *node
	by       *CutOff // the last change to the name
	isOld    bool    // it was in use before the device's changes
	version  uint64  // that it had then. Each name of a file has its own.
}

// A spare is a version that the device wrote, and that has lost its name but may have had another.
type spare struct {
	name  string
	whole plain.Change
	write *CutOff
	// of is set if the file is sure to have another name. If it gets the version there, no spare is needed.
	of *node
	// isBrief is set if the device made the file and removed it. It is then saved only for the history's sake.
	isBrief bool
}

func (n *node) isDir() bool     { return n.slots != nil }
func (n *node) isUnknown() bool { return n.whole.Bare.Action == format.SetAttr }
func (n *node) isEmpty() bool   { return n.whole.Bare.Action == format.WriteFile && n.whole.Size() == 0 }

func (n *node) becomeDir() {
	if n.slots = map[string]*slot{}; n.whole.Bare.Fields&format.FieldMode == 0 {
		n.whole.Bare.Attr.Mode = 0o755
	}
	n.whole.Op, n.whole.Bare.Action = "mkdir", format.MakeDir
}

func newTree(ctx context.Context, past *ancestry) *tree {
	return &tree{ctx: ctx, past: past, root: &node{origin: "/", slots: map[string]*slot{}}, linked: map[uint64]*node{}}
}

// slot returns a name of a directory. x is the change that is about to use it.
func (t *tree) slot(dir *node, name string, x *CutOff) *slot {
	if s := dir.slots[name]; s != nil {
		return s
	}
	s := new(slot)
	dir.slots[name] = s
	if dir.origin == "" || t.err != nil {
		return s
	}
	origin := path.Join(dir.origin, name)
	base, from, isCertain, err := t.past.before(t.ctx, origin, dir.base, x)
	if t.err = err; base == nil {
		return s
	}
	n := t.linked[base.ID]
	if n == nil {
		n = &node{whole: plain.Recreate(origin, *base), id: format.Stamp(base.ID), names: 1, base: base, from: from, origin: origin, isDoubted: !isCertain}
	}
	if base.IsDir() {
		n.slots = map[string]*slot{}
	} else if base.IsLinked() && t.linked[base.ID] == nil {
		n.names, t.linked[base.ID] = base.Links, n
	}
	s.now, s.was, s.isOld, s.version = n, n, true, base.Version
	n.hadLinks = n.hadLinks || base.IsLinked()
	return s
}

func (t *tree) touch(n *node, x *CutOff) {
	if n.last = x; !n.isTouched {
		n.isTouched = true
		t.touched = append(t.touched, n)
	}
}

// A place is a name that a change uses.
type place struct {
	*slot
	dir        *node
	name, path string
}

// reach returns the place at a path, and takes each name on the way for a directory's.
func (t *tree) reach(name string, x *CutOff) place {
	at := place{slot: &slot{now: t.root}, path: "/"}
	for part := range strings.SplitSeq(name[1:], "/") {
		if n := at.now; n != nil && !n.isDir() && !n.isUnknown() {
			t.unlink(at, x, evicted)
		}
		dir := t.existing(at, x)
		if !dir.isDir() {
			dir.becomeDir()
		}
		at = place{t.slot(dir, part, x), dir, part, path.Join(at.path, part)}
	}
	return at
}

// existing returns what is at a place where a change has found something.
func (t *tree) existing(at place, x *CutOff) *node {
	if at.now == nil {
		at.now = &node{whole: plain.SetAttr(at.path, plain.Attr{}), names: 1, isForeign: true, isDoubted: true}
		if at.by == nil {
			at.was, at.isOld = at.now, true
		}
	}
	t.touch(at.now, x)
	return at.now
}

// play makes a change.
func (t *tree) play(x *CutOff) {
	if x.Path == x.To || x.Path == "/" || x.To == "/" {
		return
	}
	at := t.reach(x.Path, x)
	switch action := x.change.Bare.Action; {
	case action <= format.WriteSymlink:
		t.write(at, x)
	case action.Creates():
		t.mkdir(at, x)
	case action == format.SetAttr:
		t.existing(at, x).setAttr(x)
	case action.HasTo():
		t.move(at, x)
	default:
		n := t.existing(at, x)
		isOtherKind := action == format.RemoveFile && n.isDir() || action == format.RemoveDir && !n.isDir()
		if isOtherKind || action != format.RemoveTree && n.holdsAny() {
			t.unlink(at, x, evicted)
		} else {
			t.unlink(at, x, removed)
		}
	}
}

// holdsAny reports whether a directory is known to have an entry.
func (n *node) holdsAny() bool {
	for _, s := range n.slots {
		if s.now != nil {
			return true
		}
	}
	return false
}

func (t *tree) mkdir(at place, x *CutOff) {
	if n := at.now; n != nil && x.change.Bare.Action == format.EnsureDir && x.change.Bare.If == format.Always && (n.isDir() || n.isUnknown()) {
		x.isIdle = true
		return
	}
	t.unlink(at, x, evicted)
	n := &node{whole: x.change, id: x.stamp, slots: map[string]*slot{}}
	n.whole.Bare.Action = format.MakeDir
	t.link(at, n, x)
}

func (t *tree) write(at place, x *CutOff) {
	h, n := &x.change, at.now
	switch {
	case n == nil:
	case h.Bare.If == format.IfAbsent || n.isDir():
		t.unlink(at, x, evicted)
	case !n.isUnknown() && n.whole.Bare.Action != h.Bare.Action:
		t.unlink(at, x, replaced)
	case x.isPurged && !n.isEmpty() && !n.isUnknown():
		return
	}
	if n = at.now; n == nil {
		n = &node{whole: *h, id: x.stamp, isForeign: t.past.chosen.expired && h.Bare.If != format.IfAbsent && at.by == nil}
		t.link(at, n, x)
	} else {
		t.touch(n, x)
		if t.mayOutlive(n, x) {
			t.keep(at, nil)
		}
		t.notes.endVersion(n, x)
		n.rewrite(x)
	}
	n.write, n.firstWrite, n.isRewritten = x, cmp.Or(n.firstWrite, x), true
	t.notes.beginVersion(x)
}

// rewrite gives a file the contents of a change.
func (n *node) rewrite(x *CutOff) {
	h, to := &x.change, &n.whole
	// A mount's write brings the mode and owners that the file had, though it sets none.
	if was := h.Bare.Attr; n.isUnknown() && to.Bare.Fields == 0 || was.Mode != plain.DefaultFileMode && h.Bare.Action == format.WriteFile {
		to.Bare.Attr.Mode, to.Bare.Attr.UID, to.Bare.Attr.GID = was.Mode, was.UID, was.GID
	}
	to.Op, to.Bare.Action, to.Ref, to.Block, to.Target = h.Op, h.Bare.Action, h.Ref, h.Block, h.Target
	n.setAttr(x)
}

func (n *node) setAttr(x *CutOff) {
	from, to, fields := &x.change.Bare.Attr, &n.whole.Bare.Attr, x.change.Bare.Fields
	if fields&format.FieldMode != 0 {
		to.Mode = from.Mode
	}
	if fields&format.FieldUID != 0 {
		to.UID = from.UID
	}
	if fields&format.FieldGID != 0 {
		to.GID = from.GID
	}
	if fields&format.FieldMtime != 0 {
		to.Mtime = from.Mtime
	}
	if fields&format.FieldAtime != 0 {
		to.Atime = from.Atime
	}
	if fields&format.FieldXattrs != 0 {
		n.whole.Xattrs = x.change.Xattrs
	}
	n.whole.Bare.Fields |= fields
	n.fields |= fields
}

// mayOutlive reports whether a file's version may have stayed under another name when x wrote over this one.
func (t *tree) mayOutlive(n *node, x *CutOff) bool {
	h := &x.change.Bare
	switch {
	case h.If == format.IfID && h.Stamp == n.id, h.If == format.IfVersion && uint64(h.Stamp) == n.lostVersion():
		return n.names > 1 && t.past.followsOthers(x) // it is the same file, but a colleague may have parted its names
	case n.write != nil && n.write.Path != x.Path && n.names > 1:
		return t.past.followsOthers(x) || x.gaps > 0
	}
	return t.past.mayHaveChangedNames(n.write, x)
}

// lostVersion returns the last that a write gave the file on the history that was cut off, or 0.
func (n *node) lostVersion() uint64 {
	if n.write != nil {
		return uint64(n.write.stamp)
	}
	if n.base != nil {
		return n.base.Version
	}
	return 0
}

// keep sees to it that the version at a place stays in the tree. of is as in a spare.
func (t *tree) keep(at place, of *node) {
	switch n := at.now; {
	case !n.isRewritten:
		n.isDoubted = n.isDoubted || of == nil
	case !n.isEmpty() || of != nil:
		at.dir.spares = append(at.dir.spares, spare{name: at.name, whole: n.whole, write: n.write, of: of})
		t.notes.spare(n)
	}
}

// move plays a rename or a link.
func (t *tree) move(from place, x *CutOff) {
	action := x.change.Bare.Action
	if action == format.HardLink && from.now != nil && from.now.isDir() {
		t.unlink(from, x, evicted)
	}
	n := t.existing(from, x)
	to := t.reach(x.To, x)
	switch target := to.now; {
	case target == nil:
	case target == n && action == format.Rename && !t.past.followsOthers(x) && x.gaps == 0:
		return // POSIX keeps both names
	case action != format.Rename || target.isDir() != n.isDir() && !n.isUnknown() || target.holdsAny():
		t.unlink(to, x, evicted)
	default:
		t.unlink(to, x, replaced)
	}
	t.link(to, n, x)
	if action != format.HardLink {
		t.notes.vacate(from, x)
		from.now, from.by = nil, x
		n.names--
	}
}

func (t *tree) link(at place, n *node, x *CutOff) {
	t.touch(n, x)
	t.notes.fill(t, at, n, x)
	at.now, at.by = n, x
	n.names++
}

// An ending says how an entry has lost a name.
type ending int

const (
	removed  ending = iota
	replaced        // by the device, which does not show that it was still there
	evicted         // it cannot have been there, so somebody else had taken it away
)

// unlink takes a name from what has it, if anything does.
func (t *tree) unlink(at place, x *CutOff, how ending) {
	n := at.now
	if n == nil {
		return
	}
	t.touch(n, x)
	if how == removed {
		t.notes.vacate(at, x)
	}
	isOld := n.base != nil || n.isForeign
	switch mayBeLinked := isOld && (t.past.followsOthers(x) || x.gaps > 0 || t.past.chosen.expired); {
	case n.isDir():
		for name, s := range n.slots {
			t.unlink(place{s, n, name, path.Join(at.path, name)}, x, how)
		}
		at.dir.spares, n.spares = append(at.dir.spares, n.spares...), nil
		n.isDoubted = n.isDoubted || how == evicted || mayBeLinked
	case how == evicted || mayBeLinked, how == replaced && t.past.mayHaveChangedNames(n.firstWrite, x):
		t.keep(at, nil)
	case n.names > 1:
		t.keep(at, n)
	case n.isRewritten && !n.isEmpty() && t.past.mayHaveChangedNames(n.firstWrite, x):
		at.dir.spares = append(at.dir.spares, spare{name: at.name, whole: n.whole, write: n.write, isBrief: true})
	}
	at.now, at.by = nil, x
	if n.names--; n.names <= 0 {
		t.notes.endVersion(n, x)
	}
}

// settle takes in that the tree has been saved again as it is.
func (t *tree) settle() {
	for _, n := range t.touched {
		for _, s := range n.slots {
			if s.was != s.now {
				s.was, s.version = s.now, 0
			}
		}
		n.hadLinks = n.names > 1
		if n.isTouched, n.spares = false, nil; n.write == nil || !n.write.isWithheld() {
			n.isDoubted = n.isDoubted && !n.isRewritten
			n.isRewritten, n.fields = false, 0
		}
	}
	t.touched = nil
}

// eachTouched visits what has a name in the touched directories at and below one.
func (n *node) eachTouched(dir string, visit func(path string, n *node)) {
	for name, s := range n.slots {
		if s.now != nil && s.now.isTouched {
			visit(path.Join(dir, name), s.now)
			s.now.eachTouched(path.Join(dir, name), visit)
		}
	}
}

func isWithin(name, dir string) bool {
	return name == dir || dir == "/" || strings.HasPrefix(name, dir+"/")
}

// upwards yields a path and those above it, but for the root.
func upwards(name string) func(yield func(string) bool) {
	return func(yield func(string) bool) {
		for name != "/" && yield(name) {
			name = path.Dir(name)
		}
	}
}
