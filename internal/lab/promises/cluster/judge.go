//go:build linux

package main

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// judgeHonest holds the record of an honest cluster against every rule.
func judgeHonest(r *report, h *history) {
	r.expect(1000, ruleLinearizable, ruleWhole, ruleNoAlarm, ruleNoFailure)
	r.expect(200, ruleOwnOrder, ruleOneOrder, ruleNoNeedlessVoid, ruleProgress, ruleDeviceProgress)
	r.expect(10, rulePipeline, ruleNotSaved, ruleAtMostOnce, ruleDurable, ruleLocks, ruleFencing, rulePast)
	r.expect(1, ruleAccess, ruleSecrecy, ruleNotes, ruleAudit, ruleNoCrash, ruleRecovery)
	describeLoad(r, h)
	for _, b := range allBoards {
		judgeLinearizable(r, h, b)
	}
	judgeWhole(r, h)
	judgeOwnOrder(r, h)
	judgeOneOrder(r, h)
	judgePipelines(r, h)
	judgeNotSaved(r, h)
	judgeDurable(r, h)
	judgeLocks(r, h)
	judgePast(r, h)
	judgeOutcomes(r, h)
	judgeDemands(r, h)
	judgeProgress(r, h)
}

func describeLoad(r *report, h *history) {
	updates := map[Outcome]int{}
	largest := 0
	for _, op := range h.byKind[Update] {
		updates[cmp.Or(op.Outcome, "killed")]++
		if op.saved() {
			largest = max(largest, op.Changes[0].Size)
		}
	}
	type opening struct {
		process uint64
		device  string
	}
	last := map[opening]*Counts{}
	for _, op := range h.byKind[Counters] {
		last[opening{op.process(), op.Device}] = op.Counts
	}
	var reads, leased uint64
	for o, counts := range last {
		reads += counts.Reads
		leased += counts.LeasedReads
		r.judge(ruleNoAlarm, counts.BadAnswers == 0, "%s got %d answers that failed verification", o.device, counts.BadAnswers)
	}
	faults := map[string]int{}
	for _, op := range h.byKind[Fault] {
		if name, ok := strings.CutPrefix(op.What, "scenario "); ok {
			faults[name]++
		}
	}
	r.figure("scenarios: %s", counted(faults))
	r.figure("updates: %s; the largest file has %d KB", counted(updates), largest>>10)
	r.figure("reads: %d recorded; leases served %d%% of those that the clients counted", len(h.byKind[Read]), 100*leased/max(reads, 1))
}

// judgeWhole demands that whatever is read was written by somebody, there, and is intact.
func judgeWhole(r *report, h *history) {
	for _, op := range h.ops {
		for _, e := range op.Seen {
			w := h.writer(e.Value)
			written := e.Value == 0 || w != nil && w.Board == op.Board && w.Start < op.End &&
				(w.Board != "" || w.Changes[0].Path == e.Path)
			r.judge(ruleWhole, written && e.Garbled == "", "%v: %s", op, cmp.Or(e.Garbled, "nobody had written that there"))
		}
	}
}

// judgeOwnOrder demands that no device is shown an older version of a register than
// one that it has written or seen. Linearizability implies this, but P3 names it.
func judgeOwnOrder(r *report, h *history) {
	type key struct{ device, path string }
	newest := map[key]*Op{}   // the save with the highest place that a device knew of
	floors := map[*Op][]*Op{} // the same for each entry of a read, when that began
	learn := func(k key, w *Op) {
		if w != nil && (newest[k] == nil || newest[k].Place < w.Place) {
			newest[k] = w
		}
	}
	answered := func(op *Op) bool { return isRegister(op) && (op.saved() || op.Kind == Read && op.Outcome == OK) }
	for _, m := range timeline(h.ops, answered) {
		op := m.op
		if !m.isEnd {
			for _, e := range op.Seen {
				floors[op] = append(floors[op], newest[key{op.Device, e.Path}])
			}
			continue
		}
		for i, e := range op.Seen {
			w, floor := h.writer(e.Value), floors[op][i]
			held := floor == nil || w != nil && (w.unknown() || w.Place >= floor.Place)
			r.judge(ruleOwnOrder, held, "%v\n  though it knew of %v", op, floor)
			learn(key{op.Device, e.Path}, w)
		}
		for _, c := range op.Changes {
			learn(key{op.Device, c.Path}, op)
		}
	}
}

