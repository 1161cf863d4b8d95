package undo

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// A Log is one in the making. It also has what each leaf became, so a checkpoint's layers follow from it.
type Log struct {
	dirs   []Dir
	places map[format.Stamp]int // in dirs, of those that have changed
	groups []group
	buf    []byte // for edits
}

// A Dir is a directory that has changed, or one of the other IDs.
type Dir struct {
	ID format.Stamp
	// Emptied, unless 0, is the epoch that first took all its leaves. The log has that change only for the tags that
	// an earlier one has changed. The checkpoint has the other leaves, so removing a large tree does not copy it.
	Emptied uint64
	// Last is its trie in Version, which is the last that changed it and left it any leaves. Only OfVersions sets them.
	Last    triestore.Trie
	Version *triestore.Version

	groups   int
	compared uint64 // the last epoch that compared its tries
}

// A group is what one epoch has done to one directory.
type group struct {
	dir   int
	epoch uint64
	edits []byte
}

// A Change is an edit with its epoch.
type Change struct {
	layers.Edit
	Epoch uint64
	start uint64 // of the tag, which nearly always decides the order
}

// Record returns the change as a log has it. It uses the room in buf, which must be empty.
func (c *Change) Record(dir format.Stamp, buf []byte) cold.Record {
	stored := cold.Change{Key: cold.Key{Dir: dir, Tag: *c.Tag()}, Epoch: c.Epoch, Before: c.Before(), IsGone: len(c.After()) == 0}
	return stored.Record(buf)
}

// place returns that of a directory, which has changed from now on.
func (u *Log) place(id format.Stamp) int {
	place, isKnown := u.places[id]
	if !isKnown {
		place = len(u.dirs)
		u.dirs, u.places[id] = append(u.dirs, Dir{ID: id}), place
	}
	return place
}

func (u *Log) addGroup(dir int, epoch uint64, edits []byte) {
	u.dirs[dir].groups++
	u.groups = append(u.groups, group{dir, epoch, edits})
}

// add takes one edit.
func (u *Log) add(k cold.Key, epoch uint64, before, after []byte) {
	const head = 32 // more than the tag and the lengths take
	size, last := head+len(before)+len(after), len(u.groups)-1
	if last >= 0 && u.isOpen(&u.groups[last], k.Dir, epoch) && cap(u.buf)-len(u.buf) >= size {
		u.buf = layers.AppendEdit(u.buf, k.Tag, before, after)
		u.groups[last].edits = u.buf
		return
	}
	u.buf = layers.AppendEdit(layers.WithCapacity(u.buf, size), k.Tag, before, after)
	u.addGroup(u.place(k.Dir), epoch, u.buf)
}

// isOpen reports whether a group is of a directory and an epoch, and is the one in u.buf.
func (u *Log) isOpen(g *group, dir format.Stamp, epoch uint64) bool {
	return g.epoch == epoch && u.dirs[g.dir].ID == dir && len(u.buf) > 0 && len(g.edits) > 0 && &g.edits[0] == &u.buf[0]
}

// note adds a key that is not in the tree, and so is never gone.
func (u *Log) note(k cold.Key, epoch uint64, before []byte) { u.add(k, epoch, before, []byte{0}) }

// Dirs yields all that have changed, by their IDs, each with its changes by their tags and epochs. Those are good until the next.
func (u *Log) Dirs() iter.Seq2[*Dir, []Change] {
	return func(yield func(*Dir, []Change) bool) {
		var changes []Change
		order, groups := u.sorted()
		for _, place := range order {
			dir := &u.dirs[place]
			changes = changes[:0]
			for _, g := range groups[:dir.groups] {
				for rest := g.edits; len(rest) > 0; {
					c := Change{Epoch: g.epoch, start: binary.BigEndian.Uint64(rest)}
					c.Edit, rest = layers.CutEdit(rest)
					changes = append(changes, c)
				}
			}
			groups = groups[dir.groups:]
			slices.SortFunc(changes, compareChanges)
			if dir.Emptied != 0 {
				changes = withEmptying(changes, dir.Emptied)
			}
			if !yield(dir, changes) {
				return
			}
		}
	}
}

// withEmptying adds the removal, in some epoch, of each leaf that the sorted changes before that have left.
func withEmptying(changes []Change, epoch uint64) []Change {
	count := len(changes)
	for i, c := range changes[:count] {
		isLast := i+1 == count || *changes[i+1].Tag() != *c.Tag() || changes[i+1].Epoch > epoch
		if isLast && c.Epoch < epoch && len(c.After()) > 0 {
			changes = append(changes, Change{layers.AppendEdit(nil, *c.Tag(), c.After(), nil), epoch, c.start})
		}
	}
	slices.SortFunc(changes, compareChanges)
	return changes
}

func compareChanges(a, b Change) int {
	if a.start != b.start {
		return cmp.Compare(a.start, b.start)
	}
	return cmp.Or(layers.CompareTags(a.Tag(), b.Tag()), cmp.Compare(a.Epoch, b.Epoch))
}

// sorted returns the places of the directories by their IDs, and the groups in that order.
func (u *Log) sorted() (order []int, groups []group) {
	order = make([]int, len(u.dirs))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(u.dirs[a].ID, u.dirs[b].ID) })
	next, count := make([]int, len(u.dirs)), 0
	for _, place := range order {
		next[place], count = count, count+u.dirs[place].groups
	}
	groups = make([]group, count)
	for _, g := range u.groups {
		groups[next[g.dir]] = g
		next[g.dir]++
	}
	return order, groups
}

// InOrder yields the records by their keys.
func (u *Log) InOrder() cold.Records {
	return func(yield func(cold.Record, error) bool) {
		for dir, changes := range u.Dirs() {
			for i := range changes {
				if !yield(changes[i].Record(dir.ID, nil), nil) {
					return
				}
			}
		}
	}
}
