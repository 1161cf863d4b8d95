package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/verify"
)

func TestAForcedBreakHoldsUpADeviceUntilItsOwnClockAgrees(t *testing.T) {
	var p verify.Progress
	p.Head.Header.QuorumAged = 5
	p.Head.Header.UnconfirmedAged = 10
	for aged, want := range map[uint64]uint64{0: 10, 9: 10, 10: 0} {
		p.Aged = aged
		if p.AwaitedSize() != want || !p.TermElapsed(5) {
			t.Errorf("with %d aged, it waits for %d", aged, p.AwaitedSize())
		}
	}
}
