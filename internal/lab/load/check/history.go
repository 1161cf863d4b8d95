// Package check records what the users of a file system asked and were told,
// and decides afterwards whether that was linearizable.
//
// Searching for an order that explains millions of answers is out of reach, so
// the system under test proposes one: it numbers the updates that it saves. The
// proposal is not trusted. It must agree with the clock, every update must be
// possible at its place in it, and every other answer must be true of the tree
// at some place that the clock allows. If all that holds the history is
// linearizable, whoever suggested the order.
package check

import (
	"fmt"
	"hash/maphash"
	"iter"
	"time"

	"forkguard.dev/forkguard/internal/lab/trace"
)

// An Outcome is how an operation ended.
type Outcome uint8

// The outcomes from OK to NotEmpty are answers, which can be right or wrong.
const (
	NotIssued Outcome = iota
	OK
	Missing
	Exists
	NotEmpty
	Garbled     // a read returned bytes that nobody wrote
	Failed      // and had no effect
	Unknown     // failed, but may take effect at any later time
	Unsupported // the system has no such operation
)

func (o Outcome) String() string {
	return [...]string{"not issued", "ok", "no such file", "exists", "not empty", "bytes that nobody wrote", "failed", "unknown", "unsupported"}[o]
}

// Answered reports whether the system replied, rightly or wrongly.
func (o Outcome) Answered() bool { return o >= OK && o <= Garbled }

// Special values of Record.Size.
const (
	SizeOfDir   = -1 // what a stat found is a directory
	SizeUnknown = -2 // the system's listings have no sizes
	absent      = -3 // from the starting tree
)

// A Record is one operation and its result. It fills one cache line and holds
// no pointer.
type Record struct {
	Due, Start, End time.Duration

	// Size is that of the file written, read or asked about, or of all the
	// files in a listing.
	Size int64
	// Mark is the label that a read found, the sum of a listing's names, or the
	// number that the system gave to an update.
	Mark uint64

	Path, To PathID
	Line     uint32
	User     uint32
	Next     uint32 // the record that is chained to this one, if not 0
	Op       trace.Op
	Outcome  Outcome
	Chained  bool
	Foreign  bool // an update that another machine issues
}

// Content returns the bytes of a write, which no earlier run on the tree wrote.
func (h *History) Content(r *Record) Content {
	return Content{Label: mix((h.runs+1)<<32 + uint64(r.Line)), Size: r.Size}
}

// Listed adds one entry to the answer of a listing.
func (r *Record) Listed(name string, size int64) {
	r.Mark += nameMark(maphash.String(hashSeed, name), size == SizeOfDir)
	if size == SizeUnknown {
		r.Size = SizeUnknown
	} else if size > 0 {
		r.Size += size
	}
}

func nameMark(nameHash uint64, dir bool) uint64 {
	if dir {
		return mix(nameHash)
	}
	return nameHash
}

const chunkSize = 1 << 14

// A History is a starting tree and the operations on it.
type History struct {
	Paths *Paths
	Files int   // in the starting tree
	Bytes int64 // in those files

	sizes  []int64 // of the starting tree, by PathID
	chunks [][]Record
	count  int

	// Of a tree that earlier runs left:
	runs     uint64
	labels   []uint64 // by PathID
	doubtful []PathID // what their failed updates may have changed
}

// NewHistory reads a starting tree.
func NewHistory(tree iter.Seq2[trace.File, error]) (*History, error) {
	h := &History{Paths: newPaths(), sizes: []int64{SizeOfDir}}
	for f, err := range tree {
		if err != nil {
			return nil, err
		}
		if err := h.plant(f); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", trace.TreeFile, f.Number, err)
		}
	}
	return h, nil
}

func (h *History) plant(f trace.File) error {
	known := PathID(len(h.sizes))
	id := h.Paths.Add(f.Path)
	if id < known {
		if f.Dir && h.sizes[id] == SizeOfDir {
			return nil
		}
		return fmt.Errorf("%s is in the tree already", f.Path)
	}
	if above := h.Paths.parent(known); h.sizes[above] != SizeOfDir {
		return fmt.Errorf("%s lies below the file %s", f.Path, h.Paths.String(above))
	}
	for range id + 1 - known {
		h.sizes = append(h.sizes, SizeOfDir)
	}
	if !f.Dir {
		h.sizes[id] = f.Size
		h.Files++
		h.Bytes += f.Size
	}
	return nil
}

// Tree yields the starting tree below the root, each directory before what is
// in it. A directory's Size is SizeOfDir.
func (h *History) Tree() iter.Seq2[PathID, Content] {
	return func(yield func(PathID, Content) bool) {
		for id := PathID(1); int(id) < len(h.sizes); id++ {
			if h.sizes[id] != absent && !yield(id, Content{Label: h.label(id), Size: h.sizes[id]}) {
				return
			}
		}
	}
}

func (h *History) label(id PathID) uint64 {
	if h.labels != nil {
		return h.labels[id]
	}
	return mix(uint64(id))
}

// Append adds a record and returns its index. Records never move.
func (h *History) Append(r Record) int {
	if h.count%chunkSize == 0 {
		h.chunks = append(h.chunks, make([]Record, 0, chunkSize))
	}
	last := &h.chunks[len(h.chunks)-1]
	*last = append(*last, r)
	h.count++
	return h.count - 1
}

// At returns the record with this index.
func (h *History) At(i int) *Record { return &h.chunks[i/chunkSize][i%chunkSize] }

// Records yields all records in the order of their lines.
func (h *History) Records() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for i := range h.count {
			if !yield(h.At(i)) {
				return
			}
		}
	}
}
