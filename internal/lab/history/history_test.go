package history

import (
	"slices"
	"testing"
)

// A script writes a record by hand. Each operation ends before the next begins,
// unless it is made to overlap.
type script struct{ ops []*Op }

const dir = "/d"

func (s *script) add(op Op) *Op {
	op.ID = uint64(len(s.ops) + 1)
	op.Call, op.Return = int64(op.ID*10), int64(op.ID*10+5)
	s.ops = append(s.ops, &op)
	return &op
}

func file(label uint64) File { return File{Label: label, Size: 3, Sum: label + 100} }

func (s *script) update(device string, outcome Outcome, changes ...Change) *Op {
	return s.add(Op{Device: device, Kind: Update, Folder: dir, Changes: changes, Outcome: outcome})
}

func (s *script) write(device, name string, label uint64) *Op {
	return s.update(device, OK, Change{Action: Write, Name: name, File: file(label)})
}

func (s *script) timeOut(device, name string, label uint64) *Op {
	op := s.write(device, name, label)
	op.Outcome, op.MayApply = NoAnswer, true
	return op
}

// read finds a label, or with 0 no file.
func (s *script) read(device, name string, label uint64) *Op {
	op := s.add(Op{Device: device, Kind: Read, Folder: dir, Name: name, Outcome: OK, Files: map[string]File{}})
	if label > 0 {
		op.Files[name] = file(label)
	}
	return op
}

func (s *script) list(device string, labels map[string]uint64) *Op {
	op := s.add(Op{Device: device, Kind: List, Folder: dir, Outcome: OK, Files: map[string]File{}})
	for name, label := range labels {
		op.Files[name] = File{Label: label, Size: 3}
	}
	return op
}

func (s *script) compare(device, author string, sealed bool, verdict Outcome) {
	note := s.add(Op{Device: author, Kind: Note, Outcome: OK, Sealed: sealed})
	s.add(Op{Device: device, Kind: Compare, After: note.ID, Outcome: verdict, Sealed: true})
}

func (s *script) receipts(applied ...*Op) {
	op := s.add(Op{Device: "z", Kind: Receipts, Folder: dir, Outcome: OK})
	for _, update := range applied {
		op.Receipts = append(op.Receipts, update.ID)
	}
}

func overlap(first, second *Op) { first.Return = second.Return + 1 }

func pipeline(first, second *Op) {
	overlap(first, second)
	second.After = first.ID
}

func record(play func(*script)) (ops []Op) {
	var s script
	play(&s)
	for _, op := range s.ops {
		ops = append(ops, *op)
	}
	return ops
}

func expect(t *testing.T, got []Violation, want Breach) {
	t.Helper()
	if want == "" && len(got) > 0 || want != "" && !slices.ContainsFunc(got, func(v Violation) bool { return v.Breach == want }) {
		t.Errorf("got %v, want %q", got, want)
	}
}

