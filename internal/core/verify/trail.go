package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// Jobs have no pins, and a copy of a home ends the original's. Their heads are judged by a trail, which
// rests on hashes alone. These hold:
//
//   - A device accepts no jump within proof.TrailReach that lacks the hash of each epoch.
//   - Nothing is concluded from a trail unless it hashes to a signed head. So a damaged one, or one that
//     a colleague has made up, can only leave a verdict unproven.
//
// See journal/bugs/an-unattended-jobs-note.md.

// A Trail is a stretch of a history, as the roots of consecutive subtrees. It shows what the history was wherever two of them meet.
type Trail struct {
	Before format.Frontier
	Parts  []Subtree
}

// A Subtree stands for 1<<Level epochs.
type Subtree struct {
	Level uint8
	Root  format.Hash
}

const (
	// noteTrail is how many of the last epochs a note shows one by one, for a reader with a shorter history.
	noteTrail = 64
	// maxNoteParts leaves room for the ways from disputed heads.
	maxNoteParts = 2048
	maxLevel     = 56
)

func (s *Subtree) Code(c *codec.Coder) {
	codec.Uint(c, &s.Level)
	s.Root.Code(c)
}

func (t *Trail) Code(c *codec.Coder) {
	t.Before.Code(c)
	codec.List(c, &t.Parts, maxNoteParts)
}

// AppendSpan appends the parts of a span that leads from one size to another.
func AppendSpan(parts []Subtree, from, to uint64, span []format.Hash) []Subtree {
	format.AppendSpan(nil, from, to, func(level int, _ uint64) (unused format.Hash) {
		parts = append(parts, Subtree{uint8(level), span[0]})
		span = span[1:]
		return unused
	})
	return parts
}

// from returns the rest of the trail, from the last size at which parts meet and which is at most the given one.
func (t Trail) from(size uint64) Trail {
	history := t.Before.Clone()
	for len(t.Parts) > 0 {
		part := t.Parts[0]
		length := uint64(1) << part.Level
		if part.Level > maxLevel || history.Size%length != 0 || history.Size+length > size {
			break
		}
		history.Extend(history.Size+length, []format.Hash{part.Root})
		t.Parts = t.Parts[1:]
	}
	return Trail{history, t.Parts}
}

// prove returns what the history of a head was at a size, or nil unless the trail shows it.
func (t Trail) prove(size uint64, head format.Head) *proof.Consistency {
	t = t.from(size)
	isShown := t.Before.Size == size
	var next func(level int, _ uint64) format.Hash
	next = func(level int, _ uint64) (root format.Hash) {
		isShown = isShown && len(t.Parts) > 0 && int(t.Parts[0].Level) <= level
		if !isShown {
			return root
		}
		if int(t.Parts[0].Level) < level {
			left, right := next(level-1, 0), next(level-1, 0)
			return format.SumPair(format.DomainListBranch, &left, &right)
		}
		root = t.Parts[0].Root
		t.Parts = t.Parts[1:]
		return root
	}
	p := &proof.Consistency{Frontier: t.Before, After: format.AppendSpan(nil, size, head.Size, next)}
	if !isShown || !p.Of(head) {
		return nil
	}
	return p
}

// upTo returns the parts that end by a size.
func (t Trail) upTo(size uint64) []Subtree {
	end := t.Before.Size
	for i, part := range t.Parts {
		if end += 1 << part.Level; end > size {
			return t.Parts[:i]
		}
	}
	return t.Parts
}

// trails yields the window's stretch, and then those that it has left behind.
func (c *Client) trails(yield func(Trail) bool) {
	w := &c.Window
	if c.KeptTrails != nil && yield(Trail{w.head().Frontier(), partsOf(w.Leaves)}) {
		c.KeptTrails(yield)
	}
}

// head returns that of the tally, with no signature.
func (w *Window) head() *format.Checkpoint {
	return &format.Checkpoint{Before: w.Before, Header: w.Header}
}

func partsOf(leaves []format.Hash) []Subtree {
	parts := make([]Subtree, len(leaves))
	for i, leaf := range leaves {
		parts[i].Root = leaf
	}
	return parts
}