func isRegister(op *Op) bool {
	return op.Board == pipelineBoard.name || strings.HasPrefix(op.Board, path.Dir(registerBoards[0].name))
}

type moment struct {
	op    *Op
	isEnd bool
}

// timeline returns the starts and the ends of some operations, in the order of time.
func timeline(ops []*Op, include func(*Op) bool) (moments []moment) {
	for _, op := range ops {
		if include(op) {
			moments = append(moments, moment{op, false}, moment{op, true})
		}
	}
	at := func(m moment) Time {
		if m.isEnd {
			return m.op.End
		}
		return m.op.Start
	}
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(at(a), at(b)) })
	return moments
}

// judgeOneOrder demands that a save has a later place than all that had finished
// before it began, on whichever board.
func judgeOneOrder(r *report, h *history) {
	latest := new(Op)
	for _, m := range timeline(h.ops, func(op *Op) bool { return op.Place != 0 }) {
		if !m.isEnd {
			r.judge(ruleOneOrder, m.op.Place >= latest.Place, "%v\n  has an earlier place than %v", m.op, latest)
		} else if m.op.Place > latest.Place {
			latest = m.op
		}
	}
}

// judgePipelines demands that submitted updates keep their order, and that none is
// saved behind one that was not.
func judgePipelines(r *report, h *history) {
	for _, op := range h.byKind[Update] {
		if before := h.byID[op.Follows]; before != nil && op.saved() {
			held := before.unknown() || before.saved() && before.Place < op.Place
			r.judge(rulePipeline, held, "%v\n  was submitted after %v", op, before)
		}
	}
}

// judgeNotSaved demands that nobody reads what a refused or unsaved update would have written.
func judgeNotSaved(r *report, h *history) {
	for _, op := range h.byKind[Update] {
		if op.saved() || op.unknown() {
			continue
		}
		for _, c := range op.Changes {
			if c.Action == Write {
				r.judge(ruleNotSaved, h.seen[c.Value] == nil, "%v\n  was read by %v", op, h.seen[c.Value])
			}
		}
	}
}

// judgeDurable demands that a file which is written once is in every later read and
// listing, and that the inspector could fetch all of it at the end.
func judgeDurable(r *report, h *history) {
	written := map[string]*Op{}
	for _, op := range h.byBoard[""] {
		if op.Kind == Update && h.applied(op) {
			written[op.Changes[0].Path] = op
		}
	}
	fetched := map[string]bool{}
	inspected := false
	for _, op := range h.byBoard[""] {
		if op.Kind != Read || op.Outcome != OK {
			continue
		}
		inspected = inspected || op.Device == inspector
		if dir, isList := strings.CutPrefix(op.What, "list "); isList {
			listed := map[string]bool{}
			for _, e := range op.Seen {
				listed[e.Path] = true
			}
			for name, w := range written {
				if path.Dir(name) == dir && w.saved() && w.End < op.Start {
					r.judge(ruleDurable, listed[name], "%v\n  is missing from the listing of %s at %v", w, op.Device, op.Start)
				}
			}
			continue
		}
		e, w := op.Seen[0], written[op.Seen[0].Path]
		intact := w != nil && e.Value == w.ID && e.Garbled == ""
		r.judge(ruleDurable, intact, "%v\n  after %v", op, w)
		fetched[e.Path] = fetched[e.Path] || intact && op.Device == inspector
	}
	for _, name := range slices.Sorted(maps.Keys(written)) {
		if inspected {
			r.judge(ruleDurable, fetched[name], "%v\n  could not be fetched at the end", written[name])
		}
	}
}

