package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A node recalls whatever BlockingHolds returns, before apply has refused the update.
func TestAJobRecallsNoLeaseOutsideItsToken(t *testing.T) {
	w, job := tokenWorld(t)
	w.expect(format.OK, w.update(0, mkdir("elsewhere")))
	w.expect(format.OK, w.renewal(0, lease(1, format.ExclusiveLease, "elsewhere")))
	w.expect(format.OK, w.renewal(2, lease(1, format.SharedLease, "build")))
	for path, want := range map[string]int{"elsewhere/f": 0, "build/f": 0, "build/out/f": 1} {
		update := as(job, w.update(0, fx.Write(path, 1)))
		if got := w.BlockingHolds(new(merkle.Walk), &update.Structure); len(got) != want {
			t.Errorf("a write to %s recalls %d leases, want %d", path, len(got), want)
		}
	}
}
