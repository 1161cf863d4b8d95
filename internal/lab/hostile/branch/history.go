// Package branch is a server with no scruples: a history in memory that can be
// forked at no cost and given any epoch, true or false, and that answers
// clients with proofs as good as its history allows.
//
// It keeps every state that it has had, so it is for experiments only.
package branch

import (
	"iter"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// An Epoch is immutable, and shared by all histories that hold it.
type Epoch struct {
	Header     format.Header
	Counted    []format.Counted
	PinChanges format.PinChanges
	State      state.State // after it

	isFalse   bool
	pins      []pin // those that last beyond it, its own included
	list      format.MerkleList
	witnessed sync.Once
	replay    proof.Epoch
}

// A History is a list of epochs. It is not safe for concurrent use.
type History struct {
	// EmptiesLists has each new epoch say that it has changed no path.
	EmptiesLists bool
	// DropsPins has each new epoch drop them all.
	DropsPins bool

	epochs     []*Epoch
	subtrees   [][]format.Hash // by height
	amendments []format.Amendment
}

func newHistory(genesis *format.Amendment) (History, error) {
	h := History{amendments: []format.Amendment{*genesis}}
	p, err := state.GenesisPolicy(genesis)
	if err == nil {
		h.push(&Epoch{Header: state.Genesis(p), State: state.State{Policy: p}})
	}
	return h, err
}

// prefix returns the first size epochs, as a history that can grow on its own.
func (h *History) prefix(size uint64) History {
	p := History{epochs: h.epochs[:size:size], amendments: slices.Clip(h.amendments[:h.At(size).State.Policy.Number+1])}
	for level, row := range h.subtrees {
		p.subtrees = append(p.subtrees, slices.Clip(row[:size>>level]))
	}
	return p
}

// Rewind keeps only the first size epochs.
func (h *History) Rewind(size uint64) { *h = h.prefix(size) }

// Size returns the number of epochs.
func (h *History) Size() uint64 { return uint64(len(h.epochs)) }

// At returns the last of the first size epochs.
func (h *History) At(size uint64) *Epoch { return h.epochs[size-1] }

// Tip returns the newest epoch.
func (h *History) Tip() *Epoch { return h.At(h.Size()) }

// Backward visits each counted structure with its epoch's number, newest first.
func (h *History) Backward() iter.Seq2[uint64, *format.Counted] {
	return func(yield func(uint64, *format.Counted) bool) {
		for _, e := range slices.Backward(h.epochs) {
			for i := range slices.Backward(e.Counted) {
				if !yield(e.Header.Number, &e.Counted[i]) {
					return
				}
			}
		}
	}
}

func (h *History) push(e *Epoch) {
	h.epochs = append(h.epochs, e)
	sum := e.Header.Leaf()
	for level := 0; ; level++ {
		if level == len(h.subtrees) {
			h.subtrees = append(h.subtrees, nil)
		}
		row := append(h.subtrees[level], sum)
		if h.subtrees[level] = row; len(row)%2 == 1 {
			return
		}
		sum = format.SumPair(format.DomainListBranch, &row[len(row)-2], &sum)
	}
}

func (h *History) span(span []format.Hash, from, to uint64) []format.Hash {
	return format.AppendSpan(span, from, to, func(level int, index uint64) format.Hash { return h.subtrees[level][index] })
}

func (h *History) frontier(size uint64) format.Frontier {
	return format.Frontier{Size: size, Peaks: h.span(nil, 0, size)}
}

// Head returns that of the whole history.
func (h *History) Head() format.Head { return h.frontier(h.Size()).Head() }

// Holds reports whether a head is one of this history's.
func (h *History) Holds(head format.Head) bool {
	return head.Size <= h.Size() && h.frontier(head.Size).Head() == head
}

func (h *History) prefixProof(size, of uint64) *proof.Consistency {
	return &proof.Consistency{Frontier: h.frontier(size), After: h.span(nil, size, of)}
}

func (h *History) past(number, in uint64) proof.HeaderProof {
	return proof.HeaderProof{Before: h.frontier(number), Header: h.epochs[number].Header, After: h.span(nil, number+1, in)}
}

// jump is steps, with the hashes of the epochs between.
func (h *History) jump(from, to uint64) (steps []proof.Step, leaves []format.Hash) {
	if missed := to - from; missed > 1 && missed <= proof.TrailReach(0) {
		for size := from; size < to; size++ {
			leaves = h.span(leaves, size, size+1)
		}
	}
	return h.steps(from, to), leaves
}

// steps leads from one size to another: in one step, or in none if they are equal.
func (h *History) steps(from, to uint64) []proof.Step {
	if from == to {
		return nil
	}
	return []proof.Step{{Gap: h.span(nil, from, to-1), Header: h.At(to).Header}}
}

// replays returns a first few of the epochs between two sizes. Each comes with
// all that a replay looks at, so that a false one fails for what it is.
func (h *History) replays(from, to uint64) (epochs []proof.Epoch) {
	for bytes := 0; from < to && len(epochs) < 256 && bytes < 1<<20; from++ {
		e, before := h.epochs[from], h.At(from)
		e.witnessed.Do(func() { e.replay = h.witness(before, e) })
		epochs, bytes = append(epochs, e.replay), bytes+len(e.replay.Files)+400*len(e.Counted)
	}
	return epochs
}

func (h *History) witness(before, e *Epoch) proof.Epoch {
	replay := proof.Epoch{Header: e.Header, Counted: e.Counted, Pins: e.PinChanges}
	if len(e.Counted)+len(e.PinChanges.Releases) == 0 {
		return replay
	}
	replay.Witness = Witness(&before.State, func(w *merkle.Walk) {
		apply := before.State.Begin(w, &before.Header, h.frontier(e.Header.Number).Head)
		for _, n := range e.Counted {
			apply.Apply(&n.Structure, n.Structure.Hash(), n.Result.Status == format.Void)
		}
	})
	from := uint64(0)
	for _, size := range replay.ViewSizes() {
		size = min(size, e.Header.Number)
		replay.Views, from = h.span(replay.Views, from, size), size
	}
	return replay
}

// Witness returns the parts of s that look walks through.
func Witness(s *state.State, look func(*merkle.Walk)) proof.Witness {
	var w merkle.Walk
	w.Record()
	look(&w)
	return proof.Witness{Files: w.Witness(s.Files), Registry: w.Witness(s.Registry)}
}

// Answers returns the parts of s that answer queries.
func Answers(s *state.State, queries []format.Query) proof.Witness {
	return Witness(s, func(w *merkle.Walk) {
		if s.Vector.At(format.DeclarationsSlot) > 0 {
			s.Copies(w)
		}
		for i := range queries {
			s.Query(w, &queries[i])
		}
	})
}
