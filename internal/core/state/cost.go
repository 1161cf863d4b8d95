package state

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Writers choose their own tags, so a small request can ask for any amount of
// work. Every update and read is therefore metered, in the unit of tree.Walk.Cost.
const (
	// MaxCost is what one update or read may cost. Any single change costs less,
	// however its path was made, so a batch that is refused can be sent in halves.
	// The exceptions are a rename that has to measure thousands of directories, and a
	// change that has to reach thousands of hard links, or hundreds at great depth.
	MaxCost = 16 << 20
	// MaxBytes bounds a structure and its witness together, and the witness of a
	// read. The meter is read between changes, and the last one can add two paths
	// and the entries along one of them.
	MaxBytes = MaxCost + holdsCost + 6<<20

	// holdsCost is what one structure may spend on leases and locks besides.
	holdsCost = 2 << 20
	// maxPageCost ends a page of a listing, or of links, early.
	maxPageCost = 2 << 20
	// amendmentCost stands for copying the policy, and for the memory of the edits.
	amendmentCost = 256 << 10
)

// ErrTooLarge means that a read would cost more than MaxCost.
var ErrTooLarge = errors.New(format.TooLarge.String())

// StructureSize returns a little more than the bytes that a structure takes in an epoch.
func StructureSize(s *format.Structure) int {
	size := 512 + changesSize(s.Update.Changes)
	size += 5 * len(s.Update.Fences)
	if s.Renewal != nil {
		size += len(codec.Encode(s.Renewal))
	}
	if s.Job != nil {
		size += len(codec.Encode(s.Job))
	}
	if s.Update.Token != nil {
		size += len(codec.Encode(s.Update.Token))
	}
	if s.Op == format.OpAmend {
		size += len(codec.Encode(s.Amendment))
	}
	return size
}

func changesSize(changes []format.Change) (size int) {
	for i := range changes {
		c := &changes[i]
		size += 120 + len(format.Tag{})*(len(c.Path)+len(c.To))
		size += len(c.Name) + len(c.Attr.Xattrs) + len(c.Content.Secret)
	}
	return size
}

// QueryAll answers the queries of one read. The answers, or ErrTooLarge, hold if w
// ends without an error.
func (s *State) QueryAll(w *merkle.Walk, queries []format.Query) ([]Answer, error) {
	limit := w.Cost() + MaxCost
	found := make([]Answer, len(queries))
	for i := range queries {
		if w.Cost()+mayCost(&queries[i]) > limit {
			return nil, ErrTooLarge
		}
		found[i] = s.Query(w, &queries[i])
	}
	return found, nil
}

// VisitAll goes wherever LookAll would, and returns the first answer without its
// children. A server only has to prove the rest.
func (s *State) VisitAll(w *merkle.Walk, queries []format.Query) (first Answer) {
	limit := w.Cost() + MaxCost
	for i := range queries {
		switch {
		case i == 0:
			first = s.Visit(w, &queries[i])
		case w.Cost()+mayCost(&queries[i]) > limit:
			return first
		default:
			s.Visit(w, &queries[i])
		}
	}
	return first
}

// mayCost is the room that a query needs in order to begin. A rehearsal must end
// as its update will, so it needs all of it, and can only come first in a read.
func mayCost(q *format.Query) int {
	if q.Kind == format.DryRun {
		return MaxCost
	}
	return 0
}
