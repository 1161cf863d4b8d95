// Package trace reads, writes and generates workloads: a starting tree, and
// the operations and faults that then happen to it. folder.go
// describes the two files that hold one.
package trace

import (
	"iter"
	"time"
)

// A Source is a workload. Each call starts from the beginning, and a stream
// ends at its first error.
type Source interface {
	Tree() iter.Seq2[File, error]
	Ops() iter.Seq2[Line, error]
}

// OpsOf is src.Ops for a reader who ignores the paths that other users read.
// A generator leaves those out, which saves most of its work.
func OpsOf(src Source, user func(int) bool) iter.Seq2[Line, error] {
	if g, ok := src.(*generator); ok {
		return g.ops(user)
	}
	return src.Ops()
}

// Vouchers, as the victim of a fault, are the users who vouch at that moment.
const Vouchers = "vouchers"

// A File is something that exists before the clock starts.
type File struct {
	Number int // of its line
	Path   string
	Dir    bool
	Size   int64
}

// A Line is one operation or fault.
type Line struct {
	Number  int
	At      time.Duration // for a chained line, the latest time given before it
	Chained bool          // issued when the user's previous line has finished
	User    int
	Op      Op
	Path    string // for a fault, a node's number, "leader", "any" or Vouchers
	To      string // of a rename
	Size    int64  // of a write
}

// An Op is what a line does.
type Op uint8

// Reads, then updates, then faults.
const (
	Read Op = iota
	Stat
	List
	Write
	Rename
	Remove
	Mkdir
	Kill
	Pause
	Cut
	Wipe
	Heal
)

var opNames = []string{"read", "stat", "list", "write", "rename", "remove", "mkdir", "kill", "pause", "cut", "wipe", "heal"}

func (o Op) String() string { return opNames[o] }

// IsUpdate reports whether o changes the tree.
func (o Op) IsUpdate() bool { return o >= Write && o <= Mkdir }

// IsFault reports whether o is done to a node, not by a user.
func (o Op) IsFault() bool { return o >= Kill }
