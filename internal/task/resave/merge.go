package resave

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
	"forkguard.dev/forkguard/internal/task/quota"
)

// A merge plans the ops that bring the present to a tree's state. It goes by paths: one that still has what the device
// last had there gets what it has now. Any other has a colleague's work, which stays as if it had been saved later.
//
// It first finds the device's entries in the present (claim.go), then puts each in its place from the root down, and last clears away the rest.
type merge struct {
	present
	*run
	keys     map[changeKey]bool // those of the strand
	tree     *tree
	policy   *state.Policy
	batch    map[int]bool // the numbers of its updates
	outcomes map[*CutOff]*Outcome
	last     *CutOff  // of the batch
	brief    []string // the paths of the spares that are to go again

	bound   map[*node][]*spot // where each is as it was last saved
	wanted  map[*node]bool    // it has a name in a touched directory
	placed  map[*node]*spot
	updated map[*node]bool
}

func (s *strand) merge(ctx context.Context, t *tree, batch []*update) *merge {
	changes := batch[len(batch)-1].changes
	m := &merge{
		run: s.run, keys: s.keys, tree: t, batch: map[int]bool{}, outcomes: map[*CutOff]*Outcome{}, last: changes[len(changes)-1],
		bound: map[*node][]*spot{}, wanted: map[*node]bool{}, placed: map[*node]*spot{}, updated: map[*node]bool{},
	}
	m.present = present{
		ctx: ctx, view: s.Fresh(), progress: s.Progress, root: &spot{saved: "/"}, cause: m.last,
		altered: map[uint64]bool{}, unlinked: map[uint64]int{},
	}
	for _, u := range batch {
		m.batch[u.changes[0].update] = true
	}
	if m.policy, m.err = s.FreshPolicy(ctx); m.err != nil {
		return m
	}
	t.root.eachTouched("/", func(_ string, n *node) { m.wanted[n] = true })
	m.claimTouched(t.root, m.root)
	for _, n := range t.touched { // A write reaches a file's other names even if its own is gone.
		if spots := m.bound[n]; len(spots) > 0 && !m.wanted[n] && n.names > 0 && spots[0].Links > len(spots) && !n.isDir() {
			m.update(n, spots[0])
		}
	}
	m.putEntries(t.root, m.root, nil)
	m.sweep(m.root)
	m.fail(t.err)
	return m
}

// about makes the first of some changes that is in the batch the cause of what follows.
func (m *merge) about(changes ...*CutOff) {
	for _, x := range changes {
		if x != nil && m.batch[x.update] {
			m.cause = x
			return
		}
	}
}

// remark tells the user what is not as the device had it. kept is where another version is, if any.
func (m *merge) remark(kept, text string, args ...any) *Outcome {
	out := cmp.Or(m.outcomes[m.cause], new(Outcome))
	m.outcomes[m.cause] = out
	out.Kept = cmp.Or(out.Kept, kept)
	out.Remarks = append(out.Remarks, fmt.Sprintf(text, args...))
	return out
}

// putEntries merges a directory's entries into s. Only those that have changed are due, unless a change has moved it here and s is not what it moved.
func (m *merge) putEntries(dir *node, s *spot, mover *CutOff) {
	s.holds = dir
	for _, name := range slices.Sorted(maps.Keys(dir.slots)) {
		slot := dir.slots[name]
		n, isNew := slot.now, mover != nil || slot.was != slot.now
		switch m.about(slot.by, mover, dir.last); {
		case m.err != nil:
			return
		case n == nil:
			if theirs := s.children[name]; slot.was != nil && mover == nil && theirs != nil && theirs.owner == nil {
				m.remark(theirs.path(), "%s stays, since it may be somebody else's newer work", theirs.path())
			}
		case !isNew && !n.isTouched:
		case !m.mayPut(s.pathOf(name), slot.by, n.write):
		case n.isDir():
			m.putDir(s, name, n, isNew)
		default:
			m.putFile(s, name, n, isNew)
		}
	}
	for _, spare := range dir.spares {
		m.putSpare(s, spare)
	}
}

