package history

import (
	"maps"
	"math"
	"slices"
)

// A Judgement is what a record shows of an attack.
type Judgement struct {
	Violations []Violation
	Split      bool // the answers were not all from one history
	Reported   bool // some client was told of tampering or of a fork

	// The limits that the design states. The second is one only for devices that seal later.
	BothSides bool // an update in flight at a split was applied on both sides
	Unproven  bool // no exchange showed a split, as when servers keep a note unsealed

	// Overtaken are answers about a protected folder that lack an update there,
	// which only something seen in another folder implies, before or afterwards. Colluding
	// vouchers can cause that. Without them, each is a violation for the caller to report.
	Overtaken []Overtaken
}

// An Overtaken is one such answer.
type Overtaken struct {
	*Op
	// Counted is when its device had finished a save whose vector must have held
	// the update, or the end of time. A true vector leaves colluders no room.
	Counted int64
	// Advanced is 0 unless it was overtaken only afterwards. Then it is when its device last asked
	// for an answer that showed more of that writer's updates. If no vouchers
	// were colluding by then, that answer merged a fork.
	Advanced int64
}

// Hostile judges a record made with servers that may do anything. It is in the
// order of the calls, and ends with every device comparing every other's note.
// All names are Owned, nothing is renamed, and each device submits its updates
// from one thread, so that their order is known. Some folders may be protected.
func Hostile(ops []Op, protected ...string) Judgement {
	var found, global violations
	found.always(ops)
	open := awaitUnknown(ops)
	for device, own := range group(open, func(o *Op) string { return o.Device }) {
		found.linearizable(ownFiles(device, own), Contradicted)
	}
	s := newSurvey(ops)
	var j Judgement
	for _, folder := range protected {
		alone := newSurvey(slices.DeleteFunc(slices.Clone(ops), func(o Op) bool { return o.Folder != folder }))
		alone.splits(&found)
		alone.neverLate(&found)
	}
	elsewhere := slices.DeleteFunc(slices.Clone(s.sights), func(t *sight) bool { return slices.Contains(protected, t.Folder) })
	s.sights = slices.DeleteFunc(s.sights, func(t *sight) bool {
		if !slices.Contains(protected, t.Folder) {
			return false
		}
		if t.lacks(t) >= 0 {
			j.Overtaken = append(j.Overtaken, Overtaken{Op: t.Op, Counted: s.counted(t)})
			return true
		}
		advanced := s.overtakenAfterwards(t, elsewhere)
		if advanced > 0 {
			j.Overtaken = append(j.Overtaken, Overtaken{Op: t.Op, Counted: s.counted(t), Advanced: advanced})
		}
		return advanced > 0
	})
	splits := s.splits(&found)
	j.Split = len(splits) > 0
	index := byID(ops)
	for _, p := range splits {
		s.stayApart(p, ops, index, &found)
		j.BothSides = j.BothSides || s.crossed(p.a, p.b) || s.crossed(p.b, p.a)
	}
	ended := func(outcome Outcome) bool {
		return slices.ContainsFunc(ops, func(o Op) bool { return o.Outcome == outcome })
	}
	j.Reported = ended(Tampering) || ended(Forked)
	var undecided violations
	undecided.decided(ops)
	// Servers can keep back the proof for honest notes. If the answers have split, some
	// exchange must show that without them, whatever errors there have been.
	isSuspect := len(undecided) > 0 && !ended(Forked)
	if !j.Split && (!j.Reported || isSuspect) {
		global.linearizable(open, Unreported) // in case only three answers together show it
		j.Split = len(global) > 0
	}
	j.Unproven = j.Split && isSuspect
	if j.Split && !j.Reported {
		found = append(found, undecided...)
		if j.Unproven = ended(Unproven); !j.Unproven {
			found.add(Unreported, "the answers fit no one history, and no client said so %v", global)
		}
	}
	j.Violations = found
	return j
}

// overtakenAfterwards returns the time for Overtaken.Advanced if t lacks an update that had been saved
// before it, and its device went on to see, among some answers, one that the same writer began
// after that. Otherwise it returns 0.
func (s *survey) overtakenAfterwards(t *sight, answers []*sight) (advanced int64) {
	for d, n := range t.most {
		if n < 0 || n >= len(s.updates[d]) || s.updates[d][n].Return > t.Call {
			continue
		}
		seen := n
		for _, u := range answers {
			showsMore := u.device == t.device && u.Call > t.Return && u.least[d] > seen
			if showsMore && s.updates[d][u.least[d]-1].Call > s.updates[d][n].Return {
				seen = u.least[d]
				advanced = max(advanced, u.Call)
			}
		}
	}
	return advanced
}

