package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// view returns the state at a size, or nil if this ledger cannot make it.
// It is kept for a while, since a state is asked for level by level.
func (g *giving) view(size uint64) *View {
	if size == 0 || size > g.size || !g.history.hasPolicy() {
		return nil
	}
	v := g.of.givenViews.nearest(size - 1)
	if v == nil || v.Header.Number != size-1 {
		var err error
		if v, err = g.past.viewFromDisk(size, g.alive); err != nil {
			return nil
		}
	}
	g.of.givenViews.keep(v, nil)
	return v
}

func (g *giving) vector(size uint64) error {
	g.of.db.lend(size, g.of.history.Horizon())
	checkpoint, vector, err := g.db.vectorBefore(size)
	if err != nil || checkpoint != size {
		v := g.view(size)
		if v == nil {
			return nil
		}
		vector = v.Vector
	}
	return g.out.put(key(answerValue), vector.Delta())
}

func (g *giving) tally(size uint64) error {
	var stored format.Tally
	if g.db.get(key(keyTally, size), &stored) == nil {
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
	g.of.db.lend(size, g.of.history.Horizon())
	next, _ := g.db.checkpointFrom(size + 1)
	checkpoints := []uint64{size, cmp.Or(next, math.MaxUint64)}
	var unmatched []int
	var changes [8 * maxDirsChecked][]dirItem
	for i := range dirs {
		if i%len(changes) == 0 {
			onAllCores(min(len(changes), len(dirs)-i), func(j int) error {
				changes[j] = g.changes(&dirs[i+j], Span{since, size})
				return nil
			})
		}
		if changed := changes[i%len(changes)]; len(changed) > 0 {
			if err := cmp.Or(g.listing(answerChanges, i, scanOf(changed)), g.alive()); err != nil {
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
func (g *giving) changes(d *dirRef, s Span) (items []dirItem) {
	if !d.isHeld || g.of.isRemains {
		return nil
	}
	errEnough := errors.New("the taker has the rest")
	err := g.past.rewinding(s.To, func(r *rewind) (err error) {
		if items, err = r.layer(d.id); err != nil {
			return err
		}
		room := g.db.rangeBytes()
		return g.db.eachPage(d.id, r.checkpoint, func(y layer, _, page []byte) (err error) {
			switch room -= len(page); {
			case y.size <= s.From:
				return errEnough
			case y.full:
				return errors.New("it has been written anew")
			case room < 0:
				return errHugeDir
			}
			items, err = appendItems(items, bytes.Clone(page))
			return err
		})
	})
	if err != errEnough {
		return nil
	}
	newest := make([]dirItem, len(items))
	for i, at := range stableOrder(items) {
		newest[i] = items[at]
	}
	return slices.CompactFunc(newest, func(i, j dirItem) bool { return i.tag == j.tag })
}

// storedDir returns a directory, if it has its hash at the last checkpoint of at most one of some sizes.
// It calls progress after each part of a large one.
func storedDir(db *DB, d *dirRef, progress func() error, sizes ...uint64) (items dirScan, subdirs []dirItem, found bool) {
	for _, size := range sizes {
		checker := newDirChecker()
		check := func(item dirItem) error {
			if err := checker.add(item); err != nil || checker.count()%builtAtOnce != 0 {
				return err
			}
			return progress()
		}
		if items, _, err := db.scanDir(d.id, size); err == nil && items(check) == nil && checker.matches(d.hash) {
			return items, checker.subdirs, true
		}
	}
	return scanOf(nil), nil, false
}

func isInOrder(items []dirItem) bool {
	for i := 1; i < len(items); i++ {
		if items[i-1].compare(items[i]) >= 0 {
			return false
		}
	}
	return true
}

// itemsIn returns those of a directory, or none if they cannot be read. It calls progress after each part of a large one.
func itemsIn(v *View, d *dirRef, progress func() error) dirScan {
	first, err := itemsAfter(v, d, nil)
	if err != nil || len(first) < builtAtOnce {
		return scanOf(first)
	}
	scan := func(visit func(dirItem) error) (err error) {
		for part := first; len(part) > 0; part, err = itemsAfter(v, d, &part[len(part)-1].tag) {
			if err := cmp.Or(scanOf(part)(visit), progress()); err != nil {
				return err
			}
		}
		return err
	}
	if scan(func(dirItem) error { return nil }) != nil { // a listing that broke off would spoil the rest of the answer
		return scanOf(nil)
	}
	return scan
}

// itemsAfter returns up to builtAtOnce of them that follow a tag, or the first ones if that is nil.
func itemsAfter(v *View, d *dirRef, after *format.Tag) (items []dirItem, _ error) {
	var w merkle.Walk
	dir := v.Files
	if d.root == registryDir {
		dir = v.Registry
	}
	for _, tag := range d.path {
		leaf := w.Get(dir, tag)
		if leaf == nil || !leaf.IsDir() {
			return nil, errNotGiven
		}
		dir = leaf.Children()
	}
	if dir.Hash() != d.hash {
		return nil, errNotGiven
	}
	w.Range(dir, after, func(leaf *merkle.Node, value []byte) bool {
		items = append(items, dirItem{leaf.Tag(), recordOf(leaf, value)}.clone())
		return len(items) < builtAtOnce
	})
	if w.Err() != nil {
		return nil, w.Err()
	}
	return items, nil
}

// listing writes the items of the directory at a place in the request, if there are any.
func (g *giving) listing(kind byte, place int, items dirScan) error {
	const notLast, last = 0, 1
	var page []byte
	err := items(func(item dirItem) (err error) {
		if len(page) >= pageBytes {
			err = g.out.put(key(kind, uint64(place), notLast), page)
			page = page[:0]
		}
		page = appendItem(page, item.tag, item.record)
		return err
	})
	if err != nil || len(page) == 0 {
		return err
	}
	return g.out.put(key(kind, uint64(place), last), page)
}
