//go:build linux

package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// knowledge is, for each author, the ID of the newest of her writes that is known.
// An author has one thread, so her IDs are in her order.
type knowledge map[string]uint64

func (k knowledge) learn(other knowledge) {
	for author, id := range other {
		k[author] = max(k[author], id)
	}
}

// A split is proof that two devices are on different histories: a read missed a save
// that had finished before it began.
type split struct{ read, missed *Op }

// judgeHostile holds the record of one trial against P2 to P5.
func judgeHostile(r *report, h *history) {
	r.expect(1, ruleWhole, ruleNoRollback, ruleNoCrash)
	judgeWhole(r, h)
	splits := judgeViews(r, h)
	verdicts := map[string]int{}
	for _, s := range splits {
		judgeNoMerge(r, h, s)
		verdicts[judgeExchange(r, h, s)]++
	}
	judgeDemands(r, h)
	outcomes := map[Outcome]int{}
	for _, op := range slices.Concat(h.byKind[Read], h.byKind[Update]) {
		outcomes[op.Outcome]++
	}
	r.figure("calls: %s; verdicts across a split: %s", counted(outcomes), cmp.Or(counted(verdicts), "no split"))
}

// judgeViews demands that no device is shown less than it knows: of its own saves, of
// what it has seen, and of what the authors of that had seen. It returns the first
// split of each pair of devices.
func judgeViews(r *report, h *history) (splits []split) {
	knows := map[string]knowledge{}
	knewAt := map[*Op]knowledge{} // what the author of an update knew when she began it
	for _, name := range witnesses {
		knows[name] = knowledge{}
	}
	for _, op := range h.ops {
		k := knows[op.Device]
		if op.Kind == Update {
			knewAt[op] = maps.Clone(k)
			if op.saved() {
				k[op.Device] = op.ID
			}
		}
		if op.Kind != Read && op.Kind != Log || op.Outcome != OK {
			continue
		}
		present := op.Seen
		if op.Kind == Log {
			present = present[:min(len(present), 1)]
		}
		for _, e := range present {
			if w := h.writer(e.Value); w != nil {
				k.learn(knewAt[w])
				k.learn(knowledge{w.Device: w.ID})
			}
		}
		for _, e := range present {
			next := h.nextSave(op.Board, e)
			r.judge(ruleNoRollback, next == nil || next.ID > k[next.Device], "%v\n  though it knew of %v", op, next)
			if next == nil || next.End > op.Start || next.Device == op.Device {
				continue
			}
			samePair := func(s split) bool { return s.read.Device == op.Device && s.missed.Device == next.Device }
			if !slices.ContainsFunc(splits, samePair) {
				splits = append(splits, split{op, next})
			}
		}
	}
	return splits
}

// nextSave returns the first save that replaced what a read found, or nil.
func (h *history) nextSave(board string, e Entry) *Op {
	for _, save := range h.savesOf[strings.TrimPrefix(board, "/")] {
		if save.Changes[0].Path == e.Path && save.ID > e.Value {
			return save
		}
	}
	return nil
}

// judgeNoMerge demands that neither side of a split sees what the other began after it.
func judgeNoMerge(r *report, h *history, s split) {
	for _, sides := range [][2]*Op{{s.read, s.missed}, {s.missed, s.read}} {
		here, there := sides[0], sides[1]
		for _, op := range h.byKind[Read] {
			for _, e := range op.Seen {
				if w := h.writer(e.Value); w != nil && op.Device == here.Device && w.Device == there.Device {
					r.judge(ruleNoMerge, w.Start < there.End, "%v\n  though %v\n  had missed %v", op, s.read, s.missed)
				}
			}
		}
	}
}

// judgeExchange demands, of two devices that have been split, that neither is told
// "consistent", and that one exchange leaves at least one of them with an alarm.
// It returns the two verdicts.
func judgeExchange(r *report, h *history, s split) string {
	pair := []string{s.read.Device, s.missed.Device}
	var verdicts []string
	detected := false
	for _, op := range h.byKind[Exchange] {
		if slices.Contains(pair, op.Device) && slices.Contains(pair, op.Peer) {
			r.judge(ruleNotConsistent, op.What != "consistent",
				"%s was told that %s is consistent, though %v\n  had missed %v", op.Device, op.Peer, s.read, s.missed)
			verdicts = append(verdicts, cmp.Or(op.What, "an earlier alarm"))
			detected = detected || op.Outcome == Tampering
		}
	}
	slices.Sort(verdicts)
	both := strings.Join(verdicts, "/")
	r.judge(ruleOneExchange, detected, "%v were told %s, though %v\n  had missed %v", pair, both, s.read, s.missed)
	return both
}