// counted returns the time for Overtaken.Counted.
func (s *survey) counted(t *sight) int64 {
	for _, own := range s.sights {
		if own.device == t.device && own.saved() && own.Return < t.Call && t.lacks(own) >= 0 {
			return own.Return
		}
	}
	return math.MaxInt64
}

// ownFiles returns what a device did with the files that it writes.
func ownFiles(device string, ops []Op) (own []Op) {
	for _, op := range ops {
		if op.Name == "" || owner(op.Name) == device {
			op.Files = maps.Clone(op.Files)
			maps.DeleteFunc(op.Files, func(name string, _ File) bool { return owner(name) != device })
			own = append(own, op)
		}
	}
	return own
}

// A split is two devices' answers from different branches.
type split struct{ a, b *sight }

// splits returns the earliest ones, and reports any within one device.
func (s *survey) splits(found *violations) (splits []split) {
	var sound []*sight
	for _, t := range s.sights {
		if d := t.lacks(t); d >= 0 {
			found.add(Contradicted, "%v lacks an update of %s that it must hold", t.Op, s.devices[d])
		} else {
			sound = append(sound, t)
		}
	}
	for i, later := range sound {
		for _, earlier := range sound[:i] {
			if !later.clashes(earlier) {
				continue
			}
			p := split{earlier, later}
			if p.a.device > p.b.device {
				p.a, p.b = p.b, p.a
			}
			implies := func(q split) bool {
				return q.a.device == p.a.device && q.b.device == p.b.device && q.a.Return <= p.a.Return && q.b.Return <= p.b.Return
			}
			if p.a.device == p.b.device {
				found.add(Contradicted, "%v and %v are from different histories", earlier.Op, later.Op)
			} else if !slices.ContainsFunc(splits, implies) {
				splits = append(splits, p)
			}
		}
	}
	return splits
}

// stayApart checks that no later answer extends both sides of a split, and that
// no comparison across it is a comfort.
func (s *survey) stayApart(p split, ops []Op, index map[uint64]*Op, found *violations) {
	for _, t := range s.sights {
		if s.extends(t, p.a) && s.extends(t, p.b) {
			found.add(Merged, "%v extends both %v and %v", t.Op, p.a.Op, p.b.Op)
		}
	}
	after := func(op *Op, t *sight) bool { return op.Device == t.Device && op.Call > t.Return }
	for i := range ops {
		c, note := &ops[i], index[ops[i].After]
		if c.Kind != Compare || !(after(c, p.a) && after(note, p.b) || after(c, p.b) && after(note, p.a)) {
			continue
		}
		if c.Outcome == Consistent {
			found.add(FalseComfort, "%v of %v, after %v and %v", c, note, p.a.Op, p.b.Op)
		}
		if c.Outcome == Unproven && c.Sealed && note.Sealed {
			found.add(Undecided, "%v of %v, after %v and %v", c, note, p.a.Op, p.b.Op)
		}
		for _, t := range s.sights {
			if c.Outcome == Unproven && t.Device == c.Device && t.Call > c.Return {
				found.add(Merged, "%v succeeded beneath the floor of %v", t.Op, note)
			}
		}
	}
}

// neverLate checks that no device which was denied a saved update is shown it
// later. Outside protected folders, one that was in flight can land on both sides.
func (s *survey) neverLate(found *violations) {
	for _, denied := range s.sights {
		for d, n := range denied.most {
			if n < 0 || n >= len(s.updates[d]) || s.updates[d][n].Return > denied.Call {
				continue
			}
			shows := func(t *sight) bool {
				return t.device == denied.device && t.Return > denied.Return && t.least[d] > n
			}
			if i := slices.IndexFunc(s.sights, shows); i >= 0 {
				found.add(ShownLate, "%v lacks %v, and %v has it", denied.Op, s.updates[d][n], s.sights[i].Op)
			}
		}
	}
}

// extends reports whether t's history must hold the head that u came from.
func (s *survey) extends(t, u *sight) bool {
	n := t.least[u.device]
	return t.device == u.device && t.Call > u.Return || n > 0 && s.updates[u.device][n-1].Call > u.Return
}

// crossed reports whether t's device came to see an update that t lacks of u.
func (s *survey) crossed(t, u *sight) bool {
	d := t.lacks(u)
	return d >= 0 && d != t.device && slices.ContainsFunc(s.sights, func(later *sight) bool {
		return later.device == t.device && later.least[d] > t.most[d]
	})
}
