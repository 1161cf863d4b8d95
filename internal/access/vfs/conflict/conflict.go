// Package conflict decides what becomes of a file's unsaved writes, its draft, when another machine has saved a newer version.
// It does no I/O, and a save, an open and a stat all go by the one decision.
//
//   - A draft replaces that version only if it has bytes of its own, and carries no old ones over an append or a locked write.
//   - A truncation erases nothing that was appended, or saved under a lock, after it was called.
//   - A write at the end may have been meant as an append, so it overwrites nothing.
//   - There is no action while a question that it rests on is unanswered.
//
// See journal/one-decision-for-unsaved-writes.md.
package conflict

// A Purpose says who wants to know.
type Purpose uint8

const (
	Save Purpose = iota
	// Show is for a file that must have the newer version under its draft from now on, as for a lock.
	Show
	// Open is for a further descriptor. It shares the draft's size and pages, so no byte may change its place.
	Open
	// Stat changes nothing, and only wants the size.
	Stat
)

// A Shape says what was done to the file.
type Shape uint8

const (
	Appends    Shape = iota // with O_APPEND, and nothing else
	AtEnd                   // writes from the old end on, which may have been meant as appends
	Edit                    // writes or a larger size, with no truncation
	Cut                     // a truncation that has left some old bytes, and any writes
	Rewrite                 // a truncation that has left none, and any writes
	EmptiedLog              // such a truncation, and then only appends
)

// Facts are what is known with no read.
type Facts struct {
	Shape  Shape
	Bare   bool // the draft has no bytes of its own
	Mapped bool // some of them came in a mapping's pages
	// Merges says that others are expected to write beside it: its file was locked meanwhile, or it only makes room.
	Merges bool
	Locked bool // its file was

	IsNew        bool // its file had no entry, and the newer version has taken the name
	Nameless     bool // and it had been refused, so that others were free to
	Behind       bool // this mount has saved the file through another node since the draft's base
	LockedInPart bool // programs here have locked some ranges, and left others free

	SameContents bool // as the base
	Counted      bool // an append or a locked write has come since the base
	OverAppends  bool // the draft has bytes where such appends lie

	CutOvertaken bool // the newer version has something that the truncation must not erase
	CutCounted   bool // an append or a locked edit has come since the truncation
	CutFenced    bool // or a write that is, or may be, under a lock
	CutLengthens bool // the truncation cut nothing off
}

// A Question takes a read of contents or of the history.
type Question uint8

const (
	None             Question = iota
	PagesUndo                 // a mapping's pages have an old byte that the newer version has changed
	PagesDiffer               // the newer version differs from the base somewhere under the draft's bytes
	UndoesHolder              // the draft has outlived a lock, and would undo the next holder's work
	UndoesTurn                // its old bytes would replace the work of a writer whose turn came first
	FencedSinceBase           // some write since the base is, or may be, under a lock
	SameText                  // the newer version is the text that was edited, and not one that has replaced it
	EndIsFree                 // no other machine has put bytes where the draft has lengthened the file
	ExtendsBase               // it begins with all of the base, which is not empty
	ExtendsCut                // it is the version that was truncated, with more at its end
	AppendedSinceCut          // and counted appends are all that leads there
	SameAsCut                 // it is that version, stored anew
	WroteLast                 // the draft was written after it, and overwrites all of it
	questions
)

// Answers has those that are known.
type Answers struct{ known, yes uint16 }

// With returns the answers with one more.
func (a Answers) With(q Question, yes bool) Answers {
	a.known |= 1 << q
	if yes {
		a.yes |= 1 << q
	}
	return a
}

// An Action is what becomes of the draft.
type Action uint8

const (
	// Fail gives it up. For an open, it stays and the open fails.
	Fail Action = iota
	// Replace leaves it as it is, in place of the newer version.
	Replace
	// LayOver makes the same changes to the newer version, at the same offsets.
	LayOver
	// CutAgain is LayOver with a truncation that counts as later than the newer version.
	CutAgain
	// Lengthen is LayOver with the truncation's size as the least.
	Lengthen
	// Yield is Lengthen for a truncation that would have cut something off, and is void.
	Yield
	// MoveToEnd puts its bytes after the newer version.
	MoveToEnd
	// KeepAppends puts what was appended since its truncation after it, as on a local disk.
	KeepAppends
	// FollowAppends makes its truncation, and puts its bytes after what was appended since.
	FollowAppends
)

