package conflict

import (
	"iter"
	"testing"
)

// allFacts yields every combination that a draft can have.
func allFacts(yield func(Facts) bool) {
	var f Facts
	flags := []*bool{
		&f.Bare, &f.Mapped, &f.Merges, &f.Locked, &f.IsNew, &f.Nameless, &f.Behind, &f.LockedInPart,
		&f.SameContents, &f.Counted, &f.OverAppends, &f.CutOvertaken, &f.CutCounted, &f.CutFenced, &f.CutLengthens,
	}
	for f.Shape = Appends; f.Shape <= EmptiedLog; f.Shape++ {
		for bits := range 1 << len(flags) {
			for i, flag := range flags {
				*flag = bits&(1<<i) != 0
			}
			switch {
			case f.Shape < Cut && (f.CutOvertaken || f.CutCounted || f.CutFenced || f.CutLengthens):
			case f.keepsNoOldByte() && (f.CutLengthens || f.OverAppends):
			case f.OverAppends && (f.Bare || !f.Counted), f.Locked && !f.Merges, f.Nameless && !f.IsNew:
			case f.Bare && (f.Shape == AtEnd || f.Shape == EmptiedLog):
			case f.CutOvertaken && !f.Bare && !f.CutCounted && !f.CutFenced:
			case !yield(f):
				return
			}
		}
	}
}

type outcome struct {
	answers Answers
	actions [Stat + 1]Action
}

func (o outcome) said(q Question, yes bool) bool {
	return o.answers.known&(1<<q) != 0 && (o.answers.yes&(1<<q) != 0) == yes
}

// allOutcomes yields the actions for every way to answer the questions that some purpose asks.
func allOutcomes(t *testing.T, f Facts) iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
	next:
		for open := []Answers{{}}; len(open) > 0; {
			o := outcome{answers: open[len(open)-1]}
			open = open[:len(open)-1]
			for p := range o.actions {
				action, q := Decide(Purpose(p), f, o.answers)
				if q == None {
					o.actions[p] = action
					continue
				}
				if action != Fail || o.answers.known&(1<<q) != 0 {
					t.Fatalf("%+v gives action %d with question %d", f, action, q)
				}
				open = append(open, o.answers.With(q, false), o.answers.With(q, true))
				continue next
			}
			if !yield(o) {
				return
			}
		}
	}
}

// brokenRule returns what an outcome does wrong, or "".
func brokenRule(f Facts, o outcome) string {
	save, show, open, stat := o.actions[Save], o.actions[Show], o.actions[Open], o.actions[Stat]
	leavesOnlyTheDraft := save == Replace || f.keepsNoOldByte() && (save == LayOver || save == CutAgain)
	switch {
	case show == Replace:
		return "a file that must show the newer version hides it"
	case save != Fail && save != Replace && save != show:
		return "a save and a lock combine the two in different ways"
	case stat == Replace && !leavesOnlyTheDraft:
		return "a program is shown the draft alone, though the newer version will stay"
	case stat != Replace && save != Replace && stat != save:
		return "a stat expects another result than the save has"
	case open != Fail && open != stat:
		return "an open and a stat disagree"
	case open != Fail && open != Replace && f.Shape != Appends && (open == MoveToEnd || open == KeepAppends || open == FollowAppends || open == Yield):
		return "an open moves bytes under their writer"
	}
	for _, action := range o.actions {
		cutsNewer := f.Shape >= Cut && (action == Replace || action == LayOver || action == CutAgain)
		switch {
		case f.Shape == Appends && action != MoveToEnd:
			return "an append does not arrive"
		case action == Replace && !f.keepsNoOldByte() && (f.Bare || f.Counted || f.Locked || f.Behind || f.Shape == AtEnd):
			return "old bytes replace an append, a locked write or this mount's own save"
		case action == Replace && !f.keepsNoOldByte() && !(o.said(UndoesHolder, false) && o.said(UndoesTurn, false)):
			return "an edit replaces the work of a writer with whom it may have taken turns"
		case cutsNewer && f.CutOvertaken && !o.said(WroteLast, true) && !o.said(SameAsCut, true):
			return "a truncation erases what came after it"
		case action == LayOver && f.Shape == AtEnd && !f.SameContents && !o.said(EndIsFree, true):
			return "a write at the end overwrites another's bytes"
		case (action == LayOver || action == Lengthen) && f.Shape != AtEnd && f.OverAppends && !f.Behind:
			return "an edit overwrites appends that its writer never saw"
		case (action == KeepAppends || action == FollowAppends) && !o.said(AppendedSinceCut, true):
			return "the end of another text is taken for appends"
		case action == MoveToEnd && f.Shape == AtEnd && !o.said(ExtendsBase, true):
			return "a write at the end follows another text"
		case action != Fail && f.Shape != Appends && o.said(UndoesHolder, true):
			return "a late edit undoes the next holder's work"
		case action != Fail && action != Replace && f.Shape != Appends && !o.said(PagesUndo, false):
			return "a mapping's old bytes undo an edit"
		}
	}
	return ""
}

func TestEveryCaseKeepsTheRules(t *testing.T) {
	var asked uint16
	taken := map[Action]bool{}
	for f := range allFacts {
		for o := range allOutcomes(t, f) {
			if rule := brokenRule(f, o); rule != "" {
				t.Fatalf("%s: %+v, %+v", rule, f, o)
			}
			asked |= o.answers.known
			taken[o.actions[Save]] = true
		}
	}
	if asked != 1<<questions-2 || len(taken) != int(FollowAppends)+1 {
		t.Errorf("only the questions %b were asked, and the actions %v taken", asked, taken)
	}
}
