package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A touchLog has the touch lists of consecutive epochs that lie beyond the accepted head. Nobody has vouched for
// those. But whoever has given out a result from one of them has accepted it first, and so found its list true.
type touchLog struct{ format.TouchLog }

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
	return l.Untouched(state, ticket, queries) == state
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
		k.touches.Add(first+uint64(i), s)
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
		k.touches.Add(first+uint64(i), &reopened[i])
	}
	return nil
}
