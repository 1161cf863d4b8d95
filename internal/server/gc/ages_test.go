package gc

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// The states before a head answer reads for a while after it has been made.
func TestAStateIsOldOnlyAPeriodAfterItLastAnswered(t *testing.T) {
	s := fixture.NewTeam(0).Server()
	defer s.Close()
	s.Order(nil)
	for _, retention := range []time.Duration{time.Second, 90 * 24 * time.Hour} {
		var item epoch.Item
		tracker := AgeTracker{Ledger: s.Ledger, Clock: time.Now, Propose: func(encoded []byte) error { return codec.Decode(encoded, &item) }}
		tracker.record.add(s.History.Head(s.Size()), 0)
		tracker.record.running = retention + epoch.ShownFor(retention) - 1
		if tracker.vote(retention, time.Hour); item.Age != nil {
			t.Errorf("with a period of %v, a state expires less than that after it has answered", retention)
		}
		tracker.record.running++
		if tracker.vote(retention, time.Hour); item.Age == nil || item.Age.Old != s.Size() {
			t.Errorf("with a period of %v, the vote is %+v", retention, item.Age)
		}
	}
}