func TestHonest(t *testing.T) {
	for _, c := range []struct {
		name string
		want Breach
		play func(s *script)
	}{
		{"a read that overlaps a write may miss it", "", func(s *script) {
			w := s.write("a", "f", 1)
			overlap(w, s.read("b", "f", 0))
			s.receipts(w)
		}},
		{"an update that timed out applies late", "", func(s *script) {
			w := s.timeOut("a", "f", 1)
			s.read("b", "f", 0)
			s.read("b", "f", 1)
			s.receipts(w)
		}},
		{"or never", "", func(s *script) { s.timeOut("a", "f", 1); s.read("b", "f", 0); s.receipts() }},
		{"a stale read", WrongAnswer, func(s *script) {
			first, second := s.write("a", "f", 1), s.write("a", "f", 2)
			s.read("b", "f", 1)
			s.receipts(first, second)
		}},
		{"a listing that leaves a file out", WrongAnswer, func(s *script) {
			first, second := s.write("a", "f", 1), s.write("a", "g", 2)
			s.list("b", map[string]uint64{"g": 2})
			s.receipts(first, second)
		}},
		{"an update applied twice", WrongAnswer, func(s *script) {
			first := s.timeOut("a", "f", 1)
			s.read("b", "f", 1)
			second := s.write("b", "f", 2)
			s.read("b", "f", 1)
			s.receipts(first, second)
		}},
		{"an update that timed out overtaken by the next", WrongAnswer, func(s *script) {
			first, second := s.timeOut("a", "f", 1), s.write("a", "f", 2)
			s.read("b", "f", 1)
			s.receipts(first, second)
		}},
		{"a pipeline reordered", WrongAnswer, func(s *script) {
			first, second := s.write("a", "f", 1), s.write("a", "f", 2)
			pipeline(first, second)
			s.read("b", "f", 1)
			s.receipts(first, second)
		}},
		{"half of an update", WrongAnswer, func(s *script) {
			w := s.update("a", OK, Change{Action: Write, Name: "f", File: file(1)}, Change{Action: Write, Name: "g", File: file(2)})
			overlap(w, s.list("b", map[string]uint64{"f": 1}))
			s.receipts(w)
		}},
		{"two winners of an exclusive create", WrongAnswer, func(s *script) {
			first := s.update("a", OK, Change{Action: Create, Name: "f", File: file(1)})
			second := s.update("b", OK, Change{Action: Create, Name: "f", File: file(2)})
			overlap(first, second)
			s.receipts(first, second)
		}},
		{"a swap of a version that was gone", WrongAnswer, func(s *script) {
			s.receipts(s.write("a", "f", 1), s.write("a", "f", 2), s.update("b", OK, Change{Action: Swap, Name: "f", If: 1, File: file(3)}))
		}},
		{"an invented refusal", WrongAnswer, func(s *script) {
			s.update("a", Exists, Change{Action: Create, Name: "f", File: file(1)})
			s.receipts()
		}},
		{"a rename that leaves the old name", WrongAnswer, func(s *script) {
			first, second := s.write("a", "f", 1), s.update("a", OK, Change{Action: Rename, Name: "f", To: "g", File: File{Label: 2}})
			s.list("b", map[string]uint64{"f": 1, "g": 2})
			s.receipts(first, second)
		}},
		{"a save lost under a later one", LostSave, func(s *script) { s.write("a", "f", 1); s.receipts(s.write("a", "f", 2)) }},
		{"other bytes", FalseContent, func(s *script) {
			w := s.write("a", "f", 1)
			s.read("b", "f", 1).Files["f"] = File{Label: 1, Size: 3, Sum: 7}
			s.receipts(w)
		}},
		{"not saved, but applied", Ghost, func(s *script) {
			w := s.write("a", "f", 1)
			w.Outcome = NotSaved
			s.receipts(w)
		}},
		{"the second half of a void pipeline", OutOfOrder, func(s *script) {
			first, second := s.write("a", "f", 1), s.write("a", "g", 2)
			pipeline(first, second)
			first.Outcome = NotSaved
			s.receipts(second)
		}},
		{"tampering", FalseAlarm, func(s *script) { s.read("a", "f", 0).Outcome = Tampering }},
		{"a fork", FalseAlarm, func(s *script) { s.compare("a", "b", true, Forked) }},
		{"sealed notes that prove nothing", Undecided, func(s *script) { s.compare("a", "b", true, Unproven) }},
		{"a strange error", OddError, func(s *script) { s.read("a", "f", 0).Outcome = Odd }},
		{"no last look", Unjudged, func(s *script) { s.write("a", "f", 1) }},
	} {
		t.Run(c.name, func(t *testing.T) { expect(t, Honest(record(c.play)), c.want) })
	}
}

// fork hides a's second write from b.
func fork(s *script) {
	s.write("a", "a.f", 1)
	s.write("a", "a.f", 2)
	s.read("b", "a.f", 1)
}

func TestHostile(t *testing.T) {
	for _, c := range []struct {
		name string
		want Breach
		play func(s *script)
	}{
		{"a fork that is found", "", func(s *script) { fork(s); s.compare("a", "b", true, Forked) }},
		{"notes from before the fork", "", func(s *script) { s.compare("a", "b", true, Consistent); fork(s); s.compare("b", "a", true, Forked) }},
		{"a timeout", "", func(s *script) { s.write("a", "a.f", 1); s.read("b", "a.f", 0).Outcome = NoAnswer }},
		{"a fork that is not found", Unreported, fork},
		{"a fork called consistent", FalseComfort, func(s *script) {
			fork(s)
			s.compare("a", "b", true, Consistent)
			s.compare("b", "a", true, Forked)
		}},
		{"forks merged", Merged, func(s *script) { fork(s); s.write("a", "a.f", 3); s.read("b", "a.f", 3) }},
		{"forks merged for a third", Merged, func(s *script) {
			fork(s)
			s.write("a", "a.f", 3)
			s.write("b", "b.f", 4)
			s.list("c", map[string]uint64{"a.f": 3, "b.f": 4})
		}},
		{"sealed notes that miss a fork", Undecided, func(s *script) { fork(s); s.compare("b", "a", true, Unproven) }},
		{"work beneath a floor", Merged, func(s *script) { fork(s); s.compare("b", "a", false, Unproven); s.read("b", "a.f", 1) }},
		{"a rollback", Contradicted, func(s *script) { fork(s); s.read("b", "a.f", 0) }},
		{"a dropped save", Contradicted, func(s *script) { s.write("a", "a.f", 1); s.read("a", "a.f", 0) }},
		{"an invented refusal", Contradicted, func(s *script) { s.update("a", Exists, Change{Action: Create, Name: "a.f", File: file(1)}) }},
		{"a user's updates reordered", Contradicted, func(s *script) {
			pipeline(s.write("a", "a.f", 1), s.write("a", "a.g", 2))
			s.list("b", map[string]uint64{"a.g": 2})
		}},
		{"an effect without its cause", Contradicted, func(s *script) {
			s.write("a", "a.f", 1)
			s.read("b", "a.f", 1)
			s.write("b", "b.f", 2)
			s.list("c", map[string]uint64{"b.f": 2})
		}},
		{"overlapping reads from two forks", Contradicted, func(s *script) {
			overlap(s.write("a", "a.f", 1), s.write("b", "b.f", 2))
			overlap(s.list("c", map[string]uint64{"a.f": 1}), s.list("c", map[string]uint64{"b.f": 2}))
		}},
		{"a file that nobody wrote", FalseContent, func(s *script) { s.read("b", "a.f", 9) }},
	} {
		t.Run(c.name, func(t *testing.T) { expect(t, Hostile(record(c.play)).Violations, c.want) })
	}
}

