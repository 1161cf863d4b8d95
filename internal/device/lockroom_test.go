package device

import (
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestALocksRenewalIsNotQueuedBehindABurst(t *testing.T) {
	lock := &Hold{Kind: format.FileLock}
	for name, c := range map[string]struct {
		holds             []*Hold
		takes             []*acquisition
		inFlight, settled int
		mayTake           bool
	}{
		"no lock":           {holds: []*Hold{{Kind: format.SharedLease}}, inFlight: 1 << 20, mayTake: true},
		"a few saves":       {holds: []*Hold{lock}, inFlight: 100_000, mayTake: true},
		"a slow link":       {holds: []*Hold{lock}, inFlight: 1 << 20, settled: 250_000},
		"deferred work":     {holds: []*Hold{{Kind: format.ExclusiveLease}}, inFlight: 1 << 20},
		"a fast link":       {holds: []*Hold{lock}, inFlight: 1 << 20, settled: 25_000_000, mayTake: true},
		"a lock on its way": {takes: []*acquisition{{hold: lock}}, inFlight: 1 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := &core{config: Config{Window: 256}}
			d.holder.holds = c.holds
			d.holder.takes = c.takes
			d.pipeline.core = d
			d.pipeline.inFlight = []*signedOp{{size: c.inFlight}}
			d.pipeline.settledBytes.add(c.settled, time.Now())
			if got := d.pipeline.mayTakeUpdate(); got != c.mayTake {
				t.Errorf("%s: another update may be signed: %v", name, got)
			}
		})
	}
}
