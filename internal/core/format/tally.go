package format

import (
	"bytes"
	"errors"
	"iter"
	"math/bits"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A Tally is the part of a state that shows forks. A copy is a snapshot, and the zero value is empty.
type Tally struct {
	Pins Pins
	Seen Seen
}

// Seen holds, for each device, the size of the largest view in its counted structures and releases.
type Seen struct{ tree *page[uint64] }

// At returns a device's seen size.
func (s Seen) At(d DeviceID) uint64 { return s.tree.at(uint64(d)) }

// Raise returns s with a device's size at least as given.
func (s Seen) Raise(d DeviceID, size uint64) Seen {
	if size <= s.At(d) {
		return s
	}
	return Seen{s.tree.set(nil, uint64(d), size)}
}

// All yields the sizes that are not zero, in order.
func (s Seen) All() iter.Seq2[DeviceID, uint64] {
	return func(yield func(DeviceID, uint64) bool) {
		s.tree.walk(nil, func(d, size uint64) bool { return yield(DeviceID(d), size) })
	}
}

// Hash returns the hash that a header holds.
func (s Seen) Hash() Hash { return s.tree.hash() }

// Pins are the earlier heads that are pinned for any device.
type Pins struct{ tree *page[Hash] }

// Root returns that of the pinned head of a size, if there is one.
func (p Pins) Root(size uint64) (Hash, bool) {
	root := p.tree.at(size)
	return root, root != Hash{}
}

// With returns p and one more head.
func (p Pins) With(h Head) Pins { return Pins{p.tree.set(nil, h.Size, h.Root)} }

// Without returns p less the heads of some sizes, which it need not have.
func (p Pins) Without(sizes ...uint64) Pins {
	by := new(editor)
	for _, size := range sizes {
		p.tree = p.tree.set(by, size, Hash{})
	}
	return p
}

// All yields the heads, smallest first.
func (p Pins) All() iter.Seq[Head] {
	return func(yield func(Head) bool) {
		p.tree.walk(nil, func(size uint64, root Hash) bool { return yield(Head{size, root}) })
	}
}

// Len returns the number of heads.
func (p Pins) Len() int { return p.tree.len() }

// Hash returns the hash that a header holds.
func (p Pins) Hash() Hash { return p.tree.hash() }

// After returns the tally after an epoch with pins, which follows the head before.
func (t Tally) After(before Head, counted []Counted, c *PinChanges) Tally {
	var run Run
	see := func(d DeviceID, size uint64) {
		if size > t.Seen.At(d) {
			run.See(&t.Seen, d, size)
		}
	}
	for i := range counted {
		if s := &counted[i].Structure; s.Job == nil {
			see(s.Device, s.View.Size)
		}
	}
	for i := range c.Releases {
		see(c.Releases[i].Device, c.Releases[i].View.Size)
	}
	if c.Adds {
		t.Pins = t.Pins.With(before)
	}
	t.Pins = t.Pins.Without(c.Drops...)
	return t
}

func (t *Tally) Code(c *codec.Coder) {
	var whole TallyDelta
	if !c.Reading() {
		whole = t.Since(Tally{}, 0, 0)
	}
	if whole.Code(c); !c.Reading() {
		return
	}
	var err error
	*t, err = Tally{}.Plus(&whole)
	if again := t.Since(Tally{}, 0, 0); err != nil || !bytes.Equal(codec.Encode(&again), codec.Encode(&whole)) {
		c.Fail("bad tally")
	}
}

// CodeAt codes the tally of a header. One from before pins has none.
func (t *Tally) CodeAt(c *codec.Coder, h *Header) {
	if h.Pinning {
		t.Code(c)
	}
}

// A TallyDelta leads to a tally from an earlier one of the same history. Its lists of sizes and of
// devices are Elias gamma codes of the distance from each to the next.
type TallyDelta struct {
	From    uint64 // Pins below this size stay, unless Dropped. With 0, nothing of the earlier Seen stays either.
	Dropped []byte
	Listed  []byte // the sizes of all other pins
	Roots   []Hash // of the last of those. The earlier tally has the rest
	// Seen has, after each device, how far its size is below Top: the gamma code of one more than
	// the high bits, and then LowBits low ones.
	Seen    []byte
	Top     uint64
	LowBits uint8
}

func (d *TallyDelta) Code(c *codec.Coder) {
	codec.Uint(c, &d.From)
	c.Bytes(&d.Dropped, MaxPins*8)
	c.Bytes(&d.Listed, MaxPins*8)
	codec.Arrays(c, &d.Roots, MaxPins)
	c.Bytes(&d.Seen, MaxDevices*16)
	codec.Uint(c, &d.Top)
	codec.Uint(c, &d.LowBits)
}

// Since returns what leads to t from the tally of size has. old is any tally of the same
// history whose size, oldSize, is at most that. The zero Tally, of size 0, will always do.
func (t Tally) Since(old Tally, oldSize, has uint64) TallyDelta {
	d := TallyDelta{From: oldSize}
	var dropped, listed risingWriter
	for size := range old.Pins.tree.since(t.Pins.tree) {
		dropped.next(size)
	}
	for size, root := range t.Pins.tree.since(old.Pins.tree) {
		if listed.next(size); size >= has {
			d.Roots = append(d.Roots, root)
		}
	}
	d.Dropped = dropped.bytes()
	d.Listed = listed.bytes()
	d.setSeen(t.Seen.tree, old.Seen.tree)
	return d
}

// For returns d without the roots that the tally of size has holds already. That is no older than d.From.
func (d TallyDelta) For(has uint64) TallyDelta {
	lacking := 0
	for r := newRisingReader(d.Listed); !r.done(); {
		if r.next() >= has {
			lacking++
		}
	}
	d.Roots = d.Roots[max(len(d.Roots)-lacking, 0):]
	return d
}

func (d *TallyDelta) setSeen(tree, old *page[uint64]) {
	changes := seenChangePool.Get().(*[]seenChange)
	defer seenChangePool.Put(changes)
	all, top := (*changes)[:0], uint64(0)
	tree.walk(old, func(device, size uint64) bool {
		all = append(all, seenChange{device, size})
		top = max(top, size)
		return true
	})
	*changes = all
	widths := 0
	for _, change := range all {
		widths += bits.Len64(top - change.size)
	}
	lowBits := widths / (len(all) + 1)
	var w risingWriter
	w.grow(len(all) * (lowBits + 4))
	for _, change := range all {
		below := top - change.size
		w.next(change.device)
		w.gamma(below>>lowBits + 1)
		w.put(below, lowBits)
	}
	d.Top = top
	d.LowBits = uint8(lowBits)
	d.Seen = w.bytes()
}

type seenChange struct{ device, size uint64 }

var seenChangePool = sync.Pool{New: func() any { return new([]seenChange) }}

var errTallyDelta = errors.New("malformed tally")

// Plus returns the tally that d leads to from t. Only a header can say whether that is true.
func (t Tally) Plus(d *TallyDelta) (Tally, error) {
	pins, ok := d.applyToPins(t.Pins)
	if !ok || d.Top > MaxHistory || d.LowBits > maxWidth {
		return Tally{}, errTallyDelta
	}
	kept := t.Seen.tree
	if d.From == 0 {
		kept = nil
	}
	seen := newSweep(kept)
	for r := newRisingReader(d.Seen); !r.done(); {
		device := r.next()
		high := r.gamma() - 1
		below := high<<d.LowBits | r.take(int(d.LowBits))
		if r.failed || device >= MaxDevices || high > d.Top>>d.LowBits || below >= d.Top {
			return Tally{}, errTallyDelta
		}
		*seen.cell(device) = d.Top - below
	}
	return Tally{pins, Seen{seen.finish()}}, nil
}

func (d *TallyDelta) applyToPins(old Pins) (Pins, bool) {
	tree, by := old.tree, new(editor)
	dropped := newRisingReader(d.Dropped)
	for !dropped.done() {
		tree = tree.set(by, dropped.next(), Hash{})
	}
	for h := range old.All() {
		if h.Size >= d.From {
			tree = tree.set(by, h.Size, Hash{})
		}
	}
	left := 0
	for r := newRisingReader(d.Listed); !r.done(); r.next() {
		left++
	}
	if dropped.failed || left < len(d.Roots) {
		return Pins{}, false
	}
	for r := newRisingReader(d.Listed); left > 0; left-- {
		size := r.next()
		root := old.tree.at(size)
		if left <= len(d.Roots) {
			root = d.Roots[len(d.Roots)-left]
		}
		if r.failed || root == (Hash{}) {
			return Pins{}, false
		}
		tree = tree.set(by, size, root)
	}
	return Pins{tree}, true
}
