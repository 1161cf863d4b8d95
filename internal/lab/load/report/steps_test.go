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
