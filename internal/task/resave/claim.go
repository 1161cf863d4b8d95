package resave

import (
	"cmp"
	"slices"
)

// This file tells the device's entries in the present from its colleagues', and clears away those that it no longer has.

// claimTouched finds the entries that a directory had when it was last saved, as far as they have changed since.
func (m *merge) claimTouched(dir *node, s *spot) {
	for name, slot := range dir.slots {
		if was := slot.was; was != nil && (was.isTouched || slot.now != was) {
			m.about(slot.by, was.last)
			m.claim(m.child(s, name), slot)
		}
	}
}

// claimAll finds all entries of a directory of the device's. It does nothing for any other, or for nil.
func (m *merge) claimAll(s *spot) {
	if s == nil || s.owner == nil {
		return
	}
	m.list(s)
	m.loadAll(s.owner)
	for _, child := range s.entries() {
		if slot := s.owner.slots[child.Name]; slot != nil && slot.was != nil && child.saved == s.saved+"/"+child.Name {
			m.claim(child, slot)
		}
	}
}

// claim gives an entry, which may be nil, the owner that had its name, if it is as that was last saved. A directory only has to be one.
func (m *merge) claim(s *spot, slot *slot) {
	if s == nil || s.owner != nil {
		return
	}
	n := slot.was
	if s.IsDir() && n.isUnknown() {
		n.becomeDir()
	}
	x := cmp.Or(n.last, m.cause)
	isColleagues := n.isForeign && m.isOlder(s, x) // who has saved it again first
	if s.IsDir() != n.isDir() || !s.IsDir() && !m.isUnchanged(s, slot) && !isColleagues && !m.isAdopted(s, x) {
		return
	}
	s.owner, s.slot = n, slot
	m.bound[n] = append(m.bound[n], s)
	if n.isDir() {
		m.claimTouched(n, s)
	}
}

func (m *merge) isUnchanged(s *spot, slot *slot) bool { return s.Version == slot.version || m.isOwn(s) }

// isOwn reports whether an earlier batch of this strand has saved an entry.
func (m *merge) isOwn(s *spot) bool {
	by, isOwn := m.run.progress.own[updateOf(s.Version)]
	return isOwn && m.keys[by]
}

// isOlder reports whether an entry is a cut-off version that has been saved again, and was first saved before x.
func (m *merge) isOlder(s *spot, x *CutOff) bool {
	return isSavedAgain(&s.Entry) && s.ChangeTime.Before(resavedTime(x.When))
}

// isAdopted reports whether an earlier release has saved an entry again for a change before x.
func (m *merge) isAdopted(s *spot, x *CutOff) bool {
	return slices.ContainsFunc(m.adopted, func(a adoption) bool {
		return a.version == s.Version && a.of.generation == x.generation && a.of.stamp < x.stamp
	})
}

// isMobile reports whether a directory of the device's can go as a whole: it has no rule, no quota, and nobody's newer work.
func (m *merge) isMobile(s *spot) bool {
	if s.mobile == nil {
		s.mobile = new(!m.isPinned(s) && (s.owner.base != nil && s.Tree == s.owner.base.Tree || m.holdsNothingNewer(s)))
	}
	return *s.mobile
}

func (m *merge) isPinned(s *spot) bool {
	tags := m.tagsOf(s.saved)
	return m.err != nil || m.policy.Immovable(tags)
}

func (m *merge) holdsNothingNewer(s *spot) bool {
	m.claimAll(s)
	x := cmp.Or(s.owner.last, m.cause)
	return !slices.ContainsFunc(s.entries(), func(child *spot) bool {
		if child.owner == nil {
			return child.saved != "" && !m.isOlder(child, x) && !m.isOwn(child)
		}
		return child.IsDir() && !m.isMobile(child)
	})
}

// sweep clears away the device's entries in a directory that it no longer has there. What may still be needed goes beside its name.
func (m *merge) sweep(dir *spot) {
	for _, s := range dir.entries() {
		var wanted *slot
		if dir.holds != nil {
			wanted = dir.holds.slots[s.name]
		}
		if s.holds != nil {
			m.sweep(s)
		}
		if s.holds != nil || s.owner == nil || s.stays || wanted != nil && wanted.now == s.owner || m.err != nil {
			continue
		}
		switch m.about(s.slot.by, s.owner.last); {
		case s.IsDir() && !m.isMobile(s):
			m.claimAll(s)
			m.inheritDoubt(s)
			m.sweep(s)
			m.remark(s.path(), "%s stays, since it has a rule, a quota or somebody else's newer work", s.path())
		case m.mustKeep(s, false):
			m.moveAside(s)
			m.remark(s.path(), "%s is kept as %s, since somebody may still need it", s.saved, s.path())
		default:
			m.remove(s)
		}
	}
}

// inheritDoubt passes that of a directory which the device has removed on to its entries from before the split.
func (m *merge) inheritDoubt(dir *spot) {
	for _, s := range dir.entries() {
		if s.owner != nil && s.owner.base != nil && m.isDoubted(dir) {
			s.owner.isDoubted = true
		}
	}
}

func (m *merge) isDoubted(dir *spot) bool { return dir.owner.isDoubted && m.placed[dir.owner] == nil }

// mustKeep reports whether removing an entry could lose a version. isInside says that it would go with its directory.
func (m *merge) mustKeep(s *spot, isInside bool) bool {
	n := s.owner
	switch {
	case n == nil:
		return true
	case s.IsDir():
		if m.isDoubted(s) {
			m.claimAll(s)
			m.inheritDoubt(s)
		}
		return slices.ContainsFunc(s.entries(), func(child *spot) bool { return m.mustKeep(child, true) })
	case m.wanted[n] && m.whyMissing(n) != "":
		return true
	}
	isElsewhere := m.updated[n] || m.wanted[n] && !n.isRewritten || !isInside && s.Links-m.unlinked[s.ID] > 1
	return n.isDoubted && s.Size > 0 && !isElsewhere && !m.isAdopted(s, m.cause)
}
