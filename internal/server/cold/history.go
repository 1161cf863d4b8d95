package cold

import (
	"cmp"
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A History reads a chain. It is safe for concurrent use.
type History struct {
	Chain
	Source
}

// around returns the stretches that hold a state of the chain, from its link down to its run.
func (h History) around(size uint64) ([]Stretch, error) {
	path := []Stretch{h.since(size)[0].Stretch}
	for last := path[0]; last.Level > 0; last = path[len(path)-1] {
		part, err := h.partAt(&last, size)
		if err != nil {
			return path, err
		}
		path = append(path, part)
	}
	return path, nil
}

func (h History) partAt(s *Stretch, size uint64) (Stretch, error) {
	r, err := h.Seek(s.Parts, NumberKey(size))
	if err != nil {
		return Stretch{}, err
	}
	return s.decodePart(r)
}

func (s *Stretch) decodePart(r Record) (part Stretch, err error) {
	if codec.Decode(r.Value, &part) != nil || part.Level+1 != s.Level {
		err = errMalformed
	}
	return part, err
}

// Run returns the one that holds a state of the chain. With an error, it returns the smallest stretch that it could find.
func (h History) Run(size uint64) (Stretch, error) {
	path, err := h.around(size)
	return path[len(path)-1], err
}

// Changes yields, of those with some keys, all that are needed to undo the chain back to one of its states, and some more.
func (h History) Changes(size uint64, keys Keys) Records {
	path, err := h.around(size)
	if err != nil {
		return func(yield func(Record, error) bool) { yield(Record{}, err) }
	}
	var tables []Records
	for _, s := range path {
		tables = append(tables, h.Scan(s.Inner, keys))
	}
	for _, l := range h.since(size) {
		tables = append(tables, h.Scan(l.Net, keys))
	}
	return Interleave(tables...)
}

// First returns the number of the first epoch, from one of the chain on, that changed a key which is never gone, or 0.
func (h History) First(k Key, from uint64) (epoch uint64, err error) {
	err = Undo(h.Changes(from, k.Since(from)), from, func(c Change) error {
		epoch = c.Epoch
		return nil
	})
	return epoch, err
}

// Last returns the last change of such a key that isEarly accepts, or one of epoch 0. isEarly must accept all before
// one that it accepts. Each round finds the first change of the stretch that has the answer, and the next looks inside that.
func (h History) Last(k Key, from uint64, isEarly func(Change) bool) (last Change, err error) {
	for {
		err := EachChange(h.Changes(from, k.Since(from)), func(c Change) error {
			if !isEarly(c) {
				return errStopped
			}
			last = c
			return nil
		})
		if err != nil && err != errStopped {
			return Change{}, err
		}
		if last.Epoch <= from {
			return last, nil
		}
		from = last.Epoch
	}
}

// A Walk visits what some retained states need of a chain. It goes on past blocks that are lost.
type Walk struct {
	History
	Retained
	// Block is given each one before it is read, if it is read at all.
	Block func(format.Hash) error
	// Run, unless nil, is given each one that has states from the horizon on.
	Run func(*Stretch) error
	// Later, unless nil, returns what is retained by now. A block that is gone and that this does not need is no loss.
	Later func() Retained

	lost error
}

// All fails with ErrLost, at the end, if it could not find everything.
func (w *Walk) All() error {
	for _, l := range w.Chain {
		isNeeded := func(r Retained) bool { return r.oldest() < l.To }
		if err := w.ifNeeded(isNeeded, func() error { return w.tables(l.Net) }); err != nil {
			return err
		}
		if err := w.stretch(&l.Stretch); err != nil {
			return err
		}
	}
	return w.lost
}

// Nets visits the blocks that merges make needless, as far as they are still there.
func (w *Walk) Nets() error {
	for _, l := range w.Chain {
		if err := w.tables(l.Net); err != nil && !errors.Is(err, ErrLost) {
			return err
		}
	}
	return nil
}

// ifNeeded calls visit, and keeps a loss for the end.
func (w *Walk) ifNeeded(isNeeded func(Retained) bool, visit func() error) error {
	if !isNeeded(w.Retained) {
		return nil
	}
	err := visit()
	if !errors.Is(err, ErrLost) {
		return err
	}
	if w.Later == nil || isNeeded(w.Later()) {
		w.lost = err
	}
	return nil
}

func (w *Walk) stretch(s *Stretch) error {
	isServed := func(r Retained) bool { return r.Horizon < s.To }
	err := cmp.Or(
		w.ifNeeded(s.holdsAny, func() error { return w.tables(s.Inner, s.Epochs, s.Parts) }),
		w.ifNeeded(isServed, func() error { return w.tables(s.Files) }),
	)
	switch {
	case err != nil:
		return err
	case s.Level == 0 && w.Run != nil:
		return w.ifNeeded(isServed, func() error { return w.Run(s) })
	}
	return w.ifNeeded(s.holdsAny, func() error { return w.parts(s) })
}

func (w *Walk) parts(s *Stretch) error {
	for r, err := range w.Scan(s.Parts, Keys{}) {
		var part Stretch
		if err == nil {
			part, err = s.decodePart(r)
		}
		if err == nil {
			err = w.stretch(&part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// tables visits all of their blocks that it can find, even if it then fails with ErrLost.
func (w *Walk) tables(tables ...Table) (lost error) {
	for _, t := range tables {
		if err := w.table(t); errors.Is(err, ErrLost) {
			lost = err
		} else if err != nil {
			return err
		}
	}
	return lost
}

func (w *Walk) table(t Table) error {
	if t.Height == 0 {
		return nil
	}
	if err := w.Block(t.Root); err != nil || t.Height == 1 {
		return err
	}
	page, err := w.Source(t.Root)
	if err != nil {
		return err
	}
	blocks, err := children(page, Keys{})
	below := make([]Table, len(blocks))
	for i, h := range blocks {
		below[i] = Table{t.Height - 1, h}
	}
	return cmp.Or(err, w.tables(below...))
}