// Decide returns the action, or else the next question that must be answered.
func Decide(p Purpose, f Facts, a Answers) (Action, Question) {
	d := decision{Facts: f, answers: a}
	action := [...]func() Action{Save: d.save, Show: d.combine, Open: d.open, Stat: d.look}[p]()
	if d.unanswered != None {
		return Fail, d.unanswered
	}
	return action, None
}

// Moves reports whether the draft's bytes and those of the newer version may be unable to both keep their offsets.
func (f Facts) Moves() bool { return f.Shape == AtEnd || f.CutOvertaken && !f.CutLengthens }

func (f Facts) keepsNoOldByte() bool { return f.Shape == Rewrite || f.Shape == EmptiedLog }

// isLastToClose reports whether the draft is of the kind that may take the place of another machine's version.
func (f Facts) isLastToClose() bool {
	return f.Shape != Appends && f.Shape != AtEnd && !f.Bare && !f.Merges && !f.IsNew && !f.Behind
}

type decision struct {
	Facts
	answers    Answers
	unanswered Question // the first that was asked and has no answer. All that follows is then of no use
}

func (d *decision) is(q Question) bool {
	if d.answers.known&(1<<q) == 0 && d.unanswered == None {
		d.unanswered = q
	}
	return d.answers.yes&(1<<q) != 0
}

func (d *decision) save() Action {
	if !d.isLastToClose() {
		return d.combine()
	}
	carriesOldBytes := d.Counted && !d.keepsNoOldByte()
	if !carriesOldBytes && !d.CutOvertaken && !d.is(UndoesHolder) && !d.is(UndoesTurn) {
		return Replace
	}
	return d.combineTexts()
}

// combineTexts is combine for a draft whose writers expect nobody else's bytes beside their own.
func (d *decision) combineTexts() Action {
	if !d.keepsNoOldByte() && !d.is(SameText) {
		return Fail
	}
	return d.combine()
}

func (d *decision) combine() Action {
	switch {
	case d.Shape == Appends:
		return MoveToEnd
	case d.IsNew && d.Nameless, d.is(PagesUndo), d.is(UndoesHolder):
		return Fail
	case d.CutOvertaken:
		return d.combineCut()
	case d.Shape == AtEnd && !d.SameContents:
		return d.combineEnd()
	case d.OverAppends && !d.Behind:
		return Fail
	}
	return LayOver
}

func (d *decision) combineEnd() Action {
	switch {
	case (d.Locked || d.Behind) && d.is(EndIsFree): // Others have written only their own ranges.
		return LayOver
	case d.is(ExtendsBase): // Two programs that each fill an empty file would not want both texts in it.
		return MoveToEnd
	}
	return Fail
}

func (d *decision) combineCut() Action {
	switch {
	case d.Shape == EmptiedLog && d.is(AppendedSinceCut):
		return FollowAppends
	case d.Shape == EmptiedLog:
		return MoveToEnd
	case !d.CutCounted && !d.CutFenced && d.is(SameAsCut):
		return CutAgain
	case d.CutLengthens && !d.OverAppends && (!d.CutFenced || d.is(ExtendsCut)):
		return Lengthen
	case !d.CutFenced && d.is(AppendedSinceCut):
		return KeepAppends
	case d.Bare:
		return Yield
	case d.Shape == Rewrite && d.is(WroteLast):
		return CutAgain
	case d.LockedInPart: // Only programs that lock ranges expect a truncation's bytes to be mixed with those of others.
		return Yield
	}
	return Fail
}

// look is save for a program that must see every save that came before the draft. It gets Replace only if it may be shown the draft alone.
func (d *decision) look() Action {
	switch action := d.save(); {
	case d.keepsNoOldByte() && (action == Replace || action == LayOver || action == CutAgain):
		return Replace
	case action == Replace && (d.Mapped || d.is(FencedSinceBase)): // Their writers may have taken turns.
		return d.combineTexts()
	default:
		return action
	}
}

func (d *decision) open() Action {
	action := d.look()
	keepsOffsets := action == LayOver || action == CutAgain || action == Lengthen
	// No program is shown where appends lie until they are saved.
	if action == Replace || d.Shape == Appends || keepsOffsets && !(d.Mapped && d.is(PagesDiffer)) {
		return action
	}
	return Fail
}
