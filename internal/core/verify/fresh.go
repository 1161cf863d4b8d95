package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A touchLog has the touch lists of consecutive epochs that lie beyond the accepted head. Nobody has vouched for
// those. But whoever has given out a result from one of them has accepted it first, and so found its list true.
// The zero value knows none, and a copy is a snapshot.
type touchLog struct {
	from, to uint64      // the numbers of the first epoch, and of the one after the last
	changes  []epochList // those that are not empty, in order
}

type epochList struct {
	number  uint64
	touches format.TouchList
}

// add takes the summary of an epoch. One without a list, or one that is not the next, ends what was known.
func (l *touchLog) add(number uint64, s *format.Summary) {
	switch {
	case !s.HasList:
		*l = touchLog{from: number + 1}
	case number != l.to:
		*l = touchLog{from: number}
	}
	l.to = number + 1
	if s.HasList && s.Touches != "" {
		l.changes = append(unshared(l.changes), epochList{number, s.Touches})
	}
}

// forgetBefore drops the lists of the epochs that a state of some size holds.
func (l *touchLog) forgetBefore(size uint64) {
	l.from = max(l.from, size)
	for len(l.changes) > 0 && l.changes[0].number < size {
		l.changes = l.changes[1:]
	}
}

// spares reports whether the log has the lists of the epochs between two sizes, and none of them meets a query.
func (l *touchLog) spares(from, to uint64, queries []format.Query) bool {
	if from < l.from || to > l.to {
		return false
	}
	for _, c := range l.changes {
		if from <= c.number && c.number < to && c.touches.MeetsAny(queries) {
			return false
		}
	}
	return true
}

// isFresh decides whether the accepted state of some size may answer a read whose ticket is in the epoch with some number.
//
// That ticket did not exist before the read began. So whatever had finished by then, on this history, is in an earlier
// epoch, and the ticket's own does not count. A late read rests on no list, and needs a state that holds its ticket.
func (l *touchLog) isFresh(state, ticket uint64, isLate bool, queries []format.Query) bool {
	switch {
	case state > ticket:
		return true
	case isLate:
		return false
	}
	return state == ticket || l.spares(state, ticket, queries)
}

// unshared returns a slice that can be appended to. It keeps its spare capacity only if no other copy has used that.
func unshared[T comparable](s []T) []T {
	var unused T
	if n := len(s); n < cap(s) && s[:n+1][n] != unused {
		return slices.Clip(s)
	}
	return s
}

// addSummaries adds those of the reply to the window and the log.
func (k *check) addSummaries() {
	first := k.Window.End()
	leaves := slices.Grow(unshared(k.Window.Leaves), len(k.reply.Summaries))
	for i := range k.reply.Summaries {
		s := &k.reply.Summaries[i]
		leaves = append(leaves, s.Leaf())
		k.touches.add(first+uint64(i), s)
	}
	k.Window.Leaves = leaves
}

// takeReopened adds to the log the lists of the last epochs in the window.
func (k *check) takeReopened() error {
	reopened, leaves := k.reply.Reopened, k.Window.Leaves
	if len(reopened) > len(leaves) {
		return badProof("a touch list is of an epoch before the window")
	}
	leaves = leaves[len(leaves)-len(reopened):]
	first := k.Window.End() - uint64(len(reopened))
	for i := range reopened {
		if reopened[i].Leaf() != leaves[i] {
			return badProof("a touch list is not its epoch's")
		}
		k.touches.add(first+uint64(i), &reopened[i])
	}
	return nil
}