func TestProtectedUpdatesAreNeverLate(t *testing.T) {
	late := func(s *script) { fork(s); s.read("b", "a.f", 2); s.compare("a", "b", true, Forked) }
	expect(t, Hostile(record(late), dir).Violations, ShownLate)
	expect(t, Hostile(record(late), "/elsewhere").Violations, "")
	expect(t, Hostile(record(func(s *script) {
		overlap(s.write("a", "a.f", 1), s.read("b", "a.f", 0))
		s.read("b", "a.f", 1)
	}), dir).Violations, "")
	expect(t, Hostile(record(func(s *script) { fork(s); s.read("c", "a.f", 2); s.compare("a", "b", true, Forked) }), dir).Violations, "")
}

func TestOnlyAnotherFolderOvertakesAProtectedOne(t *testing.T) {
	for folder, want := range map[string]Breach{dir: Contradicted, "/open": ""} {
		j := Hostile(record(func(s *script) {
			s.write("a", "a.f", 1)
			s.write("a", "a.g", 2).Folder = folder
			s.read("b", "a.g", 2).Folder = folder
			s.read("b", "a.f", 0)
			s.compare("a", "b", true, Forked)
		}), dir)
		if expect(t, j.Violations, want); len(j.Overtaken) != 1 {
			t.Errorf("got %v", j.Overtaken)
		}
	}
}

// The two answers can be of one false state, whichever was asked for first.
func TestAProtectedFolderIsOvertakenInEitherOrder(t *testing.T) {
	for folder, want := range map[string]Breach{dir: ShownLate, "/open": ""} {
		j := Hostile(record(func(s *script) {
			s.write("a", "a.f", 1)
			s.write("a", "a.g", 2).Folder = folder
			s.read("b", "a.f", 0)
			s.read("b", "a.g", 2).Folder = folder
			s.compare("a", "b", true, Forked)
		}), dir)
		expect(t, j.Violations, want)
		if isOvertaken := len(j.Overtaken) == 1; isOvertaken != (want == "") {
			t.Errorf("in %s, overtaken are %v", folder, j.Overtaken)
		}
	}
}

func TestASaveCountsWhatWasSeenBeforeIt(t *testing.T) {
	for _, saves := range []bool{false, true} {
		j := Hostile(record(func(s *script) {
			s.write("a", "a.f", 1)
			s.write("a", "a.g", 2).Folder = "/open"
			s.write("b", "b.g", 3).Folder = "/open"
			if s.read("b", "a.g", 2).Folder = "/open"; saves {
				s.write("b", "b.g", 4).Folder = "/open"
			}
			s.read("b", "a.f", 0)
		}), dir)
		if len(j.Overtaken) != 1 || j.Overtaken[0].Counted < j.Overtaken[0].Call != saves {
			t.Errorf("with a save %v, got %v", saves, j.Overtaken)
		}
	}
}

func TestStatedLimitsAreCountedApart(t *testing.T) {
	j := Hostile(record(func(s *script) { fork(s); s.read("b", "a.f", 2); s.compare("a", "b", true, Forked) }))
	if len(j.Violations) > 0 || !j.Split || !j.Reported || !j.BothSides || j.Unproven {
		t.Errorf("an update copied to both sides: %+v", j)
	}
	j = Hostile(record(func(s *script) { fork(s); s.compare("a", "b", false, Unproven) }))
	if len(j.Violations) > 0 || !j.Split || j.Reported || j.BothSides || !j.Unproven {
		t.Errorf("seals withheld: %+v", j)
	}
}

func TestAnErrorDoesNotExcuseAnExchangeThatMissesASplit(t *testing.T) {
	for _, splits := range []bool{false, true} {
		j := Hostile(record(func(s *script) {
			s.write("c", "c.f", 3)
			if splits {
				fork(s)
			}
			s.read("c", "c.f", 0).Outcome = Tampering
			s.compare("c", "b", true, Unproven)
		}))
		if j.Unproven != splits {
			t.Errorf("with a split %v: %+v", splits, j)
		}
	}
}
