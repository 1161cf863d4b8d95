package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/verify"
)

func TestAForcedBreakHoldsUpADeviceUntilItsOwnClockAgrees(t *testing.T) {
	var p verify.Progress
	p.Head.Header.Ripe = 5
	p.Head.Header.Forced = 10
	for aged, want := range map[uint64]uint64{0: 10, 9: 10, 10: 0} {
		p.Aged = aged
		if p.Forced() != want || !p.Elapsed(5) {
			t.Errorf("with %d aged, it waits for %d", aged, p.Forced())
		}
	}
}
