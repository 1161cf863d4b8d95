package verify

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// A Window is the tally of a head, and the leaf hash of every epoch from there to a later one. So it knows
// the history's root at each of those sizes, and at each size that is pinned. A copy is a snapshot.
type Window struct {
	Before format.Frontier // the history up to Header
	Header format.Header
	Tally  format.Tally
	Leaves []format.Hash
	// SomePins stand in for the tally's pins in a note that has no room for them all.
	SomePins format.PinPages

	shortcut format.Frontier     // the history at some size, so that not all leaves are hashed again
	lagged   []format.LagSummary // what an earlier release has signed in place of the leaves
}

func (w *Window) Code(c *codec.Coder) {
	w.Before.Code(c)
	w.Header.Code(c)
	w.Tally.Code(c)
	codeLeaves(c, &w.Leaves, &w.lagged)
	if w.isExcerpt() {
		w.SomePins.Code(c)
	}
}

// codeLeaves codes those of a window, or else the summaries that earlier releases had there.
func codeLeaves(c *codec.Coder, leaves *[]format.Hash, lagged *[]format.LagSummary) {
	arePlain := len(*leaves) > len(*lagged)
	if c.Mark(&arePlain); arePlain {
		if codec.Arrays(c, leaves, proof.MaxSummaries); len(*leaves) == 0 {
			c.Fail("a mark before no leaves")
		}
		return
	}
	codec.List(c, lagged, proof.MaxSummaries)
	for i := 0; c.Reading() && i < len(*lagged); i++ {
		*leaves = append(*leaves, (*lagged)[i].Leaf())
	}
}

// isExcerpt reports whether the tally's pins are left out.
func (w *Window) isExcerpt() bool {
	return w.Tally.Pins == format.Pins{} && w.Header.Pins != format.Hash{}
}

// excerpt returns a window that judges receipts of some sizes as w does.
func (w *Window) excerpt(sizes []uint64) *Window {
	part := *w
	part.Tally.Pins = format.Pins{}
	part.SomePins = w.Tally.Pins.Pages(sizes...)
	return &part
}

// Start returns the size of the tally's head.
func (w *Window) Start() uint64 { return w.Header.Size() }

// End returns the size that the leaves lead to.
func (w *Window) End() uint64 { return w.Start() + uint64(len(w.Leaves)) }

func (w *Window) add(leaves ...format.Hash) { w.Leaves = append(unshared(w.Leaves), leaves...) }

// moveTo gives the window the tally of a later head.
func (w *Window) moveTo(before format.Frontier, h *format.Header, t format.Tally) {
	w.Leaves = w.Leaves[min(h.Size(), w.End())-w.Start():]
	w.Before, w.Header, w.Tally = before, *h, t
}

// sumsUp reports whether the window has the leaf of this very header.
func (w *Window) sumsUp(h *format.Header) bool {
	return w.hasLeafFor(h) && w.leafOf(h) == h.Leaf()
}

func (w *Window) hasLeafFor(h *format.Header) bool {
	return h.Pinning && h.Number >= w.Start() && h.Number < w.End()
}

// leafOf is Leaf for a header that has been found on the window's history, and need not be hashed again.
func (w *Window) leafOf(h *format.Header) format.Hash {
	if w.hasLeafFor(h) {
		return w.Leaves[h.Number-w.Start()]
	}
	return h.Leaf()
}

// headOf is Head for a checkpoint with such a header.
func (w *Window) headOf(p *format.Checkpoint) format.Head {
	return p.Before.HeadAfter(w.leafOf(&p.Header))
}

// frontierOf is Frontier for one. It uses room for as long as that is large enough.
func (w *Window) frontierOf(p *format.Checkpoint, room []format.Hash) format.Frontier {
	history := p.Before.CloneIn(room)
	history.AppendLeaf(w.leafOf(&p.Header))
	return history
}

// extend grows a history that is at least as large as the tally's towards a size, as far as the leaves go.
func (w *Window) extend(history *format.Frontier, size uint64) {
	for history.Size < min(size, w.End()) {
		history.AppendLeaf(w.Leaves[history.Size-w.Start()])
	}
}

