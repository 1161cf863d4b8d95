package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// view returns the state at a size, or nil if this ledger cannot make it.
// It is kept for a while, since a state is asked for level by level.
func (g *giving) view(size uint64) *epoch.View {
	if size == 0 || size > g.size || !g.history.HasPolicy() {
		return nil
	}
	v := g.of.givenViews.Nearest(size - 1)
	if v == nil || v.Header.Number != size-1 {
		var err error
		if v, err = g.past.ViewFromDisk(size, nil, g.alive); err != nil {
			return nil
		}
	}
	g.of.givenViews.Keep(v, nil)
	return v
}

func (g *giving) vector(size uint64) error {
	g.of.db.Lend(size, g.of.history.Horizon())
	checkpoint, vector, err := g.db.VectorBefore(size)
	if err != nil || checkpoint != size {
		v := g.view(size)
		if v == nil {
			return nil
		}
		vector = v.Vector
	}
	return g.out.Put(store.Key(answerValue), vector.Delta())
}

func (g *giving) tally(size uint64) error {
	var stored format.Tally
	if g.db.Get(store.Key(store.KeyTally, size), &stored) == nil {
		return g.value(&stored)
	}
	v := g.view(size)
	if v == nil {
		return nil
	}
	return g.value(&v.Tally)
}

// dirs gives those that it has, as they were at a size. Most are the same at a checkpoint
// near that, and can then be given whatever else is damaged or wanted.
func (g *giving) dirs(dirs []dirRef, size, since uint64) error {
	g.of.db.Lend(size, g.of.history.Horizon())
	next, _ := g.db.CheckpointFrom(size + 1)
	checkpoints := []uint64{size, cmp.Or(next, math.MaxUint64)}
	var unmatched []int
	var changes [8 * maxDirsChecked][]layers.Item
	for i := range dirs {
		if i%len(changes) == 0 {
			onAllCores(min(len(changes), len(dirs)-i), func(j int) error {
				changes[j] = g.changes(&dirs[i+j], epoch.Span{From: since, To: size})
				return nil
			})
		}
		if changed := changes[i%len(changes)]; len(changed) > 0 {
			if err := cmp.Or(g.listing(answerChanges, i, layers.ScanOf(changed)), g.alive()); err != nil {
				return err
			}
			continue
		}
		items, _, found := storedDir(g.db, &dirs[i], g.alive, checkpoints...)
		if !found {
			unmatched = append(unmatched, i)
		}
		if err := cmp.Or(g.listing(answerListing, i, items), g.alive()); err != nil {
			return err
		}
	}
	if len(unmatched) == 0 {
		return nil
	}
	v := g.view(size)
	if v == nil {
		return nil
	}
	for _, i := range unmatched {
		if err := cmp.Or(g.listing(answerListing, i, itemsIn(v, &dirs[i], g.alive)), g.alive()); err != nil {
			return err
		}
	}
	return nil
}

// changes returns the items that a directory has got between two sizes, or none if its layers do not tell, or they are too many to hold.
// They may miss a file that came
// just before the first size and went just after. The taker then finds the wrong hash, and asks for all items.
func (g *giving) changes(d *dirRef, s epoch.Span) (items []layers.Item) {
	if !d.isHeld || g.of.IsRemains {
		return nil
	}
	errEnough := errors.New("the taker has the rest")
	err := g.past.Rewinding(s.To, func(r *archive.Rewind) (err error) {
		room := g.db.RangeBytes()
		if items, err = r.LayerUpTo(d.id, room); err != nil {
			return err
		}
		return g.db.EachPage(d.id, r.Checkpoint, func(y store.Layer, _, page []byte) (err error) {
			switch room -= len(page); {
			case y.Size <= s.From:
				return errEnough
			case y.Full:
				return errors.New("it has been written anew")
			case room < 0:
				return store.ErrHugeDir
			}
			items, err = layers.AppendItems(items, bytes.Clone(page))
			return err
		})
	})
	if err != errEnough {
		return nil
	}
	newest := make([]layers.Item, len(items))
	for i, at := range layers.StableOrder(items) {
		newest[i] = items[at]
	}
	return slices.CompactFunc(newest, func(i, j layers.Item) bool { return i.Tag == j.Tag })
}

// storedDir returns a directory, if it has its hash at the last checkpoint of at most one of some sizes.
// It calls progress after each part of a large one.
func storedDir(db *store.DB, d *dirRef, progress func() error, sizes ...uint64) (items layers.Scan, subdirs []layers.Item, found bool) {
	for _, size := range sizes {
		checker := layers.NewChecker()
		check := func(item layers.Item) error {
			if err := checker.Add(item); err != nil || checker.Count()%layers.BuiltAtOnce != 0 {
				return err
			}
			return progress()
		}
		if items, _, err := db.ScanDir(d.id, size); err == nil && items(check) == nil && checker.Matches(d.hash) {
			return items, checker.Subdirs, true
		}
	}
	return layers.ScanOf(nil), nil, false
}

func isInOrder(items []layers.Item) bool {
	for i := 1; i < len(items); i++ {
		if items[i-1].Compare(items[i]) >= 0 {
			return false
		}
	}
	return true
}

// itemsIn returns those of a directory, or none if they cannot be read. It calls progress after each part of a large one.
func itemsIn(v *epoch.View, d *dirRef, progress func() error) layers.Scan {
	first, err := itemsAfter(v, d, nil)
	if err != nil || len(first) < layers.BuiltAtOnce {
		return layers.ScanOf(first)
	}
	scan := func(visit func(layers.Item) error) (err error) {
		for part := first; len(part) > 0; part, err = itemsAfter(v, d, &part[len(part)-1].Tag) {
			if err := cmp.Or(layers.ScanOf(part)(visit), progress()); err != nil {
				return err
			}
		}
		return err
	}
	if scan(func(layers.Item) error { return nil }) != nil { // a listing that broke off would spoil the rest of the answer
		return layers.ScanOf(nil)
	}
	return scan
}

// itemsAfter returns up to layers.BuiltAtOnce of them that follow a tag, or the first ones if that is nil.
func itemsAfter(v *epoch.View, d *dirRef, after *format.Tag) (items []layers.Item, _ error) {
	var w merkle.Walk
	dir := v.Files
	if d.root == layers.RegistryDir {
		dir = v.Registry
	}
	for _, tag := range d.path {
		leaf := w.Get(dir, tag)
		if leaf == nil || !leaf.IsDir() {
			return nil, ErrNotGiven
		}
		dir = leaf.Children()
	}
	if dir.Hash() != d.hash {
		return nil, ErrNotGiven
	}
	w.Range(dir, after, func(leaf *merkle.Node, value []byte) bool {
		items = append(items, layers.Item{Tag: leaf.Tag(), Record: layers.RecordOf(leaf, value)}.Clone())
		return len(items) < layers.BuiltAtOnce
	})
	if w.Err() != nil {
		return nil, w.Err()
	}
	return items, nil
}

// listing writes the items of the directory at a place in the request, if there are any.
func (g *giving) listing(kind byte, place int, items layers.Scan) error {
	const notLast, last = 0, 1
	var page []byte
	err := items(func(item layers.Item) (err error) {
		if len(page) >= layers.PageBytes {
			err = g.out.Put(store.Key(kind, uint64(place), notLast), page)
			page = page[:0]
		}
		page = layers.AppendItem(page, item.Tag, item.Record)
		return err
	})
	if err != nil || len(page) == 0 {
		return err
	}
	return g.out.Put(store.Key(kind, uint64(place), last), page)
}
