package report

import (
	"bytes"
	"encoding/gob"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/trace"
)

func TestTheSlowestOperationsAreTracedToTheirShareKindAndTime(t *testing.T) {
	const length = 10 * time.Second
	share := func(name string, isSlow func(i int) bool) *Tally {
		var records []*check.Record
		for i := range 1000 {
			r := &check.Record{Op: trace.Stat, Outcome: check.OK, Due: time.Duration(i) * length / 1000}
			r.End = r.Due + time.Millisecond
			if isSlow(i) {
				r.Op, r.End = trace.List, r.Due+5*time.Millisecond
			}
			records = append(records, r)
		}
		tally := &Tally{Length: length}
		tally.Count(slices.Values(records), func(uint32) bool { return false }, name)

		var sent bytes.Buffer
		received := new(Tally)
		if err := gob.NewEncoder(&sent).Encode(tally); err != nil {
			t.Fatal(err)
		}
		if err := gob.NewDecoder(&sent).Decode(received); err != nil {
			t.Fatal(err)
		}
		return received
	}
	r := Sum([]*Tally{share("quick", func(int) bool { return false }), share("slow", func(i int) bool { return i >= 500 && i < 510 })})

	got := map[string][2]float64{}
	for _, g := range r.Slowest.Read {
		got[g.Trait] = [2]float64{g.Part, g.SlowPart}
	}
	for trait, want := range map[string][2]float64{
		"quick": {0.5, 0}, "slow": {0.5, 1}, "list": {0.005, 1}, "stat": {0.995, 0},
		"due in the worst twentieth of the time": {0.05, 1},
		"its user was idle for under a second":   {1, 1},
	} {
		if got[trait] != want {
			t.Errorf("%q has the parts %v of all and of the slowest, want %v", trait, got[trait], want)
		}
	}
}
