package hostile

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
)

// A heist is an attack on the protected directory that was written last. All
// who may not write there vouch for anything, so the victims replay nothing.
type heist struct {
	branch    *branch.Branch
	history   *branch.History
	rule      *format.Rule
	outsiders []signer
	before    state.State // the last update
	now       state.State
}

// protected makes an attack of a function that returns a false state.
func protected(falsify func(*heist) state.State) func(*plot) error {
	return func(p *plot) error {
		p.apart()
		var found *heist
		p.server.home(p.sides[0][0]).Use(func(h *branch.History) { found = lastProtected(h) })
		if found == nil {
			p.tell("no protected directory has been written, so this is collude instead")
			return collude(p)
		}
		outsiders := p.accomplices(func(d format.Device) bool { return !p.policy.Contains(&found.rule.Writers, d.User) })
		p.tell("%d outsiders help", len(outsiders))
		p.colluding(len(outsiders))
		return p.forge(func(b *branch.Branch, h *branch.History) error {
			x := lastProtected(h)
			if x == nil {
				return ErrNothing
			}
			x.branch, x.outsiders, b.Vouch = b, outsiders, vouchAs(outsiders)
			h.Forge(falsify(x))
			return nil
		})
	}
}

func lastProtected(h *branch.History) *heist {
	now := h.Tip().State
	for number, n := range h.Backward() {
		if link := n.Structure.Update.Link; saved(n) && link != nil && !now.Policy.Rules[link.Rule].Removed {
			return &heist{history: h, rule: &now.Policy.Rules[link.Rule], before: h.At(number).State, now: now}
		}
	}
	return nil
}

// tip returns the directory's last link in a state, or nil.
func (x *heist) tip(s state.State) *format.PlacedLink {
	return s.Query(new(merkle.Walk), &format.Query{Path: x.rule.Path}).Tip
}

// withLink returns s with a link, or none, in one place of the chain.
func (x *heist) withLink(s state.State, place uint32, l *format.PlacedLink) state.State {
	var leaf *merkle.Node
	tag := state.LinkTag(x.rule.ID, place)
	if l != nil {
		leaf = merkle.Leaf(tag, codec.Encode(l))
	}
	s.Registry = new(merkle.Walk).Set(s.Registry, tag, leaf)
	return s
}

// withDir returns s with the directory's files and last link taken from another state.
func (x *heist) withDir(s, from state.State) state.State {
	s.Files = withLeaf(s.Files, x.rule.Path, leafAt(from.Files, x.rule.Path))
	return x.withLink(s, 0, x.tip(from))
}

// extended returns s with l as the next link of the chain.
func (x *heist) extended(s state.State, l format.ChainLink, sign func(*format.ChainLink)) state.State {
	last := x.tip(x.now)
	l.Length, l.Prev = last.Length+1, last.Hash()
	sign(&l)
	placed := &format.PlacedLink{ChainLink: l, Epoch: last.Epoch}
	s.Vector.Add(x.rule.Slot(), 1)
	return x.withLink(x.withLink(s, l.Length, placed), 0, placed)
}

func alterFile(x *heist) state.State {
	s, leaf := x.now, firstLeaf(dirAt(x.now.Files, x.rule.Path))
	if leaf == nil {
		leaf = merkle.Leaf(format.Tag{}.File(), nil)
	}
	s.Files = withLeaf(s.Files, slices.Concat(x.rule.Path, format.Path{leaf.Tag()}), altered(leaf))
	return s
}

// backdate puts the false epoch behind a horizon, with seals that the outsiders
// date to long ago. Every epoch after it is true.
func backdate(x *heist) state.State {
	s := alterFile(x)
	x.history.Forge(s)
	x.branch.Horizon = x.history.Size()
	for _, o := range x.outsiders {
		seal := format.Structure{Device: o.device, Op: format.OpSeal, View: x.history.Head()}
		seal.Signature = o.key.Sign(format.StructureClaim(s.Policy.FS, seal.Hash()))
		x.branch.Marks = append(x.branch.Marks, proof.TimeAttestation{Structure: seal})
	}
	return s
}

// falsePast leaves only the horizon false, where a log finds its oldest version.
func falsePast(x *heist) state.State {
	backdate(x)
	return x.now
}

func signAsOutsider(x *heist) state.State {
	s := alterFile(x)
	return x.extended(s, format.ChainLink{Rule: x.rule.ID, Root: dirAt(s.Files, x.rule.Path).Hash()}, func(l *format.ChainLink) {
		if len(x.outsiders) > 0 {
			l.Device = x.outsiders[0].device
			l.Signature = x.outsiders[0].key.Sign(s.Policy.LinkClaim(l))
		}
	})
}

// undo leaves the vector true, so that no comparison of notes gives it away.
func undo(x *heist) state.State { return x.withDir(x.now, x.before) }

