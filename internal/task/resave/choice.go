package resave

import (
	"cmp"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// An update is the changes that the device saved at once.
type update struct {
	changes []*CutOff
	hasLeft bool    // the list
	stuck   error   // why it cannot be saved again
	blamed  *CutOff // the change that stuck is about
	isHeld  bool    // it is stuck, or goes with one that is

	// flaw is that of the state after it, and tolerated the worst with which a batch may end there.
	flaw, tolerated flaw
}

func (u *update) stick(x *CutOff, why error) {
	if u.stuck == nil && !u.hasLeft {
		u.stuck, u.blamed = why, x
	}
}

// hold decides which updates stay in the list: those that are stuck, and all later ones. With skip, those are only
// the later ones that have to do with the same directories. An update that begins a stretch stays if its last one does.
func hold(updates []*update, stretches []stretch, skip bool) {
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(b.to, a.to) })
	b := barriers{skip: skip, first: never, in: firsts{}, at: firsts{}, above: firsts{}}
	for _, u := range updates {
		u.isHeld = false
	}
	for isSettled := false; !isSettled; {
		isSettled = true
		take := func(i int) {
			if u := updates[i]; !u.isHeld && !u.hasLeft {
				u.isHeld, isSettled = true, false
				b.raise(i, u)
			}
		}
		for i, u := range updates {
			if !u.isHeld && (u.stuck != nil || b.stops(i, u)) {
				take(i)
			}
		}
		for _, s := range stretches {
			if s.to < len(updates) && !updates[s.to].hasLeft && (updates[s.to].isHeld || b.stops(s.to, updates[s.to])) {
				take(s.from)
			}
		}
	}
	markFlaws(updates, stretches)
}

// markFlaws sets the flaw of each update, by the stretches that are saved again.
func markFlaws(updates []*update, stretches []stretch) {
	opened := make([][exposing + 1]int, len(updates)+1)
	for _, s := range stretches {
		if !updates[s.from].isHeld {
			opened[s.from][s.flaw]++
			opened[min(s.to, len(updates))][s.flaw]--
		}
	}
	var open [exposing + 1]int
	for i, u := range updates {
		u.flaw = flawless
		for f := halfway; f <= exposing; f++ {
			if open[f] += opened[i][f]; open[f] > 0 {
				u.flaw = f
			}
		}
	}
}

// barriers say which updates those that are held stop.
type barriers struct {
	skip  bool
	first int
	// These have the first held update that changes a name in a directory, that changes a path, and that changes one below it.
	in, at, above firsts
}

type firsts map[string]int

func (f firsts) note(name string, i int) {
	if first, isNoted := f[name]; !isNoted || i < first {
		f[name] = i
	}
}

func (f firsts) isBefore(name string, i int) bool {
	first, isNoted := f[name]
	return isNoted && first < i
}

func (b *barriers) raise(i int, u *update) {
	b.first = min(b.first, i)
	for _, x := range u.changes {
		for _, name := range x.paths() {
			b.at.note(name, i)
			if x.Op != "mkdir" { // as a put does for each directory on its way
				b.in.note(path.Dir(name), i)
			}
			for dir := range upwards(name) {
				b.above.note(dir, i)
			}
		}
	}
}

func (b *barriers) stops(i int, u *update) bool {
	if !b.skip || i <= b.first {
		return i > b.first
	}
	for _, x := range u.changes {
		names := x.paths()
		if target := x.change.Target; path.IsAbs(target) {
			names = append(names, path.Clean(target))
		} else if target != "" {
			names = append(names, path.Join(path.Dir(x.Path), target))
		}
		for _, name := range names {
			takesAllBelow := x.Op != "mkdir" && x.change.Bare.Action != format.SetAttr
			if x.Op != "mkdir" && b.in.isBefore(path.Dir(name), i) || takesAllBelow && b.above.isBefore(name, i) {
				return true
			}
			for dir := range upwards(name) {
				if b.at.isBefore(dir, i) {
					return true
				}
			}
		}
	}
	return false
}

// paths returns those whose entries a change has altered.
func (x *CutOff) paths() []string {
	switch {
	case x.isIdle:
		return nil
	case x.To != "":
		return []string{x.Path, x.To}
	}
	return []string{x.Path}
}

// nextBatch returns the first of some updates that have about limit changes, and end where a batch may.
// It also reports whether a shorter batch could.
func nextBatch(pending []*update, limit int) (batch []*update, canShrink bool) {
	changes := 0
	for i, u := range pending {
		if changes += len(u.changes); changes > limit && batch != nil {
			break
		}
		if u.flaw <= u.tolerated || i == len(pending)-1 {
			batch, canShrink = pending[:i+1], batch != nil
		}
	}
	return batch, canShrink
}

// tolerate lets a batch that is too large for one update end at its least flawed states. It reports whether it has any.
func tolerate(batch []*update) bool {
	inner := batch[:len(batch)-1]
	if len(inner) == 0 {
		return false
	}
	least := slices.MinFunc(inner, func(a, b *update) int { return cmp.Compare(a.flaw, b.flaw) }).flaw
	if least == exposing {
		return false
	}
	for _, u := range inner {
		u.tolerated = least
	}
	return true
}