// mayPut fails unless the entries of some changes may be at a path.
func (m *merge) mayPut(name string, changes ...*CutOff) bool {
	for _, x := range changes {
		if x != nil && !x.isInsideNeeds(name) {
			m.about(x)
			m.fail(fault.ErrExposed)
		}
	}
	return m.err == nil
}

func (m *merge) putDir(parent *spot, name string, n *node, isNew bool) {
	x, there := m.cause, m.child(parent, name)
	if there != nil && there.owner == n {
		m.placed[n] = there
		m.updateDir(n, there)
		m.putEntries(n, there, nil)
		return
	}
	if there != nil && (!there.IsDir() || isNew && there.owner != nil && m.isMobile(there)) {
		name, there = m.makeRoom(parent, name, x), nil
	}
	var source *spot
	if len(m.bound[n]) > 0 {
		source = m.bound[n][0]
	}
	if there == nil && source != nil && source.holds == nil && m.isMobile(source) && m.mayMove(source, parent) {
		m.move(source, parent, name, resavedTime(x.When))
		m.placed[n] = source
		m.updateDir(n, source)
		m.putEntries(n, source, nil)
		return
	}
	if there == nil {
		h := changedAt(n.whole, resavedTime(x.When))
		h.MinZoneDepth = x.change.ZoneDepth
		there = parent.adopt(name, &spot{Entry: plain.Entry{Mode: fs.ModeDir}, unmade: &h})
	} else if isNew {
		m.close(n, there)
	}
	m.placed[n] = there
	if !isNew { // somebody has removed it since, and only new work brings it back
		m.putEntries(n, there, nil)
		return
	}
	m.ensure(there)
	m.claimAll(there)
	m.claimAll(source)
	m.loadAll(n)
	m.putEntries(n, there, x)
}

// updateDir sets the attributes of a directory, unless a colleague has.
func (m *merge) updateDir(n *node, s *spot) {
	if m.about(n.last); n.fields == 0 {
		return
	}
	if n.base == nil && !n.isForeign || m.isUnchanged(s, s.slot) {
		m.alter(s, op{Change: n.attrChange()})
	} else {
		m.remark(s.path(), "%s keeps its attributes, since they may be somebody else's", s.path())
	}
}

func (n *node) attrChange() plain.Change {
	h := plain.SetAttr("", plain.Attr{})
	h.Bare.Fields, h.Bare.Attr = n.fields&^format.FieldCtime, n.whole.Bare.Attr
	if n.fields&format.FieldXattrs != 0 {
		h.Xattrs = n.whole.Xattrs
	}
	return h
}

// close takes from a directory the permissions that the device's had not, if it is newer than the
// chosen head. A colleague who recovered first may have made it only to hold a file.
func (m *merge) close(n *node, s *spot) {
	closed := s.Mode &^ (fs.ModePerm &^ plain.FileMode(n.whole.Bare.Attr.Mode))
	if n.whole.Bare.Fields&format.FieldMode == 0 || closed == s.Mode || s.saved == "" {
		return
	}
	was, err := m.past.chosen.entry(m.ctx, s.saved)
	if m.fail(err); was == nil || was.ID != s.ID {
		m.alter(s, op{Change: plain.SetAttr("", plain.Attr{Mode: &closed})})
	}
}

func (m *merge) putFile(dir *spot, name string, n *node, isNew bool) {
	x, there := m.cause, m.child(dir, name)
	if !isNew {
		m.about(n.last)
		x = m.cause
	}
	if why := m.whyMissing(n); why != "" {
		if m.remark("", "%s is left as it is, since %s", dir.pathOf(name), why); there != nil {
			there.stays = true
		}
		return
	}
	switch {
	case there != nil && there.owner == n:
		there.stays, m.placed[n] = true, there
		m.update(n, there)
		return
	case !isNew && !n.isRewritten:
		if n.fields != 0 && there != nil {
			m.remark(there.path(), "%s keeps its attributes, since it may be somebody else's newer work", there.path())
		}
		return
	case there != nil && there.owner == nil && m.isAlike(there, n):
		if n.write != nil && n.write.standIn != nil {
			m.remark(there.path(), "the contents of %s are gone, and the file that has been saved there since takes their place", there.path())
		}
		return
	}
	if n.write != nil && n.write.When.After(x.When) {
		x = n.write
	}
	isInherited := there != nil && there.owner == nil && there.Mode.IsRegular() && n.base == nil && m.isOlder(there, x)
	name = m.makeRoom(dir, name, x)
	source := m.placed[n]
	if source == nil && len(m.bound[n]) > 0 {
		source = m.bound[n][0]
	}
	switch {
	case source == nil || !m.mayMove(source, dir):
		o := m.contents(n, dir.pathOf(name), x)
		if isInherited && o.Bare.Action == format.WriteFile && n.write.change.Bare.If != format.IfAbsent {
			o.Change = o.Rewriting(&there.Entry)
		}
		m.placed[n], m.updated[n] = m.create(dir, name, o), false
	case m.placed[n] == nil && (source.slot.now != n || n.names == 1):
		m.move(source, dir, name, resavedTime(x.When))
		source.stays, m.placed[n] = true, source
		m.update(n, source)
	default:
		if m.placed[n] == nil {
			m.update(n, source)
		}
		m.placed[n] = m.link(source, dir, name, resavedTime(x.When))
	}
}

