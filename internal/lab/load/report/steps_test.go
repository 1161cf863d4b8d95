package report

import (
	"math"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/trace"
)

func TestEachStepHasItsOwnOperations(t *testing.T) {
	const each = 2 * time.Second
	var records []*check.Record
	for due := time.Duration(0); due < 3*each; due += 100 * time.Millisecond {
		wait := (due/each + 1) * 10 * time.Millisecond
		records = append(records, &check.Record{Op: trace.Stat, Outcome: check.OK, Due: due, Start: due, End: due + wait})
	}
	tally := &Tally{Length: 3 * each}
	tally.Count(slices.Values(records), func(uint32) bool { return false })
	r := Sum([]*Tally{tally})
	r.Divide([]float64{1, 2, 3}, each)
	for i := range 3 {
		if s := r.Steps[i]; s.Read.Count != 20 || s.Save.Count != 0 || math.Abs(s.Read.P50-10*s.Scale) > 1 {
			t.Errorf("step %d: %+v", i, s)
		}
	}
}

func TestAStepCountsAnswersWhenTheyCome(t *testing.T) {
	records := []*check.Record{
		{Op: trace.Stat, Outcome: check.OK, End: 100 * time.Millisecond},
		{Op: trace.Mkdir, Outcome: check.OK, End: 1500 * time.Millisecond},
		{Op: trace.Stat, Outcome: check.Failed, End: 250 * time.Millisecond},
	}
	tally := &Tally{Length: 2 * time.Second}
	tally.Count(slices.Values(records), func(uint32) bool { return false })
	r := Sum([]*Tally{tally})
	r.Divide([]float64{1, 1}, time.Second)
	first, second := r.Steps[0], r.Steps[1]
	counts := []int{first.Answered, first.AnsweredSaves, second.Answered, second.AnsweredSaves}
	if !slices.Equal(counts, []int{1, 0, 1, 1}) || math.Abs(first.AnsweredP99-1500) > 15 {
		t.Errorf("steps: %+v", r.Steps)
	}
}