// frontier returns the history at a size from Start to End.
func (w *Window) frontier(size uint64) format.Frontier {
	history := w.shortcut.Clone()
	if history.Size < w.Start() || history.Size > size {
		history = w.Before.Clone()
		history.Append(&w.Header)
	}
	w.extend(&history, size)
	return history
}

// leadsTo reports whether all of the window hashes to a head. SomePins are checked as they are used.
func (w *Window) leadsTo(head format.Head) bool {
	hasTally := w.Header.HasTally(w.Tally) || w.isExcerpt() && w.Tally.Seen.Hash() == w.Header.Seen
	return w.Before.Size == w.Header.Number && hasTally && w.frontier(w.End()).Head() == head
}

// pin returns the root that is pinned at a size, or zeros. Only an excerpt can fail to show which.
func (w *Window) pin(size uint64) (root format.Hash, isShown bool) {
	if w.isExcerpt() {
		return w.SomePins.Root(w.Header.Pins, size)
	}
	root, _ = w.Tally.Pins.Root(size)
	return root, true
}

// root returns the history's at a size, if the window knows it.
func (w *Window) root(size uint64) (format.Hash, bool) {
	switch {
	case size < w.Start():
		root, _ := w.pin(size)
		return root, root != format.Hash{}
	case size > w.End():
		return format.Hash{}, false
	}
	return w.frontier(size).Head().Root, true
}

// holds reports whether the window shows a head to be on its history.
func (w *Window) holds(p *format.Checkpoint) bool {
	root, isKnown := w.root(p.Size())
	return isKnown && root == p.Head().Root
}

// rulesOut reports whether honest nodes cannot have given both a receipt and this window: it has another root
// there, or none although the pin has not ended. A head with no ticket, or a job's, can be ruled out only in the first way.
func (w *Window) rulesOut(r *format.Receipt) bool {
	if root, isKnown := w.root(r.Size()); isKnown {
		return root != r.Head().Root
	}
	isPinned := !r.Device.IsJob() && w.Tally.Seen.At(r.Device) < r.Size()
	_, isAbsent := w.pin(r.Size())
	return r.Size() < w.Start() && isAbsent && isPinned && r.HasTicket()
}

// A WindowDelta leads from one of a client's windows to a later one. It is for the client's own disk.
type WindowDelta struct {
	moved  *windowMove
	leaves []format.Hash
}

type windowMove struct {
	before format.Frontier
	header format.Header
	tally  format.TallyDelta
}

func (m *windowMove) Code(c *codec.Coder) {
	m.before.Code(c)
	m.header.Code(c)
	m.tally.Code(c)
}

func (d *WindowDelta) Code(c *codec.Coder) {
	codec.Option(c, &d.moved)
	codeLeaves(c, &d.leaves, new([]format.LagSummary))
}

// Since returns what leads to w from an earlier window of the same history, or from the zero Window.
func (w *Window) Since(old *Window) WindowDelta { return w.SinceWith(old, TallyMove{}) }

// A TallyMove is the delta by which an accepted reply has taken the tally from one size to another.
type TallyMove struct {
	From, To uint64
	Delta    *format.TallyDelta
}

// SinceWith is Since that uses a known move if it fits, which spares it a comparison of the two tallies.
func (w *Window) SinceWith(old *Window, known TallyMove) WindowDelta {
	d := WindowDelta{leaves: w.Leaves[max(old.End(), w.Start())-w.Start():]}
	switch {
	case w.Header == old.Header:
	case known.From == old.Start() && known.To == w.Start():
		d.moved = &windowMove{w.Before, w.Header, *known.Delta}
	default:
		d.moved = &windowMove{w.Before, w.Header, w.Tally.Since(old.Tally, old.Start(), old.Start())}
	}
	return d
}

// Plus returns the window that d leads to from w.
func (w *Window) Plus(d *WindowDelta) (Window, error) {
	next := *w
	if m := d.moved; m != nil {
		tally, err := w.Tally.Plus(&m.tally)
		if err != nil || m.header.Size() < w.Start() || !m.header.HasTally(tally) {
			return Window{}, errors.New("a tally does not follow from the one before")
		}
		next.moveTo(m.before, &m.header, tally)
	}
	next.add(d.leaves...)
	return next, nil
}