// whyMissing says why a file cannot be saved again, or returns "".
func (m *merge) whyMissing(n *node) string {
	switch {
	case n.isUnknown() && len(m.bound[n]) == 0:
		return "your change was to a file that this history lacks"
	case n.write != nil && n.write.isPurged, n.write == nil && len(m.bound[n]) == 0 && m.policy.IsPurged(n.whole.Ref.Root):
		return "your version has been purged"
	case n.write != nil && n.write.isWithheld():
		return "a version that you later replaced cannot be saved"
	}
	return ""
}

// contents returns an op that writes a whole file, as of x.
func (m *merge) contents(n *node, to string, x *CutOff) op {
	o := op{Change: changedAt(n.whole, resavedTime(x.When))}
	o.MinZoneDepth = x.change.ZoneDepth
	switch w := n.write; {
	case n.isUnknown():
		source := m.bound[n][0]
		o.Change = changedAt(plain.Recreate(to, source.Entry), resavedTime(x.When))
		m.fail(task.CheckExposureUnder(m.ctx, m, m.policy, source.saved, to))
	case w == nil:
		then, err := n.from.policy(m.ctx)
		if m.fail(err); err == nil {
			m.fail(task.CheckExposureUnder(m.ctx, m, then, n.origin, to))
			m.fail(task.CheckExposureUnder(m.ctx, m, m.policy, n.origin, to))
		}
	case w.standIn != nil:
		o.Ref, o.Block = w.standIn.Ref, nil
		m.fail(task.CheckExposureUnder(m.ctx, m, m.policy, w.standIn.path, to))
	default:
		o.MinZoneDepth = max(o.MinZoneDepth, w.change.ZoneDepth)
		if o.Ref.Levels > 0 {
			o.upload = w
		}
	}
	return o
}

// update gives a file of the device's its contents and attributes, where it is.
func (m *merge) update(n *node, s *spot) {
	if m.updated[n] || n.write != nil && n.write.isWithheld() || !m.mayPut(s.path(), n.write) {
		return
	}
	m.updated[n] = true
	if !n.isRewritten {
		if n.fields != 0 { // the contents are no newer for it
			m.alter(s, op{Change: changedAt(n.attrChange(), resavedTime(s.ChangeTime))})
		}
		return
	}
	if m.about(n.write); n.isDoubted && s.Size > 0 && !m.isAdopted(s, n.write) {
		kept := m.create(s.parent, m.freeName(s.parent, s.name), op{Change: changedAt(plain.Recreate("", s.Entry), s.ChangeTime)}).path()
		m.remark(kept, "another version of %s is kept as %s", s.path(), kept)
	}
	o := m.contents(n, s.path(), n.write)
	if s.IsLinked() && !n.hadLinks { // the names that a colleague has given it keep what they have
		m.remove(s)
		m.create(s.parent, s.name, o)
		s.saved, s.Links = "", 1
		s.parent.adopt(s.name, s)
		return
	}
	o.Change = o.When(format.Always, 0)
	o.Bare.Fields, o.growth = n.fields|format.FieldCtime, quota.Amount{Bytes: o.Size() - s.Size}
	m.alter(s, o)
}