// leaveTrail makes out.Trail, which has the epochs beyond the old newest head, the stretch that the window has passed.
// So most replies leave nothing to be kept but the window.
func (k *check) leaveTrail(old *DurableState) {
	switch was := &old.Window; {
	case k.Window.Start() == was.Start():
		k.out.Trail = nil
	case was.End() < old.Newest().Size(): // a job starts with no window
		k.out.TrailFrom = new(*old.Newest())
	default:
		passed := was.Leaves[:min(k.Window.Start(), was.End())-was.Start()]
		k.out.TrailFrom, k.out.Trail = was.head(), append(partsOf(passed), k.out.Trail...)
	}
}

// trailFrom joins the stretches that lead to the newest head, back to a size if they go so far.
func (c *Client) trailFrom(size uint64) Trail {
	start := c.Newest().Frontier()
	var joined [][]Subtree
	for kept := range c.trails {
		if kept.prove(kept.Before.Size, start.Head()) != nil {
			joined = append(joined, kept.upTo(start.Size))
			start = kept.Before
		}
		if start.Size <= size {
			break
		}
	}
	slices.Reverse(joined)
	return Trail{start, slices.Concat(joined...)}
}

// trailOfNote returns the end of the client's trail, or nil. It also shows the history at each disputed size, if the client can.
func (c *Client) trailOfNote(disputed []uint64) *Trail {
	head := c.Newest().Head()
	recent := head.Size - min(head.Size, noteTrail)
	disputed = slices.Sorted(slices.Values(append(disputed, recent)))
	whole := c.trailFrom(disputed[0])
	shown := whole.from(recent)
	for _, size := range slices.Backward(disputed) {
		if p := whole.prove(size, shown.Before.Head()); p != nil {
			shown = Trail{p.Frontier, append(AppendSpan(nil, size, shown.Before.Size, p.After), shown.Parts...)}
		}
	}
	if len(shown.Parts) == 0 {
		return nil
	}
	return &shown
}

// followTrail holds the smaller of two notes' heads against the trail of the other. If that shows nothing there, both results are zero.
func (c *Client) followTrail(mine, theirs *Note) (split *Split, isJoined bool) {
	short, long, trail := mine, theirs, theirs.Trail
	if min(mine.Head.Size(), theirs.Head.Size()) == 1 {
		return nil, false
	}
	if theirs.Head.Size() < mine.Head.Size() {
		short, long, trail = theirs, mine, new(c.trailFrom(theirs.Head.Size()))
	}
	if trail == nil {
		return nil, false
	}
	// A read from before pins may rest on a head that its note lacks.
	hasReceipts := short.Receipt != nil && long.Receipt != nil
	heads := []*format.Checkpoint{&short.Head}
	if short.Receipt != nil {
		heads = append(heads, &short.Receipt.Checkpoint)
	}
	for _, head := range heads {
		switch then := trail.prove(head.Size(), long.Head.Head()); {
		case then == nil:
		case then.Head() != head.Head():
			return &Split{*head, proof.Divergence{Head: long.Head, Consistency: then}}, false
		case head == &short.Head:
			return nil, hasReceipts
		}
	}
	return nil, false
}

// takeLeaves replaces the trail of a jump, from what was the newest head, with the hash of each epoch.
func (k *check) takeLeaves(newest *format.Checkpoint) error {
	leaves := k.reply.Leaves
	if len(leaves) == 0 {
		hasGap := slices.ContainsFunc(k.out.Trail, func(s Subtree) bool { return s.Level > 0 })
		if hasGap && k.Job == nil && k.Size()-newest.Size() <= proof.TrailReach(len(k.Policy.Devices)) {
			return badProof("a jump came without the hashes of its epochs")
		}
		return nil
	}
	trail := Trail{newest.Frontier(), partsOf(leaves)}
	fitsJump := k.reply.Tally != nil && newest.Size()+uint64(len(leaves)) == k.Size()
	if !fitsJump || trail.prove(newest.Size(), k.history.Head()) == nil {
		return badProof("the hashes of the epochs do not lead to the head")
	}
	k.out.Trail = trail.Parts
	return nil
}