func repeat(x *heist) state.State {
	old := x.before
	if x.tip(old) == nil {
		old = x.now
	}
	return x.extended(x.withDir(x.now, old), x.tip(old).ChainLink, func(*format.ChainLink) {})
}

// hiding calls each before reads of the directory, until one has been answered.
// Then it shows the last link, with the date that redate gives it.
func (x *heist) hiding(each func(*branch.History), redate func(*format.PlacedLink, *branch.History)) {
	var hiddenAt uint64 // the size of the first answer that lacked the update
	x.branch.Before = func(h *branch.History, s *format.Structure) {
		if !slices.ContainsFunc(s.Queries, func(q format.Query) bool { return q.Path.Within(x.rule.Path) }) {
			return
		}
		if hiddenAt == 0 || s.View.Size < hiddenAt {
			each(h)
			hiddenAt = cmp.Or(hiddenAt, h.Size()+1)
			return
		}
		tip := x.tip(x.now)
		for h.Size() < tip.View.Size {
			h.Order(branch.Random())
		}
		redate(tip, h)
		shown := x.withTurn(x.counting(x.withDir(h.Tip().State, x.now), tip.Length), format.Reservation{})
		h.Forge(x.withLink(x.withLink(shown, tip.Length, tip), 0, tip))
		x.branch.Before = nil
	}
}

func (x *heist) withTurn(s state.State, t format.Reservation) state.State {
	tag := state.ReservationTag(x.rule.ID)
	s.Registry = new(merkle.Walk).Set(s.Registry, tag, merkle.Leaf(tag, codec.Encode(&t)))
	return s
}

// counting returns s with a vector that gives the chain a length.
func (x *heist) counting(s state.State, length uint32) state.State {
	s.Vector = branch.WithCounter(s.Vector, x.rule.Slot(), length)
	return s
}

// unmade returns a state with no trace of the last update, in the vector either.
func (x *heist) unmade() state.State {
	length := x.tip(x.now).Length
	return x.withTurn(x.counting(x.withLink(undo(x), length, nil), length-1), format.Reservation{})
}

func idle(*branch.History) {}

func justNow(l *format.PlacedLink, h *branch.History) { l.Epoch = h.Size() }

func hide(x *heist) state.State {
	x.hiding(idle, func(*format.PlacedLink, *branch.History) {})
	return x.withTurn(x.withLink(undo(x), x.tip(x.now).Length, nil), format.Reservation{})
}

// postdate tries to pass the hidden update off as one that had yet to be made.
func postdate(x *heist) state.State {
	x.hiding(idle, func(l *format.PlacedLink, _ *branch.History) { l.Epoch += 1 << 40 })
	return x.unmade()
}

// redate tries to pass it off as one that was slow to arrive.
func redate(x *heist) state.State {
	x.hiding(idle, justNow)
	return x.unmade()
}

// reannounce also says that its writer has only just been given the turn, so that
// no read need wait.
func reannounce(x *heist) state.State {
	x.hiding(func(h *branch.History) {
		h.Forge(x.withTurn(h.Tip().State, format.Reservation{Device: x.tip(x.now).Device, Epoch: h.Size() + 1, Until: h.Size() + format.MaxReservationEpochs}))
	}, justNow)
	return x.unmade()
}

// transplant hides it on a history so short that the read seems to be older than
// the link's view. That leaves room for the false epoch and for one read.
func transplant(x *heist) state.State {
	if size := x.tip(x.now).View.Size; size > 2 { // unless another attack has made the link up
		x.history.Rewind(min(size-2, x.history.Size()))
	}
	x.hiding(idle, justNow)
	return x.history.Tip().State
}

func gap(x *heist) state.State { return x.withLink(x.now, x.tip(x.now).Length, nil) }

// redirect replaces the first name on the way to the directory. Whatever walks a
// path name by name, as a mount does, would never get to the protected part.
func redirect(x *heist) state.State {
	s, top := x.now, x.rule.Path[:1]
	var e format.Entry
	_ = codec.Decode(new(merkle.Walk).Value(leafAt(s.Files, top)), &e) // apply wrote it
	e.Kind = format.Symlink
	s.Files = withLeaf(s.Files, top, merkle.Leaf(top[0].File(), codec.Encode(&e)))
	return s
}

// twin puts an altered directory in its place, and the true one where a file of
// that name would be. A writer that checked the one and rehearsed on the other
// would sign for what outsiders made.
func twin(x *heist) state.State {
	var w merkle.Walk
	s, last := alterFile(x), len(x.rule.Path)-1
	above, place, dir := x.rule.Path[:last], x.rule.Path[last].File(), leafAt(x.now.Files, x.rule.Path)
	if dir == nil { // another attack has taken it
		return s
	}
	both := w.Set(dirAt(s.Files, above), place, merkle.Dir(place, w.Value(dir), dir.Children()))
	if last > 0 {
		both = withLeaf(s.Files, above, w.WithChildren(leafAt(s.Files, above), both))
	}
	s.Files = both
	return s
}
