package cold

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// Fanout is how many stretches are merged into one.
const Fanout = 8

// A Stretch is the epochs with numbers from From up to, and without, To. It holds the states with those sizes.
type Stretch struct {
	From, To uint64
	Level    uint8
	Inner    Table

	// Only a run has these. The ledger says what is in them.
	Epochs, Files Table
	// Only the others have this: each part, by the number of its last epoch.
	Parts Table
}

func (s *Stretch) Code(c *codec.Coder) {
	codec.Uint(c, &s.From)
	codec.Uint(c, &s.To)
	codec.Uint(c, &s.Level)
	for _, t := range [...]*Table{&s.Inner, &s.Epochs, &s.Files, &s.Parts} {
		t.Code(c)
	}
}

// A Link is a stretch that is not part of a larger one.
type Link struct {
	Stretch
	Net Table
}

func (l *Link) Code(c *codec.Coder) {
	l.Stretch.Code(c)
	l.Net.Code(c)
}

// A Chain is all of the cold history, oldest first. It is replaced, never changed in place.
type Chain []Link

func (ch *Chain) Code(c *codec.Coder) { codec.List(c, (*[]Link)(ch), 1<<20) }

// End returns the size of the state after the chain, or 0 if it is empty.
func (ch Chain) End() uint64 {
	if len(ch) == 0 {
		return 0
	}
	return ch[len(ch)-1].To
}

// Holds reports whether the state with a size is in the chain, and so the epoch with that number.
func (ch Chain) Holds(size uint64) bool { return size < ch.End() && ch[0].From <= size }

// since returns the links that hold a state or later ones.
func (ch Chain) since(size uint64) Chain {
	i, _ := slices.BinarySearchFunc(ch, size, func(l Link, size uint64) int { return cmp.Compare(l.To-1, size) })
	return ch[i:]
}

// WithMerged returns the chain with a link in place of its parts. If it no longer has those, it stays as it is.
func (ch Chain) WithMerged(l Link) Chain {
	for _, parts := range ch.Mergeable() {
		if parts[0].From == l.From && parts.End() == l.To && parts[0].Level+1 == l.Level {
			at := len(ch) - len(ch.since(l.From))
			return slices.Replace(slices.Clone(ch), at, at+Fanout, l)
		}
	}
	return ch
}

// Mergeable returns each row of links that could be merged, oldest first. They may overlap.
func (ch Chain) Mergeable() (rows []Chain) {
	for ; len(ch) >= Fanout; ch = ch[1:] {
		if !slices.ContainsFunc(ch[:Fanout], func(l Link) bool { return l.Level != ch[0].Level }) {
			rows = append(rows, ch[:Fanout])
		}
	}
	return rows
}

// Retained are the states of a chain that must stay readable.
type Retained struct {
	Horizon   uint64   // all from this size on
	Snapshots []uint64 // in order: those of the chain before the horizon
}

func (r Retained) oldest() uint64 {
	if len(r.Snapshots) > 0 {
		return r.Snapshots[0]
	}
	return r.Horizon
}

func (s *Stretch) holdsAny(r Retained) bool {
	i, _ := slices.BinarySearch(r.Snapshots, s.From)
	return r.Horizon < s.To || i < len(r.Snapshots) && r.Snapshots[i] < s.To
}

// Trimmed returns the chain without the links that no retained state needs.
func (ch Chain) Trimmed(r Retained) Chain { return ch.since(r.oldest()) }

// Merge writes the link that takes the place of a mergeable row. It reads and writes only the Net tables.
func (s Source) Merge(row Chain, r Retained, out Sink) (Link, error) {
	merged := Link{Stretch: Stretch{From: row[0].From, To: row.End(), Level: row[0].Level + 1}}
	var nets []Records
	parts := out.NewTable()
	for _, l := range row {
		nets = append(nets, s.Scan(l.Net, Keys{}))
		parts.Add(NumberKey(l.To-1), codec.Encode(&l.Stretch))
	}
	splitter := out.NewSplitter()
	err := EachChange(Interleave(nets...), func(c Change) error {
		if c.Epoch < r.oldest() {
			return nil
		}
		return splitter.Add(c)
	})
	if err != nil {
		return Link{}, err
	}
	merged.Parts, err = parts.Close()
	err = cmp.Or(err, splitter.Close(&merged))
	return merged, err
}
