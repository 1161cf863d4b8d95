// Package history judges a record of what clients sent and got back against the
// promises. It imports nothing of the system, and believes no epoch, place or
// version that the system reports: only contents, refusals and clocks.
//
// The record is of a workload made to be judged. Files sit in small folders, no
// operation spans two, and every write has a label that no other has. Each
// update also leaves a receipt, an empty file of its own that nothing removes,
// so that a last look tells exactly which updates were applied.
package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// A Kind is what an operation asks for.
type Kind string

const (
	Read     Kind = "read" // one file, with its bytes
	Stat     Kind = "stat"
	List     Kind = "list"
	Update   Kind = "update"
	Note     Kind = "note"
	Compare  Kind = "compare"
	Receipts Kind = "receipts" // of a folder, once every update is settled
	// A Hold is a time through which a client said that it had a lock or an
	// exclusive lease. It is no call, and has no folder.
	Hold Kind = "hold"
)

// An Outcome is how an operation ended.
type Outcome string

const (
	OK Outcome = "ok" // for a read, also if there is no such file

	NotFound Outcome = "not found"
	Exists   Outcome = "exists"
	Conflict Outcome = "conflict"

	Consistent Outcome = "consistent"
	Forked     Outcome = "forked"
	Unproven   Outcome = "unproven"

	NotSaved  Outcome = "not saved"
	HoldLost  Outcome = "hold lost" // the update's fence refused it
	NoAnswer  Outcome = "no answer"
	Tampering Outcome = "tampering"
	Odd       Outcome = "odd" // an error that the promises have no place for
)

// A File is one version of one. Only a Read learns the Sum of its bytes.
type File struct {
	Label uint64
	Size  int64
	Sum   uint64 `json:",omitempty"`
}

// An Action is what a change does.
type Action string

const (
	Write  Action = "write"
	Create Action = "create" // only if there is no such file
	Swap   Action = "swap"   // only if the file has the label If
	Remove Action = "remove"
	Rename Action = "rename" // which gives the file a new label
)

// A Change is one step of an update.
type Change struct {
	Action Action
	Name   string
	To     string `json:",omitempty"`
	If     uint64 `json:",omitempty"`
	File   File   `json:",omitzero"`
}

// An Op is one call of a client. All times are of one clock.
type Op struct {
	ID           uint64
	Device       string
	Kind         Kind
	Call, Return int64
	Folder       string   `json:",omitempty"`
	Name         string   `json:",omitempty"`
	Changes      []Change `json:",omitempty"`
	// After is the update that the device submitted just before this one, in the
	// same folder, without waiting for it. For a Compare it is the Note.
	After uint64 `json:",omitempty"`
	// Under is the Hold that fences an update.
	Under uint64 `json:",omitempty"`
	Range Range  `json:",omitzero"` // of a Hold

	Outcome  Outcome
	Error    string          `json:",omitempty"`
	MayApply bool            `json:",omitempty"` // it failed, but may be saved yet
	Refused  int             `json:",omitempty"` // which change was
	Files    map[string]File `json:",omitempty"`
	Receipts []uint64        `json:",omitempty"`
	Sealed   bool            `json:",omitempty"` // the device was, for a Note or a Compare

	follows []uint64 // updates that must come first, if they apply at all
}

func (o *Op) String() string {
	return fmt.Sprintf("%s's %s %d of %s/%s (%s)", o.Device, o.Kind, o.ID, o.Folder, o.Name, cmp.Or(o.Error, string(o.Outcome)))
}

func (o *Op) looks() bool {
	return o.Outcome == OK && (o.Kind == Read || o.Kind == Stat || o.Kind == List)
}
func (o *Op) saved() bool { return o.Kind == Update && o.Outcome == OK }

func (o *Op) refused() bool {
	return o.Kind == Update && (o.Outcome == NotFound || o.Outcome == Exists || o.Outcome == Conflict)
}

// Answered reports whether the operation read, saved or was properly refused.
func (o *Op) Answered() bool { return o.looks() || o.saved() || o.refused() }

// A Log gathers operations. It is safe for concurrent use.
type Log struct {
	mu  sync.Mutex
	ops map[uint64]Op
}

// Put adds an operation, or replaces the one with its ID.
func (l *Log) Put(op Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ops == nil {
		l.ops = map[uint64]Op{}
	}
	l.ops[op.ID] = op
}

// Ops returns the record, in the order of the calls.
func (l *Log) Ops() []Op {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.SortedFunc(maps.Values(l.ops), func(a, b Op) int { return cmp.Compare(a.Call, b.Call) })
}

// A Breach is a kind of broken promise.
type Breach string

const (
	LostSave     Breach = "lost save"                   // P1
	FalseContent Breach = "false content"               // P2
	OutOfOrder   Breach = "out of order"                // P3
	Contradicted Breach = "contradiction served"        // P3, P4
	ShownLate    Breach = "protected update shown late" // P4
	Merged       Breach = "forks merged"                // P5
	FalseComfort Breach = "fork called consistent"      // P5
	Undecided    Breach = "sealed notes undecided"      // P5
	Unreported   Breach = "attack not reported"         // P4, P5, P7
	Ghost        Breach = "unsaved update applied"      // P6
	FalseAlarm   Breach = "false alarm"                 // P7, P8
	WrongAnswer  Breach = "not linearizable"            // P10
	TwoHolders   Breach = "two holders at once"         // the same, for locks
	LateWrite    Breach = "saved under a lost hold"     // the same
	OddError     Breach = "error of no known kind"      // the client's documentation
	Unjudged     Breach = "record cannot be judged"     // which must never pass for a good one
)

// A Violation is one breach, with what shows it.
type Violation struct {
	Breach Breach
	Detail string
}

func (v Violation) String() string { return string(v.Breach) + ": " + v.Detail }

type violations []Violation

// add keeps the first few of each breach, as one bug can spoil many answers.
func (vs *violations) add(b Breach, format string, args ...any) {
	same := 0
	for _, v := range *vs {
		if v.Breach == b {
			same++
		}
	}
	if same < 5 {
		*vs = append(*vs, Violation{b, fmt.Sprintf(format, args...)})
	}
}

func group[K comparable](ops []Op, key func(*Op) K) map[K][]Op {
	groups := map[K][]Op{}
	for i := range ops {
		k := key(&ops[i])
		groups[k] = append(groups[k], ops[i])
	}
	return groups
}

func byID(ops []Op) map[uint64]*Op {
	index := make(map[uint64]*Op, len(ops))
	for i := range ops {
		index[ops[i].ID] = &ops[i]
	}
	return index
}
