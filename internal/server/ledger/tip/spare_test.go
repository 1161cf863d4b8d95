package tip

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

func TestTheStatesThatSpotChecksAskForOutlastManySmallSaves(t *testing.T) {
	for name, c := range map[string]struct {
		epochs                    uint64
		structures, weight, spare int
		stay                      bool
	}{
		"small saves":      {1000, 60_000, 60_000, 100_000, true},
		"a bulk load":      {1000, 1000, 60_000, 100_000, false},
		"no spare memory":  {1000, 60_000, 60_000, 0, false},
		"older than those": {3000, 60_000, 60_000, 100_000, false},
	} {
		hist := &History{recent: []*epoch.Epoch{{Header: format.Header{Number: c.epochs}}}, weight: c.weight, epochByStamp: map[format.Stamp]uint64{}}
		for i := range c.structures {
			hist.epochByStamp[format.Stamp(i)] = 0
		}
		if hist.tooManyFull(c.spare) == c.stay {
			t.Errorf("%s: staying should be %v", name, c.stay)
		}
	}
}