func (m *merge) putSpare(dir *spot, s spare) {
	if n := s.of; n != nil && (n.names <= 0 || m.wanted[n] || m.updated[n] || n.write != s.write) {
		return
	}
	m.about(s.write)
	if name := dir.pathOf(s.name); s.write.isWithheld() || !s.write.isInsideNeeds(name) {
		if !s.isBrief {
			m.remark("", "a version of %s that may have had another name cannot be saved", name)
		}
		return
	}
	name := m.freeName(dir, s.name)
	kept := m.create(dir, name, m.contents(&node{whole: s.whole, write: s.write}, dir.pathOf(name), s.write)).path()
	if !s.isBrief {
		m.remark(kept, "a version of %s that may have had another name is kept as %s", dir.pathOf(s.name), kept)
		return
	}
	m.brief = append(m.brief, kept)
	m.remark(kept, "you removed %s, but a colleague may have linked it, so the log of %s has it", dir.pathOf(s.name), kept)
}

// makeRoom frees a name for an entry of the time of x, and returns it. If the name has a colleague's newer work, it returns another.
func (m *merge) makeRoom(dir *spot, name string, x *CutOff) string {
	there := m.child(dir, name)
	switch {
	case there == nil:
	case there.owner != nil && (!there.IsDir() || m.isMobile(there)):
		if there.IsDir() || m.wanted[there.owner] || m.mustKeep(there, false) {
			m.moveAside(there) // for now: see sweep
		} else {
			m.remove(there)
		}
	case !there.IsDir() && (m.isAdopted(there, x) || m.run.progress.partial[updateOf(there.Version)]):
		m.remove(there)
	case m.isOlder(there, x):
		m.moveAside(there)
		m.remark(there.path(), "another version of %s is kept as %s", dir.pathOf(name), there.path())
	default:
		free := m.freeName(dir, name)
		m.remark(there.path(), "%s keeps its version, so yours is %s", there.path(), dir.pathOf(free)).At = dir.pathOf(free)
		return free
	}
	return name
}

// mayMove reports whether the servers would let an entry go into a directory by a rename or a link.
func (m *merge) mayMove(s, dir *spot) bool {
	from, to := m.tagsOf(s.parent.pathOf("any")), m.tagsOf(dir.pathOf("any"))
	if m.err != nil {
		return false
	}
	from, to = from[:len(from)-1], to[:len(to)-1]
	a, b := m.policy.Rule(from), m.policy.Rule(to)
	isPlain := s.saved != "" && !s.IsLinked() && !s.HoldsLinks && s.owner.names == 1 && a.Chain == 0 && b.Chain == 0 && !a.Scratch
	return a == b || isPlain && m.policy.Zone(from) == m.policy.Zone(to)
}

func (m *merge) tagsOf(name string) format.Path {
	at, err := m.LocateUnder(m.ctx, m.policy, name)
	m.fail(err)
	return at.Tags
}

// maxCompared is the size up to which bytes are compared, to find work that has been done again by hand.
const maxCompared = 64 << 10

// isAlike reports whether an entry has the contents of a file already.
func (m *merge) isAlike(s *spot, n *node) bool {
	h := &n.whole
	switch {
	case s.saved == "" || s.IsDir() || n.isUnknown() || s.Target != h.Target:
		return false
	case n.write != nil && n.write.standIn != nil:
		return s.Ref == n.write.standIn.Ref
	case s.Ref == h.Ref:
		return true
	case s.Size != h.Size() || s.Size > maxCompared:
		return false
	}
	var theirs, own bytes.Buffer
	err := errors.Join(m.Download(m.ctx, &plain.Change{Path: s.saved, Ref: s.Ref}, &theirs), m.Download(m.ctx, h, &own))
	if m.ctx.Err() != nil || errors.Is(err, fault.ErrTampering) {
		m.fail(err)
	}
	return err == nil && bytes.Equal(theirs.Bytes(), own.Bytes())
}

// loadAll reads all that a directory had before the split.
func (m *merge) loadAll(dir *node) {
	if dir.base == nil {
		return
	}
	names, err := m.past.namesIn(m.ctx, dir.origin)
	m.fail(err)
	for _, name := range names {
		m.tree.slot(dir, path.Base(name), cmp.Or(dir.last, m.cause))
	}
}