// judgeLocks demands that no two devices held conflicting ranges at once, and that
// no two increments under a lock started from one value.
func judgeLocks(r *report, h *history) {
	var held []*Op
	for _, op := range h.byKind[Hold] {
		held = slices.DeleteFunc(held, func(other *Op) bool { return other.End < op.Start })
		i := slices.IndexFunc(held, func(other *Op) bool {
			a, b := op.Range, other.Range
			return (a.Exclusive || b.Exclusive) && a.Start < b.End && b.Start < a.End
		})
		var rival *Op
		if i >= 0 {
			rival = held[i]
		}
		r.judge(ruleLocks, rival == nil, "%v\n  overlaps %v", op, rival)
		held = append(held, op)
	}
	successor := map[uint64]*Op{}
	for _, op := range h.byBoard[counterBoard.name] {
		if op.Kind == Update && h.applied(op) && op.Changes[0].Increments != 0 {
			base := op.Changes[0].Increments
			r.judge(ruleFencing, successor[base] == nil, "%v\n  starts from the same value as %v", op, successor[base])
			successor[base] = op
		}
	}
}

// judgeOutcomes demands that no call fails or reports tampering.
func judgeOutcomes(r *report, h *history) {
	for _, op := range h.ops {
		if op.Outcome == "" || !slices.Contains([]Kind{Update, Read, ReadAt, Log, Trespass, Call}, op.Kind) {
			continue
		}
		r.judge(ruleNoAlarm, op.Outcome != Tampering, "%v", op)
		if op.Kind == Update {
			r.judge(ruleNoNeedlessVoid, op.Outcome != NotSaved || h.disksWereFull(op) || h.mayBeVoid(op), "in %s: %v", lazyScenario{h, op.End}, op)
		}
		switch {
		case op.Outcome == Tampering || op.Outcome == NotSaved:
		case op.Outcome == Expired:
			r.judge(ruleExpiry, h.mayHaveExpired(op), "%v", op)
		case op.Kind == Trespass:
			r.judge(ruleAccess, op.Outcome == Denied, "%v", op)
		default:
			r.judge(ruleNoFailure, h.isAnswer(op), "in %s: %v", lazyScenario{h, op.End}, op)
		}
	}
}

// lazyScenario puts off the search for a scenario's name until it is printed.
type lazyScenario struct {
	history *history
	time    Time
}

func (l lazyScenario) String() string { return l.history.scenarioAt(l.time) }

// isAnswer reports whether a call ended in a way that honest servers allow.
func (h *history) isAnswer(op *Op) bool {
	switch op.Outcome {
	case OK:
		return true
	case NotFound, Exists, Conflict:
		return op.Kind == Update && op.Board != ""
	case Locked:
		return op.What == "lock"
	case LockLost:
		// A lock can be granted and lost again before its taker hears of it.
		return op.What == "lock" || op.What == "increment" || op.What == "unlock"
	case NoSpace:
		return op.Kind == Update && h.disksWereFull(op)
	case NoAnswer:
		// docs/limits.md: only a call that has waited half a second is refused.
		wasShed := strings.Contains(op.Error, "overloaded") && op.End-op.Start >= time.Second/2
		return op.Impatient || op.What == surging && wasShed
	case MayApply:
		// docs/people.md: beside a twin, a wait that outlasts the retention period can end so.
		outlasted := h.retention() > 0 && op.End-op.Start > h.retention() && strings.HasPrefix(op.Device, "twin")
		return op.Impatient || outlasted
	}
	return false
}

// mayBeVoid reports whether the documents allow an update to end as "not saved". It
// must be, or be in line with, the save of a large file whose blocks may have been
// on two silent nodes (storage.md), or were left for a round of collection (history.md).
func (h *history) mayBeVoid(op *Op) bool {
	for _, large := range h.byKind[Update] {
		if large.Device != op.Device || large.Changes[0].Size <= maxCarried || large.Outcome != NotSaved && !large.unknown() {
			continue
		}
		if large.Start > op.End || h.deadline(large)+time.Second < op.Start {
			continue
		}
		collected := h.retention() > 0 && op.End-large.Start > h.retention()/2
		if collected || h.mostImpaired(large.Start, op.End) >= 2 {
			return true
		}
	}
	return false
}

func judgeDemands(r *report, h *history) {
	for _, op := range h.byKind[Demand] {
		r.judge(op.What, op.Outcome == OK, "%s, at %.3f s: %s", op.Device, op.Start.Seconds(), op.Error)
	}
}
