package resave

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/plain"
)

// A Save is an update that was applied. One with no changes stands for a gap: a place at which a save may be missing.
type Save struct {
	Head       format.Head  // one that the device had accepted, and that holds it
	First      format.Stamp // that of its first change
	Time       int64        // when it was submitted
	Changes    []plain.Change
	Generation uint32 // in which it was submitted

	Size, OthersRenamed uint64 // see position
	IsWide              bool   // of a gap: see CutOff.afterWideGap
}

func (s *Save) isGap() bool { return len(s.Changes) == 0 }

// A position places a save among other devices' changes of names. It is zero in
// older records, where any save may have come after one.
type position struct {
	size          uint64 // of the history that ends with the save's epoch
	othersRenamed uint64 // see verify.Memory
}

func (p *position) code(c *codec.Coder) {
	codec.Uint(c, &p.size)
	codec.Uint(c, &p.othersRenamed)
}

// A History is the part of device.Device that says which history it is on.
type History interface {
	KnownPolicy() *state.Policy
	Status() device.Status
	Vector() format.Vector
	Landmarks() []format.Head
	HistoryContains(ctx context.Context, head format.Head) (bool, error)
}

// A Move takes a device from its history to the one that an administrator has chosen.
type Move struct {
	From, To   History
	Amendments []format.Amendment // of To
	Saves      []Save             // the device's latest, in the order in which they were waited for
	Privacy    Privacy            // of From
}

// Add lists the saves that a move cuts off, which are those after lastKept. forgotten means that gaps may hide more.
func (l List) Add(ctx context.Context, m Move) (lastKept format.Head, forgotten bool, _ error) {
	all, done, err := l.open()
	if err != nil {
		return lastKept, false, err
	}
	hasRepeated := len(done.ended)+len(all.adopted) > 0
	all.drop(done.hasEnded)
	all.adopted = nil // the next generation uses those versions again
	lastKept, err = lastHeld(ctx, m.To, headsOf(m.Saves))
	if err != nil {
		return lastKept, false, err
	}
	previous := all.forkPoint
	if all.forkPoint, err = newBasis(ctx, m.From, m.To, m.Amendments, lastKept); err != nil {
		return lastKept, false, err
	}
	isCutOff := func(s Save) bool { return s.Head.Size > lastKept.Size }
	gaps := openGaps(m.Saves, isCutOff)
	if len(gaps) == 0 || !hasRepeated { // or else a gap may hide the repetition of a change that has left the list
		all.forkPoint.earlier = all.sharedWithEarlier(&previous)
	}
	all.add(markGaps(m.Saves, gaps, isCutOff), all.forkPoint.generation)
	for rest := all.list; len(rest) > 0; {
		end := sort.Search(len(rest), func(i int) bool { return rest[i].madeIn > rest[0].madeIn })
		notePrivacy(rest[:end], m.Privacy)
		rest = rest[end:]
	}
	all.forgetPurged(m.From.KnownPolicy())
	return lastKept, len(gaps) > 0, l.write(&all)
}

// sharedWithEarlier returns the size of a head that is proved to be on the chosen history, and on
// those that earlier recoveries have listed changes of. The last of them had the previous basis.
func (all *cutOffList) sharedWithEarlier(previous *forkPoint) uint64 {
	size := min(all.forkPoint.shared, all.forkPoint.size)
	for _, x := range all.list {
		if x.generation != all.forkPoint.generation {
			size = min(size, previous.sharedWith(&x))
		}
	}
	return size
}

func headsOf(records []Save) (heads []format.Head) {
	for _, s := range records {
		if !s.isGap() {
			heads = append(heads, s.Head)
		}
	}
	return heads
}

// lastHeld returns the latest of some heads that next's history goes through, or zero.
func lastHeld(ctx context.Context, next History, heads []format.Head) (last format.Head, err error) {
	slices.SortFunc(heads, func(a, b format.Head) int { return cmp.Compare(a.Size, b.Size) })
	// The heads are on one line, so those that were kept come first.
	kept := sort.Search(len(heads), func(i int) bool {
		holds, failed := next.HistoryContains(ctx, heads[i])
		err = cmp.Or(err, failed)
		return !holds
	})
	if kept > 0 {
		last = heads[kept-1]
	}
	return last, err
}

// openGaps returns the places of the gaps that may hide a cut-off save. A device's updates
// apply in order, so a gap hides none if a save that was submitted after it was kept.
func openGaps(records []Save, isCutOff func(Save) bool) (places []int) {
	latestKept := int64(math.MinInt64)
	for i, s := range slices.Backward(records) {
		switch {
		case s.isGap() && s.Time >= latestKept:
			places = append(places, i)
		case !s.isGap() && !isCutOff(s):
			latestKept = max(latestKept, s.Time)
		}
	}
	return places
}

// A cutOffSave is a save that the chosen history lacks.
type cutOffSave struct {
	Save
	afterGap, afterWideGap bool // it may be the next after one that is not recorded
}

// markGaps returns the cut-off saves in the order in which they applied, and marks the first that may come after each gap.
func markGaps(records []Save, gaps []int, isCutOff func(Save) bool) (saves []cutOffSave) {
	var places []int
	for i, s := range records {
		if isCutOff(s) {
			places = append(places, i)
		}
	}
	slices.SortStableFunc(places, func(i, j int) int {
		return cmp.Or(cmp.Compare(records[i].Head.Size, records[j].Head.Size), cmp.Compare(records[i].First, records[j].First))
	})
	gaps = slices.Clone(gaps)
	for _, i := range places {
		s := cutOffSave{Save: records[i]}
		open := len(gaps)
		gaps = slices.DeleteFunc(gaps, func(gap int) bool {
			submitted := records[gap].Time // or zero, if that is not known
			isBefore := gap < i || submitted != 0 && submitted < s.Time
			s.afterWideGap = s.afterWideGap || isBefore && records[gap].IsWide
			return isBefore
		})
		s.afterGap = len(gaps) < open
		saves = append(saves, s)
	}
	return saves
}

// add lists the changes of saves that were cut off from a generation, except those that an interrupted
// attempt has listed. A second recovery can go further back than the first, so it sorts the list:
// of the changes that were made in one generation, those that were cut off later are the earlier.
func (all *cutOffList) add(saves []cutOffSave, generation uint32) {
	listed := map[changeKey]bool{}
	for _, x := range all.list {
		listed[x.key()] = true
	}
	var afterGap, afterWideGap bool
	for _, s := range saves {
		afterGap, afterWideGap = afterGap || s.afterGap, afterWideGap || s.afterWideGap
		for i, h := range s.Changes {
			x := cutOff(h, s.Time)
			x.stamp = s.First + format.Stamp(i)
			x.generation = generation
			x.madeIn = s.Generation
			x.position = position{s.Size, s.OthersRenamed}
			x.afterGap, x.afterWideGap = afterGap, afterWideGap
			if h.Bare.Action == format.Check {
				continue
			}
			afterGap, afterWideGap = false, false
			if !listed[x.key()] {
				all.list = append(all.list, x)
			}
		}
	}
	slices.SortStableFunc(all.list, func(a, b CutOff) int {
		return cmp.Or(cmp.Compare(a.madeIn, b.madeIn), cmp.Compare(b.generation, a.generation))
	})
}
